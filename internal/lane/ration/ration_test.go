package ration_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/lane/ration"
)

// The rates of these tests are in ordinary transactions a second.
const (
	budget   = 45_000
	capacity = 100_000

	applications = 12
	// In a step a batch leaves each lane. The others see it after seenAfter, and it is ordered after orderedAfter.
	step         = 25 * time.Millisecond
	seenAfter    = 4
	orderedAfter = 16
)

// The doors' seeds are random, so limits leave room for payers that share a counter.
var many = flag.Int("validators", 16, "the size of the larger network; 100 takes some minutes of CPU")

// A stream is traffic of one kind, and what became of it.
type stream struct {
	apps   []int // more than one make a bundle
	rate   int
	payers int // zero is a fresh key for each
	bytes  int
	doors  int // the percentage of them that it uses, rounded up; zero is all
	forged bool

	offered, admitted int
}

func singles(app, rate int) *stream { return &stream{apps: []int{app}, rate: rate} }

func (s *stream) refused() int { return s.offered - s.admitted }

// tidewater returns the usual mix, at a rate.
func tidewater(rate int) (streams []*stream) {
	for app, percent := range []int{45, 25, 10, 4, 2, 2, 2, 2, 2, 2, 2, 2} {
		streams = append(streams, singles(app, rate*percent/100))
	}
	return streams
}

// A network is the doors of some validators.
type network struct {
	genesis *genesis.Genesis
	doors   []*ration.Door
	now     time.Time
	dice    *rand.Rand
	batches [][][]*format.Tx // by step and door
	carried []int            // by step, the weight in all lanes
	// junk is what each of the last lanes, which are faulty, sends everyone in each step.
	junk   []*format.Tx
	faulty int
}

func newNetwork(validators int) *network {
	n := &network{genesis: &genesis.Genesis{Validators: make([]genesis.Validator, validators)}, now: time.Unix(0, 0), dice: rand.New(rand.NewPCG(1, 2))}
	for app := range applications {
		n.genesis.Applications = append(n.genesis.Applications, genesis.Application{Name: fmt.Sprint("app", app)})
	}
	for range validators {
		n.doors = append(n.doors, ration.New(ration.Config{
			Genesis: n.genesis, Budget: budget * ration.TxWeight, LaneRate: capacity * ration.TxWeight * 5 / 4 / validators, Seed: maphash.MakeSeed(),
		}, n.now))
	}
	return n
}

// tx makes a transaction with no more in it than a door reads.
func (n *network) tx(s *stream) *format.Tx {
	tx, payer := &format.Tx{Bytes: make([]byte, max(s.bytes, 200))}, n.dice.Uint64()
	if s.payers > 0 {
		payer = uint64(s.payers<<20 + n.dice.IntN(s.payers))
	}
	for at := 0; at < 64; at += 8 { // wherever the sender lies
		binary.BigEndian.PutUint64(tx.Bytes[at:], payer)
	}
	for _, app := range s.apps {
		tx.Legs = append(tx.Legs, format.Leg{App: n.genesis.Applications[app].Name})
	}
	return tx
}

// run offers the streams for a while, and counts them from nothing.
func (n *network) run(d time.Duration, streams ...*stream) {
	for _, s := range streams {
		s.offered, s.admitted = 0, 0
	}
	for range d / step {
		n.now = n.now.Add(step)
		batches, weight := make([][]*format.Tx, len(n.doors)), 0
		for i := range n.doors {
			n.deliver(i)
			batches[i] = n.offer(i, streams)
			for _, tx := range batches[i] {
				weight += ration.Weigh(tx)
			}
		}
		n.batches, n.carried = append(n.batches, batches), append(n.carried, weight)
	}
}

func (n *network) deliver(door int) {
	for lane := range n.genesis.Validators {
		if at := len(n.batches) - seenAfter; at >= 0 && lane != door {
			n.doors[door].Received(lane, n.batches[at][lane], n.now)
		}
		if at := len(n.batches) - orderedAfter; at >= 0 && lane != door {
			n.doors[door].Ordered(n.batches[at][lane], n.now)
		}
	}
	for i := range max(n.faulty, 1) {
		n.doors[door].Received(len(n.genesis.Validators)-1-i, n.junk, n.now)
	}
}

// offer gives a door its part of a step's traffic, in any order, and returns its batch.
func (n *network) offer(door int, streams []*stream) (batch []*format.Tx) {
	var from []*stream
	for _, s := range streams {
		doors := len(n.doors)
		if s.doors > 0 {
			doors = (doors*s.doors + 99) / 100
		}
		if door < doors {
			for range int(float64(s.rate)*step.Seconds()/float64(doors) + n.dice.Float64()) {
				from = append(from, s)
			}
		}
	}
	n.dice.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	for _, s := range from {
		tx := n.tx(s)
		s.offered++
		if n.doors[door].Foresee([]*format.Tx{tx}, n.now)[0] == ration.Admitted && !s.forged && n.doors[door].Admit(tx) == ration.Admitted {
			s.admitted++
			batch = append(batch, tx)
		}
	}
	n.doors[door].Sent(batch, n.now)
	return batch
}

// mostCarried returns the highest rate that the lanes had over any such span of the last d.
func (n *network) mostCarried(span, d time.Duration) (most int) {
	carried := n.carried[len(n.carried)-int(d/step):]
	for ; len(carried) >= int(span/step); carried = carried[1:] {
		sum := 0
		for _, weight := range carried[:span/step] {
			sum += weight
		}
		most = max(most, int(float64(sum)/ration.TxWeight/span.Seconds()))
	}
	return most
}

func eachSize(t *testing.T, test func(*testing.T, *network)) {
	for _, validators := range []int{4, *many} {
		t.Run(fmt.Sprint(validators, " validators"), func(t *testing.T) {
			t.Parallel()
			test(t, newNetwork(validators))
		})
	}
}

func admitsAll(t *testing.T, streams ...*stream) {
	t.Helper()
	for _, s := range streams {
		if s.refused() > 0 {
			t.Errorf("%d of %d for %v are refused", s.refused(), s.offered, s.apps)
		}
	}
}

func TestAFloodGetsWhatTheOthersLeave(t *testing.T) {
	for name, flood := range map[string]stream{
		"few":                        {rate: 90_000, payers: 20},
		"some":                       {rate: 90_000, payers: 100},
		"few through one door":       {rate: 90_000, payers: 20, doors: 1},
		"crowd":                      {rate: 120_000},
		"fat":                        {rate: 1200, payers: 20, bytes: 100_000},
		"fat from fresh keys":        {rate: 1200, bytes: 100_000},
		"few through a few doors":    {rate: 90_000, payers: 20, doors: 25},
		"a crowd through most doors": {rate: 120_000, doors: 75},
	} {
		t.Run(name, func(t *testing.T) {
			eachSize(t, func(t *testing.T, n *network) {
				calm, flood := tidewater(24_000), flood
				users, bystanders := calm[1], append([]*stream{calm[0]}, calm[2:]...)
				flood.apps = users.apps
				n.run(time.Second, calm...)
				n.run(2*time.Second, append(calm, &flood)...)
				admitsAll(t, bystanders...)
				onset := n.mostCarried(time.Second, 2*time.Second)
				n.run(4*time.Second, append(calm, &flood)...)
				admitsAll(t, bystanders...)
				mean, most := n.mostCarried(4*time.Second, 4*time.Second), n.mostCarried(500*time.Millisecond, 4*time.Second)
				t.Logf("the lanes carried %d in the first second, then %d, and %d at most; %d of its %d users were refused", onset, mean, most, users.refused(), users.offered)
				if mean < budget*9/10 || mean > budget*21/20 || flood.bytes == 0 && most > budget*11/10 {
					t.Error("that is not the budget")
				}
				if isCrowd := flood.payers == 0 && flood.bytes == 0; !isCrowd && users.refused() > users.offered/100 {
					t.Error("the flood crowds out the application's light users")
				}
				n.run(time.Second, calm...)
				n.run(time.Second, calm...)
				admitsAll(t, calm...)
			})
		})
	}
}

// One large transaction at each door is nearly a second of the budget, and must not be forgiven.
func TestLargeTransactionsAtAHundredDoorsKeepToTheBudget(t *testing.T) {
	t.Parallel()
	n := newNetwork(100)
	n.run(6*time.Second, singles(0, 20_000), &stream{apps: []int{1}, rate: 1200, payers: 20, bytes: 100_000})
	if carried := n.mostCarried(4*time.Second, 4*time.Second); carried > budget*11/10 {
		t.Errorf("the lanes carry %d", carried)
	}
}

func TestFloodsOnSeveralApplicationsLeaveTheOthersAlone(t *testing.T) {
	for _, apps := range [][]int{{1, 2}, {0, 1}, {0, 2, 3}, {1, 2, 3}, {9, 10, 11}, {4, 5, 6, 7, 8, 9}} {
		t.Run(fmt.Sprint(apps), func(t *testing.T) {
			t.Parallel()
			n, calm := newNetwork(4), tidewater(30_000)
			n.run(10*time.Second, calm...)
			all := slices.Clone(calm)
			for i, app := range apps {
				all = append(all, singles(app, 25_000+10_000*i))
			}
			n.run(8*time.Second, all...)
			admitsAll(t, slices.DeleteFunc(calm, func(s *stream) bool { return slices.Contains(apps, s.apps[0]) })...)
			carried := n.mostCarried(2*time.Second, 2*time.Second)
			if t.Logf("the lanes carry %d", carried); carried > budget*3/2 {
				t.Error("that is far over the budget")
			}
		})
	}
}

func TestAPastFloodLeavesNoDoorNarrow(t *testing.T) {
	eachSize(t, func(t *testing.T, n *network) {
		busy := tidewater(65_000)
		n.run(time.Second, append(busy, singles(0, 60_000), singles(1, 60_000))...)
		n.run(8*time.Second, busy...)
		n.run(time.Second, busy...)
		admitsAll(t, busy...)
	})
}

func TestTrafficThatGrowsEverywhereAtOnceIsNotRefused(t *testing.T) {
	eachSize(t, func(t *testing.T, n *network) {
		var even []*stream
		for app := range applications {
			even = append(even, singles(app, 8000))
		}
		for _, streams := range [][]*stream{tidewater(75_000), nil, tidewater(120_000), even} {
			n.run(2*time.Second, streams...)
			admitsAll(t, streams...)
		}
	})
}

func TestNothingIsRefusedUnderTheBudget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n, left := newNetwork(4), budget*9/10
		var streams []*stream
		for range rapid.IntRange(1, 4).Draw(t, "streams") {
			s := singles(rapid.IntRange(0, applications-1).Draw(t, "application"), rapid.IntRange(0, left).Draw(t, "rate"))
			s.payers, s.doors = rapid.IntRange(0, 3).Draw(t, "payers"), 25*rapid.IntRange(0, 4).Draw(t, "doors")
			streams, left = append(streams, s), left-s.rate
		}
		n.run(time.Second, streams...)
		for _, s := range streams {
			if s.refused() > 0 {
				t.Fatalf("%d for %v are refused", s.refused(), s.apps)
			}
		}
	})
}

func TestNoSingleIsRefusedOnAccountOfBundles(t *testing.T) {
	eachSize(t, func(t *testing.T, n *network) {
		payments := &stream{apps: []int{0}, rate: 40_000, payers: 20}
		light, fat := &stream{apps: []int{0, 1}, rate: 2000}, &stream{apps: []int{0, 1}, rate: 1200, payers: 20, bytes: 100_000}
		n.run(2*time.Second, payments, light, fat)
		admitsAll(t, payments)
		n.run(2*time.Second, payments, light, fat)
		admitsAll(t, payments)
		if fat.admitted > fat.offered/5 || light.refused() > light.offered/100 {
			t.Errorf("%d of %d large bundles are admitted, and %d light ones refused", fat.admitted, fat.offered, light.refused())
		}
	})
}

func TestOnlyThoseWhoFloodAnApplicationHaveTheirBundlesRefused(t *testing.T) {
	eachSize(t, func(t *testing.T, n *network) {
		flood, theirs := &stream{apps: []int{1}, rate: 90_000, payers: 20}, &stream{apps: []int{2, 1}, rate: 10_000, payers: 20}
		elsewhere, others := &stream{apps: []int{0, 2}, rate: 500, payers: 20}, &stream{apps: []int{2, 1}, rate: 500}
		n.run(2*time.Second, flood, theirs, elsewhere, others)
		n.run(2*time.Second, flood, theirs, elsewhere, others)
		admitsAll(t, elsewhere)
		if theirs.admitted > theirs.offered/20 || others.refused() > others.offered/50 {
			t.Errorf("%d of the flooders' are admitted, and %d of the others' refused", theirs.admitted, others.refused())
		}
	})
}

func TestTheBurstAfterAStallRefusesNoBundleOfABusyPayer(t *testing.T) {
	n, busy := newNetwork(4), &stream{apps: []int{0}, rate: 2000, payers: 1}
	n.run(2*time.Second, append(tidewater(30_000), busy)...)
	var burst []*format.Tx
	for _, s := range tidewater(30_000) {
		for range s.rate {
			burst = append(burst, n.tx(s))
		}
	}
	n.doors[0].Sent(burst, n.now)
	if n.doors[0].Admit(n.tx(&stream{apps: []int{0, 1}, payers: 1})) != ration.Admitted {
		t.Error("it is refused")
	}
}

func TestForgeriesUseUpNothing(t *testing.T) {
	eachSize(t, func(t *testing.T, n *network) {
		honest := &stream{apps: []int{1}, rate: 30_000, payers: 1}
		n.run(2*time.Second, honest, &stream{apps: []int{1}, rate: 100_000, payers: 1, forged: true})
		admitsAll(t, honest)
	})
}

func TestAFaultyLaneClosesNoDoor(t *testing.T) {
	eachSize(t, func(t *testing.T, n *network) {
		for range 100 {
			n.junk = append(n.junk, n.tx(&stream{apps: []int{0}, bytes: 100_000}))
		}
		calm := tidewater(30_000)
		if len(n.genesis.Validators) > 4 { // One among many cannot even narrow those that clients prefer.
			calm[0].doors = 25
		}
		n.run(3*time.Second, calm...)
		n.run(3*time.Second, calm...)
		admitsAll(t, calm...)
	})
}

func TestOneSenderHasThousandsInFlightThroughOneDoor(t *testing.T) {
	eachSize(t, func(t *testing.T, n *network) {
		n.run(time.Second, tidewater(30_000)...)
		for sent := range 4000 {
			txs := []*format.Tx{n.tx(&stream{apps: []int{1}, payers: 1})}
			if n.doors[0].Admit(txs[0]) != ration.Admitted {
				t.Fatalf("it is refused after %d", sent)
			}
			n.doors[0].Sent(txs, n.now)
		}
	})
}

// Submissions that wait for their signature checks together have all been foreseen to fit.
func TestRoomThatIsForeseenTwiceIsGivenOnce(t *testing.T) {
	n, flood := newNetwork(4), singles(1, 120_000)
	n.run(time.Second, flood)
	txs := make([]*format.Tx, 2000)
	for i := range txs {
		txs[i] = n.tx(flood)
	}
	door, now := n.doors[0], n.now.Add(step)
	foreseen := door.Foresee(txs, now)
	if !slices.Contains(foreseen, ration.Admitted) || !slices.Equal(foreseen, door.Foresee(txs, now)) {
		t.Fatal("there is no room, or foreseeing has used some")
	}
	for i, tx := range txs {
		if verdict := door.Admit(tx); verdict != foreseen[i] {
			t.Fatalf("transaction %d gets %d, and not %d", i, verdict, foreseen[i])
		}
	}
	if door.Admit(txs[0]) == ration.Admitted {
		t.Error("the room is given again")
	}
}
