package signer

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/base/must"
)

// All validators may lose power together, and the chain would halt if that made their records look
// restored. Here it fails before every step of a start and of a signature, and again during the next start.
func TestAPowerLossAtAnyStepLosesNoRecord(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var run func(disk *vfs.MemFS, sent format.Height, losses int)
	run = func(disk *vfs.MemFS, sent format.Height, losses int) {
		fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if losses > 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				for _, percent := range []int{0, 50, 100} {
					run(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), sent, losses-1)
				}
			}
			return nil
		}))
		s := must.Get(Open(fs, "/signer", key, signBytes))
		defer s.Close()
		if record := s.Record(); record.Lost || record.Last().Height < sent {
			t.Fatalf("a vote of height %d has left, and the record is %+v", sent, record)
		}
		for range losses + 1 {
			sent = must.Get(s.Sign(statement(s.Record().Last().Height+1, 0, Prevote, blocks[1]), false)).Height
		}
	}
	disk := vfs.NewCrashableMem()
	check(t, Create(disk, "/signer"))
	run(disk, 0, 2)
}

// The power loss must not take the odometer back to the backup's reading.
func TestABackupOfTheMomentBeforeAPowerLossIsLostInPlace(t *testing.T) {
	disk := vfs.NewCrashableMem()
	check(t, Create(disk, "/signer"))
	s := must.Get(Open(disk, "/signer", key, signBytes))
	must.Get(s.Sign(statement(4, 0, Precommit, blocks[1]), false))
	backup := disktest.Clone(disk)
	must.Get(s.Sign(statement(5, 0, Prevote, blocks[1]), false))

	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	for i := range 2 {
		disktest.Write(disk, file("/signer", i), disktest.Read(backup, file("/signer", i)))
	}
	s = must.Get(Open(disk, "/signer", key, signBytes))
	if _, err := s.Sign(statement(5, 0, Prevote, blocks[2]), false); !errors.Is(err, ErrAbstaining) {
		t.Errorf("asked for a second prevote, it says: %v", err)
	}
}
