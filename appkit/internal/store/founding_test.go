package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/must"
)

func numbered(keys int, value string) model {
	m := model{}
	for i := range keys {
		m[fmt.Sprint(i)] = value
	}
	return m
}

// A slowGenesis writes a key each second.
type slowGenesis struct {
	model
	written atomic.Int64
}

func newSlowGenesis() *slowGenesis { return &slowGenesis{model: numbered(100, "first")} }

func (slow *slowGenesis) options(fs vfs.FS) Options {
	o := optionsFor(fs, nil)
	o.Later = func(uint64) error { return nil }
	o.Genesis = func(g *Genesis) error {
		g.limit = 1
		for key, value := range slow.model {
			time.Sleep(time.Second)
			g.Set([]byte(key), []byte(value))
			slow.written.Add(1)
		}
		return nil
	}
	return o
}

func expectUnfounded(t *testing.T, s *Store) {
	t.Helper()
	info := must.Get(s.Info())
	_, _, readErr := s.Read(0)
	_, exportErr := s.ExportRange(ranges.Want{})
	_, runErr := execute(s, info.Version, model{"a": "b"})
	_, commitErr := s.Commit(t.Context(), info.Version, 1)
	synctest.Wait() // That has begun to tidy the stage, and to wait for its lock would stop the clock.
	if info.Root != (trie.Hash{}) || info.Height != 0 || info.Version == 0 || readErr == nil || exportErr == nil ||
		!errors.Is(runErr, protocol.ErrUnknownVersion) || commitErr == nil {
		t.Fatalf("it says %+v; reading: %v; exporting: %v; running: %v; committing: %v", info, readErr, exportErr, runErr, commitErr)
	}
}

func TestNothingIsShownOrSavedUntilALaterGenesisIsMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, fs := newSlowGenesis(), vfs.NewMem()
		s := open(t, slow.options(fs))
		time.Sleep(50 * time.Second)
		expectUnfounded(t, s)
		must.Do(s.Close())

		s = open(t, slow.options(fs))
		expectUnfounded(t, s)
		time.Sleep(101 * time.Second)
		must.Do(checkHeight(s, 0, slow.model))
		commit(t, s, model{"a": "b"})
		must.Do(s.Close())
		must.Do(checkHeight(open(t, slow.options(fs)), 1, slow.with(model{"a": "b"})))
	})
}

func TestALaterGenesisThatIsRefusedFailsTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, refusal := newSlowGenesis().options(vfs.NewMem()), errors.New("too large")
		o.Later = func(uint64) error { return refusal }
		s := open(t, o)
		<-s.Failed()
		if expectUnfounded(t, s); !errors.Is(s.Close(), refusal) {
			t.Error("it does not say why")
		}
	})
}

func TestRangesTakeThePlaceOfALaterGenesis(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			slow, fs, newer := newSlowGenesis(), vfs.NewMem(), numbered(200, "newer")
			s, peer := open(t, slow.options(fs)), peerAt(t, 7, newer)
			fetch(t, s, peer, 0, 7, func(ranges.Want) { time.Sleep(foundingPause / 2) })
			if restarts {
				must.Do(s.Close())
				s = open(t, slow.options(fs))
				if again := fetch(t, s, peer, 0, 7, nil); again > 0 {
					t.Errorf("%d ranges were lost", again)
				}
			}
			expectUnfounded(t, s)
			must.Do(s.CommitRanges(t.Context(), 7, newer.root()))
			if time.Sleep(time.Hour); slow.written.Load() > 0 {
				t.Errorf("the genesis has written %d keys", slow.written.Load())
			}
			must.Do(checkHeight(s, 7, newer))
			must.Do(s.Close())
			must.Do(checkHeight(open(t, slow.options(fs)), 7, newer))
		})
	}
}

func TestALaterGenesisGoesOnIfRangesLeadNowhere(t *testing.T) {
	for _, misshapen := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			slow, newer := newSlowGenesis(), numbered(200, "newer")
			s := open(t, slow.options(vfs.NewMem()))
			if fetch(t, s, peerAt(t, 7, newer), 0, 7, nil); misshapen && s.CommitRanges(t.Context(), 7, trie.Hash{1}) == nil {
				t.Fatal("it has committed another root")
			}
			time.Sleep(foundingPause + 102*time.Second)
			must.Do(checkHeight(s, 0, slow.model))
		})
	}
}

// A shortDisk has a fifth free, and notes the fewest ranges that were left whenever that was asked.
type shortDisk struct {
	vfs.FS
	fewest atomic.Int64
}

func (d *shortDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if names, _ := d.List("store/import"); int64(len(names)) < d.fewest.Load() {
		d.fewest.Store(int64(len(names)))
	}
	return vfs.DiskUsage{AvailBytes: 20 << 30, TotalBytes: 100 << 30}, nil
}

func TestOnAShortDiskTheRangesGoAsTheStateIsBuilt(t *testing.T) {
	newer, disk := numbered(3000, "newer"), &shortDisk{FS: vfs.NewMem()}
	s := open(t, optionsFor(disk, model{"a": "b"}))
	count := fetch(t, s, peerAt(t, 7, newer), 0, 7, nil)
	disk.fewest.Store(int64(count))
	must.Do(s.CommitRanges(t.Context(), 7, newer.root()))
	must.Do(checkHeight(s, 7, newer))
	if left := disk.fewest.Load(); left > int64(count)/2 {
		t.Errorf("%d of %d ranges stayed to the end", left, count)
	}
}
