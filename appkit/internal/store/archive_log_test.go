package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/base/must"
)

func TestAnArchiveDoesNotOpenWithoutTheHeightsInItsNewestLog(t *testing.T) {
	const last = 9
	at := func(height format.Height) model { return model{"height": fmt.Sprint(height)} }
	sound := vfs.NewCrashableMem()
	options := optionsFor(sound, at(0))
	options.Archive = true
	s := open(t, options)
	for height := range format.Height(last) {
		commit(t, s, at(height+1))
	}
	must.Do(s.Close())
	for damage, disk := range disktest.Damaged(sound, "store/archive") {
		if options.FS = disk; !strings.HasSuffix(damage.Path, ".log") {
			continue
		}
		before := disktest.Clone(disk)
		a, err := openArchive(options)
		if err != nil {
			if gone := disktest.Gone(before, disk, "store/archive"); len(gone) > 0 {
				t.Errorf("%v, and it has deleted %v", damage, gone)
			}
			continue
		}
		if _, found, err := a.read(last, nil); !found {
			t.Errorf("%v, and it opens without its last height: %v", damage, err)
		}
		must.Do(a.close())
	}
}

func TestAnArchiveThatIsOlderThanItsStateDoesNotOpen(t *testing.T) {
	fs := vfs.NewMem()
	options := optionsFor(fs, nil)
	options.Archive = true
	run := func(value string) {
		s := open(t, options)
		commit(t, s, model{"key": value})
		must.Do(s.Close())
	}
	run("old")
	must.Get(vfs.Clone(fs, fs, "store/archive", "backup"))
	run("new")
	must.Do(fs.RemoveAll("store/archive"))
	must.Get(vfs.Clone(fs, fs, "backup", "store/archive"))
	s, err := Open(options)
	if err == nil {
		must.Do(s.Close())
	}
	if !errors.Is(err, errArchiveOld) {
		t.Fatalf("it opens with %v", err)
	}

	t.Log("the operator accepts the hole, and later runs it for a while without its archive")
	_, advice, _ := strings.Cut(err.Error(), "or remove ")
	must.Do(fs.Remove(strings.Fields(advice)[0]))
	run("accepted")
	options.Archive = false
	run("unarchived")
	options.Archive = true
	if err := checkHeight(open(t, options), 1, model{"key": "old"}); err != nil {
		t.Error(err)
	}
}
