package client

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A rig is a router in fake time, with endpoints that answer probes as it says.
type rig struct {
	*router
	now      time.Time
	trips    []time.Duration
	statuses []*apiv1.GetStatusResponse
	probes   int
}

const rigHeight = 100

// newRig returns endpoints in four regions, of which region 0 is near.
func newRig(endpoints int) *rig {
	b := &rig{router: newRouter(endpoints, int64(endpoints), 1), now: time.Unix(1000, 0)}
	for endpoint := range endpoints {
		trip := time.Duration(endpoint) * 50 * time.Microsecond
		if endpoint%4 != 0 {
			trip += 80 * time.Millisecond
		}
		b.trips = append(b.trips, trip)
		b.statuses = append(b.statuses, &apiv1.GetStatusResponse{Admitting: true, Ready: true, Height: rigHeight})
		b.members[endpoint].validator = endpoint
		b.members[endpoint].power = 1
	}
	b.run(100*time.Millisecond, 1000, nil)
	return b
}

// run sends so many requests a second, and returns each endpoint's share of them.
// Unless fate is nil, it says whether an endpoint serves its request.
func (b *rig) run(length time.Duration, rate int, fate func(endpoint int) bool) []float64 {
	shares := make([]float64, len(b.members))
	requests := int(length.Seconds() * float64(rate))
	for range requests {
		b.now = b.now.Add(time.Second / time.Duration(rate))
		endpoint := b.first(singles, nil, true, b.now)
		shares[endpoint] += 1 / float64(requests)
		if fate == nil || fate(endpoint) {
			b.served(endpoint, singles, b.now)
		} else {
			b.missed(endpoint, singles)
		}
		b.probe()
	}
	return shares
}

func (b *rig) probe() {
	due, s := b.startProbes(b.now)
	for _, endpoint := range due {
		b.probes++
		b.probed(endpoint, s, b.statuses[endpoint], rigHeight, b.now.Add(b.trips[endpoint]))
	}
}

// retry picks the endpoint for a request that one has let down.
func (b *rig) retry(previous int) func() int {
	return func() int { return b.next(singles, b.now, func(e int) bool { return e != previous }, anyone) }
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
	shares := newRig(100).run(2*time.Second, 7500, nil)
	if far := 1 - shareOf(shares, isNear); far < 0.002 || far > 0.02 {
		t.Errorf("%v of the traffic went far, want only the scouts", far)
	}
	if most := slices.Max(shares); most > 0.05 {
		t.Errorf("one of 25 near endpoints took %v", most)
	}
}

func TestOneVeryNearEndpointDoesNotTakeEverything(t *testing.T) {
	b := newRig(100)
	for endpoint := 1; endpoint < 100; endpoint++ {
		b.trips[endpoint] = time.Duration(40+10*endpoint) * time.Millisecond
	}
	b.run(3*time.Second, 1000, nil)
	if shares := b.run(2*time.Second, 2000, nil); shares[0] > 0.1 || shareOf(shares, func(e int) bool { return e > 20 }) > 0.02 {
		t.Errorf("got %.2f", shares)
	}
}

func TestASlowLinkIsLeftButOneSlowProbeIsNot(t *testing.T) {
	b := newRig(8)
	b.trips[0] = 200 * time.Millisecond
	for survey, want := range []bool{true, true, false} {
		if shares := b.run(spread, 1000, nil); (shares[0] > 0.2) != want {
			t.Errorf("around survey %d it took %v", survey, shares[0])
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
		b := newRig(8)
		b.statuses[0] = c.status
		b.run(time.Second, 1000, nil)
		if share := b.run(time.Second, 1000, nil)[0]; (share > 0.02) != c.near || share > 0.6 {
			t.Errorf("%s: it took %v", name, share)
		}
	}
}

func TestOnlyAProbeTakesASilentEndpointBack(t *testing.T) {
	b := newRig(8)
	b.statuses[0].Admitting = false
	b.run(spread, 100, nil)
	if share := b.run(3*avoidFor, 100, nil)[0]; share != 0 {
		t.Errorf("while silent it took %v", share)
	}
	if again := tally(b.retry(1), 1); again != 0 {
		t.Errorf("while silent it took %v of the retries", again)
	}
	b.statuses[0].Admitting = true
	b.run(2*time.Second, 100, nil)
	if b.run(time.Second, 1000, nil)[0] < 0.4 {
		t.Error("it has answered a probe, and is not back")
	}
}

func TestAFailedEndpointIsAvoidedUntilItAnswersOrTheTimeIsUp(t *testing.T) {
	for name, c := range map[string]struct {
		lied, answers bool
		after         time.Duration
	}{
		"it answers":        {false, true, 0},
		"it does not":       {false, false, avoidFor},
		"a liar answers it": {true, true, avoidFor},
	} {
		b := newRig(4)
		b.statuses[0].Admitting = c.answers
		b.failed(0, c.lied, b.now)
		began := b.now
		for b.first(singles, []int{0}, true, b.now) != 0 {
			b.now = b.now.Add(grain)
			b.probe()
		}
		if took := b.now.Sub(began); took < c.after || took > c.after+spread {
			t.Errorf("%s: back after %v, want %v", name, took, c.after)
		}
	}
}

func TestAProbeThatLeftBeforeAFailureProvesNothing(t *testing.T) {
	b := newRig(1)
	b.now = b.now.Add(time.Second)
	due, s := b.startProbes(b.now)
	if len(due) == 0 {
		t.Fatal("no probe left")
	}
	b.now = b.now.Add(time.Millisecond)
	b.failed(0, false, b.now)
	b.probed(0, s, b.statuses[0], rigHeight, b.now)
	if got := b.first(singles, nil, true, b.now); got != none {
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
		b := newRig(c.endpoints)
		before := shareOf(b.run(time.Second, 2000, nil), c.swallows)
		fate := func(endpoint int) bool { return !c.swallows(endpoint) }
		b.run(time.Second, 2000, fate)
		if share := shareOf(b.run(5*time.Second, 2000, fate), c.swallows); share > 0.005 {
			t.Errorf("%s: they still get %v", name, share)
		}
		if got := b.first(reads, nil, false, b.now); !isNear(got) {
			t.Errorf("%s: a read went to %d", name, got)
		}
		b.run(8*time.Second, 7500, nil)
		if share := shareOf(b.run(time.Second, 2000, nil), c.swallows); share < 0.8*before {
			t.Errorf("%s: 8 s after they mended they get %v, and before %v", name, share, before)
		}
	}
}

func TestALiarComesBackWithLittleTraffic(t *testing.T) {
	b := newRig(8)
	b.failed(0, true, b.now)
	b.run(avoidFor, 1000, nil)
	if share := b.run(200*time.Millisecond, 1000, nil)[0]; b.members[0].silent(b.now) || share > 0.1 {
		t.Errorf("it took %v", share)
	}
}

func TestARetryStaysWithTheOnlyEndpointThatAnswers(t *testing.T) {
	b := newRig(4)
	for endpoint := range 3 {
		b.statuses[endpoint] = nil
	}
	b.run(spread, 1000, nil)
	if silent := tally(b.retry(3), 3); silent != 0 {
		t.Errorf("%v of the retries went to silent ones", silent)
	}
}

func TestAPenaltyIsForgottenWithoutTraffic(t *testing.T) {
	b := newRig(4)
	for range 10 {
		b.missed(0, singles)
	}
	b.now = b.now.Add(maxPenalty * memory)
	if share := b.run(20*time.Millisecond, 1000, nil)[0]; share < 0.9 {
		t.Errorf("it took %v", share)
	}
}

func TestHedgesGoNearButNotAlways(t *testing.T) {
	b, near := newRig(100), 0
	for range 1000 {
		if isNear(b.retry(0)()) {
			near++
		}
	}
	if near < 700 || near > 850 {
		t.Errorf("%d of 1,000 went near", near)
	}
	if got := b.next(singles, b.now, func(e int) bool { return !isNear(e) }); got == none || isNear(got) {
		t.Errorf("got %d, want a far one", got)
	}
	if got := b.next(singles, b.now, func(int) bool { return false }); got != none {
		t.Errorf("got %d, though all have it", got)
	}
}

func TestATransactionIsLostOnlyIfMostOfThePowerLacksIt(t *testing.T) {
	for lacking, want := range map[int]bool{50: false, 51: true} {
		b := newRig(100)
		for _, status := range b.statuses[100-lacking:] {
			status.Missing = []uint32{0, 0, 7}
		}
		b.nominate(4, format.ID{1}, false)
		if b.run(spread, 1000, nil); b.members[4].lostAt.IsZero() == want {
			t.Errorf("if %d lack it, want lost to be %v", lacking, want)
		}
	}
}

func TestProbesFollowDemand(t *testing.T) {
	b := newRig(100)
	b.probes = 0
	if b.run(50*time.Second, 1, nil); b.probes > 100 {
		t.Errorf("%d probes for 50 requests", b.probes)
	}
	b.statuses[0].Admitting = false
	b.failed(0, false, b.now)
	b.now = b.now.Add(2 * avoidFor)
	if due, _ := b.startProbes(b.now); len(due) > 0 {
		t.Errorf("an idle client probes %v", due)
	}
}

// tally returns the share of many choices that fall below an endpoint.
func tally(choose func() int, below int) (share float64) {
	const choices = 10_000
	for range choices {
		if choose() < below {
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
		"a while after the longest stall": {maxPenalty, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			b := newRig(99)
			for endpoint := range 99 {
				for range stall.misses {
					b.missed(endpoint, singles)
				}
			}
			b.now = b.now.Add(stall.ago)
			b.first(singles, nil, true, b.now) // traffic goes on, and only that shows the router the time
			for endpoint := range 33 {
				b.missed(endpoint, singles)
			}
			first, again := tally(func() int { return b.first(singles, b.everyone, true, b.now) }, 33), tally(b.retry(0), 33)
			if first < 1.0/4 || again > 1.0/40 {
				t.Errorf("they got %v of first attempts and %v of retries; want a third and under a 40th", first, again)
			}
		})
	}
}

// While an endpoint is avoided it cannot miss, and the others, in a slow network, do.
func TestAvoidanceEarnsNoTrust(t *testing.T) {
	b := newRig(99)
	for endpoint := range 33 {
		b.missed(endpoint, singles)
		b.failed(endpoint, false, b.now)
	}
	b.now = b.now.Add(avoidFor / 2)
	b.first(singles, nil, true, b.now)
	for endpoint := 33; endpoint < 99; endpoint++ {
		b.missed(endpoint, singles)
	}
	b.now = b.now.Add(avoidFor / 2)
	if again := tally(b.retry(0), 33); again > 1.0/40 {
		t.Errorf("they got %v of the retries, want under a 40th", again)
	}
}

func TestAnEndpointThatLosesATransactionLosesItsTrafficAtOnce(t *testing.T) {
	b := newRig(8)
	for _, status := range b.statuses {
		status.Missing = []uint32{0}
	}
	b.nominate(4, format.ID{1}, false)
	b.run(spread, 1000, nil)
	if share := b.run(time.Second, 1000, nil)[4]; share > 0.02 {
		t.Errorf("it took %v", share)
	}
}

func TestAClientWithFewRequestsStillSurveys(t *testing.T) {
	b := newRig(100)
	b.probes = 0
	b.now = b.now.Add(idleAfter)
	if b.run(time.Second, 1, nil); b.probes != 100 {
		t.Errorf("%d probes", b.probes)
	}
}

func TestAnEndpointThatIsDownIsProbedBetweenSurveysAndEverMoreSeldom(t *testing.T) {
	b := newRig(100)
	b.statuses[0] = nil
	b.failed(0, false, b.now)
	b.probes = 0
	b.surveyed = b.routed + 1000 // no survey is earned
	b.run(time.Second, 20, nil)
	early := b.probes
	b.run(30*time.Second, 20, nil)
	b.probes = 0
	if b.run(6*time.Second, 20, nil); early < 3 || b.probes != 2 {
		t.Errorf("%d probes in the first second, and %d in six later ones", early, b.probes)
	}
}

// The quorum needs the busy one, so the others are late with all that they are given.
func TestABusyValidatorIsSparedWhileAnHonestOneIsWell(t *testing.T) {
	b := newRig(4)
	b.statuses[0].Busy = true
	b.run(time.Second, 1000, nil)
	late := func(endpoint int) bool { return endpoint == 0 }
	if share := b.run(5*time.Second, 1000, late)[0]; share > 0.01 {
		t.Errorf("it gets %.2f of the first attempts", share)
	}
	if hedge, last := b.next(singles, b.now, b.sparing(1, late)), b.next(singles, b.now, b.sparing(sparingTries, late)); hedge != none || last != 0 {
		t.Errorf("once all others have a submission, it goes to %d, and in the end to %d", hedge, last)
	}
	b.statuses[1].Busy, b.statuses[2].Busy = true, true
	if share := b.run(5*time.Second, 1000, late)[3]; share > 0.2 {
		t.Errorf("a liar that alone is well gets %.2f", share)
	}
}
