package lane

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

func newBundle(genesis format.Hash, expiry format.Height) *format.Tx {
	draft := format.Draft{Genesis: genesis, Salt: salt.Add(1), Expiry: expiry, Legs: []format.Leg{{App: "a"}, {App: "b"}}}
	return must.Get(draft.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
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

func TestAValidatorWhoseDiskIsLowTakesOnlyHandOffs(t *testing.T) {
	onStage(t, handOffValidators, func(t *testing.T, s *stage) {
		low := true
		s.closed = func() error { return map[bool]error{true: ErrDiskLow}[low] }
		own, passed, handed := newBundle(s.genesisHash, 900), newBundle(s.genesisHash, 900), newBundle(s.genesisHash, 900)
		if verdict := s.Submit(t.Context(), []*format.Tx{own})[0]; !errors.Is(verdict, ErrDiskLow) {
			t.Errorf("a client is told %v", verdict)
		}
		if reply := must.Get(s.answerSubmit(t.Context(), handOffValidators, encodeTxs([]*format.Tx{passed}))); len(reply) != 0 {
			t.Error("a follower is told that its transaction was admitted")
		}
		s.receiveHandOff(1, encodeTxs([]*format.Tx{handed}))
		if got := [3]bool{s.MayBeOnItsWay(own.ID), s.MayBeOnItsWay(passed.ID), s.MayBeOnItsWay(handed.ID)}; got != [3]bool{2: true} {
			t.Errorf("of a client's, a follower's and a validator's it has admitted %v", got)
		}
		low = false
		must.Do(s.Submit(t.Context(), []*format.Tx{own})[0])
	})
}

func TestSubmissionsThatWaitShareOneCheckAndKeepTheirOwnVerdicts(t *testing.T) {
	onMeteredStage(t, func(t *testing.T, s *stage, m *meter) {
		var busy []*checker
		for range cap(s.admitters) {
			busy = append(busy, <-s.admitters)
		}
		var clients sync.WaitGroup
		impatient, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		for i, tx := range newTxsFor(s.genesisHash, 30) {
			clients.Go(func() {
				ctx, want := t.Context(), error(nil)
				switch i % 3 {
				case 1:
					tx, want = forged(tx), ErrBadSignature
				case 2:
					ctx, want = impatient, context.DeadlineExceeded
				}
				if got := s.Submit(ctx, []*format.Tx{tx})[0]; !errors.Is(got, want) || s.MayBeOnItsWay(tx.ID) != (want == nil) {
					t.Errorf("client %d is told %v, want %v", i, got, want)
				}
			})
		}
		time.Sleep(time.Second)
		synctest.Wait()
		s.admitters <- busy[0]
		if clients.Wait(); m.last != 20*signatureTime {
			t.Errorf("the last group had %d signatures", m.last/signatureTime)
		}
	})
}

func TestADroppedHandOffReturnsOnceALaterBatchIsOrdered(t *testing.T) {
	in, txs, left := newIntake(newLimits(100, 125*time.Millisecond, DefaultCapacity)), newTxs(2), time.Unix(1, 0)
	in.allowanceAt = left
	in.admit(txs, make([]error, len(txs)), true)
	in.divide(left, 0, func() int { return 7 })
	shown := func(id format.ID) bool { return id == txs[0].ID }

	if failed := in.takeBack(1, left, shown); len(failed)+len(in.bound) > 0 {
		t.Fatalf("took back %d before the taker could show them, and blamed %v", len(in.bound), failed)
	}
	if failed := in.takeBack(2, left.Add(takerWait), shown); !slices.Equal(failed, []int{7}) || !slices.Equal(in.bound, txs[1:]) {
		t.Fatalf("took back %d of the one that was dropped, and blamed %v", len(in.bound), failed)
	}
	in.takeBack(in.limits.patience, time.Time{}, shown)
	if len(in.bound) != len(txs) || in.handedWeight != 0 || len(in.handOffs) > 0 {
		t.Errorf("after the patience %d wait, and %d hand-offs of weight %d are open", len(in.bound), len(in.handOffs), in.handedWeight)
	}
}

func TestAFollowerAdmitsNothingWithoutAValidator(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 0)
	follower, admitted := n.nodes[1], newBundle(n.genesisHash, 9)
	meshtest.Await(n, "a validator to admit it", func() bool { return follower.Submit(t.Context(), []*format.Tx{admitted})[0] == nil })
	n.Stop(0)
	for name, tx := range map[string]*format.Tx{"a new bundle": newBundle(n.genesisHash, 9), "one that it has passed on": admitted} {
		if err := follower.Submit(t.Context(), []*format.Tx{tx})[0]; !errors.Is(err, ErrUnreachable) || follower.Holds(tx.ID) {
			t.Errorf("%s gets %v, and is held: %t", name, err, follower.Holds(tx.ID))
		}
	}
}

func TestAFollowerPassesOverValidatorsThatAreNotCurrent(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 1, 0)
	var asked atomic.Int64
	for _, v := range n.nodes[1:4] {
		v.AdmitOnlyWhile(func() error { asked.Add(1); return errors.New("cut off") })
	}
	sound, follower := n.nodes[0], n.nodes[4]
	meshtest.Await(n, "a link to the sound validator", func() bool { return follower.network.Up(0) })
	passedOver := 0
	meshtest.Await(n, "some to be admitted after a refusal", func() bool {
		tx, before := newBundle(n.genesisHash, 9), asked.Load()
		if follower.Submit(t.Context(), []*format.Tx{tx})[0] != nil {
			return false
		}
		sound.mu.Lock()
		admitted := sound.intake.has(tx.ID)
		sound.mu.Unlock()
		if !admitted {
			t.Fatal("a validator that is cut off has admitted it")
		}
		passedOver += int(min(asked.Load()-before, 1))
		return passedOver == 10
	})
}
