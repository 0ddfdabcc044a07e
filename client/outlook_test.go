package client_test

import (
	"context"
	"crypto"
	"errors"
	"io"
	"sync/atomic"
	"testing"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A hookedSigner signs as [apitest.Key], unless its hook fails.
type hookedSigner func() error

func (hookedSigner) Public() crypto.PublicKey { return apitest.Key.Public() }

func (hook hookedSigner) Sign(random io.Reader, message []byte, o crypto.SignerOpts) ([]byte, error) {
	if err := hook(); err != nil {
		return nil, err
	}
	return apitest.Key.Sign(random, message, o)
}

// A failedSending is a submission that is made to fail at one step, as when its sibling under an errgroup has failed.
type failedSending struct {
	*network
	c        *client.Client
	payment  client.Transaction
	cancel   func()
	signings []format.ID
}

func (s *failedSending) awaitAdmission() {
	apitest.Await(s.t, "it is admitted", func() bool { return s.Offered() > 0 })
}

func TestNoPaymentSettlesAfterItsErrorHasRuledThatOut(t *testing.T) {
	t.Parallel()
	invalid := &client.Error{Code: apiv1.ErrorCode_ERROR_CODE_UNKNOWN_APPLICATION, Retry: apiv1.Retry_RETRY_NEVER}
	foreign := errors.Join(&client.SubmitError{Outlook: client.NeverSettles, Err: client.ErrLapsed}, invalid)
	for name, step := range map[string]struct {
		before, meanwhile func(*failedSending)
		want              client.Outlook
	}{
		"cancelled at the start": {before: func(s *failedSending) { s.cancel() }, want: client.NotSent},
		"an unknown application": {before: func(s *failedSending) { s.payment.Legs = []format.Leg{{App: "misspelt"}} }, want: client.NotSent},
		"the signer fails": {before: func(s *failedSending) {
			s.payment.Key, s.payment.Signer = nil, hookedSigner(func() error { return io.EOF })
		}, want: client.NotSent},
		"cancelled while it signs": {before: func(s *failedSending) {
			s.payment.Key, s.payment.Signer = nil, hookedSigner(func() error { s.cancel(); return nil })
		}},
		"cancelled in flight": {meanwhile: func(s *failedSending) { s.awaitAdmission(); s.cancel() }},
		"closed in flight":    {meanwhile: func(s *failedSending) { s.awaitAdmission(); s.c.Close() }},
		"cancelled once it is ordered": {meanwhile: func(s *failedSending) {
			s.commitOffered(1, apitest.Plan{Stall: true})
			s.cancel()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancelCause(t.Context())
			s := &failedSending{network: newNetwork(t, 1, 1, 1, 1), payment: single, cancel: func() { cancel(foreign) }}
			s.c, s.payment.Sending = s.client(), func(id format.ID) { s.signings = append(s.signings, id) }
			if step.before != nil {
				step.before(s)
			}
			failure := make(chan error, 1)
			go func() { _, err := s.c.Submit(ctx, s.payment); failure <- err }()
			if step.meanwhile != nil {
				step.meanwhile(s)
			}
			err := <-failure
			sent, wasSent := errors.AsType[*client.SubmitError](err)
			if got := client.OutlookOf(err); err == nil || got != step.want || wasSent != (got == client.MaySettle) || wasSent && !sent.MaySettle() {
				t.Errorf("the outlook is %q, want %q: %v", got, step.want, err)
			}
			if errors.Is(err, client.ErrLapsed) || errors.Is(err, invalid) {
				t.Errorf("another payment's verdict passes for this one's: %v", err)
			}
			if s.Commit(apitest.Plan{}); !wasSent && (len(s.signings) > 0 || s.nodes[0].Submitted.Load() > 0) {
				t.Errorf("it was sent as %v: %v", s.signings, err)
			}
		})
	}
}

func TestStoredBytesAreNeverCalledUnsent(t *testing.T) {
	t.Parallel()
	n := withKeys(t)
	keyed := single
	keyed.PayOnce("stored", n.in(1e12))
	tx := must.Get(n.client().Sign(keyed))
	n.Offer(tx)
	n.Commit(apitest.Plan{})
	for _, node := range n.nodes {
		node.Stop()
	}
	restarted := must.Get(client.New(client.Config{Genesis: n.Genesis, Retry: client.Retry{Tries: 1}}))
	defer restarted.Close()
	_, err := restarted.SubmitSigned(t.Context(), tx)
	if sent, ok := errors.AsType[*client.SubmitError](err); !ok || sent.ID != tx.ID || client.OutlookOf(err) != client.MaySettle {
		t.Errorf("bytes that have applied are %q: %v", client.OutlookOf(err), err)
	}
}

func TestOnlyProofRulesOutASettlement(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 1, 1)
	lapsed, forged := n.Sign(0, 2, sink), n.Sign(1, 9, sink)
	forged.Bytes[len(forged.Bytes)-1]++
	n.pass(2)
	for _, tx := range []*format.Tx{lapsed, forged} {
		if _, err := n.client().SubmitSigned(t.Context(), tx); client.OutlookOf(err) != client.NeverSettles {
			t.Errorf("it %s: %v", client.OutlookOf(err), err)
		} else if client.OutlookOf(errors.Join(err, client.ErrClosed)) != client.MaySettle {
			t.Error("one of two errors speaks for both")
		}
	}
}

func TestASignerThatHangsHoldsUpOnlyItsOwnPayment(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	c, release := n.client(), make(chan struct{})
	defer close(release)
	var signings atomic.Int64
	slow := client.Transaction{Legs: bundle.Legs, Signer: hookedSigner(func() error {
		if signings.Add(1) > 1 {
			<-release
		}
		return nil
	})}
	failure := make(chan error, 1)
	go func() { _, err := c.Submit(t.Context(), slow); failure <- err }()
	n.commitOffered(1, apitest.Plan{Stall: true})
	for range apitest.Window {
		n.Commit(apitest.Plan{Stall: true})
	}
	n.Commit(apitest.Plan{})
	apitest.Await(t, "the expired bundle is signed anew", func() bool { return signings.Load() > 1 })
	must.Get(c.Sync(t.Context()))
	other := begin(t, c, fromFirst, single)
	n.commitOffered(1, apitest.Plan{})
	if <-other.done; other.err != nil {
		t.Error(other.err)
	}
	if c.Close(); !errors.Is(<-failure, client.ErrClosed) {
		t.Error("the slow payment has not ended with its client")
	}
}
