package fair

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// timed returns how long a Take waits.
func timed(t *testing.T, r *Rate[int], key, cost int) time.Duration {
	t.Helper()
	start := time.Now()
	if err := r.Take(t.Context(), key, cost); err != nil {
		t.Error(err)
	}
	return time.Since(start).Round(time.Millisecond)
}

func TestALonePartyGetsTheBurstAndThenTheWholeRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRate[int](1000, 500)
		time.Sleep(time.Hour)
		if waited := timed(t, r, 0, 500); waited != 0 {
			t.Errorf("the burst took %v", waited)
		}
		if waited := timed(t, r, 0, 2000); waited != 2*time.Second {
			t.Errorf("two seconds' worth took %v", waited)
		}
	})
}

func TestNobodyWaitsForTheDebtOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRate[int](1000, 0)
		for debtor := range 9 {
			r.Charge(debtor, 1_000_000)
		}
		if waited := timed(t, r, 9, 10); waited != 100*time.Millisecond {
			t.Errorf("a tenth of the rate pays for this in 100ms, and it took %v", waited)
		}
		if waited := timed(t, r, 0, 0); waited < 9000*time.Second-time.Second {
			t.Errorf("a debtor waited only %v", waited)
		}
	})
}

func TestAWaiterThatLeavesOwesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRate[int](1000, 0)
		ctx, cancel := context.WithCancel(t.Context())
		for range 100 {
			go func() {
				if r.Take(ctx, 0, 1000) == nil {
					t.Error("a waiter was paid for in no time")
				}
			}()
		}
		synctest.Wait()
		cancel()
		synctest.Wait()
		if waited := timed(t, r, 0, 10); waited != 10*time.Millisecond {
			t.Errorf("10ms' worth took %v", waited)
		}
	})
}

func TestDoChargesACallerThatHasLeftAndBoundsItsOverdraft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRate[int](1000, 0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		var (
			calls sync.WaitGroup
			ran   atomic.Int64
		)
		for range 32 {
			calls.Go(func() {
				_ = r.Do(ctx, 0, 2, func() int {
					ran.Add(1)
					time.Sleep(time.Second)
					return 3000
				})
			})
		}
		calls.Wait()
		if ran.Load() != 2 {
			t.Errorf("%d calls ran, want 2", ran.Load())
		}
		if waited := timed(t, r, 0, 0); waited != 6*time.Second {
			t.Errorf("a debt of six seconds was paid in %v", waited)
		}
	})
}

// Parties with any number of callers, sizes of request and patience get no more than the
// rate in all, and a patient one gets its equal share.
func TestSharesHoldWhateverTheOthersDo(t *testing.T) {
	const (
		perSecond, burst = 10_000, 1000
		parties, seconds = 5, 20
	)
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			r := NewRate[int](perSecond, burst)
			ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
			defer cancel()
			var (
				callers       sync.WaitGroup
				total, honest atomic.Int64
			)
			random := rand.New(rand.NewPCG(seed, 0))
			for range 40 {
				key := 1 + random.IntN(parties-1)
				cost := 1 + random.IntN(5000)
				patience := time.Duration(1+random.IntN(3000)) * time.Millisecond
				callers.Go(func() {
					for ctx.Err() == nil {
						attempt, done := context.WithTimeout(ctx, patience)
						if r.Take(attempt, key, cost) == nil {
							total.Add(int64(cost))
						}
						done()
					}
				})
			}
			for r.Take(ctx, 0, 20) == nil {
				total.Add(20)
				honest.Add(20)
			}
			callers.Wait()
			if most := int64(perSecond*seconds + burst); total.Load() > most {
				t.Errorf("seed %d: the parties got %d in all, of %d", seed, total.Load(), most)
			}
			if share := int64(perSecond*seconds/parties - 20); honest.Load() < share {
				t.Errorf("seed %d: the patient party got %d, and its share is %d", seed, honest.Load(), share)
			}
			if len(r.debts) > 0 || len(r.turns.parties) > 0 {
				t.Errorf("seed %d: parties that have left are remembered", seed)
			}
		})
	}
}

func TestDelayIsHowLongADebtTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRate[int](100, 0)
		r.Charge(1, 100)
		r.Charge(2, 1000)
		if told, took := r.Delay(1), timed(t, r, 1, 0); told != 2*time.Second || took != told {
			t.Errorf("it was to take %v, and took %v", told, took)
		}
		if told := r.Delay(1); told != 0 {
			t.Errorf("a party that owes nothing is to wait %v", told)
		}
	})
}

func TestPartiesShareTheRateByTheirWeights(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewWeightedRate(1000, 0, func(key int) int { return key })
		r.Charge(0, 1_000_000) // It counts as one.
		r.Charge(3, 1_000_000)
		if waited := timed(t, r, 4, 1000); waited != 2*time.Second {
			t.Errorf("a second's worth took %v for half of the weight", waited)
		}
		if light, heavy := r.Owed(0), r.Owed(3); (light+1)/10 != 99_975 || (heavy+1)/10 != 99_925 {
			t.Errorf("the others owe %d and %d", light, heavy)
		}
	})
}
