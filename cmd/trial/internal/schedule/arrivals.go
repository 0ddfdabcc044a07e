package schedule

import (
	"math"
	"math/rand/v2"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/workload"
)

// Arrivals is a Poisson process over one phase, ramping and bursting as the
// workload says. Past the phase's planned length it keeps its last rate.
type Arrivals struct {
	rand     *rand.Rand
	from, to float64 // a second, at the phase's two ends
	length   float64 // seconds
	burst    *workload.Burst
	expected float64 // the mean number of arrivals up to the last one
}

// NewArrivals returns the arrivals of one stream at load times rate a second.
func NewArrivals(r *rand.Rand, rate float64, load workload.Load, length workload.Seconds, burst *workload.Burst) *Arrivals {
	return &Arrivals{rand: r, from: rate * load.Start, to: rate * load.End, length: float64(length), burst: burst}
}

// Next returns how far into the phase the next arrival comes, or false if
// there are no more.
func (a *Arrivals) Next() (time.Duration, bool) {
	// Arrivals of rate one, mapped back through the integral of the real rate.
	a.expected += a.rand.ExpFloat64()
	var seconds float64
	if planned := (a.from + a.to) / 2 * a.length; a.expected < planned {
		slope := (a.to - a.from) / a.length
		seconds = 2 * a.expected / (a.from + math.Sqrt(a.from*a.from+2*slope*a.expected))
	} else if a.to > 0 {
		seconds = a.length + (a.expected-planned)/a.to
	} else {
		return 0, false
	}
	at := workload.Seconds(min(seconds, math.MaxInt32)).Duration()
	if a.burst != nil {
		into := at % a.burst.Every.Duration()
		at += time.Duration(float64(into)*float64(a.burst.Width/a.burst.Every)) - into
	}
	return at, true
}
