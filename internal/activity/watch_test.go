package activity

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history"
)

// watch returns what some accounts have at a height, and in how many pieces that came.
func (f *fixture) watch(x *Index, height format.Height, w Watched) (ids []format.ID, pieces int) {
	manifest := must.Get(f.store.Certificate(height)).Manifest
	for again := true; again; pieces++ {
		entries, more, err := x.Entries(height, w, len(ids))
		if again = more; err != nil {
			f.Fatal(err)
		}
		for _, e := range entries {
			if ids = append(ids, e.Tx.ID); e.Receipt.ID != e.Tx.ID || e.Receipt.Verify(manifest) != nil {
				f.Fatalf("the receipt of %s does not verify", e.Tx.ID)
			}
		}
	}
	if !bytes.Equal(must.Get(x.Digest(height, w)), format.ActivityDigest(ids)) {
		f.Fatalf("the digest of height %d is not that of its entries", height)
	}
	return ids, pieces
}

func TestAWatchSeesWhatItsAccountsHistoriesHaveEachOnce(t *testing.T) {
	f := newFixture(t, 3, 10)
	x, stop := f.start(runPostings)
	defer stop()
	f.growUnevenly(20)
	some := []format.Address{account(1).Account, account(4).Account, account(1).Account, account(99).Account}
	var seen []format.ID
	for height := range f.chain.Height() {
		ids, _ := f.watch(x, height+1, Watch(some))
		seen = append(seen, ids...)
	}
	count := 0
	for _, subject := range []format.Subject{account(1), account(4)} {
		want := f.want[subject]
		if got := slices.DeleteFunc(slices.Clone(seen), func(id format.ID) bool { return !slices.Contains(want, id) }); !slices.Equal(got, want) {
			t.Errorf("it has %d of an account's %d entries, or in another order", len(got), len(want))
		}
	}
	for _, id := range seen {
		if slices.Contains(f.want[account(1)], id) || slices.Contains(f.want[account(4)], id) {
			count++
		}
	}
	if count != len(seen) || count == 0 {
		t.Errorf("%d of %d entries are the accounts'", count, len(seen))
	}
}

func TestAWatchIsNotMisledByAnAccountWithTheSameHash(t *testing.T) {
	f := newFixture(t, 2, 2)
	x, stop := f.start(runPostings)
	defer stop()
	f.grow(10)
	twin := watched{Watch([]format.Address{account(0).Account})[0].key, account(7).Account}
	if ids, _ := f.watch(x, 1, Watched{twin}); len(ids) > 0 {
		t.Errorf("it has %d entries of another account", len(ids))
	}
}

func TestABusyHeightComesInPieces(t *testing.T) {
	f := newFixture(t, 2, 2)
	x, stop := f.start(runPostings)
	defer stop()
	f.grow(4000)
	if ids, pieces := f.watch(x, 1, Watch([]format.Address{account(0).Account})); pieces < 2 || !slices.Equal(ids, f.want[account(0)]) {
		t.Errorf("%d of %d entries come in %d pieces", len(ids), len(f.want[account(0)]), pieces)
	}
}

func TestScansAreKeptOnlyWhileTheyAreOfUse(t *testing.T) {
	f := newFixture(t, 2, 2)
	x := must.Get(Open(f.dir, f.store, nil))
	f.grow(10)
	if _, err := x.sightingsAt(2); err == nil || errors.Is(err, errDamaged) || x.sightings.scans.Len() > 0 {
		t.Fatalf("a height that is yet to come gives %v, and leaves %d scans", err, x.sightings.scans.Len())
	}
	if first := must.Get(x.sightingsAt(1)); first != must.Get(x.sightingsAt(1)) {
		t.Error("a second watcher scans the height again")
	}
	x.sightings.forgetIfUnused()
	if x.sightings.forgetIfUnused(); x.sightings.scans.Len() > 0 || x.sightings.bytes != 0 {
		t.Errorf("%d bytes stay after the last watcher", x.sightings.bytes)
	}
}

func TestEntriesOfOneHeightShareOneParseOfItsTranscript(t *testing.T) {
	f := newFixture(t, 3, 10)
	x := must.Get(Open(f.dir, f.store, nil))
	f.grow(100)
	if first := must.Get(x.bundlesRunAt(1)); len(first) == 0 || &first[0] != &must.Get(x.bundlesRunAt(1))[0] {
		t.Errorf("the %d places are parsed again", len(first))
	}
	if _, err := x.bundlesRunAt(2); !errors.Is(err, history.ErrNotYet) {
		t.Fatal(err)
	}
	if f.grow(100); len(must.Get(x.bundlesRunAt(2))) == 0 {
		t.Error("a failure is remembered")
	}
}

func TestEntriesOfALateSegmentShareOneParseOfIt(t *testing.T) {
	f := newFixture(t, 3, 10)
	x := must.Get(Open(f.dir, f.store, nil))
	f.grow(100, 0)
	f.grow(0)
	load := func() Entry { return must.Get(x.load(2, posting{place: placeOf(0, 0), batch: noBatch})) }
	if e := load(); e.Receipt.Ordered != 1 || e.Tx != load().Tx || e.Tx != must.Get(x.TransactionOf(e.Receipt)) {
		t.Errorf("the segment of height %d is parsed again", e.Receipt.Ordered)
	}
}

// BenchmarkWatch is one height of 100,000 payments a second, for 100 streams of 1,000 accounts each. A tenth of all accounts are watched.
func BenchmarkWatch(b *testing.B) {
	f := newFixture(b, 3, 1_000_000)
	f.named = nil
	x := must.Get(Open(f.dir, f.store, nil))
	f.grow(12_500)
	streams := make([]Watched, 100)
	for i := range streams {
		accounts := make([]format.Address, 1000)
		for j := range accounts {
			accounts[j] = account(i*len(accounts) + j).Account
		}
		streams[i] = Watch(accounts)
	}
	entries := 0
	for b.Loop() {
		x.sightings.forgetIfUnused()
		x.sightings.forgetIfUnused()
		for _, w := range streams {
			found, _, err := x.Entries(1, w, 0)
			must.Do(err)
			entries += len(found)
		}
	}
	b.ReportMetric(float64(entries)/float64(b.N), "entries")
}
