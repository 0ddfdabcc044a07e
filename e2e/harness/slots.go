package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/must"
)

// coresPerNetwork is what a network needs, which is some fifty processes.
const coresPerNetwork = 5

var (
	slots      sync.Map // the lock that each test holds
	shortTests sync.Map
)

// RunsInShort lets a test take a slot under -short. It is for a few that take seconds.
func RunsInShort(t *testing.T) { shortTests.Store(t, true) }

// TakeSlot makes a test parallel, and waits until the machine has room for one more network.
// All packages of a checkout share the slots.
func TakeSlot(t *testing.T) {
	if _, runs := shortTests.Load(t); testing.Short() && !runs {
		t.Skip("it starts a network")
	}
	t.Parallel()
	Megablock()
	names := make([]string, max(1, runtime.GOMAXPROCS(0)/coresPerNetwork))
	for i := range names {
		names[i] = fmt.Sprint("slot-", i)
	}
	slots.Store(t, awaitTurn(t, names...))
	t.Cleanup(func() { leaveSlot(t) })
}

// HoldsSlot reports whether a test has taken one.
func HoldsSlot(t *testing.T) bool {
	_, held := slots.Load(t)
	return held
}

func leaveSlot(t *testing.T) {
	if slot, held := slots.LoadAndDelete(t); held {
		Check(t, slot.(*os.File).Close())
	}
}

// TakeDisk lets the tests that write gigabytes take turns, so that all fit where the largest does.
// The disk serves as a slot of its own, so that those who wait for it hold up nobody else.
func TakeDisk(t *testing.T) {
	leaveSlot(t)
	disk := awaitTurn(t, "disk")
	t.Cleanup(func() { Check(t, disk.Close()) })
}

// awaitTurn logs its wait, which .ci/run takes off the test's time.
func awaitTurn(t *testing.T, names ...string) *os.File {
	began := time.Now()
	lock := lockOneOf(names...)
	t.Logf("waited %.2f s for its turn", time.Since(began).Seconds())
	return lock
}

// lockOneOf waits for any of the named locks. Closing the file frees it, and so does the process's end.
func lockOneOf(names ...string) *os.File {
	for ; ; time.Sleep(250 * time.Millisecond) {
		for _, name := range names {
			// os.OpenFile would have the go command note each try for its cache.
			path := filepath.Join(sharedDir, name+".lock")
			fd := must.Get(syscall.Open(path, syscall.O_RDWR|syscall.O_CREAT|syscall.O_CLOEXEC, 0o600))
			err := syscall.Flock(fd, syscall.LOCK_EX|syscall.LOCK_NB)
			if err == nil {
				return os.NewFile(uintptr(fd), path)
			}
			must.Do(syscall.Close(fd))
			if !errors.Is(err, syscall.EWOULDBLOCK) {
				panic(err)
			}
		}
	}
}
