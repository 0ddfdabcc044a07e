package catchup

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
)

// An operator who was told that all is back would empty that keeper's disk next.
func TestABackfillAwaitsAKeeperUntilThatIsWrittenOff(t *testing.T) {
	for _, conduct := range []conduct{isAway, failsToRead} {
		for _, writtenOff := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				w, old, _ := behindSlowKeeper(t, Config{Snapshots: true}, 0, false)
				config, name := old.config, w.genesis.Validators[soleKeeper].Name
				if config.Network = (&scripted{w, soleKeeper, time.Now(), keeperThat(conduct, 0, conduct)}); writtenOff {
					config.WrittenOff = []string{" " + strings.ToUpper(name)}
				}
				s := New(config)
				left := backfillFor(t, s, 2*time.Minute)
				if (left == 0) != writtenOff || strings.Contains(s.Status().Detail, name) == writtenOff || writtenOff && len(s.Sought()) > 0 {
					t.Errorf("conduct %d, written off %v: it seeks %v, and its status is %+v", conduct, writtenOff, s.Sought(), s.Status())
				}
			})
		}
	}
}

// The peers have pruned those heights, so no job looks at them.
func TestResultsThatWereGivenUpCountAgainOnceTheCopyHasMadeThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, old, _ := behindSlowKeeper(t, Config{Snapshots: true}, 0, false)
		config := old.config
		config.Network = w.prunedWorld
		s := New(config)
		for _, h := range w.heights {
			h.Log(t, config.Log)
			h.Write(t, s.history, 0)
		}
		must.Do(s.history.Abandon(format.Height(len(w.heights))))
		for _, h := range w.heights[1:] {
			must.Do(s.history.AddResults(h.Manifest.Height, 0, h.Results[0]))
		}
		if runFor(t, s, time.Minute); s.history.Oldest() != 2 {
			t.Errorf("only height 1 lacks results, and history starts at %d", s.history.Oldest())
		}
	})
}

func TestAnArchiveSkipsNoHeightThatItsOwnDiskFailsToRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failing atomic.Bool
		w, disk := newPrunedWorld(t, false), vfs.NewMem()
		log := must.Get(batchlog.Open("batches", batchlog.Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileReadAt {
				return syscall.EIO
			}
			return nil
		}))}))
		store := must.Get(history.Open(history.Config{Genesis: w.genesis, Dir: "history", FS: disk, Log: log}))
		defer func() { _ = errors.Join(store.Close(), log.Close()) }()
		snapshot := history.Snapshot{}
		for i, h := range w.heights {
			if i < 80 {
				h.Log(t, log)
				h.Write(t, store)
			} else if i >= 90 {
				snapshot[h.Manifest.Height] = history.Past{Certificate: must.Get(certificate.Parse(h.Certificate)), Record: h.Record}
			}
		}
		must.Do(errors.Join(store.Install(snapshot), store.Skip(0, 100)))
		s := New(Config{Genesis: w.genesis, Network: w, Engine: newEngine(), History: store, Log: log, Snapshots: true, Archive: true})
		defer s.replay.close()
		if failing.Store(true); s.readData(1) == nil {
			t.Fatal("the first height is in a cache")
		}
		if err := s.Mend(t.Context(), 1); err != nil || s.lost.Load() > 0 {
			t.Errorf("it has given up the heights to %d: %v", s.lost.Load(), err)
		}
	})
}

func TestASoleValidatorWaitsForNoHistoryThatNobodyHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := historytest.Genesis(1, 1, window)
		chain, snapshot := historytest.NewChain(g), history.Snapshot{}
		for chain.Height() < 2*window {
			h := chain.Next(nil)
			snapshot[h.Manifest.Height] = history.Past{Certificate: must.Get(certificate.Parse(h.Certificate)), Record: h.Record}
		}
		store, _ := catchuptest.OpenInMemory(t, g)
		must.Do(store.Install(snapshot))
		if status := New(Config{Genesis: g, Network: lonelyNetwork{}, History: store, Engine: newEngine()}).Status(); status.Backfill > 0 {
			t.Errorf("its status is %+v", status)
		}
	})
}

func TestTheStatusNamesDamagedHeightsThatNoPeerHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, old, _ := behindSlowKeeper(t, Config{Archive: true}, 0, false)
		config := old.config
		config.Network = w.prunedWorld
		s := New(config)
		for _, h := range w.heights {
			h.Write(t, s.history) // and its log has nothing
		}
		if s.readData(1) == nil {
			t.Fatal("the first height is in a cache")
		}
		if runFor(t, s, time.Minute); !strings.Contains(s.Status().Detail, "lost the transactions of 90 heights from 1 to 90") {
			t.Errorf("its status is %+v", s.Status())
		}
	})
}

func TestAValidatorSpeaksForAnAbsentArchiveUntilThatIsWrittenOff(t *testing.T) {
	for _, writtenOff := range [][]string{nil, {"second"}} {
		synctest.Test(t, func(t *testing.T) {
			w, old, _ := behindSlowKeeper(t, Config{Snapshots: true, Followers: listOf(2), WrittenOff: writtenOff}, 0, false)
			config := old.config
			config.History = must.Get(history.Open(history.Config{Genesis: w.genesis, Dir: "/history", FS: vfs.NewMem(), Log: config.Log, Followers: config.Followers}))
			defer config.History.Close()
			config.Network = &scripted{w, soleKeeper + 2, time.Now(), keeperThat(isAway, 0, isAway)}
			s := New(config)
			defer s.replay.close()
			must.Do(errors.Join(s.restore(t.Context()), s.history.Claim(0, 1)))
			if listed := s.newServer().archived(t.Context(), soleKeeper+1); listed.Has(1) != (writtenOff == nil) {
				t.Errorf("with %v written off it lists %v", writtenOff, listed)
			}
		})
	}
}
