package load

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/traffic"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
)

// An intent is a request as drawn from the seed, before anything is known of
// the network: no height, no signature.
type intent struct {
	apps  workload.Apps
	entry []int

	// A transaction:
	sender  int
	legs    []format.Leg
	memo    []byte
	salt    uint64
	failLeg int    // or traffic.NoFailure
	race    uint64 // or 0
	flaw    flaw
	copies  []duplicate
	signing *signing // or nil
	mayFail bool     // it may be a duplicate, or come too late

	// Or a read:
	read workload.ReadKind
	app  workload.App
	keys [][]byte
	back format.Height
	age  time.Duration // see [workload.Stream.Age]
}

// A flaw is what makes a request invalid.
type flaw uint8

const (
	sound flaw = iota
	badSignature
	badTag
	truncated
	padded
)

// spoil returns a transaction's bytes with the flaw. It may change them.
func (f flaw) spoil(b []byte) []byte {
	const signatureBytes = 64
	switch f {
	case badSignature:
		b[len(b)-signatureBytes/2] ^= 1 // still well formed, so only a full verification finds out
	case badTag:
		b[0] ^= 0xff
	case truncated:
		return b[:len(b)-1]
	case padded:
		return append(b, 0)
	}
	return b
}

// A duplicate is one more sending of a request's bytes.
type duplicate struct {
	delay     time.Duration
	validator int
}

// A weighted draws values in proportion to their weights.
type weighted[T any] struct {
	values []T
	sums   []float64
}

func (w *weighted[T]) add(value T, weight float64) {
	if len(w.sums) > 0 {
		weight += w.sums[len(w.sums)-1]
	}
	w.values, w.sums = append(w.values, value), append(w.sums, weight)
}

func (w *weighted[T]) draw(r *rand.Rand) T {
	i, _ := slices.BinarySearch(w.sums, (1-r.Float64())*w.sums[len(w.sums)-1])
	return w.values[i]
}

func weigh[T cmp.Ordered](weights map[T]float64) (w weighted[T]) {
	for _, value := range slices.Sorted(maps.Keys(weights)) {
		w.add(value, weights[value])
	}
	return w
}

// A drawer draws the requests of one stream. It serves one goroutine, and
// depends on nothing but its source of randomness.
type drawer struct {
	workload.Stream
	rand             *rand.Rand
	maker            *traffic.Maker
	validators       int
	entry            []int
	senders, targets *workload.Picker
	mix              weighted[workload.App]
	shapes           weighted[workload.Shape]
	payloads         weighted[int]
	reads            weighted[workload.ReadKind]

	accounts, watched []format.Address
	unwatched         float64 // the share of payments that go to others
	everyone          int     // how many of the accounts are the workload's own
	banks             []*bank
	gateway           *gateway
	keys              *Accounts

	// An arrival is one request, or the whole group of a race.
	arrivalsPerRequest float64
	raceChance         float64 // of an arrival
	bundleChance       float64 // of an arrival that is no race
}

func newDrawer(w *workload.Workload, s workload.Stream, phase string, accounts []format.Address, r *rand.Rand) *drawer {
	d := &drawer{
		Stream: s, rand: r, maker: traffic.New(accounts, r), validators: w.Validators,
		senders: w.Picker(s.Senders, "senders"), targets: w.Picker(s.Targets, "targets"),
		mix: weigh(s.Mix), reads: weigh(s.Reads), arrivalsPerRequest: 1,
		accounts: accounts, watched: w.Watched(accounts), unwatched: w.Unwatched(), everyone: w.Accounts,
	}
	d.entry, _ = w.Members(s.Entry, phase)
	for i := 0; s.Entry.OfFollowers() && i < len(d.entry); i++ {
		d.entry[i] -= w.Nodes() // Their client has no other endpoints.
	}
	for _, payload := range s.Payload {
		d.payloads.add(int(payload[0]), payload[1])
	}
	alone := 1.0
	if s.Races != nil {
		groups := s.Races.Share / float64(s.Races.Ways)
		alone -= s.Races.Share
		d.arrivalsPerRequest = alone + groups
		d.raceChance = groups / d.arrivalsPerRequest
	}
	if s.Bundles != nil {
		d.bundleChance = s.Bundles.Share / alone
		for _, shape := range s.Bundles.Shapes {
			d.shapes.add(shape, shape.Weight)
		}
	}
	return d
}

// arrival appends the requests of one arrival at a time into the run.
func (d *drawer) arrival(intents []intent, at time.Duration) []intent {
	switch {
	case d.Reads != nil:
		return append(intents, d.question(at))
	case d.Banks != nil:
		return append(intents, d.banking(at))
	case d.Payments != nil:
		return append(intents, d.payment(at))
	case d.rand.Float64() < d.raceChance:
		race, order := d.rand.Uint64()|1, d.rand.Perm(len(d.entry))
		for i, leg := range d.maker.Race(d.Races.Ways) {
			t := d.transaction(d.senders.Pick(d.rand, at), traffic.NoFailure)
			t.apps, t.legs, t.race = workload.AppsOf(workload.App(traffic.Names)), []format.Leg{leg}, race
			t.entry = []int{d.entry[order[i%len(order)]]}
			intents = append(intents, t)
		}
		return intents
	case d.rand.Float64() < d.bundleChance:
		shape := d.shapes.draw(d.rand)
		return append(intents, d.bundle(shape, d.failingLeg(shape), d.senders.Pick(d.rand, at), at))
	}
	return append(intents, d.single(d.mix.draw(d.rand), d.rand.Float64() < d.FailShare, d.senders.Pick(d.rand, at), at))
}

func (d *drawer) single(app workload.App, fail bool, sender int, at time.Duration) intent {
	t := d.transaction(sender, traffic.NoFailure)
	if fail {
		t.failLeg = 0
	}
	t.apps = workload.AppsOf(app)
	t.legs = []format.Leg{d.maker.Single(traffic.App(app), sender, d.targets.Pick(d.rand, at), fail)}
	return t
}

func (d *drawer) bundle(shape workload.Shape, failLeg, sender int, at time.Duration) intent {
	apps, targets := make([]traffic.App, len(shape.Legs)), make([]int, len(shape.Legs))
	for i, app := range shape.Legs {
		apps[i], targets[i] = traffic.App(app), d.targets.Pick(d.rand, at)
	}
	t := d.transaction(sender, failLeg)
	t.apps, t.legs = workload.AppsOf(shape.Legs...), d.maker.Scaled(shape.Scale).Bundle(apps, shape.Chained, failLeg, sender, targets)
	return t
}

func (d *drawer) failingLeg(shape workload.Shape) int {
	chance := d.rand.Float64()
	for leg := range shape.Legs {
		if chance -= shape.Fail[leg]; chance < 0 {
			return leg
		}
	}
	return traffic.NoFailure
}

// transaction draws all of a transaction but its legs.
func (d *drawer) transaction(sender, failLeg int) intent {
	t := intent{entry: d.entry, sender: sender, salt: d.rand.Uint64(), failLeg: failLeg}
	if d.Payload != nil {
		size := d.payloads.draw(d.rand)
		t.memo = make([]byte, 0, size+7)
		for len(t.memo) < size {
			t.memo = binary.LittleEndian.AppendUint64(t.memo, d.rand.Uint64())
		}
		t.memo = t.memo[:size]
	}
	if d.rand.Float64() < d.InvalidShare {
		flaws := [...]flaw{badSignature, badSignature, badSignature, badTag, truncated, padded}
		t.flaw = flaws[d.rand.IntN(len(flaws))]
	}
	if dup := d.Duplicates; dup != nil && d.rand.Float64() < dup.Share {
		for range dup.Copies {
			delay := dup.Delay[0] + workload.Seconds(d.rand.Float64())*(dup.Delay[1]-dup.Delay[0])
			t.copies = append(t.copies, duplicate{delay.Duration(), d.rand.IntN(d.validators)})
		}
	}
	return t
}

func (d *drawer) question(at time.Duration) intent {
	q := intent{entry: d.entry, read: d.reads.draw(d.rand), back: format.Height(d.rand.IntN(d.Depth + 1)), age: d.Age.Duration(), salt: d.rand.Uint64()}
	if q.read == workload.ReadAtHeight && d.Depth > 0 {
		q.back = format.Height(1 + d.rand.IntN(d.Depth))
	}
	if q.read == workload.ReadSession || q.read == workload.ReadAtHeight {
		q.app = d.mix.draw(d.rand)
		q.apps = workload.AppsOf(q.app)
		for range max(d.Keys, 1) {
			q.keys = append(q.keys, d.maker.Key(traffic.App(q.app), d.targets.Pick(d.rand, at)))
		}
	}
	return q
}

func (t *intent) class(stream int, slot time.Duration) record.Class {
	return record.Class{Slot: slot, Stream: stream, Apps: t.apps, Bundle: len(t.legs) > 1, Read: t.read != ""}
}
