package client

import (
	"testing"
	"time"
)

func TestVerdicts(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		prospect
		want verdict
	}{
		"its admission is held back":     {prospect{age: 200 * ms}, onTime},
		"its admission has far to come":  {prospect{age: 400 * ms, trip: 80 * ms}, onTime},
		"no word":                        {prospect{age: 300 * ms}, late},
		"no word for long":               {prospect{age: defaultAfter}, timedOut},
		"waiting with all others":        {prospect{age: 900 * ms, admitted: true}, onTime},
		"another node was quicker":       {prospect{age: 350 * ms, admitted: true, overtakenFor: 50 * ms}, onTime},
		"its receipt has far to come":    {prospect{age: 450 * ms, trip: 80 * ms, admitted: true, overtakenFor: 120 * ms}, onTime},
		"overtaken":                      {prospect{age: 510 * ms, admitted: true, overtakenFor: 180 * ms}, late},
		"one height later":               {prospect{age: 470 * ms, admitted: true, overtakenFor: 140 * ms}, onTime},
		"one slow height later":          {prospect{age: 1000 * ms, admitted: true, overtakenFor: 280 * ms, tries: 2}, onTime},
		"overtaken in a backlog":         {prospect{age: 8000 * ms, admitted: true, overtakenFor: 1000 * ms}, slow},
		"slow":                           {prospect{age: 1100 * ms, admitted: true}, slow},
		"slow, but so are the blocks":    {prospect{age: 2000 * ms, admitted: true, blockInterval: time.Second}, onTime},
		"slow, and hedged once":          {prospect{age: 1100 * ms, admitted: true, tries: 2}, onTime},
		"no quorum":                      {prospect{age: time.Minute, admitted: true}, slow},
		"the quorum has just come back":  {prospect{age: time.Minute, admitted: true, heights: 10}, slow},
		"heights commit without it":      {prospect{age: defaultAfter, admitted: true, heights: 24}, timedOut},
		"in a backlog that drains":       {prospect{age: 9000 * ms, admitted: true, heights: 70, flowing: true}, slow},
		"left behind by it":              {prospect{age: 9000 * ms, admitted: true, heights: 70, flowing: true, overtakenFor: 3000 * ms}, late},
		"refused":                        {prospect{age: 250 * ms, dropped: true}, dropped},
		"lost":                           {prospect{age: 300 * ms, admitted: true, lost: true}, late},
		"told once to wait long":         {prospect{age: 250 * ms, dropped: true, retryAfter: time.Hour}, dropped},
		"told often to wait":             {prospect{age: 3500 * ms, dropped: true, tries: 5, retryAfter: 5000 * ms}, onTime},
		"it has waited as told":          {prospect{age: 1000 * ms, dropped: true, tries: 5, retryAfter: 1000 * ms}, dropped},
		"refused again and again":        {prospect{age: 250 * ms, dropped: true, tries: 4}, onTime},
		"refused, and there's no quorum": {prospect{age: defaultAfter, admitted: true, dropped: true}, timedOut},
	} {
		c.tries = max(c.tries, 1)
		c.blockInterval = max(c.blockInterval, 125*ms)
		if got := c.judge(); got != c.want {
			t.Errorf("%s: got verdict %d, want %d", name, got, c.want)
		}
	}
}

func TestOnlyWhatCouldHaveRunIsOvertaken(t *testing.T) {
	h, sent := new(hedger), time.Unix(1000, 0)
	single, stalled, bundle, stalledBundle := footprintOf(0), footprintOf(1), footprintOf(0, 2), footprintOf(0, 1)
	expect := func(when string, want map[footprint]bool) {
		for _, f := range []footprint{single, stalled, bundle, stalledBundle} {
			if h.overtaken(f, sent) != want[f] {
				t.Errorf("%s: overtaken(%b) is not %v", when, f, want[f])
			}
		}
	}
	h.settle(single, sent.Add(slack/2), sent)
	expect("by one that left at about the same time", nil)
	h.settle(single, sent.Add(time.Second), sent)
	h.settle(footprintOf(2), sent.Add(time.Second), sent)
	h.settle(single, sent, sent) // a straggler takes nothing back
	expect("by singles", map[footprint]bool{single: true})
	h.settle(bundle, sent.Add(time.Second), sent)
	expect("by a bundle", map[footprint]bool{single: true, bundle: true})
}

// A spender sends requests at a steady rate in fake time.
type spender struct {
	*hedger
	now  time.Time
	rate int
}

// run returns the hedges allowed for each request, if each asks for so many.
func (s *spender) run(length time.Duration, wanted int, why verdict) float64 {
	requests, allowed := int(length.Seconds()*float64(s.rate)), 0
	for range requests {
		s.now = s.now.Add(time.Second / time.Duration(s.rate))
		s.begin(singles, s.now)
		for range wanted {
			if s.allow(singles, why, 1, s.now) {
				allowed++
			}
		}
	}
	return float64(allowed) / float64(requests)
}

func TestHedgesStayWithinWhatRequestsEarn(t *testing.T) {
	for name, c := range map[string]struct {
		rate        int
		length      time.Duration
		why         verdict
		least, most float64
	}{
		"a stall":                     {5000, 10 * time.Second, slow, 0, 0.001},
		"the only near node fails":    {5000, 250 * time.Millisecond, late, 3, 3},
		"everything seems to be lost": {5000, 25 * time.Second, late, 0.25, 0.4},
	} {
		s := spender{hedger: new(hedger), now: time.Unix(1000, 0), rate: c.rate}
		s.run(time.Minute, 0, onTime)
		if got := s.run(c.length, 3, c.why); got < c.least || got > c.most {
			t.Errorf("%s: %v hedges a request, want %v to %v", name, got, c.least, c.most)
		}
	}
}

func TestAQuietClientCanHedgeEverything(t *testing.T) {
	s := spender{hedger: new(hedger), now: time.Unix(1000, 0), rate: 1}
	if got := s.run(time.Minute, 1, slow); got != 1 {
		t.Errorf("%v hedges a request", got)
	}
	if s.allow(singles, late, maxHedgedTries, s.now) {
		t.Error("hedges may use up all of a request's tries")
	}
}

func TestGuessesAndReadsLeaveHedgesForLostTransactions(t *testing.T) {
	s := spender{hedger: new(hedger), now: time.Unix(1000, 0), rate: 5000}
	s.run(10*time.Second, 1, slow)
	for s.allow(reads, late, 1, s.now) {
	}
	if got := s.run(time.Second, 1, late); got != 1 {
		t.Errorf("%v hedges a request", got)
	}
}
