package lane

import (
	"testing"
	"time"

	"tidewater.example/megablock/format"
)

// steadySpeed returns the speed of a node of eight cores, first guessed at 200,000, after ten seconds at a rate and a use of cores.
func steadySpeed(rate int, busy float64) int {
	m, second := speedometer{cores: 8, first: 200_000}, &format.Batch{Txs: make([]*format.Tx, rate)}
	for i := range 11 {
		m.note([]*format.Batch{second})
		m.sample(time.Duration(float64(i)*busy*float64(time.Second)), epoch.Add(time.Duration(i)*time.Second))
	}
	return m.speed()
}

func TestTheSpeedFollowsWhatTransactionsCost(t *testing.T) {
	for name, c := range map[string]struct {
		rate int
		busy float64
		want int
	}{
		"a stalled chain":                {0, 0, 200_000},
		"votes and little else":          {1000, 1, 176_000},
		"cheap transactions":             {200_000, 4, 400_000},
		"dear ones that fill the cores":  {60_000, 8, 60_000},
		"dear ones that fill half":       {30_000, 4, 130_000},
		"an application that only spins": {0, 8, 50_000},
	} {
		if got := steadySpeed(c.rate, c.busy); got < c.want*98/100 || got > c.want*102/100 {
			t.Errorf("with %s the speed is %d, want %d", name, got, c.want)
		}
	}
}

func TestARestartedApplicationMakesNoCoreSeemIdle(t *testing.T) {
	m := speedometer{cores: 8, first: 200_000}
	m.sample(time.Hour, epoch)
	if m.sample(time.Minute, epoch.Add(time.Second)); m.speed() != 200_000 {
		t.Errorf("the speed is %d", m.speed())
	}
}

func TestLanesAndCutsGrowWithTheChainsRateUnlessACapacityIsSet(t *testing.T) {
	const interval, rate = 125 * time.Millisecond, 300_000
	for set, want := range map[int]int{0: rate * capacityPercent / 100, 50_000: 50_000} {
		l := New(Config{Genesis: testGenesis(4, interval), Network: new(stage), Capacity: set})
		for range usualOf {
			l.pool.sizes.note(int(rate * txWeight * interval.Seconds()))
			l.followLoad(epoch)
		}
		if limits := newLimits(4, interval, want); l.pool.limits != limits || l.intake.limits != limits || l.pool.speed != 2*want*txWeight {
			t.Errorf("with %d set, the capacity is %d and the speed %d", set, l.capacity, l.pool.speed/txWeight)
		}
	}
}

// A chain that is held to its rate by the serial path leaves cores idle. Half of what those could carry
// is assured, and that with the light payers' reserve was all that it settled, so its queue never shrank.
func TestAChainWhoseCutsStayFullIsNoQuickerThanThey(t *testing.T) {
	const idle, pace = 190_000, 750 * time.Millisecond
	l := New(Config{Genesis: testGenesis(4, 125*time.Millisecond), Network: new(stage), Speed: idle, Capacity: DefaultCapacity})
	decide := func(cuts int, weight func() int) int {
		for range cuts {
			l.pool.noteCut(weight())
		}
		l.pool.pace = pace
		l.applySpeed()
		return l.pool.speed / txWeight
	}
	full := func() int { return l.pool.cutWeight(0, 0) }
	if got := decide(usualOf/3, full); got != idle {
		t.Errorf("after a short backlog the speed is %d", got)
	}
	if got, want := decide(3*usualOf, full), int(float64(l.pool.limits.cut/txWeight)/pace.Seconds()); got != want {
		t.Errorf("with full cuts the speed is %d, want %d", got, want)
	}
	if got := decide(1, func() int { return full() / 2 }); got != idle {
		t.Errorf("once the queue has gone the speed is %d", got)
	}
}

// What is unordered when a chain stalls must still fit when it goes on.
func TestTheCapacityOutlastsAStall(t *testing.T) {
	var p peak
	before := p.note(400_000*txWeight, time.Second, epoch)
	if after := p.note(0, time.Second, epoch.Add(20*time.Second)); after < before*9/10 {
		t.Errorf("it falls from %d to %d", before, after)
	}
	if later := p.note(0, time.Second, epoch.Add(time.Hour)); later != DefaultCapacity {
		t.Errorf("an hour later it is %d", later)
	}
}

// A batch stays in its lane for about three heights, which a failed round makes a second.
func TestOneLaneHoldsASecondOfAGatewaysQuarterMillion(t *testing.T) {
	const rate = 250_000
	limits := newLimits(4, 125*time.Millisecond, rate)
	in, lane, tx := newIntake(limits), new(laneState), newTxs(1)[0]
	for range time.Second / limits.period {
		for range int(rate * limits.period.Seconds()) {
			in.bound = append(in.bound, tx)
		}
		for txs := in.nextBatch(lane); len(txs) > 0; txs = in.nextBatch(lane) {
			lane.unordered, lane.weight = append(lane.unordered, nil), lane.weight+weighAll(txs)
		}
	}
	if len(in.bound) > 0 {
		t.Errorf("%d transactions wait for a batch, behind %d", len(in.bound), len(lane.unordered))
	}
}
