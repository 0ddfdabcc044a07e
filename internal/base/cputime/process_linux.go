package cputime

import (
	"time"

	"golang.org/x/sys/unix"
)

// OfProcess returns the processor time that all threads of a process have used, or zero if it has ended.
func OfProcess(pid int) time.Duration {
	const scheduled = 2 // The kernel names a process's clock by its ID and this kind, as clock_getcpuclockid(3) does.
	var t unix.Timespec
	_ = unix.ClockGettime(^int32(pid)<<3|scheduled, &t) // After a failure it is still zero.
	return time.Duration(t.Nano())
}
