// Package spare runs long computations on the processor time that other work leaves.
//
// Go has no priorities. A goroutine that wakes while all are busy waits for up to 10 ms, and
// the operating system shares the cores evenly with other processes. So this package keeps
// threads of a low priority, and gives the runtime a processor for each of them.
package spare

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// maxThreads is how many computations can run at once, on a machine with as many cores.
const maxThreads = 8

// Do runs a computation at a low priority, and returns when it is done. The computation
// should take no lock, or whoever waits for that would have its priority too.
//
// The first call starts the threads, and raises [runtime.GOMAXPROCS] by their number.
func Do(compute func()) {
	done, queue := make(chan struct{}), computations()
	// The runtime no longer follows the cores once its number has been set. With too many processors, it wakes threads that cannot run.
	refits.Do(func() { fit(allowedCores()) })
	queue <- func() {
		compute()
		close(done)
	}
	<-done
}

var (
	cores  = runtime.GOMAXPROCS(0)
	refits = rate.Sometimes{Interval: time.Second}
)

// fit gives the runtime a processor for each core that the process may use, and one for each computation that can run on those.
func fit(allowed int) {
	allowed = min(allowed, cores)
	runtime.GOMAXPROCS(allowed + min(allowed, maxThreads))
}

var computations = sync.OnceValue(func() chan<- func() {
	queue := make(chan func())
	for range min(cores, maxThreads) {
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
