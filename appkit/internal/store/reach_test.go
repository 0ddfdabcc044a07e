package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// The reach is 200 units of time. A height takes one, then ten, and then one again.
func TestReadsReachAsFarInTimeThroughChangesOfTheIntervalAndRestarts(t *testing.T) {
	const reach = 200
	options := reaching(vfs.NewMem(), reach/5) // by the genesis's interval
	s, times := open(t, options), []int{0}
	for _, interval := range []int{1, 10, 1} {
		for i := range 250 {
			s.SetReach(reach / interval)
			height := format.Height(len(times))
			commit(t, s, model{"a": fmt.Sprint(height)})
			times = append(times, times[height-1]+interval)
			if must.Do(s.saver.save()); i%50 == 5 {
				must.Do(s.Close())
				s = open(t, options)
			}
			oldest := must.Get(s.Info()).Oldest
			if kept := times[height] - times[oldest]; oldest > 0 && kept < reach || i == 249 && kept > reach+interval {
				t.Fatalf("after %d heights of %d, reads reach %d back", i+1, interval, kept)
			}
		}
	}
	must.Do(s.Close())
	options.Reach = Reach{Heights: 10, Bytes: options.Reach.Bytes / 20}
	if info := must.Get(open(t, options).Info()); info.Height-info.Oldest != 10 {
		t.Errorf("the operator has shortened the reach, and it is %d heights", info.Height-info.Oldest)
	}
}
