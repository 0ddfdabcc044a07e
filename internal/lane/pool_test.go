package lane

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

var (
	epoch = time.Unix(1e9, 0)
	salt  atomic.Uint64
)

func testGenesis(validators int, interval time.Duration) *genesis.Genesis {
	g := &genesis.Genesis{Network: "test", BlockInterval: genesis.Duration{Duration: interval}}
	for range validators {
		g.Validators = append(g.Validators, genesis.Validator{Power: 1})
	}
	return g
}

func signAs(genesis format.Hash, sender int) *format.Tx {
	seed := format.Sum(fmt.Append(nil, sender))
	draft := format.Draft{Genesis: genesis, Salt: salt.Add(1), Expiry: 1 << 40, Legs: []format.Leg{{App: "a", Call: make([]byte, 80)}}}
	tx, err := draft.Sign(ed25519.PrivateKey(voi.NewKeyFromSeed(seed[:])))
	if err != nil {
		panic(err)
	}
	return tx
}

// newTxs returns transactions for a pool or an intake, which do not look at their genesis.
func newTxs(n int) []*format.Tx { return newTxsFor(format.Hash{}, n) }

func newTxsFor(genesis format.Hash, n int) (txs []*format.Tx) {
	for i := range n {
		txs = append(txs, signAs(genesis, i))
	}
	return txs
}

// forged returns tx with the same ID and a wrong signature.
func forged(tx *format.Tx) *format.Tx {
	b := slices.Clone(tx.Bytes)
	b[len(b)-10] ^= 1
	tx, _ = format.ParseTx(b)
	return tx
}

// newChain returns a fresh chain of batches that all hold txs.
func newChain(lane, length int, txs []*format.Tx) (chain []*format.Batch) {
	prev := format.Sum(fmt.Append(nil, salt.Add(1)))
	for seq := range uint64(length) {
		b := format.NewBatch(lane, seq+1, prev, txs)
		chain, prev = append(chain, b), b.Digest
	}
	return chain
}

func testPool(validators int) (*pool, genesis.Roster) {
	return newPool(newLimits(validators, time.Second, DefaultCapacity), validators, 0), testGenesis(validators, time.Second).Roster()
}

func (p *pool) addValid(batches ...*format.Batch) {
	for _, b := range batches {
		h := p.extend(b, epoch)
		h.status, h.until = valid, 1
	}
}

// named returns the batches of a cut, all of which the pool must hold.
func (p *pool) named(cut format.Cut) (batches []*format.Batch) {
	for _, run := range cut {
		for tip, n := run.Tip, run.Count; n > 0; n-- {
			batches, tip = append(batches, p.all[tip].Batch), p.all[tip].Prev
		}
	}
	return batches
}

// Whatever subset of whatever chains arrives, in any order, cuts order each batch once.
func TestGapsForksAndRestartsNeverWedgeALane(t *testing.T) {
	txs := newTxs(2)
	rapid.Check(t, func(t *rapid.T) {
		p, rs := testPool(3)
		p.limits.cut = rapid.IntRange(1, 20*txWeight).Draw(t, "cut weight")
		var made []*format.Batch
		for _, lane := range rapid.SliceOfN(rapid.IntRange(0, 2), 1, 6).Draw(t, "chains") {
			made = append(made, newChain(lane, 12, txs)...)
		}
		p.limits.patience = format.Height(len(made)) // nobody reminds here
		arrived := rapid.Permutation(made).Draw(t, "order")[:rapid.IntRange(0, len(made)).Draw(t, "arrived")]
		p.addValid(arrived...)
		seen := map[format.Hash]bool{}
		for len(seen) < len(arrived) {
			cut, err := format.ParseCut(p.cut(0, 0, nil, rs, epoch).Append(nil))
			if err != nil || len(cut) == 0 {
				t.Fatalf("cut %v, %v, with %d batches left", cut, err, len(arrived)-len(seen))
			}
			batches := p.named(cut)
			p.order(p.height+1, batches)
			for _, b := range batches {
				if seen[b.Digest] || p.isNew(b.Digest) {
					t.Fatal("a batch was or could be ordered twice")
				}
				seen[b.Digest] = true
			}
		}
		if p.weight != 0 {
			t.Fatalf("weight %d is left", p.weight)
		}
	})
}

func TestCutIsFair(t *testing.T) {
	p, rs := testPool(3)
	txs := newTxs(4)
	for lane, length := range []int{100, 3, 50} {
		p.addValid(newChain(lane, length, txs)...)
	}
	p.limits.cut = 23 * p.lanes[0].unordered[0].weight
	for range usualOf {
		p.sizes.note(p.limits.cut)
	}
	counts := func(cut format.Cut) (counts []int) {
		for _, run := range cut {
			counts = append(counts, run.Count)
		}
		return counts
	}
	if got := counts(p.cut(0, 0, nil, rs, epoch)); !slices.Equal(got, []int{10, 3, 10}) {
		t.Errorf("first round: %v", got)
	}
	if got := counts(p.cut(2, 2, nil, rs, epoch)); got != nil {
		t.Errorf("a later round took fresh batches: %v", got)
	}
	if got := p.named(p.cut(1, 1, nil, rs, epoch)); len(got) != 23 {
		t.Errorf("the second round took %d batches", len(got))
	}
	if got := p.named(p.cut(2, 2, nil, rs, epoch.Add(spread))); len(got) != 12 {
		t.Errorf("the third round took %d batches", len(got))
	}
}

// A round's waits grow with this, and a silent proposer costs all of them.
func TestTheWorkOfARoundIsThatOfItsOwnCut(t *testing.T) {
	p, rs := testPool(1)
	p.addValid(newChain(0, 100, newTxs(4))...)
	weight := p.lanes[0].unordered[0].weight
	p.limits.cut = 32 * weight
	l := &Lanes{pool: p, book: genesis.NewBook(&genesis.Genesis{Validators: rs})}
	for round, batches := range []int{32, 32, 16, 8, 4, 2, 2} {
		// The rounds before were passed, so the newest batches are taken too.
		cut := len(p.named(p.cut(round, 0, nil, rs, epoch)))
		if waiting := l.Waiting(round, 0, nil); cut != batches || waiting != batches*weight/txWeight {
			t.Errorf("round %d cuts %d batches, and expects %d transactions", round, cut, waiting)
		}
	}
}

// Voters wait for as long as the cut may need, so a silent successor would otherwise double a stall.
func TestABacklogIsTakenInStepsAndASuccessorBeginsWithAUsualCut(t *testing.T) {
	p, _ := testPool(4)
	p.limits.cut, p.limits.step = 1600, 400
	decide := func(heights, weight int) {
		for range heights {
			p.sizes.note(weight)
		}
	}
	expect := func(when string, step, first int) {
		t.Helper()
		if got := [...]int{p.cutWeight(0, 0), p.cutWeight(1, 0), p.cutWeight(1, 1)}; got != [...]int{step, step, first} {
			t.Errorf("%s the first round, one after a skipped and one after a failed round take %v", when, got)
		}
	}
	expect("at the start", 400, 100)
	decide(usualOf, 150)
	expect("in calm", 400, 150)
	decide(usualOf/2, 400)
	expect("while a backlog drains", 400, 150)
	decide(1, 400)
	expect("once that goes on", 800, 400)
	decide(usualOf, 1000)
	expect("at last", 1600, 1000)
}

func TestStuckLanesLeaveTheOthersTheirCredit(t *testing.T) {
	p, _ := testPool(4)
	p.addValid(newChain(3, 5, newTxs(1))...)
	stuck := p.weight
	for height := range p.limits.stuckAfter {
		if p.others(0) != stuck || p.others(3) != 0 {
			t.Fatalf("after %d cuts the others weigh %d and %d", height, p.others(0), p.others(3))
		}
		p.order(height+1, nil)
	}
	p.addValid(newChain(1, 1, newTxs(1))...)
	if fresh := p.weight - stuck; p.others(0) != fresh || p.others(3) != fresh {
		t.Errorf("the others weigh %d and %d, want %d", p.others(0), p.others(3), fresh)
	}
}

// The queue holds as long of a bank's payments as of plain ones, which cost little less. It holds no more bytes of bulk.
func TestTheDoorWeighsItsQueueAsItsShares(t *testing.T) {
	for size, want := range map[int]int{100: txWeight, 700: 350, 100_000: 98_976} {
		p, _ := testPool(4)
		chain := []*format.Batch{{Lane: 3, Txs: []*format.Tx{{Bytes: make([]byte, size)}}}}
		if p.addValid(chain...); p.atDoor(0, 0).Others != want || p.atDoor(3, 0).Own != want {
			t.Errorf("with %d bytes, the doors have %+v and %+v", size, p.atDoor(0, 0), p.atDoor(3, 0))
		}
		if p.order(1, chain); p.atDoor(3, 0).Own != 0 {
			t.Errorf("%+v is left", p.atDoor(3, 0))
		}
	}
}

// A validator that has stopped misbehaving leaves batches behind that only some peers hold.
func TestStrayBatchesDoNotHoldUpALane(t *testing.T) {
	p, rs := testPool(4)
	for range 2 * maxRuns {
		p.addValid(newChain(3, 1, newTxs(1))...)
	}
	live := newChain(3, 5, newTxs(1))
	p.addValid(live...)
	cutsLive := func() bool {
		return slices.Contains(p.cut(0, 0, nil, rs, epoch), format.Run{Lane: 3, Tip: live[4].Digest, Count: 5})
	}
	if !cutsLive() {
		t.Error("they keep its chain out of a cut")
	}
	p.limits.windowWeight = 0
	for teller := range 3 {
		p.lanes[teller].told = p.holdings(teller, epoch)
	}
	p.judged = time.Time{}
	if !cutsLive() {
		t.Error("they keep its chain out of the holdings")
	}
}

func TestRestrictedLaneTakesLittleOfACutAndNoCredit(t *testing.T) {
	p, rs := testPool(4)
	txs := newTxs(1)
	p.addValid(newChain(2, 100, txs)...)
	honest := p.weight
	p.addValid(newChain(3, 100, txs)...)
	p.lanes[3].restricted = p.judge(p.extend(newChain(3, 1, txs)[0], epoch), false)
	p.limits.cut = honest * 80 / 100
	if cut := p.cut(0, 0, nil, rs, epoch); len(cut) != 2 || cut[0].Count != 70 || cut[1].Count != 10 {
		t.Errorf("cut %v", cut)
	}
	if got := p.others(0); got != honest {
		t.Errorf("the others weigh %d, want %d", got, honest)
	}
}

func TestGroups(t *testing.T) {
	p, _ := testPool(3)
	txs := newTxs(laneGroupTxs / 4)
	add := func(lane, length int) (batches []*held) {
		for _, b := range newChain(lane, length, txs) {
			h := p.extend(b, epoch)
			p.schedule(h, epoch)
			batches = append(batches, h)
		}
		return batches
	}
	expect := func(why string, now time.Time, want ...int) {
		t.Helper()
		group, _ := p.nextGroup(now)
		var lanes []int
		for _, h := range group {
			lanes = append(lanes, h.Lane)
		}
		if slices.Sort(lanes); !slices.Equal(lanes, want) {
			t.Errorf("%s: a group from lanes %v, want %v", why, lanes, want)
		}
	}
	late := epoch.Add(p.limits.linger)
	first := add(0, 1)
	expect("a small group lingers", epoch)
	expect("but not for long", late, 0)

	p.lanes[0].restricted = p.judge(first[0], false)
	add(0, 2)
	add(1, 2)
	expect("the restricted lane spoils no group", late, 1, 1)
	expect("and goes alone", late, 0)
	expect("batch by batch", late, 0)

	flood := add(1, 50)
	add(2, 2)
	expect("lanes take turns", epoch, 1, 1, 2, 2)
	p.pin(flood[49].Batch, source{})
	expect("a proposal goes first", epoch, 1)
}

func TestIntakeKeepsItsCredit(t *testing.T) {
	limits := newLimits(16, time.Second, 1000)
	in, txs := newIntake(limits), newTxs(limits.most/txWeight+10)
	for _, c := range []struct{ own, others, want int }{
		{0, 0, limits.most},
		{0, 10 * limits.total, limits.share},
		{limits.share, limits.total, 0},
		{txWeight, limits.total - 2*limits.share, 2*limits.share - txWeight},
	} {
		got := in.reserve(txs, c.own, c.others)
		if weight := weighAll(got); weight < c.want || weight >= c.want+txWeight || len(in.reserve(txs, c.own, c.others)) > 0 {
			t.Errorf("%+v: reserved %d", c, weight)
		}
		refused := make([]error, len(got))
		fill(refused, ErrBadSignature)
		in.admit(got, refused, false)
	}
}

func TestAFloodShrinksTheCreditAndAStallDoesNot(t *testing.T) {
	limits := newLimits(4, 100*time.Millisecond, 100)
	in, txs, now := newIntake(limits), newTxs(limits.most/txWeight), epoch
	heavy := limits.cut / lightPart
	for i, c := range []struct {
		wait         time.Duration
		cut, percent int
	}{
		{5 * longWait, heavy, 100}, {longWait, heavy, 100}, {longWait - 1, heavy, 100}, // a stall
		{longWait, heavy, 100}, {longWait, heavy, 100}, {longWait, heavy, floodPercent},
		{longWait / 2, heavy, floodPercent}, {longWait/2 - 1, heavy, 100},
		{longWait, heavy, 100}, {longWait, heavy - 1, 100}, // proposers that take little
		{longWait, heavy, 100}, {longWait, heavy, 100}, {longWait, heavy, floodPercent}, {longWait, heavy - 1, 100},
	} {
		now = now.Add(floodAfter / 2)
		in.waited(c.wait, now)
		in.weighed(c.cut)
		if got := len(in.reserve(txs, 0, 0)); got != len(txs)*c.percent/100 {
			t.Errorf("cut %d: credit for %d of %d", i, got, len(txs))
		}
		in.checking = 0
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(encodeWants([]want{{count: 3}}))
	f.Add(encodeOffers([][]byte{{1}, {2, 3}}, 3))
	p, rs := testPool(4)
	p.addValid(newChain(1, 3, newTxs(1))...)
	f.Add(p.holdings(3, epoch).encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		again := b
		if told, err := parseHoldings(b, 4); err == nil {
			told.heard, p.judged = epoch, time.Time{}
			for from := range 3 {
				p.lanes[from].told = told
			}
			p.named(p.cut(0, 0, nil, rs, epoch))
			again = told.encode()
		} else if wants, err := parseWants(b); err == nil {
			again = encodeWants(wants)
		} else if offers, err := parseOffers(b); err == nil {
			again = encodeOffers(offers, 0)
		}
		if !bytes.Equal(again, b) {
			t.Errorf("%x is also %x", again, b)
		}
	})
}

func TestAfterASkipWhatACutOvertakesCountsAsOrdered(t *testing.T) {
	for height, want := range map[format.Height]int{1: 4, 2: 1} {
		p, _ := testPool(4)
		chain := newChain(1, 5, newTxs(1))
		p.addValid(chain...)
		p.order(height, nil)
		if p.order(height+1, chain[3:4]); len(p.lanes[1].unordered) != want {
			t.Errorf("after a step from 0 to %d, %d batches are left, want %d", height, len(p.lanes[1].unordered), want)
		}
	}
}
