package lane

import (
	"context"
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

func newBundle(genesis format.Hash, expiry format.Height) *format.Tx {
	draft := format.Draft{Genesis: genesis, Salt: salt.Add(1), Expiry: expiry, Legs: []format.Leg{{App: "a"}, {App: "b"}}}
	return must.Get(draft.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
}

// passOnUntilAdmitted has a follower submit a bundle until its link is up.
func (n *network) passOnUntilAdmitted(follower int, tx *format.Tx) {
	meshtest.Await(n, "a validator to admit it", func() bool { return n.nodes[follower].Submit(n.Context(), []*format.Tx{tx})[0] == nil })
}

func TestAFollowerRemembersABundleUntilItIsOrderedOrExpires(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 0)
	follower := n.nodes[1]
	admitted, unanswered, wrong := newBundle(n.genesisHash, 9), newBundle(n.genesisHash, 2), forged(newBundle(n.genesisHash, 9))
	n.passOnUntilAdmitted(1, admitted)
	n.Stop(0)
	if verdicts := follower.Submit(t.Context(), []*format.Tx{wrong, unanswered}); !errors.Is(verdicts[1], ErrUnreachable) {
		t.Fatalf("without a validator: %v", verdicts)
	}
	if follower.Submit(t.Context(), []*format.Tx{admitted})[0] == nil {
		t.Error("it is called admitted without being passed on again")
	}
	if follower.Holds(admitted.ID) {
		t.Error("clients are told that a lane here holds it")
	}
	remembers := func(want [3]bool) {
		t.Helper()
		if got := [3]bool{follower.MayBeOnItsWay(admitted.ID), follower.MayBeOnItsWay(unanswered.ID), follower.MayBeOnItsWay(wrong.ID)}; got != want {
			t.Errorf("it remembers %v, want %v", got, want)
		}
	}
	remembers([3]bool{true, true, false})
	follower.Ordered(1, []*format.Batch{format.NewBatch(0, 1, format.Hash{}, []*format.Tx{admitted})})
	remembers([3]bool{false, true, false})
	follower.Ordered(2, nil)
	remembers([3]bool{})
}

// Otherwise a client that hangs up could fill the follower's memory with bundles that no height will order.
func TestAFollowerPassesOnEveryBundleThatItRemembers(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 0)
	n.passOnUntilAdmitted(1, newBundle(n.genesisHash, 9))
	for i := range 200 {
		tx := newBundle(n.genesisHash, 9)
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i)*5*time.Microsecond) // before the check, in it, or in the call
		verdict := n.nodes[1].Submit(ctx, []*format.Tx{tx})[0]
		if cancel(); errors.Is(verdict, context.DeadlineExceeded) && n.nodes[1].MayBeOnItsWay(tx.ID) {
			t.Fatal("it remembers a bundle whose call it has cancelled")
		}
	}
}

func TestAFollowersMemoryIsBoundedAndForgetsNothingThatWasAdmitted(t *testing.T) {
	p, first, second := passed{}, newBundle(format.Hash{}, 9), newBundle(format.Hash{}, 9)
	for _, tx := range []*format.Tx{first, first, second} {
		p.add(tx)
	}
	if p.refused([]*format.Tx{first, second}); len(p) != 1 || p[first.ID] != 1 {
		t.Errorf("after a refusal of a retry and of a first try it has %v", p)
	}
	for i := 0; len(p) < maxPassed; i++ {
		p[format.ID{1, byte(i), byte(i >> 8), byte(i >> 16)}] = 1
	}
	if p.add(second) || !p.add(first) || !p.add(newTxs(1)[0]) || len(p) != maxPassed {
		t.Error("when it is full, it must refuse new bundles and nothing else")
	}
}

func TestAValidatorRemembersWhatWaitsOrIsHandedOff(t *testing.T) {
	onStage(t, handOffValidators, func(t *testing.T, s *stage) {
		tx := newBundle(s.genesisHash, 9)
		must.Do(s.Submit(t.Context(), []*format.Tx{tx})[0])
		for _, where := range []string{"waits", "is handed off"} {
			if !s.MayBeOnItsWay(tx.ID) || s.Holds(tx.ID) {
				t.Errorf("while it %s: on its way %t, held %t", where, s.MayBeOnItsWay(tx.ID), s.Holds(tx.ID))
			}
			s.mu.Lock()
			s.intake.divide(s.intake.allowanceAt, 0, func() int { return 1 })
			s.mu.Unlock()
		}
		if len(s.intake.handed) != 1 {
			t.Error("it was not handed off")
		}
	})
}

func TestAFollowerThatRestartsKnowsWhatItHasPassedOn(t *testing.T) {
	bug := knownbug.Expect(t, "a node that has restarted can refuse as BACKLOG a bundle that it admitted before")
	n := newNetwork(t, 1, 1, 0)
	tx := newBundle(n.genesisHash, 9)
	n.passOnUntilAdmitted(1, tx)
	n.restart(1)
	if !n.nodes[1].MayBeOnItsWay(tx.ID) {
		bug.Errorf("it has forgotten a bundle that the validator holds")
	}
}

func TestAValidatorThatDropsWhatItAdmitsCannotShutAFollower(t *testing.T) {
	bug := knownbug.Expect(t, "a validator that admits and drops 262,144 of a follower's bundles has it refuse new ones")
	n := newNetwork(t, 1, 1, 0)
	follower, dropped := n.nodes[1], newBundle(n.genesisHash, 9)
	n.passOnUntilAdmitted(1, dropped)
	follower.Ordered(1, nil)
	if !follower.MayBeOnItsWay(dropped.ID) {
		t.Fatal("a bundle that is admitted and not ordered takes no room")
	}
	// The rest are noted in the same way, since to sign and check them all would take minutes.
	follower.mu.Lock()
	for i := 0; len(follower.passed) < maxPassed; i++ {
		follower.passed[format.ID{1, byte(i), byte(i >> 8), byte(i >> 16)}] = 1
	}
	follower.mu.Unlock()
	fresh := newBundle(n.genesisHash, 9)
	err := follower.Submit(t.Context(), []*format.Tx{fresh})[0]
	if _, refused := errors.AsType[*OverloadedError](err); refused && !follower.MayBeOnItsWay(fresh.ID) {
		bug.Errorf("a new bundle is not passed on: %v", err)
	} else if err != nil {
		t.Error(err)
	}
}
