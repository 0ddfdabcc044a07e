package wait

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		first, second := Sleep(ctx, time.Second), Sleep(ctx, time.Hour)
		if took := time.Since(began); !first || second || took != time.Minute {
			t.Errorf("got %t and %t after %v, want true and false after a minute", first, second, took)
		}
	})
}

func TestRingsMerge(t *testing.T) {
	b := NewBell()
	b.Ring()
	b.Ring()
	if len(b) != 1 {
		t.Errorf("%d rings are kept, want 1", len(b))
	}
}

func TestAChangeWakesAllWhoseConditionHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			mu      sync.Mutex
			changed Change
			height  int
			waiters sync.WaitGroup
		)
		ctx, cancel := context.WithCancel(t.Context())
		for _, target := range []int{0, 1, 2, 2, 3} {
			waiters.Go(func() {
				if held := changed.Await(ctx, &mu, func() bool { return height >= target }); held != (target <= 2) {
					t.Errorf("the wait for height %d returned %t", target, held)
				}
			})
		}
		for range 2 {
			synctest.Wait()
			mu.Lock()
			height++
			changed.Fire()
			mu.Unlock()
		}
		synctest.Wait()
		cancel()
		waiters.Wait()
	})
}

func TestAConditionThatPanicsLeavesTheLockFree(t *testing.T) {
	var mu sync.Mutex
	defer func() {
		if cause, free := recover(), mu.TryLock(); cause == nil || !free {
			t.Errorf("after the panic %v, the lock is free: %t", cause, free)
		}
	}()
	new(Change).Await(t.Context(), &mu, func() bool { panic("on purpose") })
}
