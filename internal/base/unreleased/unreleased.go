// Package unreleased lets tests reach rules that no real network may run yet.
package unreleased

import "sync/atomic"

var format3 atomic.Bool

// Format3 reports whether a charter may have format 3. That format is incomplete, and once
// any chain has run under it, it could never be completed. See journal/decisions/format-3.md.
func Format3() bool { return format3.Load() }

// AllowFormat3 lasts until a test ends, which must not be parallel.
func AllowFormat3(t interface{ Cleanup(func()) }) {
	was := format3.Swap(true)
	t.Cleanup(func() { format3.Store(was) })
}
