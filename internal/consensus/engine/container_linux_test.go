package engine

import (
	"errors"
	"os"
	"testing"

	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/volatile"
)

// A container's restart differs from a reboot in that the kernel goes on. So the validator has its real memo here,
// and between its two runs it loses only what a container does: all that it has written to a file in memory.
func TestAContainersRestartBesideAnAbsentQuarterIsNoHalt(t *testing.T) {
	signerDir := t.TempDir()
	t.Setenv("RUNTIME_DIRECTORY", "")
	shared := volatile.Named("signed", signerDir)
	own, err := os.MkdirTemp("/dev/shm", "container")
	if err != nil || shared == "" {
		t.Skip("this machine has no /dev/shm")
	}
	t.Setenv("RUNTIME_DIRECTORY", own)
	discard := func() { check(t, errors.Join(os.RemoveAll(own), shared.Erase())) }
	t.Cleanup(discard)

	bug := knownbug.Expect(t, "a restart that loses the memo counts as a reboot")
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		s := a.seats[1]
		s.place = MemoFor(signerDir)
		must.Get(reminder{}.write(s.place))
		a.start(0, 1, 2)
		must.Get(s.Await(t.Context(), 5))
		goesOn := func(between func()) bool {
			a.stop(1)
			between()
			s.place = MemoFor(signerDir)
			a.start(1)
			return a.advancesWithin(2 * witnessPatience)
		}
		if !goesOn(func() {}) {
			t.Fatalf("the script has failed, since a restart within the container halts the chain: %s", s.Status().Reason)
		}
		if !goesOn(func() { discard(); check(t, os.Mkdir(own, 0o700)) }) {
			bug.Errorf("%s", s.Status().Reason)
		}
	})
}
