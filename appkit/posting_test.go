package appkit

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

type purse struct {
	balance uint64
	moves   uint64 `since:"1"`
}

var (
	purses    = Formerly(NewTable[uint64, purse]("purse"), func(old string) purse { return purse{balance: uint64(len(old))} })
	oldPurses = NewTable[uint64, string]("purse")
	stamped   = NewEvent[uint64]("stamped")

	addTo    = NewPosting(purses, func(p purse, n uint64) (purse, error) { return purse{Add(p.balance, n), p.moves}, nil })
	takeFrom = NewPosting(purses, func(p purse, n uint64) (purse, error) {
		if n > p.balance {
			return p, Reject("funds", "there is %d", p.balance)
		}
		return purse{p.balance - n, 3*p.moves%1000 + 1}, nil // which depends on the order
	})
)

type move struct{ from, to, amount uint64 }

func moveBetweenPurses(leg *Leg, m move) error {
	stamped.Emit(leg, m.amount)
	return errors.Join(addTo.Post(leg, m.to, m.amount), takeFrom.Post(leg, m.from, m.amount))
}

// purseMethods has every way in which a single can stray from its rehearsal.
var purseMethods = []struct {
	name string
	run  func(*Leg, move) error
}{
	{"move", moveBetweenPurses},
	{"mint", func(leg *Leg, m move) error { return addTo.Post(leg, m.to, m.amount) }},
	{"nothing", func(*Leg, move) error { return nil }},
	{"otherwise", func(leg *Leg, m move) error {
		if takeFrom.Post(leg, m.from, m.amount) != nil {
			return addTo.Post(leg, m.to, 1)
		}
		return nil
	}},
	{"read", func(leg *Leg, m move) error {
		err := addTo.Post(leg, m.to, 1)
		stamped.Emit(leg, purses.Get(leg, m.from).balance)
		return err
	}},
	{"write", func(leg *Leg, m move) error { purses.Set(leg, m.to, purse{balance: m.amount}); return nil }},
	{"delete", func(leg *Leg, m move) error { purses.Delete(leg, m.to); return nil }},
	{"former", func(leg *Leg, m move) error { oldPurses.Set(leg, m.to, "seven.."); return nil }},
	{"regret", func(leg *Leg, m move) error { return errors.Join(moveBetweenPurses(leg, m), Reject("no", "never")) }},
	{"prepay", func(leg *Leg, m move) error { leg.Prepay(10); return addTo.Post(leg, m.to, 1) }},
	{"give", func(leg *Leg, m move) error { leg.Give("USD", 1); return addTo.Post(leg, m.to, 1) }},
	{"recover", func(leg *Leg, m move) (err error) {
		defer func() { _ = recover() }()
		return addTo.Post(leg, m.to, purses.Get(leg, m.from).balance)
	}},
	{"toil", func(leg *Leg, m move) error {
		leg.Charge(MeterLimit - 600 - m.amount%100) // The meter has about enough left for the posting.
		return addTo.Post(leg, m.to, 1)
	}},
}

func openPurses(t *testing.T, maxGrowth uint64, more Methods) *Host {
	methods := Methods{}
	for _, m := range purseMethods {
		methods[m.name] = Method(m.run)
	}
	for name, run := range more {
		methods[name] = run
	}
	options := tallyOptions()
	options.Genesis.Applications[0].MaxGrowth = maxGrowth
	h := noError(Open(App{Name: "tally", Run: methods.Run}, options))
	t.Cleanup(func() { _ = h.Close() })
	h.posts.Store(true)
	return h
}

func randomMoves(r *rand.Rand, count int, keys uint64) *protocol.Singles {
	singles := protocol.NewSingles(count)
	for range count {
		method := purseMethods[[]int{0, 0, 0, 1, r.IntN(len(purseMethods))}[r.IntN(5)]].name
		key := func() format.Value { return format.Uint(r.Uint64N(1 + r.Uint64N(keys))) }
		var growth *uint64
		if r.IntN(10) == 0 {
			growth = new([]uint64{0, 1, 9, 200}[r.IntN(4)])
		}
		amount := []uint64{0, 1, r.Uint64N(200), r.Uint64N(200), r.Uint64() >> r.IntN(64), math.MaxUint64}[r.IntN(6)]
		singles.Add(Address{1}, growth, format.EncodeCall(method, key(), key(), format.Uint(amount)))
	}
	return singles
}

const anchorBytes = 146

func FuzzPostingsGiveTheResultsOfASerialRun(f *testing.F) {
	f.Add(uint64(1), uint16(3000), uint16(5), uint32(0))
	f.Add(uint64(2), uint16(2000), uint16(1000), uint32(0))
	f.Add(uint64(3), uint16(1500), uint16(300), uint32(30_000)) // which fills
	f.Add(uint64(2), uint16(2000), uint16(1000), uint32(47))    // which has room for no record
	f.Add(uint64(4), uint16(bookSingles+700), uint16(5000), uint32(0))
	f.Fuzz(func(t *testing.T, seed uint64, count, keys uint16, room uint32) {
		r, limit := rand.New(rand.NewPCG(seed, 0)), uint64(room)
		if room > 0 { // which otherwise is the default
			limit += anchorBytes
		}
		hosts := []*Host{openPurses(t, limit, nil), openPurses(t, limit, nil)}
		var versions [2]protocol.Version
		for i, h := range hosts {
			versions[i] = noError(h.Info(t.Context())).Version
		}
		for height := range format.Height(3) {
			flat := protocol.ExecuteRequest{Rules: 1, Seal: true, Singles: randomMoves(r, leastPosted+int(count), 1+uint64(keys))}
			var responses [2]protocol.ExecuteResponse
			for i, request := range []protocol.ExecuteRequest{flat, flat.AsItems()} {
				request.Parent = versions[i]
				responses[i] = noError(hosts[i].Execute(t.Context(), request))
				if versions[i] = responses[i].Version; height != 1 { // One segment runs on another that is not committed.
					noError(hosts[i].Commit(t.Context(), versions[i], height+1))
				}
			}
			for i, got := range responses[0].All() {
				if want := responses[1].Results[i]; !reflect.DeepEqual(*got, want) {
					t.Fatalf("single %d of height %d gives %+v, and not %+v", i, height, *got, want)
				}
			}
			if responses[0].Root != responses[1].Root || responses[0].Len() != responses[1].Len() {
				t.Fatalf("the roots of height %d differ", height)
			}
		}
		if got, want := noError(hosts[0].Info(t.Context())).Usage, noError(hosts[1].Info(t.Context())).Usage; got != want {
			t.Errorf("the state has the size %v, and not %v", got, want)
		}
	})
}

func TestASingleThatOnlyPostsRunsOnceAndWithoutTheState(t *testing.T) {
	runs := make(chan bool, 2*leastPosted)
	h := openPurses(t, 0, Methods{"count": func(leg *Leg) error {
		_, rehearsed := leg.view.(*rehearsal)
		runs <- rehearsed
		return addTo.Post(leg, 1, 1)
	}})
	h.posts.Store(false)
	singles := protocol.NewSingles(0)
	for range leastPosted {
		singles.Add(Address{1}, nil, format.EncodeCall("count"))
	}
	for _, want := range []bool{false, true} { // The first segment shows that the application has postings.
		noError(h.Execute(t.Context(), protocol.ExecuteRequest{Parent: noError(h.Info(t.Context())).Version, Singles: singles}))
		if len(runs) != leastPosted {
			t.Fatalf("%d singles have run %d times", leastPosted, len(runs))
		}
		for range leastPosted {
			if got := <-runs; got != want {
				t.Fatalf("a single is rehearsed: %t", got)
			}
		}
	}
}

func TestASingleThatHangsInItsRehearsalHoldsUpNothing(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	h := openPurses(t, 0, Methods{"hang": func(*Leg) error { cancel(); <-t.Context().Done(); return nil }})
	request := protocol.ExecuteRequest{Parent: noError(h.Info(t.Context())).Version, Singles: randomMoves(rand.New(rand.NewPCG(1, 0)), leastPosted, 9)}
	request.Singles.Add(Address{1}, nil, format.EncodeCall("hang"))
	if _, err := h.Execute(ctx, request); !errors.Is(err, context.Canceled) {
		t.Errorf("the call ends with %v", err)
	}
	request.Singles = randomMoves(rand.New(rand.NewPCG(1, 0)), leastPosted, 9)
	noError(h.Execute(t.Context(), request))
}

func TestAPostingNeedsARecordOfNumbers(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("a text is accepted")
		}
	}()
	NewPosting(oldPurses, func(s string, _ uint64) (string, error) { return s, nil })
}
