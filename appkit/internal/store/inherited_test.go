package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

// churn returns the writes of a height, which change, delete and add some of the [crowdedKeys].
func churn(height int) model {
	writes, random := model{}, rand.New(rand.NewPCG(uint64(height), 4))
	for i := range 9 {
		writes[crowdedKeys()[random.IntN(400)]] = []string{"", fmt.Sprint(height), strings.Repeat("v", 60)}[i%3]
	}
	return writes
}

// churned returns the states from the genesis up to a height.
func churned(heights int) []model {
	states := []model{crowded(300)}
	for h := 1; h <= heights; h++ {
		states = append(states, states[h-1].with(churn(h)))
	}
	return states
}

// The release ee4f8228 has written the stores in testdata/ee4f8228: the first 30 heights of [churned], with a save after every tenth.
// One had no limit on its memory. The other had 20,000 bytes, so it has stubs, leaves beside them, and files that still hold deleted keys.
const inheritedHeights = 30

func TestAStoreOfAnEarlierReleaseIsConvertedThroughACrashAtEveryWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	const heights = inheritedHeights + 4
	states := churned(heights)
	for _, c := range []struct {
		name   string
		memory int64
	}{{"paged", 5000}, {"whole", 1 << 30}, {"whole", 5000}} {
		name, memory := c.name, c.memory
		all := crashes(func(fs vfs.FS, promised *atomic.Int64) {
			must.Do(durable.MakeDir(fs, "store"))
			must.Get(vfs.Clone(vfs.Default, fs, "testdata/ee4f8228/"+name, "store", vfs.CloneSync))
			promised.Store(inheritedHeights)
			s := must.Get(Open(pagedOptions(fs, nil, memory)))
			for h := inheritedHeights + 1; h <= heights; h++ {
				commit(t, s, churn(h))
				must.Do(errors.Join(s.sweeper.catchUp(), s.saver.save()))
				promised.Store(int64(h))
			}
			must.Do(s.Close())
		})
		for _, c := range all {
			if c.promised > 0 { // The others are of the copying.
				checkCrash(t, c, memory, states)
			}
		}
		t.Logf("%s: %d crashes", name, len(all))
	}
}

// checkCrash opens what a crash has left. That must have all that was promised and its past, and take the next height and a fold of every shard.
func checkCrash(t *testing.T, c crash, memory int64, states []model) {
	t.Helper()
	s, err := Open(pagedOptions(c.fs, states[0], memory))
	if err != nil {
		t.Fatalf("after a crash at %s: %v", c.at, err)
	}
	info := must.Get(s.Info())
	if int64(info.Height) < c.promised || info.Oldest != 0 || int64(info.Usage.Bytes) != states[info.Height].size().Bytes {
		t.Errorf("after a crash at %s it has %+v, though height %d was durable", c.at, info, c.promised)
	}
	next := model{crowdedKeys()[0]: "next", crowdedKeys()[1]: ""}
	commit(t, s, next)
	err = errors.Join(checkHeight(s, 0, states[0]), checkHeight(s, info.Height+1, states[info.Height].with(next)), checkFiles(s), s.Close())
	if err != nil {
		t.Fatalf("after a crash at %s: %v", c.at, err)
	}
}

// checkFiles sees that each shard's file and patch, with what the saved tree has in memory and has lost, are exactly that tree's pages.
func checkFiles(s *Store) error {
	if err := s.saver.save(); err != nil {
		return err
	}
	d := s.saver.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	for index := range d.redo.shards {
		if log, saved := &d.redo.shards[index], d.log.end.tree; log.newest != nil && log.newest == saved.Shard(index) {
			if _, err := saved.Rewrite(index, log.deletions()); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestAStoreOfAnEarlierReleaseKeepsItsPastHeightsAndGoesOn(t *testing.T) {
	const heights = inheritedHeights + 60
	states, fs := churned(heights), vfs.NewMem()
	must.Get(vfs.Clone(vfs.Default, fs, "testdata/ee4f8228/paged", "store"))
	for h := inheritedHeights; h < heights; {
		s := open(t, pagedOptions(fs, nil, 5000))
		for range 20 {
			h++
			commit(t, s, churn(h))
		}
		for past := 0; past <= h; past += 7 {
			must.Do(checkHeight(s, format.Height(past), states[past]))
		}
		must.Do(errors.Join(checkFiles(s), s.Close()))
	}
}
