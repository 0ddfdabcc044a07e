package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// The first reference is lost on its way, and its caller gives up. Each later one leaves a gap, and settles if it is sent.
func TestFewerReferencesOvertakeOneThatWasGivenUpThanAnAccountHasRanges(t *testing.T) {
	t.Parallel()
	n := paidOnce(t)
	c := n.client()
	ctx, giveUp := context.WithCancel(t.Context())
	first := referenced(3)
	first.Sending = func(format.ID) { giveUp() }
	must.Get(c.Sync(ctx))
	if _, err := c.Submit(ctx, first); !errors.As(err, new(*client.SubmitError)) {
		t.Fatalf("got %v", err)
	}

	var later sync.WaitGroup
	const count = 3 * format.DefaultRanges
	for i := range uint64(count) {
		later.Go(func() {
			if r, err := c.Submit(t.Context(), referenced(5+2*i)); err != nil || r.Outcome.Status != format.Applied {
				t.Errorf("reference %d: %v, %v", 5+2*i, r, err)
			}
		})
		apitest.Await(t, "the call has its place", func() bool { return c.Turns(payer) == int(i)+2 })
	}
	apitest.Await(t, "the others are admitted", func() bool { return n.Offered() >= format.DefaultRanges-1 })
	n.Commit(apitest.Plan{})
	apitest.Await(t, "they have ended", func() bool { return c.Turns(payer) == count+2-format.DefaultRanges })

	// The retry waits for nobody, and lets all the others go.
	n.Produce(pace)
	if r, err := c.Submit(t.Context(), referenced(3)); err != nil || r.Outcome.Status != format.Applied {
		t.Errorf("the retry: %v, %v", r, err)
	}
	later.Wait()
}

func TestStartSendsAReferenceInItsTurn(t *testing.T) {
	t.Parallel()
	n := paidOnce(t)
	c, outcomes := n.client(), make(chan string)
	must.Get(c.Sync(t.Context()))
	const count = 3 * format.DefaultRanges
	for i := range uint64(count) {
		c.Start(t.Context(), client.Submission{
			Sign: func() (*format.Tx, error) { return c.Sign(referenced(3 + 2*i)) },
			Done: func(r *client.Receipt, err error) { go func() { outcomes <- fmt.Sprint(must.Get(r, err).Outcome) }() },
		})
	}
	apitest.Await(t, "the first are admitted", func() bool { return n.Offered() >= format.DefaultRanges })
	if c.Turns(payer) != count {
		t.Errorf("%d references have a place", c.Turns(payer))
	}
	n.Produce(pace)
	for range count {
		if outcome := <-outcomes; outcome != "applied" {
			t.Error(outcome)
		}
	}
}

func TestANewClientFindsOutThatFormat4HasRoomForMoreReferences(t *testing.T) {
	t.Parallel()
	n := withKeys(t)
	c := n.client()
	for i := range uint64(genesis.LeastRanges) {
		c.Start(t.Context(), client.Submission{Sign: func() (*format.Tx, error) { return c.Sign(referenced(1 + i)) }, Done: func(*client.Receipt, error) {}})
	}
	apitest.Await(t, "all are admitted before any has settled", func() bool { return n.Offered() >= genesis.LeastRanges })
}

func TestAReferenceThatWasGivenUpKeepsItsTurnOnlyUntilItExpires(t *testing.T) {
	t.Parallel()
	n := paidOnce(t)
	c := n.client()
	ctx, giveUp := context.WithCancel(t.Context())
	first := referenced(2)
	first.Sending = func(format.ID) { giveUp() }
	must.Get(c.Sync(ctx))
	if _, err := c.Submit(ctx, first); err == nil || c.Turns(payer) != 1 {
		t.Fatalf("got %v, with %d turns", err, c.Turns(payer))
	}
	n.Produce(pace)
	apitest.Await(t, "the turn has ended", func() bool { return c.Turns(payer) == 0 })
}

// withGaps has the payer use so many references from 10 on that it forgets the lowest. Those are ordered by a plan.
func (n *network) withGaps(plan apitest.Plan) {
	for i := range uint64(format.DefaultRanges + 1) {
		draft := format.Draft{Genesis: n.Genesis.Hash(), Expiry: n.Height() + 1, Legs: single.Legs, Sections: format.Sections{Reference: 10 + 2*i}}
		n.Offer(must.Get(draft.Sign(apitest.Key)))
	}
	n.Commit(plan)
}

func TestAForgottenReferenceIsUnpaidOnlyOnceNothingWithItWaits(t *testing.T) {
	t.Parallel()
	n := paidOnce(t)
	n.withGaps(apitest.Plan{Stall: true})
	c := n.client()
	fateOf := func(reference uint64) *client.ReferenceFate {
		return must.Get(c.Reference(t.Context(), payer, reference, client.ReadOptions{}))
	}
	if fate := fateOf(10); fate.Use != format.Forgotten || fate.UnpaidSince != 0 {
		t.Errorf("one that waits for its application is %+v", fate)
	}
	ts.Concludes(t, "^Unanswered", n.Genesis, 0, ts.Question{"reference", payer[:], 10})
	if fate := fateOf(5); !fate.NeverPaid() {
		t.Errorf("one that was never sent is %+v", fate)
	}
	ts.Concludes(t, "^Unpaid.*since height 1:", n.Genesis, 0, ts.Question{"reference", payer[:], 5})
	n.Commit(apitest.Plan{})
	if fate := fateOf(10); fate.Entry == nil || fate.UnpaidSince != 0 {
		t.Errorf("one that has paid is %+v", fate)
	}
}

func TestAForgottenReferenceIsNotCalledUnpaidForHeightsThatArePruned(t *testing.T) {
	t.Parallel()
	n := paidOnce(t)
	n.withGaps(apitest.Plan{})
	n.pass(200)
	n.Prune()
	if fate := must.Get(n.client().Reference(t.Context(), payer, 5, client.ReadOptions{})); fate.UnpaidSince < 2 || fate.NeverPaid() {
		t.Errorf("got %+v", fate)
	}
}

func TestOneNodeCannotHaveAReferenceCalledUnpaid(t *testing.T) {
	t.Parallel()
	n := paidOnce(t)
	n.withGaps(apitest.Plan{Stall: true})
	n.corrupt(t, lie(func(r *apiv1.GetAccountResponse) { r.Settled = true }))
	if fate := must.Get(n.client().Reference(t.Context(), payer, 10, client.ReadOptions{Route: fromFirst})); fate.UnpaidSince != 0 {
		t.Errorf("got %+v", fate)
	}
	ts.Concludes(t, "^Unanswered", n.Genesis, 0, ts.Question{"reference", payer[:], 10})
}
