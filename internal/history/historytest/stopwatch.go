package historytest

import (
	"sync/atomic"
	"time"
)

// Leaping returns a stopwatch that gains an hour with each reading. A test makes its heights in
// no time, and with this one they are as old as their headers and their number say.
func Leaping() func() time.Duration {
	var readings atomic.Int64
	return func() time.Duration { return time.Duration(readings.Add(1)) * time.Hour }
}
