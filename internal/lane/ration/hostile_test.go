package ration_test

import (
	"slices"
	"testing"
	"time"
)

// withFaultyThird makes as many lanes faulty as may be, and returns the usual mix, spread evenly over the others.
func (n *network) withFaultyThird(rate int) []*stream {
	n.faulty = (len(n.doors) - 1) / 3
	calm := tidewater(rate)
	for _, s := range calm {
		s.doors = 100 * (len(n.doors) - n.faulty) / len(n.doors)
	}
	return calm
}

// addJunk has the faulty lanes together send a stream.
func (n *network) addJunk(s *stream) {
	for range (s.rate/n.faulty + int(time.Second/step) - 1) / int(time.Second/step) {
		n.junk = append(n.junk, n.tx(s))
	}
}

// Junk that no door has passed makes three applications larger than the ledger, which is then out of proportion.
func TestJunkForOtherApplicationsRefusesNoPayment(t *testing.T) {
	eachSize(t, func(t *testing.T, n *network) {
		calm := n.withFaultyThird(30_000)
		n.run(5*time.Second, calm...)
		for app := 1; app <= 3; app++ {
			n.addJunk(singles(app, 14_200-calm[app].rate))
		}
		n.run(6*time.Second, calm...)
		n.run(3*time.Second, calm...)
		admitsAll(t, calm[0])
	})
}

func TestJunkRefusesNothingAtAGateway(t *testing.T) {
	eachSize(t, func(t *testing.T, n *network) {
		calm := n.withFaultyThird(30_000)
		for _, s := range calm {
			s.doors = 10
		}
		n.run(5*time.Second, calm...)
		n.addJunk(singles(0, 31_000))
		n.run(3*time.Second, calm...)
		n.run(3*time.Second, calm...)
		admitsAll(t, calm...)
	})
}

// The payer has signed one single, ever. Its copies are ordered, as duplicates are.
func TestCopiesOfAPayersSingleDoNotCensorItsBundles(t *testing.T) {
	eachSize(t, func(t *testing.T, n *network) {
		victim := &stream{apps: []int{0, 1}, rate: 100, payers: 1}
		calm := append(n.withFaultyThird(30_000), victim)
		n.run(3*time.Second, calm...)
		n.addJunk(&stream{apps: []int{0}, rate: 31_000, payers: 1})
		for range 2 * time.Second / step {
			n.runWithJunkOrdered(calm)
		}
		offered, refused := 0, 0
		for range 3 * time.Second / step {
			n.runWithJunkOrdered(calm)
			offered, refused = offered+victim.offered, refused+victim.refused()
		}
		if refused > 0 {
			t.Errorf("%d of its %d bundles are refused", refused, offered)
		}
	})
}

func (n *network) runWithJunkOrdered(streams []*stream) {
	n.run(step, streams...)
	junk := slices.Repeat(n.junk, n.faulty)
	for _, door := range n.doors {
		door.Ordered(junk, n.now)
	}
}

// No validator is faulty, and the lanes never carry more than 60,000.
func TestAStrangerWhoChangesTheHabitGetsNoPaymentRefused(t *testing.T) {
	t.Parallel()
	n, calm := newNetwork(4), tidewater(30_000)
	training := slices.Clone(calm)
	for app := 4; app < applications; app++ {
		training = append(training, singles(app, 3000))
	}
	n.run(time.Minute, training...)
	flood := append(slices.Clone(calm), singles(1, 6000), singles(2, 10_000), singles(3, 12_000))
	n.run(6*time.Second, flood...)
	n.run(3*time.Second, flood...)
	admitsAll(t, calm[0])
}
