package engine

import (
	"crypto"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/signer"
)

// A strictRemote is validator 0's key. It signs at no height below its last, and rests after a refusal.
type strictRemote struct {
	crypto.Signer
	roster  *roster
	last    atomic.Uint64
	resting atomic.Bool
}

func (r *strictRemote) Connected() bool { return !r.resting.Load() }

func (r *strictRemote) SignOpening(s signer.Statement) (signer.Statement, error) {
	return r.SignStatement(s)
}

func (r *strictRemote) SignStatement(s signer.Statement) (signer.Statement, error) {
	if s.Height < format.Height(r.last.Load()) {
		r.resting.Store(true)
		time.AfterFunc(250*time.Millisecond, func() { r.resting.Store(false) })
		return s, errors.New("height regression")
	}
	r.last.Store(uint64(s.Height))
	return resign(r.roster, 0, s), nil
}

// Validator 0 alone had seen the open height decided, and had voted at the next, when half lost their disks.
func TestARecoveryNamesTheRemoteSignerThatIsAHeightAhead(t *testing.T) {
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		remote := &strictRemote{Signer: certificatetest.Key(0), roster: a.roster}
		a.seats[0].remote = remote
		a.start(0, 1, 2, 3)
		must.Get(a.seats[0].Await(t.Context(), 5))
		a.stop(0, 1)
		time.Sleep(5 * time.Second)
		open := a.seats[2].Newest() + 1
		remote.last.Store(uint64(open + 1))
		for i := range 2 {
			a.seats[i].fs = vfs.NewMem()
			check(t, signer.Recover(a.seats[i].fs, "signer", nil))
		}
		a.start(0, 1)
		time.Sleep(time.Minute)
		if !a.within(time.Second, func() bool {
			reason := a.seats[0].Status().Reason
			return strings.Contains(reason, "remote signer") && strings.Contains(reason, fmt.Sprint("height ", open+1))
		}) {
			t.Errorf("its status says: %s", a.seats[0].Status().Reason)
		}

		remote.last.Store(0) // as the handbook says
		if !a.decidesWithin(10*time.Minute, open+3, 0, 1, 2, 3) || len(a.twice) > 0 {
			t.Errorf("it is at height %d, and signed twice: %v", a.seats[2].Newest(), a.twice)
		}
	})
}

// A guardedRemote is a validator's key that signs only at rising positions, as CometBFT's signer does, and like tmkms never
// for two blocks in a row of one round.
type guardedRemote struct {
	crypto.Signer
	roster *roster
	self   int
	away   atomic.Bool

	mu   sync.Mutex
	last signer.Statement
}

func (a *arena) guard(i int) *guardedRemote {
	r := &guardedRemote{Signer: certificatetest.Key(i), roster: a.roster, self: i}
	a.seats[i].remote = r
	return r
}

func (r *guardedRemote) Connected() bool { return !r.away.Load() }

func (r *guardedRemote) SignOpening(s signer.Statement) (signer.Statement, error) {
	for ; ; s.Round += 2 {
		if said, err := r.SignStatement(s); !errors.Is(err, signer.ErrRoundUsed) && said.IsOpening() {
			return said, err
		}
	}
}

func (r *guardedRemote) SignStatement(s signer.Statement) (signer.Statement, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case s.Height == r.last.Height && s.Round == r.last.Round && s.Block != r.last.Block && !s.Block.IsNil() && !r.last.Block.IsNil():
		return s, signer.ErrRoundUsed
	case s.After(r.last.Position):
		r.last = resign(r.roster, r.self, s)
	case s.Height < r.last.Height:
		return s, errors.New("height regression")
	case s.Position != r.last.Position || s.Block != r.last.Block:
		return s, signer.ErrRoundUsed
	}
	return r.last, nil
}

// Every validator has lost its disk at a height that had gone through many rounds, which only their
// signers remember. Those connect late, when the recovery has long heard from everybody.
func TestARecoveryPassesTheRoundsThatOnlyRemoteSignersRemember(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, rounds := range [][]int{{21}, {22}, {20, 21, 22, 25}, {0, 0, 9, 9}} {
		t.Run(fmt.Sprint(rounds), func(t *testing.T) {
			inArena(t, 0, slices.Repeat([]int64{1}, len(rounds)), func(t *testing.T, a *arena) {
				var remotes []*guardedRemote
				var all []int
				for i, round := range rounds {
					r := a.guard(i)
					r.last = resign(a.roster, i, signer.Statement{Position: signer.Position{Height: 1, Round: round, Step: signer.Precommit}, Time: 1})
					r.away.Store(true)
					remotes, all = append(remotes, r), append(all, i)
					a.seats[i].fs = vfs.NewMem()
					check(t, signer.Recover(a.seats[i].fs, "signer", nil))
				}
				a.start(all...)
				a.voidAbove(0, all...)
				time.Sleep(20 * time.Second)
				for _, r := range remotes {
					r.away.Store(false)
				}
				if !a.decidesWithin(5*time.Minute, 4, all...) || len(a.twice) > 0 {
					t.Errorf("%s; signed twice: %v", a.seats[0].Status().Reason, a.twice)
				}
			})
		})
	}
}

// The key may have precommitted a block in any round that its signer has used. So the
// answers from before the bar rose are too early to take a lock from.
func TestARecoveryTakesItsLockBeyondTheRoundsOfItsRemoteSigner(t *testing.T) {
	alone(t, func(t *testing.T, a *arena, others []*plug) {
		remote := a.guard(0)
		remote.last.Position = signer.Position{Height: 1, Round: 12, Step: signer.Precommit}
		remote.away.Store(true)
		show := func(round int) *signer.Record {
			for _, p := range others[1:] {
				p.show(round, 1)
			}
			time.Sleep(time.Minute)
			return a.seats[0].voter.signer.Record()
		}
		a.wipeAndResume()
		show(4)
		remote.away.Store(false)
		if record := show(10); !record.Recovering || record.BarredRounds[0] != 13 {
			t.Fatalf("it bars %d rounds, and is recovering: %v", record.BarredRounds[0], record.Recovering)
		}
		if show(12).Recovering {
			t.Error(a.seats[0].Status().Reason)
		}
	})
}

func TestGuardedRemotesDecideTheHeightsOfTheirGrantsInOneRound(t *testing.T) {
	guardAll := func(a *arena) {
		for i := range a.seats {
			a.guard(i)
		}
	}
	inFlight(t, 4, guardAll, func(t *testing.T, a *arena) {
		if _, failed := a.pace(0, 3*signer.GrantHeights); failed > 0 {
			t.Errorf("%d rounds have failed", failed)
		}
	})
}
