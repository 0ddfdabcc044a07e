package standing

import (
	"errors"
	"testing"
	"time"
	"unsafe"
)

// asleep returns the time that a machine reads after it has been suspended for a while:
// the wall clock has moved on, and the monotonic clock has not.
func asleep(t *testing.T, from time.Time, while time.Duration) time.Time {
	woke := from.Add(while)
	(*struct {
		_         uint64
		monotonic time.Duration
	})(unsafe.Pointer(&woke)).monotonic -= while
	if woke.Sub(from) != 0 || woke.Round(0).Sub(from) != while {
		t.Fatal("time.Time is no longer laid out as this test assumes")
	}
	return woke
}

func TestALeaseDoesNotOutlastASuspension(t *testing.T) {
	for _, follower := range []bool{false, true} {
		l := lease{term: patience, needed: 1, follower: follower, witnesses: []witness{{power: 1}}}
		before := time.Now()
		s := sighting{greeted: true, greeting: 10, newest: 10, header: before.Round(0), reached: 1}
		l.hear(0, answer{asked: before, newest: 10})
		l.observe(before, s)
		if err := l.check(before, 10); err != nil {
			t.Fatal(err)
		}

		woke := asleep(t, before, time.Hour)
		if err := l.check(woke, 10); !errors.Is(err, ErrCutOff) {
			t.Errorf("on waking: %v", err)
		}
		l.hear(0, answer{asked: before.Add(1), newest: 10}) // it has lain in a socket
		l.observe(woke.Add(glance), s)
		if err := l.check(woke.Add(glance), 10); !errors.Is(err, ErrCutOff) {
			t.Errorf("after an old answer: %v", err)
		}

		// A clock that is merely set forward costs no more than this.
		later := woke.Add(time.Second + glance)
		if !l.due(later, 0) {
			t.Error("nobody is asked again")
		}
		l.hear(0, answer{asked: later, newest: 10})
		l.observe(later, s)
		if err := l.check(later, 10); err != nil {
			t.Errorf("after a new answer: %v", err)
		}
	}
}
