package history

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/rules/order"
)

// smallArchive returns a store with a transaction at each height, of which the first half is from an earlier run.
func smallArchive(t *testing.T) (agedHistory, *fixture) {
	a := agedHistory{historytest.Genesis(4, 3, window), vfs.NewCrashableMem(), map[format.ID]format.Height{}}
	chain, f := historytest.NewChain(a.genesis), open(t, a.genesis, a.disk, Retention{})
	for chain.Height() < 2*window {
		if chain.Height() == window {
			f.close()
			f = open(t, a.genesis, a.disk, Retention{})
		}
		tx := chain.Tx(chain.Height()+window, 0)
		f.add(chain.Next([]*format.Tx{tx}))
		a.settled[tx.ID] = chain.Height()
	}
	return a, f
}

// claim returns the first height that the store asks of a peer which has all.
func (f *fixture) claim() format.Height {
	for part := range f.parts() {
		must.Get(f.Late(format.Part(part), f.held().last, 1))
	}
	return must.Get(f.Holdings()).FirstLacking(1, 1)
}

// The validators prune on the strength of a claim, so nobody is left to catch up from.
func TestNoDamageTakesWhatAnArchiveHasClaimedToHold(t *testing.T) {
	slowtest.SkipIfShort(t)
	sound, f := smallArchive(t)
	f.claim()
	killed := disktest.Clone(sound.disk)
	f.close()
	for _, stopped := range []*vfs.MemFS{killed, sound.disk} {
		for damage, disk := range disktest.Damaged(stopped, "/history") {
			if !strings.HasSuffix(damage.Path, ".log") {
				continue
			}
			before := disktest.Clone(disk)
			_, lacking, refused := agedHistory{sound.genesis, disk, sound.settled}.survey()
			if gone := disktest.Gone(before, disk, "/history"); lacking > 0 || refused && len(gone) > 0 {
				t.Errorf("%v, and history lacks %d receipts and has deleted %v", damage, lacking, gone)
			}
		}
	}
}

func TestAnArchiveClaimsEachHeightOfWhichAStartOrAReadMissesData(t *testing.T) {
	slowtest.SkipIfShort(t)
	sound, f := smallArchive(t)
	f.close()
	var losses int
	for damage, disk := range disktest.Damaged(sound.disk, "/batches") {
		// A start reads only the newest file, and sees no more of the others than their sizes.
		info, err := disk.Stat(damage.Path)
		shows := strings.HasSuffix(damage.Path, ".log") &&
			(strings.Contains(damage.Path, "0002-") || err != nil || info.Size() < must.Get(sound.disk.Stat(damage.Path)).Size())
		open(t, sound.genesis, disk, Retention{}).close()
		f := open(t, sound.genesis, disk, Retention{})
		atStart := f.claim()
		f.check(f.scrub(t.Context()))
		scrubbed, lost := f.claim(), []format.Height{2*window + 1}
		for height := format.Height(1); height <= 2*window; height++ {
			if _, err := f.Batches(height); errors.As(err, new(*order.DamagedError)) {
				lost, losses = append(lost, height), losses+1
			}
		}
		if first := slices.Min(lost); f.claim() != first || int(f.Damaged().Count()) != len(lost)-1 || shows && (atStart > first || scrubbed != first) {
			t.Errorf("%v, which costs the heights %v: it claims from %d, after a scrub from %d, and after reads from %d", damage, lost[1:], atStart, scrubbed, f.claim())
		}
		f.close()
	}
	if losses == 0 {
		t.Error("no damage has cost a height")
	}
}

func TestAnArchiveClaimsResultsThatItsApplicationHasYetToMake(t *testing.T) {
	chain, f := start(t)
	f.add(chain.Next(chain.Traffic(3)))
	late := f.add(chain.Next(chain.Traffic(3)), 1)
	f.add(chain.Next(chain.Traffic(3)))
	if from := f.claim(); from != 2 {
		t.Errorf("it lacks results of height 2, and claims from %d", from)
	}
	if f.check(f.AddResults(2, 1, late.Results[1])); f.claim() != 4 {
		t.Errorf("it has all three heights, and claims from %d", f.claim())
	}
}

// Its claim may have been on the disk before this one, or made to a release that stored none.
func TestAListedFollowerCountsAsAnArchiveUntilItIsHeard(t *testing.T) {
	g, disk := historytest.Genesis(4, 3, window), vfs.NewMem()
	chain := historytest.NewChain(g)
	pruned := func() *fixture {
		f := open(t, g, disk, Retention{Age: time.Second})
		f.followers = func() []string { return []string{"unheard"} }
		for chain.Height() < 2*minHeights {
			f.add(chain.Next(nil))
		}
		f.Retain(chain.Height())
		f.check(f.Prune())
		return f
	}
	f := pruned()
	if f.Base() > 0 || len(f.Laggards()) != 1 {
		t.Errorf("history starts above %d, and waits for %v", f.Base(), f.Laggards())
	}
	f.check(f.Claim(0, 0))
	if f.close(); pruned().Base() == 0 {
		t.Error("a restart has forgotten that the follower is no archive")
	}
}

func TestALargerRetentionWantsWhatASmallerOnePruned(t *testing.T) {
	for _, larger := range []Retention{{}, {Age: time.Hour}, {Bytes: 1 << 30}} {
		g, disk := historytest.Genesis(4, 3, window), vfs.NewMem()
		chain, f := historytest.NewChain(g), open(t, g, disk, Retention{Age: time.Second})
		for chain.Height() < 2*minHeights {
			f.add(chain.Next(nil))
		}
		f.Retain(chain.Height())
		f.check(f.Prune())
		f.close()
		if wanted := must.Get(open(t, g, disk, larger).Wants()).Blocks; wanted.Count() != minHeights {
			t.Errorf("with %+v it wants %v", larger, wanted)
		}
	}
}

// The archive has made its claim for a later first height, which a backfill or an older disk has lowered since.
func TestAStaleClaimStillCoversTheArchivesGaps(t *testing.T) {
	g := historytest.Genesis(4, 3, window)
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: time.Second})
	f.followers = func() []string { return []string{"archive"} }
	for chain.Height() < 2*minHeights {
		f.add(chain.Next(nil))
	}
	f.Retain(chain.Height())
	archive := Holdings{extent: extent{layout: layout{stretches: []stretch{{0, 10}, {50, growing}}}, last: 100}}
	f.check(f.Claim(0, archive.FirstLacking(60, 60), archive.Gaps()...))
	if f.check(f.Prune()); f.Base() != 10 || !f.claimed().Has(50) || f.claimed().Has(51) {
		t.Errorf("history starts above %d, and keeps %v for the archive", f.Base(), f.claimed())
	}
}

func TestABatchFileThatIsPutBackIsReadAgain(t *testing.T) {
	sound, f := smallArchive(t)
	f.close()
	for damage, disk := range disktest.Damaged(sound.disk, "/batches") {
		f := open(t, sound.genesis, disk, Retention{})
		f.check(f.scrub(t.Context()))
		f.close()
		disktest.Write(disk, damage.Path, disktest.Read(sound.disk, damage.Path))
		f = open(t, sound.genesis, disk, Retention{})
		f.check(f.scrub(t.Context()))
		for height := format.Height(1); height <= 2*window; height++ {
			if _, err := f.Batches(height); err != nil || f.Damaged().Has(height) {
				t.Fatalf("%v, and is put back. The heights %v are damaged, and a read gives: %v", damage, f.Damaged(), err)
			}
		}
		f.close()
	}
}

func TestALossIsLoggedWhoeverMeetsIt(t *testing.T) {
	t.Parallel()
	g := historytest.Genesis(4, 1, window)
	f := open(t, g, vfs.NewMem(), Retention{})
	f.add(historytest.NewChain(g).Next(nil))
	var log strings.Builder
	f.logger = slog.New(slog.NewTextHandler(&log, nil))
	for range 2 {
		f.NoteLoss(1, batchlog.ErrNotFound)
	}
	if strings.Count(log.String(), "have the disk checked") != 1 {
		t.Errorf("it logs %q", log.String())
	}
}
