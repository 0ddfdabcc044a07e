package cputime

import (
	"testing"
	"time"
)

func TestOnlyItsOwnWorkCounts(t *testing.T) {
	const work = 100 * time.Millisecond
	stop, other := Start(), make(chan time.Duration)
	go func() {
		stop := Start()
		for began := ofThread(); ofThread()-began < work; {
		}
		other <- stop()
	}()
	if worked, waited := <-other, stop(); worked < work || waited > worked/2 {
		t.Errorf("work counts as %v, and waiting for it as %v", worked, waited)
	}
}
