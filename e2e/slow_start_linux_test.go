package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/megablock/internal/node/config"
)

// Validators that start together wait for the slowest, so on a slow disk the waits of a start must not add up.
// A lease holds up whoever opens the file, until the kernel breaks it after 45 s.
func TestTheEngineOpensWhileHistoryWaitsForTheDisk(t *testing.T) {
	v := newNetworkOf(t, builtIn("ledger"), 1).nodes[0]
	data := v.home.Data(config.Default())
	start(v)
	awaitReady(v)
	v.process.stop()
	check(t, os.RemoveAll(data.Engine()))

	lock, err := os.Open(filepath.Join(data.History(), "LOCK"))
	check(t, err)
	defer lock.Close()
	_, err = unix.FcntlInt(lock.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	check(t, err)
	start(v)
	await(t, "history to wait", func() bool {
		lease, err := unix.FcntlInt(lock.Fd(), unix.F_GETLEASE, 0)
		check(t, err)
		return lease == unix.F_UNLCK // which is what it is being asked for
	})
	began := time.Now()
	await(t, "the engine's last file", func() bool {
		_, err := os.Stat(filepath.Join(data.Engine(), "witnessed.1"))
		return err == nil
	})
	if time.Since(began) > 40*time.Second {
		t.Error("the engine has waited for history")
	}
	_, _ = unix.FcntlInt(lock.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // It fails if the kernel has broken it.
	awaitReady(v)
}
