package history

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
)

// rot changes a bit of some content in place, in the files below a directory that have a suffix.
func rot(t *testing.T, disk vfs.FS, dir, suffix string, content []byte) {
	t.Helper()
	for _, path := range disktest.Files(disk, dir) {
		if at := bytes.Index(disktest.Read(disk, path), content); at >= 0 && strings.HasSuffix(path, suffix) {
			file := must.Get(disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
			must.Get(file.WriteAt([]byte{content[0] ^ 1}, int64(at)))
			must.Do(file.Close())
			return
		}
	}
	t.Fatal("no file has that content")
}

func (f *fixture) patrol(copied format.Height) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := f.Patrol(ctx, func() format.Height { return copied }); err != nil {
			f.t.Error(err)
		}
	})
	synctest.Wait()
	return func() { cancel(); running.Wait() }
}

func TestAnArchiveFindsABitThatChangesWhileItRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const last, copied = 1600, 1500
		g, disk := historytest.Genesis(4, 1, window), vfs.NewMem()
		chain, f := historytest.NewChain(g), open(t, g, disk, Retention{})
		txs := map[format.Height]*format.Tx{}
		for height := format.Height(1); height <= last; height++ {
			txs[height] = chain.Tx(height+window, 0)
			f.add(chain.Next([]*format.Tx{txs[height]}))
		}
		defer f.patrol(copied)()
		if from := f.claim(); from != last+1 {
			t.Fatalf("a sound archive claims from %d", from)
		}
		for _, height := range []format.Height{7, copied + 7} {
			rot(t, disk, "/batches", ".log", txs[height].Bytes[33:])
		}
		time.Sleep(patrolPause + time.Second)
		if damaged := f.Damaged(); !damaged.Has(copied+7) || damaged.Count() != 1 {
			t.Errorf("after a pass over what validators hold, it wants %v", damaged)
		}
		time.Sleep(last * g.BlockInterval.Duration / patrolPasses)
		if damaged := f.Damaged(); !damaged.Has(7) || damaged.Count() != 2 || f.claim() != 7 {
			t.Errorf("after a pass over all, it wants %v and claims from %d", damaged, f.claim())
		}
	})
}

func TestAnArchiveWithADamagedTableStaysUpAndClaimsItsHeights(t *testing.T) {
	g, disk := historytest.Genesis(4, 2, window), vfs.NewMem()
	chain, f := historytest.NewChain(g), open(t, g, disk, Retention{})
	var results format.Results
	for chain.Height() < 20 {
		if h := f.add(chain.Next(chain.Traffic(500))); chain.Height() == 7 {
			results = h.Results[1]
		}
	}
	f.check(f.db.compact(0, chain.Height()+2*window))
	f.close()
	rot(t, disk, "/history", ".sst", results.Append(nil))
	f = open(t, g, disk, Retention{})
	for height := range chain.Height() {
		f.check(f.inspect(height + 1))
	}
	f.add(chain.Next(nil))

	f.unsound.heights = nil // as after a restart
	f.check(f.loadUnsound())
	if from := must.Get(f.Holdings()).FirstLacking(1, 1); from > 7 {
		t.Errorf("it claims from %d", from)
	}
	if lost := f.Unsound(); !lost.Has(7) || lost.Count() > 3 {
		t.Errorf("it has found %v unsound", lost)
	}
}
