// Package rawsock reads and writes sockets without waking the runtime's monitor thread.
//
// Go treats every system call as one that may block. If the process was idle, that wakes the monitor, which then polls
// every 20 µs for a while. For thousands of small messages a second, those are half of all the wake-ups. A call on
// a socket never blocks, since the runtime has made it non-blocking, so it can do without. See journal/decisions/fixed-cost.md.
//
// The monitor also preempts goroutines, and sleeps until the next timer. So use this only in a process that always has a timer due soon.
package rawsock
