package engine

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
)

// failOver moves the first validators to spares, on which the chain goes on. It then stops those, and returns the first machines.
func (a *arena) failOver(movers int) (firsts []*seat) {
	all := []int{0, 1, 2, 3}[:len(a.seats)]
	firsts, last := slices.Clone(a.seats[:movers]), a.seats[len(all)-1]
	a.start(all...)
	must.Get(last.Await(a.t.Context(), 5))
	a.stop(all[:movers]...)
	time.Sleep(time.Second)
	for i := range movers {
		spare := &seat{fs: vfs.NewMem(), chain: &fakeChain{self: i}}
		check(a.t, errors.Join(signer.Recover(spare.fs, "signer", nil), signer.Void(spare.fs, "signer", last.Newest())))
		a.moveTo(i, spare)
	}
	if !a.decidesWithin(time.Minute, 30, all...) || len(a.twice) > 0 {
		a.t.Fatalf("the script has failed: %s, %v", a.seats[0].Status().Reason, a.twice)
	}
	a.stop(all[:movers]...)
	return firsts
}

// checkWait fails if a first machine votes in the time before the rest come back, or after that.
func (a *arena) checkWait(firsts []*seat, away time.Duration, comeBack func()) {
	votes := func() bool { return slices.ContainsFunc(firsts, func(s *seat) bool { return s.Status().Voting }) }
	early := a.within(away, votes)
	comeBack()
	if late := a.within(2*witnessPatience, votes); early || late || len(a.twice) > 0 {
		a.t.Errorf("they vote before they have heard the rest (%t) or after (%t), and have signed %d times again", early, late, len(a.twice))
	}
}

// The first machines start together, and hear the last validator late.
func TestValidatorsThatFailBackTogetherWaitForTheRest(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		powers []int64
		movers int
		liar   bool // the validator after them, which they hear at once
		unused bool // the second one's first machine has never run
	}{
		"two are a quorum":                     {powers: []int64{35, 35, 30}, movers: 2},
		"three of four":                        {powers: []int64{1, 1, 1, 1}, movers: 3},
		"one of them is a quorum":              {powers: []int64{70, 20, 10}, movers: 2},
		"two and a liar are a quorum":          {powers: []int64{1, 1, 1, 1}, movers: 2, liar: true},
		"one has never signed":                 {powers: []int64{35, 35, 30}, movers: 2, unused: true},
		"a quorum key's peer has never signed": {powers: []int64{70, 20, 10}, movers: 2, unused: true},
	} {
		t.Run(name, func(t *testing.T) {
			inArena(t, 0, c.powers, func(t *testing.T, a *arena) {
				a.useFormat(genesis.Format4)
				firsts, far := a.failOver(c.movers), len(c.powers)-1
				a.setCut(func(from, _ int) bool { return from == far })
				if c.liar {
					a.stop(c.movers)
					a.traitor(c.movers)
				}
				if c.unused {
					firsts[1] = unusedSeat(t, 1)
				}
				for i, first := range firsts {
					a.moveTo(i, first)
				}
				a.checkWait(firsts, witnessPatience-500*time.Millisecond, func() { a.setCut(nil) })
			})
		})
	}
}

// The first machine that is a quorum by itself has been alone for long when the second starts.
func TestTheWaitForTheRestBeginsWithTheAnswerOfOneThatIsStarting(t *testing.T) {
	t.Parallel()
	const last = 2
	for name, c := range map[string]struct {
		stoppedAtFirst, stoppedThen bool // or else the last validator is silent
		away                        time.Duration
	}{
		"silent":               {false, false, witnessPatience - 500*time.Millisecond},
		"stopped":              {true, true, stoppedPatience / 2},
		"stopped, then silent": {true, false, witnessPatience - 500*time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			inArena(t, 0, []int64{70, 20, 10}, func(t *testing.T, a *arena) {
				a.useFormat(genesis.Format4)
				firsts := a.failOver(2)
				hide := func(stopped bool) { a.setCut(func(from, _ int) bool { return !stopped && from == last }) }
				a.stop(last)
				hide(c.stoppedAtFirst)
				a.moveTo(0, firsts[0])
				time.Sleep(2 * witnessPatience)
				hide(c.stoppedThen)
				a.moveTo(1, firsts[1])
				a.checkWait(firsts, c.away, func() {
					a.setCut(nil)
					time.Sleep(4 * repairTick) // Its machine is up, and its port still closed.
					a.start(last)
				})
			})
		})
	}
}

// The last validator runs and reaches the first machines, but no greeting of theirs reaches it, as when it has moved meanwhile.
func TestAValidatorThatCannotBeGreetedStillStopsAJointFailBack(t *testing.T) {
	t.Parallel()
	inArena(t, 0, []int64{35, 35, 30}, func(t *testing.T, a *arena) {
		a.useFormat(genesis.Format4)
		firsts := a.failOver(2)
		a.seats[2].plug.services.Delete(wire.AskTopic)
		time.Sleep(8 * time.Second)
		for i, first := range firsts {
			a.moveTo(i, first)
		}
		a.checkWait(firsts, 0, func() {})
	})
}

func TestALiarsReminderTakesNoRecord(t *testing.T) {
	t.Parallel()
	const liar = 3
	inFencedArena(t, 0, func(t *testing.T, a *arena, s *seat) {
		a.stop(0, 1, 2, liar)
		p, own := a.traitor(liar), a.seats[liar].inbox.lastFrom(0)
		forged := own
		forged.Height += 100
		a.start(0)
		for _, shown := range []signer.Statement{own, forged, resign(a.roster, liar, forged)} {
			p.Send(0, wire.RemindTopic, shown.Append(nil))
			time.Sleep(2 * repairTick)
		}
		if a.start(1, 2); s.voter.signer.Record().Lost || !a.advancesWithin(time.Second) {
			t.Error(s.Status().Reason)
		}
	})
}

// The second of the two has only been restarted, and goes on once the first does.
func TestARecoveryWaitsForASilentValidatorThatIsNamedAsGoneAsForAStoppedOne(t *testing.T) {
	t.Parallel()
	const gone = 2
	inArena(t, 0, []int64{5, 4, 3}, func(t *testing.T, a *arena) {
		a.start(0, 1, gone)
		must.Get(a.seats[0].Await(t.Context(), 5))
		a.stop(0, 1, gone)
		a.setCut(func(from, _ int) bool { return from == gone })
		check(t, signer.Recover(a.seats[0].fs, "signer", []int{gone}))
		if a.start(0, 1); !a.advancesWithin(witnessPatience-time.Second) || len(a.twice) > 0 {
			t.Errorf("it says %q, or has signed %d times again", a.seats[0].Status().Reason, len(a.twice))
		}
	})
}

func TestOnlyARestartOfSeveralBesideAnAbsentValidatorWaits(t *testing.T) {
	t.Parallel()
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		votesAtOnce := func(what string, started ...int) {
			a.stop(started...)
			a.start(started...)
			for _, i := range started {
				if s := a.seats[i]; !a.within(250*time.Millisecond, func() bool { return s.Status().Voting }) {
					t.Fatalf("after %s, validator %d says: %s", what, i, s.Status().Reason)
				}
			}
			if !a.advancesWithin(witnessPatience) {
				t.Fatalf("after %s the chain stands", what)
			}
		}
		votesAtOnce("a launch beside an absent one", 0, 1, 2)
		for i := range 3 {
			votesAtOnce("a restart beside an absent one", i)
		}
		votesAtOnce("a restart of all", 0, 1, 2, 3)
		a.stop(0, 1, 2, 3)
		a.start(0, 1, 2)
		votes := func() bool { return a.seats[0].Status().Voting }
		if a.within(stoppedPatience, votes) || !a.within(250*time.Millisecond, votes) || !a.advancesWithin(witnessPatience) {
			t.Errorf("beside a stopped one it does not wait just %v, and says %q", stoppedPatience, a.seats[0].Status().Reason)
		}
		a.stop(0, 1, 2)
		a.setCut(func(from, _ int) bool { return from == 3 })
		a.start(0, 1, 2)
		time.Sleep(2 * stoppedPatience)
		if reason := a.seats[0].Status().Reason; !strings.Contains(reason, "have just started") {
			t.Errorf("beside a silent one it says %q", reason)
		}
		if !a.within(witnessPatience, votes) || !a.advancesWithin(witnessPatience) {
			t.Errorf("the wait does not end: %s", a.seats[0].Status().Reason)
		}
	})
}

// That is what an amendment can have all nodes do at one height.
func TestEnginesThatReopenInTheirProcessesWaitForNoSilentValidator(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		powers  []int64
		running []int
	}{
		"three of four":          {[]int64{1, 1, 1, 1}, []int{0, 1, 2}},
		"a key that is a quorum": {[]int64{70, 10, 10, 10}, []int{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			inArena(t, 0, c.powers, func(t *testing.T, a *arena) {
				a.useFormat(genesis.Format4)
				a.start(0, 1, 2, 3)
				must.Get(a.seats[0].Await(t.Context(), 5))
				a.setCut(func(from, _ int) bool { return from >= len(c.running) })
				reopen := func() {
					a.stop(c.running...)
					for _, i := range c.running {
						a.seats[i].continues = a.seats[i].Continuity()
					}
					a.start(c.running...)
				}
				votes := func() bool { return a.seats[0].Status().Voting }
				reopen()
				if reopen(); !a.within(250*time.Millisecond, votes) || !a.advancesWithin(witnessPatience) {
					t.Fatalf("it says %q", a.seats[0].Status().Reason)
				}
				a.stop(c.running...)
				a.start(c.running...)
				time.Sleep(time.Second)
				if reopen(); a.within(2*stoppedPatience, votes) {
					t.Error("a reopening has ended the wait of a restart")
				}
			})
		})
	}
}
