package simulation

import (
	"os/exec"
	"reflect"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

// Which of two channels has the lower address depends on what the process has freed before.
func TestTheSeedAloneDecidesBetweenTwoTimers(t *testing.T) {
	if seedRuntime == nil {
		if output, err := exec.Command(seededBinary(t), "-test.run=^"+t.Name()+"$", "-test.cpu=1").CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(8) {
			if olderWins(seed, true) != olderWins(seed, false) {
				t.Errorf("with seed %d the addresses of the channels decide", seed)
			}
		}
	})
}

// olderWins reports which of two simultaneous timers ends a select.
func olderWins(seed uint64, olderIsLower bool) bool {
	older, newer := timersInOrder(olderIsLower)
	seedRuntime(seed)
	select {
	case <-older:
		return true
	case <-newer:
		return false
	}
}

func timersInOrder(olderIsLower bool) (older, newer <-chan time.Time) {
	for {
		timers := make([]<-chan time.Time, 1000)
		for i := range timers {
			timers[i] = time.After(time.Second)
		}
		older = timers[len(timers)/2]
		runtime.GC() // This frees the places on either side of it.
		for range 2000 {
			newer = time.After(time.Second)
			if (reflect.ValueOf(older).Pointer() < reflect.ValueOf(newer).Pointer()) == olderIsLower {
				return older, newer
			}
		}
	}
}
