package node

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// followerSlack is how late the kernel may end a follower's sleeps. Go's monitor thread sleeps for 20 µs at a time
// whenever a process has work, which took a sixth of a follower's CPU. See journal/decisions/relays.md.
const followerSlack, usualSlack = 2 * time.Millisecond, 50 * time.Microsecond

// slackenTimers lets a follower with a pass, and the applications that it then starts, wake less often.
// A validator does without, since every step of consensus could be so much later.
func (n *node) slackenTimers() error {
	if n.pass != nil {
		setSlack(followerSlack)
	} else if slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); slack == int(followerSlack) { // It has just joined.
		setSlack(usualSlack)
	}
	return nil
}

// setSlack does nothing in a build with cgo, which then only takes more CPU.
func setSlack(slack time.Duration) {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
