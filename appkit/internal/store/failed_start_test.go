package store

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/base/must"
)

func TestADiskThatFailsWhileTheArchiveOpensCausesNoPanic(t *testing.T) {
	failEachStep(t, func(o Options, started func()) (int, error) {
		a, err := openArchive(o)
		if started(); err != nil {
			return 0, err
		}
		count, err := addOne(a.db, pebble.Sync)
		return count, errors.Join(err, a.close())
	})
}

func TestADiskThatFailsWhileTheStateOpensCausesNoPanic(t *testing.T) {
	failEachStep(t, func(o Options, started func()) (int, error) {
		d, err := openDisk(o)
		if started(); err != nil {
			return 0, err
		}
		count, err := addOne(d.db, pebble.NoSync)
		return count, errors.Join(err, d.db.Flush(), d.db.Close())
	})
}

// Pebble tries for ever to make a table of its log. Here room comes back in the end, so that the test cannot hang.
func TestAnArchiveThatOpensOnAFullDiskSaysSo(t *testing.T) {
	o := Options{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler)}
	a := must.Get(openArchive(o))
	must.Get(addOne(a.db, pebble.Sync))
	must.Do(a.close())
	var tries atomic.Int64
	o.FS = errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && tries.Add(1) < 100 {
			return syscall.ENOSPC
		}
		return nil
	}))
	if _, err := openArchive(o); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("after %d tries to create a table, the error is %v", tries.Load(), err)
	}
}

// A node starts its application again and again, so what each start left would add up.
func TestAnArchiveThatOpensOnAFullDiskLeavesNoNewTable(t *testing.T) {
	sound := vfs.NewCrashableMem()
	o := Options{FS: sound, Dir: "/", Log: slog.New(slog.DiscardHandler)}
	a := must.Get(openArchive(o))
	must.Get(addOne(a.db, pebble.Sync))
	must.Do(a.db.Flush())
	for key := range byte(8) { // Enough for several tables.
		noise := make([]byte, 1<<20) // It must not compress.
		must.Get(rand.Read(noise))
		must.Do(a.db.Set([]byte{key}, noise, pebble.Sync))
	}
	must.Do(a.close())
	tables := func() []string {
		names := slices.Sorted(slices.Values(must.Get(sound.List("/archive"))))
		return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	}
	before := tables()
	var created atomic.Int64
	o.FS = errorfs.Wrap(sound, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasSuffix(op.Path, ".sst") && op.Kind == errorfs.OpCreate {
			created.Add(1)
		} else if op.Kind == errorfs.OpFileWrite && created.Load() > 1 {
			return syscall.ENOSPC
		}
		return nil
	}))
	if _, err := openArchive(o); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the error is %v", err)
	}
	if after := tables(); !slices.Equal(after, before) {
		t.Fatalf("the tables were %v, and are %v", before, after)
	}
}

func TestAnArchiveHaltsIfItsDiskFailsAsItChangesLogs(t *testing.T) {
	var failing atomic.Bool
	halted := make(chan error, 1)
	a := must.Get(openArchive(Options{
		Dir: "/", Log: slog.New(slog.DiscardHandler),
		Halt: func(err error) { halted <- err; select {} },
		FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileSync && op.Path == "/archive" {
				return syscall.EIO
			}
			return nil
		})),
	}))
	failing.Store(true)
	go func() { halted <- a.db.Flush() }()
	if err := <-halted; !errors.Is(err, syscall.EIO) || !strings.Contains(err.Error(), "move the directory aside") {
		t.Fatalf("the reason is %v", err)
	}
}

// Pebble tries a compaction for ever, and takes no more writes once a dozen tables await one.
// Here the reads succeed in the end, so that the test cannot hang.
func TestAnArchiveHaltsIfItCannotReadWhatItCompacts(t *testing.T) {
	var tries atomic.Int64
	ended := make(chan error, 1)
	end := func(err error) {
		select {
		case ended <- err:
		default:
		}
	}
	a := must.Get(openArchive(Options{
		Dir: "/", Log: slog.New(slog.DiscardHandler),
		Halt: func(err error) { end(err); select {} },
		FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && tries.Add(1) < 10_000 {
				return syscall.EIO
			}
			return nil
		})),
	}))
	go func() {
		var err error
		for range 20 {
			err = errors.Join(err, a.db.Set([]byte("key"), nil, pebble.NoSync), a.db.Flush())
		}
		end(errors.Join(err, a.close()))
	}()
	if err := <-ended; !errors.Is(err, syscall.EIO) {
		t.Fatalf("after %d tries to read a table, the reason is %v", tries.Load(), err)
	}
}

// failEachStep is [disktest.FailEachStep] for a run that may also end in [Options.Halt].
func failEachStep(t *testing.T, run func(o Options, started func()) (int, error)) {
	disktest.FailEachStep(t, func(disk vfs.FS, started func()) (int, error) {
		type outcome struct {
			count int
			err   error
		}
		ended := make(chan outcome, 1)
		halt := func(err error) {
			ended <- outcome{err: err}
			select {}
		}
		go func() {
			count, err := run(Options{FS: disk, Dir: "/", Log: slog.New(slog.DiscardHandler), Halt: halt}, started)
			ended <- outcome{count, err}
		}()
		first := <-ended
		return first.count, first.err
	})
}

// addOne raises a count that a database keeps as the length of a value.
func addOne(db *pebble.DB, options *pebble.WriteOptions) (int, error) {
	count := 1
	if value, closer, err := db.Get([]byte("count")); err == nil {
		count += len(value)
		must.Do(closer.Close())
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return 0, err
	}
	return count, db.Set([]byte("count"), make([]byte, count), options)
}
