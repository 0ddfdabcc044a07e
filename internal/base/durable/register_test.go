package durable

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"
)

// The power fails at any operation, and any of the unsynced blocks reach the disk.
func TestARegisterHoldsTheLastSaveOrTheOneUnderWay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		disk := vfs.NewCrashableMem()
		var saved, underWay []byte
		for range 6 {
			left := rapid.IntRange(0, 40).Draw(t, "operations")
			failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				left--
				if left < 0 {
					return errorfs.ErrInjected
				}
				return nil
			}))
			r, value, err := OpenRegister(failing, "home/signer/record")
			if err == nil && !bytes.Equal(value, saved) && !bytes.Equal(value, underWay) {
				t.Fatalf("it holds %d bytes, after saves of %d and %d", len(value), len(saved), len(underWay))
			}
			for next := value; err == nil; {
				saved = next
				next = bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(20_000))
				underWay = next
				err = r.Save(next)
			}
			if !errors.Is(err, errorfs.ErrInjected) {
				t.Fatal(err)
			}
			disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		}
	})
}
