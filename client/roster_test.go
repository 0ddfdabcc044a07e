package client

import (
	"slices"
	"testing"
	"time"

	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A bench is a roster in fake time, with endpoints that answer probes as it says.
type bench struct {
	*roster
	now      time.Time
	findings []finding
	probes   int
}

// newBench returns endpoints in four regions, of which region 0 is near.
func newBench(endpoints int) *bench {
	b := &bench{roster: newRoster(endpoints, int64(endpoints), 1), now: time.Unix(1000, 0)}
	for endpoint := range endpoints {
		trip := time.Duration(endpoint) * 50 * time.Microsecond
		if endpoint%4 != 0 {
			trip += 80 * time.Millisecond
		}
		b.findings = append(b.findings, finding{admitting: true, trip: trip})
	}
	b.run(100*time.Millisecond, 1000, nil)
	return b
}

var firstAttempt = choice{previous: none}

// run sends so many requests a second, and returns each endpoint's share of them.
// Unless fate is nil, it says whether an endpoint serves its request.
func (b *bench) run(length time.Duration, rate int, fate func(endpoint int) bool) []float64 {
	shares := make([]float64, len(b.members))
	requests := int(length.Seconds() * float64(rate))
	for range requests {
		b.now = b.now.Add(time.Second / time.Duration(rate))
		endpoint := b.choose(firstAttempt, b.now)
		shares[endpoint] += 1 / float64(requests)
		if fate == nil || fate(endpoint) {
			b.served(endpoint, submitting)
		} else {
			b.missed(endpoint, submitting)
		}
		b.probe()
	}
	return shares
}

func (b *bench) probe() {
	for _, endpoint := range b.startProbes(b.now) {
		b.probes++
		b.probed(endpoint, b.findings[endpoint], b.now)
	}
}

func shareOf(shares []float64, which func(endpoint int) bool) (total float64) {
	for endpoint, share := range shares {
		if which(endpoint) {
			total += share
		}
	}
	return total
}

func isNear(endpoint int) bool { return endpoint%4 == 0 }

func TestTrafficIsSpreadOverTheNearEndpoints(t *testing.T) {
	shares := newBench(100).run(2*time.Second, 7500, nil)
	if far := 1 - shareOf(shares, isNear); far < 0.002 || far > 0.02 {
		t.Errorf("%v of the traffic went far, want only the scouts", far)
	}
	if most := slices.Max(shares); most > 0.05 {
		t.Errorf("one of 25 near endpoints took %v", most)
	}
}

func TestOneVeryNearEndpointDoesNotTakeEverything(t *testing.T) {
	b := newBench(100)
	for endpoint := 1; endpoint < 100; endpoint++ {
		b.findings[endpoint].trip = time.Duration(40+10*endpoint) * time.Millisecond
	}
	b.run(3*time.Second, 1000, nil)
	if shares := b.run(2*time.Second, 2000, nil); shares[0] > 0.1 || shareOf(shares, func(e int) bool { return e > 20 }) > 0.02 {
		t.Errorf("got %.2f", shares)
	}
}

func TestASlowLinkIsLeftButOneSlowProbeIsNot(t *testing.T) {
	b := newBench(8)
	b.findings[0].trip = 200 * time.Millisecond
	for second, want := range []bool{true, true, false} {
		if shares := b.run(time.Second, 1000, nil); (shares[0] > 0.2) != want {
			t.Errorf("in second %d it took %v", second, shares[0])
		}
	}
}

func TestANodeThatIsBehindOrUnwellIsNotNear(t *testing.T) {
	for name, c := range map[string]struct {
		status *apiv1.GetStatusResponse
		near   bool
	}{
		"a height is on its way": {&apiv1.GetStatusResponse{Admitting: true, Ready: true, Height: 99}, true},
		"far ahead, it says":     {&apiv1.GetStatusResponse{Admitting: true, Ready: true, Height: 1 << 60}, true},
		"behind":                 {&apiv1.GetStatusResponse{Admitting: true, Ready: true, Height: 97}, false},
		"an application is down": {&apiv1.GetStatusResponse{Admitting: true, Height: 100}, false},
		"catching up":            {&apiv1.GetStatusResponse{Height: 100}, false},
	} {
		b := newBench(8)
		b.findings[0] = assess(c.status, 0, 100, 125*time.Millisecond)
		b.run(time.Second, 1000, nil)
		if share := b.run(time.Second, 1000, nil)[0]; (share > 0.02) != c.near || share > 0.6 {
			t.Errorf("%s: it took %v", name, share)
		}
	}
}

func TestOnlyAProbeTakesASilentEndpointBack(t *testing.T) {
	b := newBench(8)
	sent := b.now
	b.findings[0].admitting = false
	b.unheard(0, sent, b.now)
	if share := b.run(3*avoidFor, 100, nil)[0]; share != 0 {
		t.Errorf("while silent it took %v", share)
	}
	if again := b.tally(choice{previous: 1, spent: func(int) bool { return true }}, 1); again != 0 {
		t.Errorf("while silent it took %v of the requests that all others had refused", again)
	}
	b.findings[0].admitting = true
	b.run(mostRecall, 100, nil)
	b.unheard(0, sent, b.now) // old news
	if b.members[0].silent || b.run(time.Second, 1000, nil)[0] < 0.4 {
		t.Error("it has answered a probe, and is not back")
	}
}

func TestAFailedEndpointIsAvoidedUntilItAnswersOrTheTimeIsUp(t *testing.T) {
	entering := choice{previous: none, route: Route{Entry: []int{0}, Retry: Retry{After: time.Second}}}
	for name, c := range map[string]struct {
		lied, answers bool
		after         time.Duration
	}{
		"it answers":        {false, true, 0},
		"it does not":       {false, false, avoidFor},
		"a liar answers it": {true, true, avoidFor},
	} {
		b := newBench(4)
		b.findings[0].admitting = c.answers
		b.failed(0, c.lied, b.now)
		began := b.now
		for b.choose(entering, b.now) != 0 {
			b.now = b.now.Add(probeGrain)
			b.probe()
		}
		if took := b.now.Sub(began); took < c.after || took > c.after+leastRecall {
			t.Errorf("%s: back after %v, want %v", name, took, c.after)
		}
	}
}

func TestAProbeThatLeftBeforeAFailureProvesNothing(t *testing.T) {
	b := newBench(1)
	b.unheard(0, b.now, b.now)
	b.now = b.now.Add(time.Second)
	b.startProbes(b.now)
	b.now = b.now.Add(time.Millisecond)
	b.failed(0, false, b.now)
	b.probed(0, b.findings[0], b.now)
	if got := b.choose(firstAttempt, b.now); got != none {
		t.Errorf("got endpoint %d", got)
	}
}

// They answer probes as well as any, and lose what they are sent.
func TestEndpointsThatSwallowLoseTheTrafficAndEarnItBack(t *testing.T) {
	for name, c := range map[string]struct {
		endpoints int
		swallows  func(int) bool
	}{
		"a third":           {100, func(e int) bool { return e < 33 }},
		"all the near ones": {100, isNear},
		"the only near one": {4, isNear},
	} {
		b := newBench(c.endpoints)
		before := shareOf(b.run(time.Second, 2000, nil), c.swallows)
		fate := func(endpoint int) bool { return !c.swallows(endpoint) }
		b.run(time.Second, 2000, fate)
		if share := shareOf(b.run(5*time.Second, 2000, fate), c.swallows); share > 0.005 {
			t.Errorf("%s: they still get %v", name, share)
		}
		if got := b.choose(choice{duty: answering, previous: none}, b.now); !isNear(got) {
			t.Errorf("%s: a read went to %d", name, got)
		}
		b.run(8*time.Second, 7500, nil)
		if share := shareOf(b.run(time.Second, 2000, nil), c.swallows); share < 0.8*before {
			t.Errorf("%s: 8 s after they mended they get %v, and before %v", name, share, before)
		}
	}
}

func TestALiarComesBackWithLittleTraffic(t *testing.T) {
	b := newBench(8)
	b.failed(0, true, b.now)
	b.run(avoidFor, 1000, nil)
	if share := b.run(200*time.Millisecond, 1000, nil)[0]; b.members[0].silent || share > 0.1 {
		t.Errorf("it took %v", share)
	}
}

func TestARetryStaysWithTheOnlyEndpointThatAnswers(t *testing.T) {
	b := newBench(4)
	for endpoint := range 3 {
		b.unheard(endpoint, b.now, b.now)
	}
	if silent := b.tally(choice{previous: 3}, 3); silent != 0 {
		t.Errorf("%v of the retries went to silent ones", silent)
	}
}

func TestDoubtIsForgottenWithoutTraffic(t *testing.T) {
	b := newBench(4)
	for range 10 {
		b.missed(0, submitting)
	}
	b.now = b.now.Add(maxDoubt * forgetDoubt)
	if share := b.run(20*time.Millisecond, 1000, nil)[0]; share < 0.9 {
		t.Errorf("it took %v", share)
	}
}

func TestAHedgeGoesToTheNearestThatIsFresh(t *testing.T) {
	b := newBench(8)
	if got := b.another(choice{previous: 0}, b.now); got != 4 {
		t.Errorf("got %d, want the other near one", got)
	}
	if got := b.another(choice{previous: 0, spent: isNear}, b.now); got == none || isNear(got) {
		t.Errorf("got %d, want a far one", got)
	}
	if got := b.another(choice{previous: 0, spent: func(int) bool { return true }}, b.now); got != none {
		t.Errorf("got %d, though all have it", got)
	}
}

func TestProbesFollowDemand(t *testing.T) {
	b := newBench(100)
	b.probes = 0
	if b.run(50*time.Second, 1, nil); b.probes > 100 {
		t.Errorf("%d probes for 50 requests", b.probes)
	}
	b.findings[0].admitting = false
	b.failed(0, false, b.now)
	b.now = b.now.Add(2 * avoidFor)
	if due := b.startProbes(b.now); len(due) > 0 {
		t.Errorf("an idle client probes %v", due)
	}
}

// tally returns the share of many choices that fall below an endpoint.
func (b *bench) tally(c choice, below int) (share float64) {
	const choices = 10_000
	for range choices {
		if b.choose(c, b.now) < below {
			share += 1.0 / choices
		}
	}
	return share
}

// A third of the endpoints admit everything and order nothing, which no reply proves.
func TestRetriesLeanAwayFromEndpointsThatSwallow(t *testing.T) {
	for name, stall := range map[string]struct {
		misses int // of every endpoint
		ago    time.Duration
	}{
		"just after a short stall":        {1, 0},
		"a while after the longest stall": {maxDoubt, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(99)
			for endpoint := range 99 {
				for range stall.misses {
					b.missed(endpoint, submitting)
				}
			}
			b.now = b.now.Add(stall.ago)
			b.choose(firstAttempt, b.now) // traffic goes on, and only that shows the roster the time
			for endpoint := range 33 {
				b.missed(endpoint, submitting)
			}
			route := Route{Entry: b.everyone, Retry: Retry{After: time.Second}}
			first, again := b.tally(choice{route: route, previous: none}, 33), b.tally(choice{route: route, previous: 0}, 33)
			if first < 1.0/4 || again > 1.0/40 {
				t.Errorf("they got %v of first attempts and %v of retries; want a third and an 81st", first, again)
			}
		})
	}
}

// While an endpoint is avoided it cannot miss, and the others, in a slow network, do.
func TestAvoidanceEarnsNoTrust(t *testing.T) {
	b := newBench(99)
	for endpoint := range 33 {
		b.missed(endpoint, submitting)
		b.failed(endpoint, false, b.now)
	}
	b.now = b.now.Add(avoidFor / 2)
	b.choose(firstAttempt, b.now)
	for endpoint := 33; endpoint < 99; endpoint++ {
		b.missed(endpoint, submitting)
	}
	b.now = b.now.Add(avoidFor / 2)
	if again := b.tally(choice{route: Route{Retry: Retry{After: time.Second}}, previous: 0}, 33); again > 1.0/40 {
		t.Errorf("they got %v of the retries, want an 81st", again)
	}
}
