package standing

import (
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
)

// An old machine answers for ever that the height below its last is the newest.
func TestTheWordOfARosterThatIsEndingRenewsNoLease(t *testing.T) {
	const term, stuck = 5 * time.Second, 10
	for _, found := range []format.Height{stuck - 1, stuck} {
		l, began := lease{term: term, witnesses: make([]witness, 2)}, time.Now()
		l.weigh(certificatetest.Validators(3, 2))
		confirm := func(now time.Time, newest format.Height) error {
			l.hear(1, answer{asked: now, newest: newest})
			l.observe(now, sighting{greeted: true, newest: newest, reached: 2, handover: newest == stuck})
			return l.check(now, newest)
		}
		_ = confirm(began, found)
		if err := confirm(began.Add(time.Second), stuck); (err == nil) != (found < stuck) {
			t.Errorf("a second after it has found the network at %d: %v", found, err)
		}
		if confirm(began.Add(term), stuck) == nil {
			t.Errorf("it has found the network at %d, and is still current a term later", found)
		}
	}
}
