package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
)

// One of seven is down, so a second that returns waits for witnesses until the chain has gone two heights on.
// A vote that it kept back meanwhile must not hold up those for which it says that it is ready.
func TestAValidatorThatSaysThatItVotesDoes(t *testing.T) {
	inArena(t, 0, slices.Repeat([]int64{1}, 7), func(t *testing.T, a *arena) {
		a.start(0, 1, 2, 3, 4, 5, 6)
		time.Sleep(time.Second)
		a.stop(6, 5)
		a.start(5)
		if !a.within(5*time.Second, func() bool { return a.seats[5].Status().Voting }) {
			t.Fatal(a.seats[5].Status().Reason)
		}
		a.stop(4)
		from := a.seats[0].Newest()
		if !a.within(2*time.Second, func() bool { return a.seats[0].Newest() >= from+3 }) {
			t.Errorf("the chain stands, and the validator that it needs says: voting %v", a.seats[5].Status().Voting)
		}
	})
}

func valueOf(counter prometheus.Counter) float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(counter)
	return must.Get(registry.Gather())[0].GetMetric()[0].GetCounter().GetValue()
}

// A second copy of a key trails the chain, so what it signs comes when the height is long over.
func TestEachConflictIsReportedOnceHoweverLateItsSecondHalf(t *testing.T) {
	for _, late := range []format.Height{0, 1, 2, 20} {
		inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
			twin := a.traitor(3)
			a.start(0, 1, 2)
			time.Sleep(time.Second)
			e := a.seats[0].Engine
			turn := wire.Turn{Height: e.Newest() + 1}
			say := func(block signer.Block) {
				twin.vote(turn, signer.Prevote, block, 0)
				twin.vote(turn, signer.Precommit, block, 0)
			}
			say(signer.Block{})
			a.within(time.Minute, func() bool { return e.Newest()+1 >= turn.Height+late })
			say(signer.Block{Parts: 1})
			say(signer.Block{Parts: 1})
			time.Sleep(time.Second)
			if pairs, caught := valueOf(e.metrics.equivocations), e.Status().Equivocations; pairs != 2 || len(caught) != 1 {
				t.Errorf("%d heights late, %v of 2 pairs are counted, and the status shows %d offenders", late, pairs, len(caught))
			}
		})
	}
}

func TestAConflictWithoutBothSignaturesIsNotReported(t *testing.T) {
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		traitor := a.traitor(3)
		a.start(0, 1, 2)
		time.Sleep(2 * time.Second)
		unsigned := func(step signer.Step) {
			traitor.Send(0, wire.VoteTopic, signer.Statement{Position: signer.Position{Height: 1, Step: step}, Time: 1}.Append(nil))
		}
		unsigned(signer.Prevote)
		traitor.vote(wire.Turn{Height: 1}, signer.Prevote, signer.Block{Parts: 1}, 0)
		traitor.vote(wire.Turn{Height: 1}, signer.Precommit, signer.Block{Parts: 1}, 0)
		unsigned(signer.Precommit)
		time.Sleep(time.Second)
		if caught := a.seats[0].Status().Equivocations; len(caught) > 0 {
			t.Errorf("this proves nothing: %+v", caught)
		}
	})
}
