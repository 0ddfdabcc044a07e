// Package cputime measures the processor time of one goroutine. Unlike the clock's, it
// does not grow while the goroutine waits for a lock, a disk or a core.
package cputime

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Start begins a measurement, which the same goroutine must stop. Until then it keeps
// its thread, since the system counts by thread, so it should not wait for long.
func Start() (stop func() time.Duration) {
	runtime.LockOSThread()
	began := ofThread()
	return func() time.Duration {
		defer runtime.UnlockOSThread()
		return ofThread() - began
	}
}

func ofThread() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Linux and macOS both have this clock
	return time.Duration(t.Nano())
}
