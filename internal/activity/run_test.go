package activity

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/cputime"
	"tidewater.example/megablock/internal/base/must"
)

func TestPostingsAreSortedAsByComparing(t *testing.T) {
	random, lists := rand.New(rand.NewPCG(3, 4)), skewedRun(50_000).buckets[:]
	for range 500 {
		// Few bits differ in some lists, and nearly all in others.
		keys, places := random.Uint64(), random.Uint32()
		for range random.IntN(8) {
			keys, places = keys&random.Uint64(), places&(random.Uint32()|1)
		}
		list := make([]posting, random.IntN(1000))
		for i := range list {
			list[i] = posting{key: random.Uint64() | ^keys, place: place(random.Uint32() & places)}
		}
		lists = append(lists, list)
	}
	for i, list := range lists {
		want := slices.SortedFunc(slices.Values(list), posting.compare)
		if sortPostings(list, nil); !slices.Equal(list, want) {
			t.Fatalf("list %d of %d postings is in another order", i, len(list))
		}
	}
}

// skewedRun has heights of 4,500 transactions, each with an application and two accounts.
func skewedRun(postings int) *run {
	random, r := rand.New(rand.NewPCG(1, 2)), newRun(1)
	apps, accounts := rand.NewZipf(random, 1.5, 1, 11), rand.NewZipf(random, 1.01, 1, 1_000_000)
	for !r.full(postings) {
		var height []posting
		next := map[format.Part]int{}
		for i := range 4500 {
			app := apps.Uint64()
			part := format.Part(app)
			if random.IntN(16) == 0 {
				part = format.NodePart
			}
			for _, subject := range []uint64{^app, accounts.Uint64(), accounts.Uint64()} {
				height = append(height, posting{keyOf(hashOf(format.Subject{Reference: subject}), 0), placeOf(part, next[part]), uint16(i / 200)})
			}
			next[part]++
		}
		r.add(height)
	}
	return r
}

func BenchmarkWriteRun(b *testing.B) {
	r, dir := skewedRun(runPostings), b.TempDir()
	stop := cputime.Start()
	for b.Loop() {
		must.Do(r.write(dir))
	}
	b.ReportMetric(float64(stop().Nanoseconds())/float64(b.N*r.count), "CPU-ns/posting")
}
