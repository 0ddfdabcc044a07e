package harness

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/must"
)

// coresPerNetwork is what a network of some fifty processes needs if other packages' tests run beside it.
const coresPerNetwork = 5

// .ci/run keeps other work away from the networks, and sets these to let more of them run at once.
const (
	networksVariable = "MEGABLOCK_TEST_NETWORKS"
	disksVariable    = "MEGABLOCK_TEST_DISKS"
)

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
	slots.Store(t, awaitTurn(t, "slot", networksVariable, runtime.GOMAXPROCS(0)/coresPerNetwork))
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
	disk := awaitTurn(t, "disk", disksVariable, 1)
	t.Cleanup(func() { Check(t, disk.Close()) })
}

// awaitTurn waits for one of several locks of a kind. An environment variable says how many there are, or else usual does.
// It logs its wait, which .ci/run takes off the test's time.
func awaitTurn(t *testing.T, kind, variable string, usual int) *os.File {
	set, _ := strconv.Atoi(os.Getenv(variable))
	names := make([]string, max(1, cmp.Or(set, usual)))
	for i := range names {
		names[i] = fmt.Sprint(kind, "-", i)
	}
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
