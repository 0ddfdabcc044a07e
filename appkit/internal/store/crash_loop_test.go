package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/base/must"
)

func archiveOptions(disk vfs.FS) Options {
	options := optionsFor(disk, model{"key0": "genesis"})
	options.Dir, options.Archive = "/store", true
	return options
}

func archiveTables(disk vfs.FS) []string {
	return slices.DeleteFunc(disktest.Files(disk, "/store/archive"), func(path string) bool { return !strings.HasSuffix(path, ".sst") })
}

// damagedArchive returns a store's disk with a flipped bit in the middle of its archive's table.
func damagedArchive(t *testing.T) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	s := must.Get(Open(archiveOptions(disk)))
	for i := range 50 {
		commit(t, s, model{fmt.Sprint("key", i): "value"})
	}
	must.Do(errors.Join(s.saver.save(), s.saver.archive.db.Flush(), s.Close()))
	path := archiveTables(disk)[0]
	table := disktest.Read(disk, path)
	table[len(table)/2] ^= 1
	disktest.Write(disk, path, table)
	return disk
}

// runUntilDamage starts a store, and has it compact its archive at once, as it would in time. It returns why that ends it.
func runUntilDamage(t *testing.T, disk vfs.FS) error {
	options, ended := archiveOptions(disk), make(chan error)
	options.Halt = func(err error) { ended <- err; select {} }
	go func() {
		s, err := Open(options)
		if err == nil {
			err = s.saver.archive.db.Compact(context.Background(), everything.Start, everything.End, false)
		}
		ended <- err
	}()
	err := <-ended
	if !errors.Is(err, errDamaged) {
		t.Fatalf("the store has ended with: %v", err)
	}
	return err
}

func TestADamagedArchiveIsToldToUseItsBackup(t *testing.T) {
	if err := runUntilDamage(t, damagedArchive(t)); !strings.Contains(err.Error(), "backup") {
		t.Errorf("the advice is: %v", err)
	}
}

func TestAnArchiveThatCrashesOnADamagedTablePilesUpNoFiles(t *testing.T) {
	disk := damagedArchive(t)
	for start := range 100 {
		_ = runUntilDamage(t, disk)
		disk = disktest.Clone(disk)
		if tables := len(archiveTables(disk)); tables > 10 {
			t.Errorf("there are %d tables after %d starts", tables, start+1)
			return
		}
	}
}
