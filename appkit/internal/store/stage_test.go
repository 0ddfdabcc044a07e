package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/must"
)

// Ranges of any width and height overlap each other, between restarts and commits of the copy's own.
func TestWhateverIsOnTheStageTheCopyReachesThePeersState(test *testing.T) {
	peer, states := servePast(test)
	rapid.Check(test, func(t *rapid.T) {
		options := pagedOptions(vfs.NewMem(), states[0], rapid.SampledFrom([]int64{0, 1, 20_000}).Draw(t, "memory"))
		s := must.Get(Open(options))
		defer func() { s.Close() }()
		commit(test, s, churn(1))
		for range rapid.IntRange(0, 12).Draw(t, "steps") {
			held := must.Get(s.HeldRanges())
			switch rapid.IntRange(0, 7).Draw(t, "step") {
			case 0:
				must.Do(s.Close())
				s = must.Get(Open(options))
			case 1:
				if held.Height < rangeHeights-1 {
					commit(test, s, churn(int(held.Height)+1))
				}
			default:
				w := ranges.Want{
					Range:  rangeAround(rapid.SampledFrom(crowdedKeys()).Draw(t, "key"), rapid.IntRange(0, 18).Draw(t, "bits")),
					Height: format.Height(rapid.IntRange(int(held.Height)+1, rangeHeights).Draw(t, "height")),
				}
				if parts := held.Ranges.Over(w.Range); len(parts) == 1 && parts[0].Value <= w.Height && rapid.IntRange(0, 3).Draw(t, "writes") > 0 {
					w.Since = parts[0].Value
				}
				must.Get(s.ImportRange(w, states[w.Height].root(), must.Get(peer.ExportRange(w)).Data))
			}
		}
		fetch(test, s, peer, 0, rangeHeights, nil)
		must.Do(s.CommitRanges(test.Context(), rangeHeights, states[rangeHeights].root()))
		commit(test, s, churn(rangeHeights+1))
		must.Do(s.Close())
		s = must.Get(Open(options))
		must.Do(checkHeight(s, rangeHeights, states[rangeHeights]))
		if left, _ := options.FS.List("store/import"); len(left) > 0 || must.Get(s.Info()).Usage.Bytes != uint64(states[rangeHeights].with(churn(rangeHeights+1)).size().Bytes) {
			t.Fatalf("it has left %v, and has %+v", left, must.Get(s.Info()))
		}
	})
}

// The peer commits after each range, and its log reaches only a fraction of the time that the fetch takes.
func TestAFetchOutlastsThePeersLog(t *testing.T) {
	t.Parallel()
	const reach, heightsEach = 300, 10
	for name, guess := range map[string]format.Height{"it knows the reach": reach, "it overrates the reach": 100 * reach} {
		t.Run(name, func(t *testing.T) {
			dice, peer, s := rand.New(rand.NewPCG(1, 2)), open(t, reaching(vfs.NewMem(), reach)), open(t, optionsFor(vfs.NewMem(), nil))
			commit(t, peer, randomWrites(dice, 500, 500, 10))
			held := must.Get(s.HeldRanges())
			for i := range 64 {
				held.Ranges.Set(ranges.Around(trie.Hash{byte(4 * i)}, 6), 0)
			}
			plan := ranges.Begin(held.Ranges, 0, 1, guess)
			var open []ranges.Want
			for !plan.Done() {
				for ok := true; ok && len(open) < 8; {
					var w ranges.Want
					if w, ok = plan.Next(peer.height()); ok {
						open = append(open, w)
					}
				}
				w := open[0]
				open = open[1:]
				reply, err := peer.ExportRange(w)
				if errors.Is(err, protocol.ErrHeightNotKept) && w.Since != 0 {
					plan.Gone(w, 0)
					continue
				}
				advance(plan, w, must.Get(s.ImportRange(w, rootAt(peer, w.Height), reply.Data)))
				for i := 0; w.Since == 0 && i < heightsEach; i++ {
					commit(t, peer, randomWrites(dice, 5, 500, 10))
				}
				if must.Do(peer.saver.save()); peer.height() > 3*64*heightsEach {
					t.Fatal("it has fetched the state three times over")
				}
			}
			must.Do(s.CommitRanges(t.Context(), plan.Target(), rootAt(peer, plan.Target())))
			if guess == reach && peer.height() != 1+64*heightsEach {
				t.Errorf("it has fetched %d ranges whole", peer.height()/heightsEach)
			}
		})
	}
}

func TestALeapKeepsThePastUnlessItsWritesWouldOutgrowTheMemory(t *testing.T) {
	t.Parallel()
	for writes, keeps := range map[int]bool{50: true, 400: false} {
		changed := model{}
		for i := range writes {
			changed[fmt.Sprint("key", i)] = "new"
		}
		options := pagedOptions(vfs.NewMem(), crowded(60), 100*branchBytes)
		s, peer := openAt(t, options, 1), peerAt(t, 1, crowded(60))
		commit(t, peer, changed)
		fetch(t, s, peer, 0, 2, func(w ranges.Want) {
			if w.Since != 1 {
				t.Errorf("it wants %+v", w)
			}
		})
		must.Do(s.CommitRanges(t.Context(), 2, crowded(60).with(changed).root()))
		must.Do(checkHeight(s, 2, crowded(60).with(changed)))
		if err := checkHeight(s, 1, crowded(60)); keeps != (err == nil) {
			t.Errorf("after %d writes, a read of its earlier height gives %v", writes, err)
		}
	}
}

func TestADamagedRangeOnTheStageIsFetchedAgain(t *testing.T) {
	t.Parallel()
	want, fs := crowded(60), vfs.NewMem()
	s, peer := open(t, optionsFor(fs, nil)), peerAt(t, 5, want)
	fetch(t, s, peer, 0, 5, nil)
	must.Do(durable.ReplaceFile(fs, s.stage.path(s.stage.parcels[3].Value), []byte("damaged")))
	if err := s.CommitRanges(t.Context(), 5, want.root()); err == nil || must.Get(s.Info()).Height != 0 {
		t.Fatalf("the commit gives %v", err)
	}
	if again := fetch(t, s, peer, 0, 5, nil); again != 1 {
		t.Errorf("it has fetched %d ranges again", again)
	}
	must.Do(s.CommitRanges(t.Context(), 5, want.root()))
	must.Do(checkHeight(s, 5, want))
}

func TestRangesAreNotCommittedAtMixedHeightsOrUnderAnotherRoot(t *testing.T) {
	t.Parallel()
	peer, states := servePast(t)
	for name, floor := range map[string]format.Height{"writes": 0, "whole": 1} {
		s := openAt(t, optionsFor(vfs.NewMem(), states[1]), 1)
		fetch(t, s, peer, floor, 4, nil)
		later := ranges.Want{Range: rangeAround(crowdedKeys()[0], 3), Height: 5, Since: 4}
		must.Get(s.ImportRange(later, states[5].root(), must.Get(peer.ExportRange(later)).Data))
		if _, err := s.ImportRange(later, states[5].root(), must.Get(peer.ExportRange(later)).Data); !errors.Is(err, protocol.ErrUnknownVersion) {
			t.Errorf("%s: true writes since a height that it no longer holds give %v", name, err)
		}
		if err := s.CommitRanges(t.Context(), 5, states[5].root()); !errors.Is(err, protocol.ErrUnknownVersion) {
			t.Errorf("%s: mixed heights give %v", name, err)
		}
		fetch(t, s, peer, floor, 5, nil)
		if err := s.CommitRanges(t.Context(), 5, states[6].root()); !errors.Is(err, errMisshapen) || must.Get(s.Info()).Root != states[1].root() {
			t.Errorf("%s: another root gives %v", name, err)
		}
	}
}
