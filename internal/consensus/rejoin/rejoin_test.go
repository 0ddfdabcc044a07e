package rejoin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/signer"
)

// started returns the facts of validator 0 of four, which has heard nobody, at height 10.
func started(record signer.Record) *Facts {
	var roster genesis.Roster
	for i := range 4 {
		roster = append(roster, genesis.Validator{Name: fmt.Sprint("v", i), Power: 1})
	}
	return &Facts{Record: &record, Newest: 10, Open: roster, Ahead: roster, KnowsRosters: true, Peers: make([]Peer, 4), Settled: Unsettled}
}

// hear has some validators answer about the open height, after they have precommitted in a round.
func (f *Facts) hear(round int, validators ...int) {
	at := signer.Position{Height: f.Newest + 1, Round: round, Step: signer.Precommit}
	for _, validator := range validators {
		f.Peers[validator] = Peer{Answered: true, Stays: true, Shown: at, Furthest: at, Led: round}
	}
}

// expect takes a step, and compares all but its words.
func (m *Machine) expect(t *testing.T, f *Facts, want Step) {
	t.Helper()
	got := m.Next(f, time.Time{})
	if got.State != want.State || got.Action != want.Action || got.Wanted != want.Wanted || !slices.Equal(got.Awaited, want.Awaited) ||
		want.Action != Wait && (got.Height != want.Height || got.Bars != want.Bars || got.Fenced != want.Fenced) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

func TestALostRecordSitsOutUntilTheChainHasItsFence(t *testing.T) {
	m, f := new(Machine), started(signer.Record{Lost: true})
	m.expect(t, f, Step{State: Asking})
	f.Bounded, f.KnowsRosters = true, false
	m.expect(t, f, Step{State: Asking})
	f.KnowsRosters = true
	m.expect(t, f, Step{State: SittingOut, Wanted: 13})
	f.Newest, f.Fence = 20, certificate.Fence{Height: 13}
	m.expect(t, f, Step{State: SittingOut, Wanted: 13})
	f.Fence = certificate.Fence{Height: 15, Mark: 7} // for which another machine had asked
	m.expect(t, f, Step{State: SittingOut, Wanted: 15})
	f.Fence = certificate.Fence{Height: 16}
	m.expect(t, f, Step{State: SittingOut, Action: Abstain, Height: 20, Fenced: true})
	f.Record, f.Permitted = &signer.Record{Abstain: 20}, true
	m.expect(t, f, Step{State: Voting})
}

func TestAnOperatorsRecoveryHearsAllThatAreNotGoneTwice(t *testing.T) {
	m, f := new(Machine), started(signer.Record{Lost: true, Recovering: true, Gone: []int{3}})
	f.hear(2, 1)
	m.expect(t, f, Step{State: Recovering})
	f.hear(3, 2)
	m.expect(t, f, Step{State: Recovering, Action: Resume, Height: 11, Bars: [2]int{5, 1}, Wanted: 13})

	f.Record = &signer.Record{Recovering: true, Gone: []int{3}, Abstain: 10, BarredRounds: [2]int{5, 1}}
	f.hear(4, 1, 2)
	m.expect(t, f, Step{State: Recovering}) // Its opening is yet to be signed.
	f.hear(5, 0)
	f.hear(3, 2)
	m.expect(t, f, Step{State: Recovering})
	f.hear(4, 2)
	m.expect(t, f, Step{State: Recovering, Action: Relock, Height: 11})
	f.Newest++
	m.expect(t, f, Step{State: Recovering, Action: Forgo, Height: 11})
}

func TestARebootRecoversByItselfOnlyOnTheWordOfFiveSixths(t *testing.T) {
	m, f := new(Machine), started(signer.Record{})
	f.hear(0, 1, 2)
	f.WaitedOut = true
	m.expect(t, f, Step{State: Asking, Awaited: []string{"v3"}})
	f.hear(1, 3)
	f.AllTestified, f.EnoughTestified = true, true
	m.expect(t, f, Step{State: Recovering, Action: ResumeUnattended, Height: 11, Bars: [2]int{3, 1}})
}

func TestEveryRecoveryDrawsTheOthersToTheSpendingRound(t *testing.T) {
	key := must.Get(signer.Open(vfs.NewMem(), "signer", nil, nil))
	defer key.Close()
	must.Do(key.Resume(1, BarsAfter(0)))
	if barred := started(*key.Record()).lastBarred(); barred.Round < signer.SpendingRound {
		t.Errorf("it waits only for their %v", barred)
	}
}

func TestARecoveryGoesOnAtTheFirstHeightOfValidatorsThatItHasNotDrawnOn(t *testing.T) {
	for name, change := range map[string]func(*Facts){
		"one joins": func(f *Facts) {
			f.Open = slices.Clone(f.Open)
			f.Open[3].Power, f.Peers[3] = 0, Peer{Answered: true, Stays: true}
		},
		"one moves":            func(f *Facts) { f.Peers[3].Stays = false },
		"a charter may be due": func(f *Facts) { f.KnowsRosters = false },
	} {
		for _, unattended := range []bool{false, true} {
			t.Run(fmt.Sprint(name, unattended), func(t *testing.T) {
				m, f := new(Machine), started(signer.Record{Recovering: true, Unattended: unattended, Abstain: 10, BarredRounds: [2]int{3, 1}})
				f.Permitted = true
				f.hear(3, 0, 1, 2, 3)
				m.expect(t, f, Step{State: Recovering, Action: Relock, Height: 11})
				change(f)
				m.expect(t, f, Step{State: Recovering, Action: RelockHere, Height: 11})
				f.Record.Recovering, f.Record.Again = false, true
				m.expect(t, f, Step{State: Voting})
				f.Newest++
				if step := m.Next(f, time.Time{}); step.Action != Forgo {
					t.Errorf("once the height is decided: %+v", step)
				}
			})
		}
	}
}
