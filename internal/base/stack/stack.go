// Package stack spares short-lived goroutines the repeated growth of their stacks.
package stack

// Grow makes room for a call to an application, or within one. A goroutine calls it first.
//
// A stack starts at a few KiB and doubles whenever it is full, and each time every frame on it is moved and
// adjusted. That took a tenth of a node's work on a small height. Growing once, with no frame to move, takes far less.
//
//go:noinline
func Grow() {
	var room [12 << 10]byte
	keep(room[:])
}

//go:noinline
func keep([]byte) {}
