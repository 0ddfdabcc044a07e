package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// archiveWithout returns an archive of two heights that has lost a directory. A copy of that is in "backup".
func archiveWithout(t *testing.T, dir string) Options {
	options := optionsFor(vfs.NewMem(), nil)
	options.Archive = true
	s := open(t, options)
	commit(t, s, model{"key": "old"})
	commit(t, s, model{"key": "new"})
	must.Do(s.Close())
	must.Get(vfs.Clone(options.FS, options.FS, dir, "backup"))
	must.Do(options.FS.RemoveAll(dir))
	return options
}

func TestAStateDoesNotOpenWithoutItsArchive(t *testing.T) {
	for _, restored := range []bool{true, false} {
		options := archiveWithout(t, "store/archive")
		for range 2 {
			if _, err := Open(options); err == nil || !strings.Contains(err.Error(), "remove "+guardNote(options)) {
				t.Fatalf("it opens with %v", err)
			}
		}
		if restored {
			must.Get(vfs.Clone(options.FS, options.FS, "backup", "store/archive"))
		} else {
			must.Do(options.FS.Remove(guardNote(options)))
		}
		if err := checkHeight(open(t, options), 1, model{"key": "old"}); restored && err != nil || !isGuarded(options) {
			t.Errorf("restored is %t, and the first height gives %v", restored, err)
		}
	}
}

func TestAnArchiveThatHasLostItsStateSkipsNoHeightsUnasked(t *testing.T) {
	options, peer := archiveWithout(t, "store/state"), peerAt(t, 9, model{"key": "newest"})
	for range 2 {
		s := open(t, options)
		if _, err := s.HeldRanges(); err == nil || !strings.Contains(err.Error(), "remove "+lossNote(options)) {
			t.Fatalf("an import begins with %v", err)
		}
		must.Do(s.Close())
	}
	must.Do(options.FS.Remove(lossNote(options)))
	s := open(t, options)
	fetch(t, s, peer, 0, 9, nil)
	must.Do(s.CommitRanges(t.Context(), 9, rootAt(peer, 9)))
	if err := checkHeight(s, 1, model{"key": "old"}); err != nil {
		t.Errorf("after the import the first height gives %v", err)
	}
}

// An import writes the archive first. A crash just then leaves the state from before.
func TestAnArchiveWhoseImportWasCutShortImportsAgain(t *testing.T) {
	options := archiveWithout(t, "store/state")
	putBack := func() {
		must.Do(options.FS.RemoveAll("store/state"))
		must.Get(vfs.Clone(options.FS, options.FS, "backup", "store/state"))
	}
	must.Do(open(t, options).Close()) // It has once lost its state, too.
	for _, height := range []format.Height{9, 20} {
		putBack()
		s, peer := open(t, options), peerAt(t, height, model{"key": "newest"})
		fetch(t, s, peer, height-1, height, nil)
		must.Do(s.CommitRanges(t.Context(), height, rootAt(peer, height)))
		must.Do(s.Close())
	}
}
