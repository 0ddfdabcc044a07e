package catchup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

func allServe(bool, time.Duration) conduct { return serves }

// The other validators' disks may be replaced next. An archive's copy is safe, and may be the whole chain.
func TestANewDiskFetchesWhatOtherValidatorsKeepForAnArchive(t *testing.T) {
	for name, c := range map[string]struct {
		config  history.Config
		keeper  mesh.Peer
		fetches bool
	}{
		"it awaits an archive":        {history.Config{AwaitArchive: true}, soleKeeper, true},
		"a listed one is away":        {history.Config{Followers: listOf(1)}, soleKeeper, true},
		"only an archive has them":    {history.Config{Followers: listOf(2)}, soleKeeper + 1, false},
		"it keeps nothing for others": {history.Config{}, soleKeeper, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, old, _ := behindSlowKeeper(t, Config{Snapshots: true, Followers: c.config.Followers}, 0, false)
				config, store := old.config, c.config
				store.Genesis, store.Dir, store.FS, store.Log = w.genesis, "/history", vfs.NewMem(), config.Log
				store.Retention, store.Stopwatch = history.Retention{Bytes: 1}, historytest.Leaping()
				config.History, config.Network = must.Get(history.Open(store)), &scripted{w, c.keeper, time.Now(), allServe}
				defer config.History.Close()
				s := New(config)
				must.Do(s.restore(t.Context()))
				if runFor(t, s, time.Minute); s.Status().Backfill > 0 || (s.history.Oldest() == 1) != c.fetches {
					t.Errorf("history starts at %d, and the status is %+v", s.history.Oldest(), s.Status())
				}
			})
		})
	}
}

// The node has replayed those heights, so nobody has relayed their results. Its index and its streams wait for them.
func TestTheResultsOfACopyThatIsDownAreFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s, _ := behindSlowKeeper(t, Config{Snapshots: true}, 0, false)
		for _, h := range w.heights {
			h.Log(t, s.config.Log)
			h.Write(t, s.history, 0)
		}
		if !must.Get(s.history.Lacks(1, 0)) {
			t.Fatal("the first height has no results to miss")
		}
		runFor(t, s, time.Minute)
		for _, h := range w.heights[:len(w.heights)-lateHeights] {
			if _, err := s.history.Results(h.Manifest.Height, 0); err != nil {
				t.Fatal(err)
			}
		}
	})
}
