package wait

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestACountdownDoesNotRunWhileItIsPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		countdown, cancel := WithCountdown(t.Context(), 3*time.Second)
		defer cancel()
		child, cancelChild := context.WithCancel(countdown)
		defer cancelChild()
		time.Sleep(time.Second)
		countdown.Pause()
		countdown.Pause()
		countdown.Resume()
		time.Sleep(time.Minute)
		countdown.Resume()
		<-child.Done()
		if took := time.Since(began); took != time.Minute+3*time.Second || !errors.Is(child.Err(), context.DeadlineExceeded) || !errors.Is(context.Cause(child), context.DeadlineExceeded) {
			t.Errorf("it ended after %v: %v", took, child.Err())
		}
	})
}
