package node

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A slack is how late the kernel may end a thread's sleeps. Go's monitor thread sleeps for 20 µs at a time whenever a process
// has work, which took a sixth of a follower's CPU and a twentieth of a validator's. A message still wakes its reader at once.
// See relays.md and node-cpu.md in journal/decisions.
const followerSlack, validatorSlack = 2 * time.Millisecond, 500 * time.Microsecond

// slackenTimers lets the node, and the applications that it then starts, wake less often.
func (n *node) slackenTimers() error {
	slack := validatorSlack
	if n.pass != nil {
		slack = followerSlack
	}
	// This fails in a build with cgo, which then only takes more CPU.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
	return nil
}
