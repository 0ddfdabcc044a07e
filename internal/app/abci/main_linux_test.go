package abci

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
)

// TestMain runs the tests in a mount namespace of their own, so that no mount outlasts them: not one
// that the adapter has moved with its directory, nor after a panic or a kill.
func TestMain(m *testing.M) {
	const inside = "ABCI_TESTS_HAVE_THEIR_OWN_MOUNTS"
	if os.Getenv(inside) == "" {
		runtime.LockOSThread() // The signal below is tied to this thread.
		again := exec.Command("/proc/self/exe", os.Args[1:]...)
		again.Env, again.Stdout, again.Stderr = append(os.Environ(), inside+"=yes"), os.Stdout, os.Stderr
		again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
		if again.Start() == nil { // Otherwise this user cannot mount either.
			_ = again.Wait() // Its status tells.
			os.Exit(again.ProcessState.ExitCode())
		}
	}
	m.Run()
}
