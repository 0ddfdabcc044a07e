// Package spare runs long computations on the processor time that other work leaves.
//
// Go has no priorities. A goroutine that wakes while all are busy waits for up to 10 ms, and
// the operating system shares the cores evenly with other processes. So this package keeps
// threads of a low priority, and gives the runtime a processor for each of them.
package spare

import (
	"runtime"
	"sync"
)

// maxThreads is how many computations can run at once, on a machine with as many cores.
const maxThreads = 8

// Do runs a computation at a low priority, and returns when it is done. The computation
// should take no lock, or whoever waits for that would have its priority too.
//
// The first call starts the threads, and raises [runtime.GOMAXPROCS] by their number.
func Do(compute func()) {
	done := make(chan struct{})
	computations() <- func() {
		compute()
		close(done)
	}
	<-done
}

var computations = sync.OnceValue(func() chan<- func() {
	cores := runtime.GOMAXPROCS(0)
	threads := min(cores, maxThreads)
	runtime.GOMAXPROCS(cores + threads)
	queue := make(chan func())
	for range threads {
		go serve(queue)
	}
	return queue
})

// serve keeps its thread for good, since a process cannot raise a priority again.
func serve(queue <-chan func()) {
	runtime.LockOSThread()
	lowerPriority()
	for compute := range queue {
		compute()
	}
}
