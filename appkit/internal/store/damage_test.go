package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/base/must"
)

// Each file of an archive's store is damaged in turn. The store opens with all that it had, or refuses with
// a remedy and deletes nothing. Only a damaged table of the archive, or its newest log, may cost some past heights.
func TestNoDamageToAFileCostsTheStoreASoundOneOrGivesAWrongValue(t *testing.T) {
	sound, states := vfs.NewCrashableMem(), []model{{"key0": "genesis"}}
	optionsOn := func(fs vfs.FS) Options {
		options := optionsFor(fs, states[0])
		options.Dir, options.Archive = "/store", true
		return options
	}
	grow := func(s *Store) {
		for range 3 {
			writes := model{fmt.Sprint("key", len(states)%5): fmt.Sprint(len(states))}
			states = append(states, states[len(states)-1].with(writes))
			commit(t, s, writes)
			must.Do(s.saver.save())
		}
	}
	first := must.Get(Open(optionsOn(sound)))
	grow(first)
	must.Do(first.Close())

	// The restart turns the archive's log into a table. The power fails before its next flush is done, so it has two logs.
	var slow atomic.Bool
	release := make(chan struct{})
	defer close(release)
	second := open(t, optionsOn(errorfs.Wrap(sound, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slow.Load() && op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, "/store/archive") && strings.HasSuffix(op.Path, ".sst") {
			<-release
		}
		return nil
	}))))
	grow(second)
	slow.Store(true)
	must.Get(second.saver.archive.db.AsyncFlush())
	grow(second)
	sound = sound.CrashClone(vfs.CrashCloneCfg{})
	newestLog := slices.Max(slices.DeleteFunc(disktest.Files(sound, "/store/archive"), func(path string) bool { return !strings.HasSuffix(path, ".log") }))

	for damage, disk := range disktest.Damaged(sound, "/store") {
		before, table := disktest.Clone(disk), strings.HasSuffix(damage.Path, ".sst")
		options, ended := optionsOn(disk), make(chan error, 1)
		end := func(err error) {
			select {
			case ended <- err:
			default:
			}
		}
		options.Halt = func(err error) { end(err); select {} }
		go func() { end(survey(options, states)) }()

		switch err := <-ended; {
		case err == nil, errors.Is(err, errUnreadable) && (table || damage.Path == newestLog):
		case !errors.Is(err, errDamaged):
			t.Errorf("%v: %v", damage, err)
		case !table: // A table shows its damage to whoever reads it, and the manifest still names the others.
			if gone := disktest.Gone(before, disk, disk.PathDir(damage.Path)); len(gone) > 0 {
				t.Errorf("%v, and the store has deleted %v before it refused to open", damage, gone)
			}
		}
	}
}

var errUnreadable = errors.New("a height cannot be read")

// survey opens a store, and compares each of its heights with a state.
func survey(options Options, states []model) (unreadable error) {
	s, err := Open(options)
	if err != nil {
		return err
	}
	defer s.Close()
	if info := must.Get(s.Info()); int(info.Height) != len(states)-1 {
		return fmt.Errorf("the store is back at height %d", info.Height)
	}
	for height, want := range states {
		reader, release, err := s.Read(format.Height(height))
		if err == nil {
			defer release()
		}
		for key := range want {
			var value []byte
			if err == nil {
				value, err = reader.Get([]byte(key))
			}
			if err == nil && string(value) != want[key] {
				return fmt.Errorf("at height %d %s is %q", height, key, value)
			}
		}
		if err != nil {
			unreadable = fmt.Errorf("%w: %w", errUnreadable, err)
		}
	}
	return unreadable
}
