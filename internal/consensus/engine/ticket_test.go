package engine

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/signer"
)

func (a *arena) site(s *seat) Site {
	return Site{FS: s.fs, Dir: "engine", SignerDir: "signer", Memo: s.memo(), Genesis: a.genesis.Hash(), NodeKey: certificatetest.Key(s.chain.self)}
}

func emptySeat(slot int) *seat {
	return &seat{fs: vfs.NewCrashableMem(), chain: &fakeChain{self: slot}}
}

// handOver stops the first validators, and moves each to another machine. It starts none.
func (a *arena) handOver(to []*seat) (tickets [][]byte) {
	for i, machine := range to {
		a.stop(i)
		tickets = append(tickets, must.Get(a.site(a.seats[i]).Give(must.Get(a.site(machine).Ask()))))
		check(a.t, a.site(machine).Take(tickets[i], true))
		a.place(i, machine)
	}
	return tickets
}

func (a *arena) checkHandedOver(s *seat) {
	key := certificatetest.Key(s.chain.self)
	_, err := New(Config{Genesis: a.genesis, FS: s.fs, Dir: "engine", SignerDir: "signer", Memo: s.memo(), Network: &plug{arena: a, self: s.chain.self}, Key: key, NodeKey: key})
	if !errors.Is(err, ErrHandedOver) {
		a.t.Errorf("a machine that has given its key away starts with the error %v", err)
	}
}

// The rest are stopped as the keys come back, so nothing but the tickets can tell the first machines of the spares.
func TestAQuorumThatIsHandedBackSignsNothingTwice(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		powers []int64
		movers int
	}{
		"two are a quorum": {[]int64{35, 35, 15, 16}, 2},
		"one is a quorum":  {[]int64{80, 7, 7, 7}, 1},
		"one of four":      {[]int64{1, 1, 1, 1}, 1},
		"all":              {[]int64{1, 1, 1, 1}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			inArena(t, 0, c.powers, func(t *testing.T, a *arena) {
				a.useFormat(genesis.Format4)
				all, firsts := []int{0, 1, 2, 3}, slices.Clone(a.seats[:c.movers])
				var spares []*seat
				for i := range firsts {
					spares = append(spares, emptySeat(i))
				}
				a.start(all...)
				must.Get(a.seats[3].Await(t.Context(), 5))
				a.handOver(spares)
				if a.start(all[:c.movers]...); !a.decidesWithin(time.Minute, 30, all...) {
					t.Fatalf("a spare says: %s", a.seats[0].Status().Reason)
				}
				a.stop(all...)
				for _, first := range firsts {
					a.checkHandedOver(first)
				}
				a.handOver(firsts)
				a.start(all[:c.movers]...)
				time.Sleep(2 * witnessPatience)
				a.start(all[c.movers:]...)
				if !a.decidesWithin(time.Minute, a.seats[0].Newest()+40, all...) || !a.seats[0].Status().Voting || len(a.signedTwice()) > 0 {
					t.Errorf("a first machine says %q; signed twice: %v", a.seats[0].Status().Reason, a.signedTwice())
				}
			})
		})
	}
}

func TestATicketIsTakenOnceAndOnOneMachine(t *testing.T) {
	t.Parallel()
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		refuses := func(what, words string, err error) {
			t.Helper()
			if err == nil || !strings.Contains(err.Error(), words) {
				t.Errorf("%s: got %v, want %q", what, err, words)
			}
		}
		give := func(s *seat, code string) error { _, err := a.site(s).Give(code); return err }
		first, spare, third := a.seats[0], emptySeat(0), emptySeat(0)
		a.start(0, 1, 2, 3)
		must.Get(first.Await(t.Context(), 5))
		a.stop(0)
		stale := &seat{fs: first.fs.CrashClone(vfs.CrashCloneCfg{}), chain: first.chain}
		code, other := must.Get(a.site(spare).Ask()), must.Get(a.site(third).Ask())
		refuses("a short code", "mistyped", give(first, code[2:]))
		refuses("another validator's code", "other keys", give(first, must.Get(a.site(emptySeat(1)).Ask())))
		refuses("its own code", "drawn on this machine", give(first, must.Get(a.site(first).Ask())))
		refuses("no record", "none to give", give(third, code))

		ticket := must.Get(a.site(first).Give(" " + strings.ToUpper(code) + "\r\n"))
		first.fs = first.fs.CrashClone(vfs.CrashCloneCfg{})
		a.checkHandedOver(first)
		if !slices.Equal(ticket, must.Get(a.site(first).Give(code))) {
			t.Error("a lost ticket cannot be made again")
		}
		refuses("a second receiver", "already been given", give(first, other))
		refuses("another machine's ticket", "not for the last code", a.site(third).Take(ticket, true))
		refuses("a damaged ticket", "damaged", a.site(spare).Take(ticket[1:], true))
		refuses("an empty ticket", "no ticket", a.site(spare).Take(nil, true))
		refuses("no data", "data ends at height 0", a.site(spare).Take(ticket, false))
		must.Get(vfs.Clone(first.fs, spare.fs, "engine", "engine"))
		check(t, a.site(spare).Take(ticket, false))
		spare.fs = spare.fs.CrashClone(vfs.CrashCloneCfg{})
		refuses("the ticket again", "already been taken", a.site(spare).Take(ticket, true))

		if a.moveTo(0, spare); !a.within(time.Minute, func() bool { return spare.Status().LastSigned > 20 }) {
			t.Fatal(spare.Status().Reason)
		}
		a.stop(0)
		refuses("the wrong way round", "later than anything", give(stale, must.Get(a.site(spare).Ask())))

		check(t, signer.Recover(first.fs, "signer", nil)) // The spare has been destroyed.
		if a.moveTo(0, first); !a.within(time.Minute, func() bool { return first.Status().Voting }) || len(a.signedTwice()) > 0 {
			t.Errorf("the first machine says %q; signed twice: %v", first.Status().Reason, a.signedTwice())
		}
	})
}

// The spares came in by a recovery, and nobody has removed the first machines' records.
func TestAQuorumThatFailsBackWithoutAHandOverSignsNothingTwice(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "validators that are a quorum together fork the chain if they all come back after a move without a hand-over")
	inArena(t, 0, []int64{35, 35, 30}, func(t *testing.T, a *arena) {
		a.useFormat(genesis.Format4)
		firsts := a.failOver(2)
		a.stop(2)
		for i, first := range firsts {
			a.moveTo(i, first)
		}
		time.Sleep(2 * witnessPatience)
		if a.stop(0, 1); len(a.twice) > 0 {
			bug.Errorf("they have signed twice at %d positions", len(a.twice))
		}
	})
}
