package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// After a gap or an upgrade, no replay makes an archive's heights again.
func TestAnArchiveKeepsItsHeightsIfItsStateIsLostOrOld(t *testing.T) {
	fs := vfs.NewMem()
	at := func(height format.Height) model { return model{"height": fmt.Sprint(height)} }
	options := optionsFor(fs, at(0))
	options.Archive = true
	runTo := func(last format.Height) {
		s := open(t, options)
		for height := must.Get(s.Info()).Height + 1; height <= last; height++ {
			commit(t, s, at(height))
		}
		must.Do(s.Close())
	}
	runTo(0)
	must.Do(fs.RemoveAll("store/state")) // as if the first start had crashed
	runTo(2)
	must.Get(vfs.Clone(fs, fs, "store/state", "backup"))
	runTo(9)

	must.Do(fs.RemoveAll("store/state"))
	stranger := options
	stranger.Identity[0]++
	for range 2 {
		s, err := Open(stranger)
		if err == nil {
			must.Do(s.Close())
		}
		if !errors.Is(err, errStateLost) {
			t.Errorf("another store opens the archive with %v", err)
		}
	}
	runTo(1)

	must.Do(fs.RemoveAll("store/state"))
	must.Get(vfs.Clone(fs, fs, "backup", "store/state"))
	must.Do(fs.Remove(lossNote(options))) // Its operator has no newer state, and lets it import.
	s := open(t, options)
	for _, height := range []format.Height{6, 20} {
		fetch(t, s, peerAt(t, height, at(height)), height-1, height, nil)
		must.Do(s.CommitRanges(t.Context(), height, at(height).root()))
	}
	for height := range format.Height(10) {
		if err := checkHeight(s, height, at(height)); err != nil {
			t.Error(err)
		}
	}
}
