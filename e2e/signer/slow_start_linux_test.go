package signer

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
)

// Validators that start together wait for the slowest, so on a slow disk the waits of a start must not add up.
// A lease holds up whoever opens the file, until the kernel breaks it after 45 s.
func TestTheEngineOpensWhileHistoryWaitsForTheDisk(t *testing.T) {
	v := NewNetworkOf(t, BuiltIn("ledger"), 1).Nodes[0]
	data := v.Home.Data(config.Default())
	Start(v)
	AwaitReady(v)
	v.Process.Stop()
	Check(t, os.RemoveAll(data.Engine()))

	lock, err := os.Open(filepath.Join(data.History(), "LOCK"))
	Check(t, err)
	defer lock.Close()
	_, err = unix.FcntlInt(lock.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	Check(t, err)
	Start(v)
	Await(t, "history to wait", func() bool {
		lease, err := unix.FcntlInt(lock.Fd(), unix.F_GETLEASE, 0)
		Check(t, err)
		return lease == unix.F_UNLCK // which is what it is being asked for
	})
	began := time.Now()
	Await(t, "the engine's last file", func() bool {
		_, err := os.Stat(filepath.Join(data.Engine(), "witnessed.1"))
		return err == nil
	})
	if time.Since(began) > 40*time.Second {
		t.Error("the engine has waited for history")
	}
	_, _ = unix.FcntlInt(lock.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // It fails if the kernel has broken it.
	AwaitReady(v)
}

// The first validator is a quorum by itself. Its witness goes down before its history is open.
func TestAValidatorHearsItsWitnessWhileHistoryWaitsForTheDisk(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 3, 1)
	v, witness := n.Nodes[0], n.Nodes[1]
	Start(v, witness)
	AwaitReady(v, witness)
	v.Process.Stop()
	Reboot(v)

	relay, err := net.Listen("tcp", "127.0.0.1:0")
	Check(t, err)
	defer relay.Close()
	var hungUp atomic.Bool
	go func() {
		near, err := relay.Accept()
		if err != nil {
			return
		}
		defer near.Close()
		far, err := net.Dial("tcp", witness.Mesh)
		if err != nil {
			return
		}
		defer far.Close()
		go func() { _, _ = io.Copy(near, far) }()
		_, _ = io.Copy(far, near)
		hungUp.Store(true)
	}()
	v.Configure(func(c *config.Config) { c.Mesh.Dial = map[string]string{witness.Name: relay.Addr().String()} })

	lock, err := os.Open(filepath.Join(v.Home.Data(config.Default()).History(), "LOCK"))
	Check(t, err)
	defer lock.Close()
	_, err = unix.FcntlInt(lock.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	Check(t, err)
	Start(v)
	Await(t, "the end of the greeting", hungUp.Load)
	Kill(witness)
	_, _ = unix.FcntlInt(lock.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // It fails if the kernel has broken it.

	waits := 0 // One status may be read just as the answer is taken.
	Await(t, "the validator to vote", func() bool {
		status := v.Status()
		if strings.Contains(status.GetDetail(), "in case this disk was rolled back") {
			waits++
		}
		return status.GetVoting()
	})
	if waits > 1 {
		t.Error("it has waited for a witness that had answered")
	}
}
