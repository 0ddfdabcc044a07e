package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
)

// A replay and slow commits skip heights.
func TestAReadOfASkippedHeightNamesTheNextThatIsKept(t *testing.T) {
	const stride = 70
	for name, change := range map[string]func(*Options){
		"in memory":     func(o *Options) { o.Keep = exactly(1000) },
		"in the log":    func(o *Options) { o.Keep, o.Reach = exactly(1), Reach{Heights: 1000, Bytes: 1 << 20, spare: 1} },
		"in an archive": func(o *Options) { o.Keep, o.Archive = exactly(1), true },
	} {
		options := optionsFor(vfs.NewMem(), model{"height": "0"})
		change(&options)
		s := open(t, options)
		for height := format.Height(stride); height <= 6*stride; height += stride {
			version := must.Get(execute(s, must.Get(s.Info()).Version, model{"height": fmt.Sprint(height)}))
			must.Get(s.Commit(t.Context(), version, height))
			must.Do(s.saver.save())
		}
		for height := format.Height(stride + 1); height < 6*stride; height += stride {
			_, _, err := s.Read(height)
			next := protocol.NextHeight(err)
			if !errors.Is(err, protocol.ErrHeightNotKept) || next != height-1+stride {
				t.Errorf("%s: height %d is refused with %v", name, height, err)
			} else if err := checkHeight(s, next, model{"height": fmt.Sprint(next)}); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}
