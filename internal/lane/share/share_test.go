package share

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

const (
	speed    = 20_000 // transactions a second
	ordinary = 256
	tick     = 5 * time.Millisecond
	interval = 125 * time.Millisecond
)

// A flow is clients that never send again.
type flow struct {
	apps   []string
	rate   float64
	payers int // zero for ever new ones
	weight int // zero for ordinary
	doors  int // zero for all
	source string
	forged bool
	void   bool // it is turned away after the door for less than a signature's check, as a replay is

	sent, admitted int
	longest        time.Duration // wait to be ordered
}

func singles(app string, rate float64) *flow { return &flow{apps: []string{app}, rate: rate} }

func mix(rate float64) []*flow {
	return []*flow{singles("ledger", 0.45*rate), singles("exchange", 0.25*rate), singles("lending", 0.2*rate), singles("names", 0.1*rate)}
}

type queued struct {
	*flow
	lane, weight int
	since        time.Time
}

// A town is doors in front of a chain whose heights take as long as their cuts.
type town struct {
	doors   []*Door
	dice    *rand.Rand
	now     time.Time
	stalled bool
	pace    time.Duration // the least that a height takes

	queue   []queued
	lanes   []int
	waiting int
	cut     int // the front of the queue that is being decided
	decided time.Time
}

func newTown(doors int, ledgersShare uint64) *town {
	charter := &genesis.Charter{BlockInterval: genesis.Duration{Duration: interval}}
	for _, name := range []string{"ledger", "exchange", "lending", "names"} {
		charter.Applications = append(charter.Applications, genesis.NewTenant(genesis.Application{Name: name}))
	}
	charter.Applications[0].ByteShare = ledgersShare
	w := &town{dice: rand.New(rand.NewPCG(1, 2)), now: time.Unix(1e9, 0), pace: interval, lanes: make([]int, doors)}
	for range doors {
		w.doors = append(w.doors, NewDoor(speed*ordinary, charter))
	}
	return w
}

// run forgets what became of the flows before.
func (w *town) run(d time.Duration, flows ...*flow) {
	for _, f := range flows {
		f.sent, f.admitted, f.longest = 0, 0, 0
	}
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(tick) {
		for _, f := range flows {
			for range int(f.rate*tick.Seconds() + w.dice.Float64()) {
				w.send(f)
			}
		}
		if !w.stalled && !w.now.Before(w.decided) {
			w.decide()
		}
	}
}

func (w *town) send(f *flow) {
	var sender format.Address
	if binary.BigEndian.PutUint64(sender[:], w.dice.Uint64()); f.payers > 0 {
		sender = format.Address{byte(f.payers), byte(w.dice.IntN(f.payers))}
	}
	var legs []format.Leg
	for _, app := range f.apps {
		legs = append(legs, format.Leg{App: app})
	}
	lane, weight := w.dice.IntN(len(w.doors)), max(f.weight, ordinary)
	if f.doors > 0 {
		lane %= f.doors
	}
	group := w.doors[lane].Begin(f.source, Lanes{len(w.doors), w.lanes[lane], w.waiting - w.lanes[lane]}, w.now)
	_, ok := group.Enter(sender, legs, weight)
	if f.sent++; !ok {
		return
	}
	if f.admitted++; f.forged {
		group.Leave(0)
		return
	}
	if group.Leave(); f.void {
		return
	}
	for i, d := range w.doors {
		if i == lane {
			d.Proven(sender, legs, weight, w.now)
		} else {
			d.Carried(legs, weight, w.now)
		}
	}
	w.queue = append(w.queue, queued{f, lane, weight, w.now})
	w.lanes[lane] += weight
	w.waiting += weight
}

func (w *town) decide() {
	for _, q := range w.queue[:w.cut] {
		q.longest = max(q.longest, w.now.Sub(q.since))
		w.lanes[q.lane] -= q.weight
		w.waiting -= q.weight
	}
	w.queue = w.queue[w.cut:]
	w.cut = len(w.queue)
	w.decided = w.now.Add(max(w.pace, time.Duration(w.waiting)*time.Second/(speed*ordinary)))
}

func wantServed(t *testing.T, within time.Duration, flows ...*flow) {
	t.Helper()
	for _, f := range flows {
		if f.admitted < f.sent || f.longest > within {
			t.Errorf("%v: %d of %d admitted, and one waited %v", f.apps, f.admitted, f.sent, f.longest)
		}
	}
}

func TestAFloodOnOneApplicationDelaysNoOther(t *testing.T) {
	for name, flood := range map[string]flow{
		"a crowd":            {apps: []string{"exchange"}, rate: 2 * speed},
		"at one door":        {apps: []string{"exchange"}, rate: 2 * speed, doors: 1},
		"bundles":            {apps: []string{"names", "exchange", "names"}, rate: 2 * speed},
		"large transactions": {apps: []string{"exchange"}, rate: 1000, weight: 100_000},
	} {
		for _, doors := range []int{1, 4, 20} {
			t.Run(name, func(t *testing.T) {
				w, usual := newTown(doors, 1), mix(speed/3)
				usual[0].doors = 1
				w.run(time.Second, usual...)
				w.run(4*time.Second, append(usual, &flood)...)
				wantServed(t, 5*interval, usual[0], usual[2], usual[3])
				if got := flood.admitted * max(flood.weight/ordinary, 1) / 4; got < speed/5 {
					t.Errorf("at %d doors the flood got only %d a second", doors, got)
				}
			})
		}
	}
}

// The ledger is the busiest application when the flood begins, and half of the flood passes through it.
func TestBundlesCountAgainstTheApplicationThatIsFlooded(t *testing.T) {
	w, payments, names := newTown(4, 1), singles("ledger", speed/8), singles("names", speed/40)
	w.run(time.Second, payments, names)
	w.run(4*time.Second, payments, names,
		&flow{apps: []string{"ledger", "exchange"}, rate: speed / 2}, &flow{apps: []string{"lending", "exchange", "lending"}, rate: speed / 2})
	wantServed(t, 5*interval, payments, names)
}

// A door sees all that is admitted, but only its own refusals. So among many, the flooded application can seem the less busy.
func TestRefusalsSplitNoFloodOfBundles(t *testing.T) {
	w, usual := newTown(50, 1), mix(speed/3)
	w.run(time.Second, usual...)
	w.run(4*time.Second, append(usual, &flow{apps: []string{"names", "exchange"}, rate: 2 * speed})...)
	wantServed(t, 3*interval, usual[0], usual[2])
}

func TestPayersTakeTurns(t *testing.T) {
	for name, flood := range map[string]flow{
		"one":   {rate: speed, payers: 1},
		"ten":   {rate: speed, payers: 10},
		"large": {rate: 1000, payers: 10, weight: 100_000},
	} {
		t.Run(name, func(t *testing.T) {
			flood.apps = []string{"exchange"}
			traders := singles("exchange", speed/40)
			newTown(4, 1).run(5*time.Second, singles("ledger", speed/4), traders, &flood)
			if traders.admitted < traders.sent*98/100 {
				t.Errorf("%d of %d admitted", traders.admitted, traders.sent)
			}
		})
	}
}

func TestForgeriesMakeNoPayerHeavy(t *testing.T) {
	w := newTown(1, 1)
	w.run(time.Second, &flow{apps: []string{"exchange"}, rate: speed, payers: 1, forged: true})
	for _, p := range w.doors[0].payers {
		if p != (payer{}) {
			t.Fatalf("a payer is charged %+v", p)
		}
	}
}

func TestFewWaitForTheirSignaturesToBeChecked(t *testing.T) {
	w := newTown(1, 1)
	w.run(time.Second, singles("ledger", 100))
	group, entered := w.doors[0].Begin("", Lanes{Count: 1}, w.now), 0
	for range speed {
		if _, ok := group.Enter(format.Address{}, []format.Leg{{App: "exchange"}}, ordinary); ok {
			entered++
		}
	}
	if entered == 0 || entered > speed/20 {
		t.Errorf("%d wait", entered)
	}
}

func TestAFaultIsNotTakenForOverload(t *testing.T) {
	for name, flows := range map[string][]*flow{
		"a mix":             mix(speed * 0.45),
		"nearly all on one": {singles("ledger", speed*0.44), singles("names", speed*0.01)},
	} {
		for fault, strike := range map[string]func(*town){
			"no quorum":    func(w *town) { w.stalled = true },
			"slow heights": func(w *town) { w.pace = 2 * time.Second },
			"a dead region": func(w *town) {
				for _, f := range flows {
					w.pace, f.doors = time.Second, 1
				}
			},
		} {
			t.Run(name+" and "+fault, func(t *testing.T) {
				w := newTown(4, 1)
				for _, f := range flows {
					f.doors = 0
				}
				w.run(time.Second, flows...)
				strike(w)
				w.run(5*time.Second, flows...)
				wantServed(t, time.Minute, flows...)
				w.stalled, w.pace = false, interval
				w.run(5*time.Second, flows...)
				wantServed(t, time.Minute, flows...)
			})
		}
	}
}

func TestABusyDayIsNoFlood(t *testing.T) {
	for _, flows := range [][]*flow{mix(speed * 0.9), {singles("ledger", speed*0.9)}} {
		newTown(4, 1).run(5*time.Second, flows...)
		wantServed(t, 3*interval, flows...)
	}
}

// The heights in flight hold more than the short queue, and no refusal would make them quicker.
func TestOneApplicationMayHaveMostOfABusyDay(t *testing.T) {
	w, flows := newTown(4, 1), []*flow{singles("ledger", speed*0.65), singles("names", speed*0.05)}
	w.pace = 8 * interval / 5
	w.run(5*time.Second, flows...)
	wantServed(t, 2*w.pace+interval, flows...)
}

// A height of a slow network must be large, or it cannot keep the rate.
func TestSlowHeightsLowerNoRate(t *testing.T) {
	w, flows := newTown(4, 1), mix(speed*0.8)
	w.pace = 900 * time.Millisecond
	w.run(5*time.Second, flows...)
	wantServed(t, 2*w.pace+interval, flows...)
}

func TestTheLargestApplicationsRetriesAreNoFlood(t *testing.T) {
	w, flows := newTown(4, 1), append(mix(speed*0.7), singles("ledger", speed*0.2))
	w.pace = 2 * interval
	w.run(3*time.Second, flows...)
	wantServed(t, 2*w.pace+interval, flows...)
}

func TestOverloadIsPushedBack(t *testing.T) {
	for _, flows := range [][]*flow{mix(3 * speed), {singles("ledger", 10*speed)}} {
		w, admitted := newTown(4, 1), 0
		w.run(2*time.Second, flows...)
		w.run(5*time.Second, flows...)
		for _, f := range flows {
			if admitted += f.admitted; f.longest > 1500*time.Millisecond {
				t.Errorf("%v waited %v", f.apps, f.longest)
			}
		}
		if admitted/5 < speed*9/10 {
			t.Errorf("%d a second were admitted", admitted/5)
		}
		after := mix(speed / 2)
		w.run(2*time.Second, after...)
		w.run(time.Second, after...)
		wantServed(t, 3*interval, after...)
	}
}

func TestTheCharterStatesTheShares(t *testing.T) {
	w, ledger, exchange := newTown(4, 3), singles("ledger", speed), singles("exchange", speed)
	w.stalled = true
	w.run(2*time.Second, ledger, exchange)
	w.run(3*time.Second, ledger, exchange)
	if ratio := float64(ledger.admitted) / float64(exchange.admitted); ratio < 2.7 || ratio > 3.3 {
		t.Errorf("with three shares to one, they got %d and %d", ledger.admitted, exchange.admitted)
	}
}

func TestNoLaneCanTakeADoorsPart(t *testing.T) {
	w, honest := newTown(4, 1), singles("ledger", assuredPart*speed/4/4*0.7)
	honest.doors = 1
	w.lanes[1], w.waiting, w.stalled = 1<<40, 1<<40, true
	for range 1000 {
		for app := range w.doors[0].parts {
			w.doors[0].Carried([]format.Leg{{App: app}}, 1<<30, w.now)
		}
		w.run(tick, honest)
		wantServed(t, time.Minute, honest)
	}
}
