//go:build !amd64

package prefetch

import "unsafe"

func lines(_, _ uintptr) {}

func ends(unsafe.Pointer, int, uintptr) {}
