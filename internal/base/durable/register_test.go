package durable

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/base/must"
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

// A mirrored register gives the last value whatever befalls one file. A plain one gives that or none.
func TestADamagedFileOfARegisterBringsBackNoOlderValue(t *testing.T) {
	for _, size := range []int{100, 10_000} {
		for saves := 1; saves <= 4; saves++ {
			for _, mirrored := range []bool{false, true} {
				open := map[bool]func(vfs.FS, string) (*Register, []byte, error){false: OpenRegister, true: OpenMirrored}[mirrored]
				disk := vfs.NewCrashableMem()
				r, last, err := open(disk, "/record")
				for i := 0; i < saves && err == nil; i++ {
					last = bytes.Repeat([]byte{byte(1 + i)}, size)
					err = r.Save(last)
				}
				if err != nil {
					t.Fatal(err)
				}
				for damage, disk := range disktest.Damaged(disk, "/") {
					// What is cut from a large value that is saved to one file passes for a torn write.
					if !mirrored && size > minFileBytes && damage.Kind == disktest.Cut {
						continue
					}
					r, value, err := open(disk, "/record")
					if err != nil || !bytes.Equal(value, last) && (value != nil || mirrored || damage.Kind == disktest.Flip) {
						t.Fatalf("%v, after %d saves of %d bytes: it holds %.1x (%v); mirrored: %t", damage, saves, size, value, err, mirrored)
					}
					if err := r.Save([]byte("next")); err != nil {
						t.Fatal(err)
					}
					if _, value, _ := open(disk, "/record"); string(value) != "next" {
						t.Fatalf("%v: the next save is lost", damage)
					}
				}
			}
		}
	}
}

func TestWhatIsReadAfterAFailedSyncSurvivesAPowerLoss(t *testing.T) {
	t.Run("a register", func(t *testing.T) {
		disk := disktest.NewForgetful()
		r, _, _ := OpenRegister(disk, "/record")
		must.Do(r.Save([]byte("old")))
		disk.FailNextSync()
		if r.Save([]byte("new")) == nil {
			t.Fatal("the sync has not failed")
		}
		_, read, _ := OpenRegister(disk, "/record")
		if _, kept, _ := OpenRegister(disk.PowerLoss(), "/record"); !bytes.Equal(read, kept) {
			t.Errorf("it held %q, and after a power loss holds %q", read, kept)
		}
	})
	t.Run("a file", func(t *testing.T) {
		disk := disktest.NewForgetful()
		file := must.Get(disk.Create("/file", vfs.WriteCategoryUnspecified))
		must.Do(SyncDir(disk, "/"))
		must.Get(file.Write([]byte("new")))
		disk.FailNextSync()
		if file.Sync() == nil {
			t.Fatal("the sync has not failed")
		}
		if read, kept := must.Get(ReadFile(disk, "/file")), must.Get(ReadFile(disk.PowerLoss(), "/file")); !bytes.Equal(read, kept) {
			t.Errorf("it held %q, and after a power loss holds %q", read, kept)
		}
	})
}

func TestEveryDirectoryThatIsMadeSurvivesAPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	must.Do(MakeDir(disk, "/a/b/c/d/e"))
	if _, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("/a/b/c/d/e"); err != nil {
		t.Error(err)
	}
}
