package order

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"tidewater.example/megablock/format"
)

// The cohorts pass several pages and doublings, and a copy grows apart from its original.
func TestAWindowHasExactlyWhatWasAddedAndHasNotExpired(t *testing.T) {
	const height, distinct = 10, 30 * cohortPage
	random := rand.New(rand.NewPCG(1, 2))
	idOf := func(n int) (id format.ID) {
		binary.BigEndian.PutUint64(id[:], uint64(height+n%4))
		binary.BigEndian.PutUint64(id[24:], uint64(n/4))
		return id
	}
	fill := func(w window, want map[format.ID]bool, height format.Height) {
		ids := make([]format.ID, distinct/3)
		for i := range ids {
			ids[i] = idOf(random.IntN(distinct))
			want[ids[i]] = ids[i].Expiry() > height
		}
		w.add(ids, height)
	}
	first, inFirst, inCopy := window{}, map[format.ID]bool{}, map[format.ID]bool{}
	fill(first, inFirst, height)
	copied := first.after(height + 1)
	for id := range inFirst {
		inCopy[id] = id.Expiry() > height+1
	}
	fill(copied, inCopy, height+1)
	fill(first, inFirst, height)
	for n := range distinct {
		id := idOf(n)
		if got, gotCopy := first.has(&id, hashID(&id)), copied.has(&id, hashID(&id)); got != inFirst[id] || gotCopy != inCopy[id] {
			t.Fatalf("ID %d: the window says %t and its copy %t, not %t and %t", n, got, gotCopy, inFirst[id], inCopy[id])
		}
	}
}

func TestIDsWithOneHashStayApart(t *testing.T) {
	c, a, b := &cohort{slots: newIDSlots(1), pages: [][]idHash{nil}}, format.ID{31: 1}, format.ID{31: 2}
	if c.add(&a, 7); *c.slotOf(&b, 7) != 0 {
		t.Fatal("an ID is taken for another with its hash")
	}
	if c.add(&b, 7); c.count != 2 || *c.slotOf(&a, 7) == *c.slotOf(&b, 7) {
		t.Fatal("they share a slot")
	}
}

// BenchmarkWindow looks for the IDs of a height and adds them, in a window of some millions.
func BenchmarkWindow(b *testing.B) {
	const heights, expiries = 300, 4
	w, ids, random := window{}, make([]format.ID, 12_500), rand.NewChaCha8([32]byte{})
	for height := format.Height(0); b.Loop(); height++ {
		b.StopTimer()
		for i := range ids {
			_, _ = random.Read(ids[i][8:])
			binary.BigEndian.PutUint64(ids[i][:], uint64(height)+heights+uint64(i%expiries))
		}
		b.StartTimer()
		for i := range ids {
			w.has(&ids[i], hashID(&ids[i]))
		}
		w.add(ids, height)
		delete(w, height)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(ids)), "ns/ID")
}
