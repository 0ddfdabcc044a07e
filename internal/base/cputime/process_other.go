//go:build !linux

package cputime

import "time"

// OfProcess returns zero, since this system does not tell.
func OfProcess(int) time.Duration { return 0 }
