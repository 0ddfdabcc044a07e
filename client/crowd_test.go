package client

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
)

// Each copy that an overloaded network admits is a transaction less that it settles.
func TestACrowdIsSentNoCopies(t *testing.T) {
	for _, validators := range []int{4, 100} {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, validators)
			m.crowd = true
			m.run(3 * time.Second)
			m.copies = 0
			before := len(m.ordered)
			m.run(6 * time.Second)
			settled := len(m.ordered) - before
			t.Logf("%d validators: %d copies beside %d transactions", validators, m.copies, settled)
			if m.copies > settled/100 || settled < 3*modelRate {
				t.Error("want under 1% of copies, and half of the offer settled")
			}
		})
	}
}

// Just beyond its highest rate a network is slow, but refuses nothing yet. So it seems to a client that lacks CPU.
func TestASlowNetworkThatRefusesNothingIsSentNoCopies(t *testing.T) {
	for _, validators := range []int{4, 100} {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, validators)
			m.crowd, m.takesAll = true, true
			m.run(3 * time.Second)
			m.copies = 0
			if sent := m.run(6 * time.Second).sent; m.copies > sent/100 {
				t.Errorf("%d validators: %d copies beside %d transactions", validators, m.copies, sent)
			}
		})
	}
}

// To a survey, what waits in a validator's queue seems withheld. Only the onset may be taken for that.
func TestAValidatorsQueueIsNotTakenForWithholding(t *testing.T) {
	copyIntoQueues(t, 4, t.Errorf)
}

func TestTheQueuesOfManyValidatorsAreSentNoCopies(t *testing.T) {
	copyIntoQueues(t, 100, knownbug.Expect(t, "the client keeps turning to other validators' queues, and sends them copies").Errorf)
}

func copyIntoQueues(t *testing.T, validators int, errorf func(string, ...any)) {
	for _, latency := range []time.Duration{modelLatency, 800 * time.Millisecond} {
		var copies, sent int
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, validators)
			m.latency = latency
			m.run(2 * time.Second)
			for m.queue < time.Second {
				m.queue += 50 * time.Millisecond
				m.run(modelInterval)
			}
			m.run(3 * time.Second)
			onset := m.copies
			sent = m.run(6 * time.Second).sent
			copies = m.copies - onset
			t.Logf("%v: %d copies at the onset, then %d beside %d transactions", latency, onset, copies, sent)
		})
		if copies > sent/100 {
			errorf("at a latency of %v, %d copies beside %d transactions", latency, copies, sent)
		}
	}
}

func TestASlowNetworkThatRefusesNothingStillGetsRoundANodeThatSwallows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 4)
		m.crowd, m.takesAll = true, true
		m.run(3 * time.Second)
		m.set(swallowing, isNear)
		during := m.run(time.Second)
		m.run(12 * time.Second)
		m.expect("swallowed", during, 10*time.Second, 3)
	})
}

// A gateway that was sent more than its one node carries used to take that node for broken, and settled half as much.
func TestAFullQueueIsNoFailureOfANodeThatStillDelivers(t *testing.T) {
	for _, delivers := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, 1)
			m.run(time.Second)
			s, waiting := m.nodes[0].session, new(stretch)
			if delivers {
				s.flow.deliver(time.Second, m.interval(), time.Now())
			}
			fill := func(bytes int) {
				s.link.mu.Lock()
				defer s.link.mu.Unlock()
				s.queuedBytes += bytes
			}
			fill(maxQueuedBytes)
			m.serial++
			m.submit(waiting, m.serial)
			fill(-maxQueuedBytes)
			if avoided := len(m.router.reachable(time.Now(), anyone)) == 0; avoided == delivers {
				t.Errorf("the node delivers: %t, and is avoided: %t", delivers, avoided)
			}
			m.run(2 * time.Second)
			m.expect("after a full queue", waiting, 2*time.Second, 1)
		})
	}
}

func TestACrowdStillGetsRoundANodeThatSwallows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 4)
		m.crowd = true
		m.run(3 * time.Second)
		m.set(swallowing, isNear)
		during := m.run(time.Second)
		m.run(5 * time.Second)
		m.crowd = false
		m.run(5 * time.Second)
		m.expect("swallowed in a crowd", during, 10*time.Second, 4)
	})
}

func TestALyingThirdMakesNoCrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 100)
		m.set(crying, aThird)
		m.run(time.Second)
		if f := footprintOf(0); len(m.crowds.slots[f].refusers.witnesses) == 0 || m.crowds.has(f, time.Now()) {
			t.Errorf("after the refusals of %v, the client is in a crowd: %t", m.crowds.slots[f].refusers.witnesses, m.crowds.has(f, time.Now()))
		}
	})
}

// Otherwise a gateway with a timetable would send a flood, and all else, to the one validator that ignores the shares.
func TestARefusalThatAllNodesMakeCountsAgainstNone(t *testing.T) {
	for name, c := range map[string]struct {
		refusing  func(endpoint int) bool
		penalised bool
	}{"all": {anyone, false}, "one": {isNear, true}} {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, 4)
			m.set(crying, c.refusing)
			send := func(endpoint int) {
				tx := &format.Tx{ID: format.ID{byte(endpoint), byte(m.serial)}, Bytes: []byte{0}, Legs: []format.Leg{{App: "steady"}}}
				m.serial++
				m.Start(t.Context(), Submission{
					Sign: func() (*format.Tx, error) { return tx, nil }, Done: func(*Receipt, error) {},
					Route: Route{Entry: []int{endpoint}, Retry: Retry{After: time.Second, Tries: 1}},
				})
				m.admit(m.nodes[endpoint])
			}
			for _, endpoint := range []int{1, 2, 0} {
				send(endpoint)
			}
			if penalty := m.router.view(0).penalty[singles]; penalty > 0 != c.penalised {
				t.Errorf("when %s refuse, its penalty is %v", name, penalty)
			}
		})
	}
}
