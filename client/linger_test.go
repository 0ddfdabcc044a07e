package client

import (
	"testing"
	"time"

	"golang.org/x/time/rate"
)

func TestOnlyABusyClientLingersLong(t *testing.T) {
	for perSecond, want := range map[float64]time.Duration{10: leastLinger, 900: leastLinger, 2000: mostLinger, 100_000: mostLinger} {
		c := &Client{batches: rate.NewLimiter(rate.Inf, 0)}
		linger := c.nextLinger(1)
		for range 10 {
			linger = c.nextLinger(int(perSecond * linger.Seconds()))
		}
		if linger != want {
			t.Errorf("at %v a second it lingers for %v, want %v", perSecond, linger, want)
		}
	}
}
