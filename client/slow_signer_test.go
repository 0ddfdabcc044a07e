package client_test

import (
	"context"
	"crypto"
	"errors"
	"io"
	"strings"
	"testing"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/base/wait"
)

func TestASignerThatTakesLongerThanAWindowPays(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	c, signings := n.defaultClient(), 0
	slow := client.Transaction{Legs: single.Legs, Signer: hookedSigner(func() error {
		if signings++; signings > 2 {
			return errors.New("the approver has had enough")
		}
		n.pass(2 * apitest.Window)
		_, err := c.Sync(t.Context())
		return err
	})}
	stop := apitest.Go(t, func(ctx context.Context) error {
		for wait.Sleep(ctx, pace) {
			if n.Offered() > 0 {
				n.Commit(apitest.Plan{})
			}
		}
		return nil
	})
	if receipt, err := c.Submit(t.Context(), slow); err != nil || receipt.Outcome.Status != format.Applied {
		t.Errorf("got %+v, %v", receipt, err)
	}
	stop()
	n.Produce(n.Genesis.BlockInterval.Duration)
	ts.Concludes(t, `^"applied"$`, n.Genesis, 0, ts.Question{"submitSlowly", apitest.Sink})
}

// A shortSigner signs as pkcs11-tool does with Ed25519.
type shortSigner struct{ crypto.Signer }

func (s shortSigner) Sign(random io.Reader, message []byte, o crypto.SignerOpts) ([]byte, error) {
	if len(message) > 1024 {
		return nil, errors.New("C_SignUpdate failed")
	}
	return s.Signer.Sign(random, message, o)
}

func TestAModuleThatSignsOnlyShortMessagesSignsALongTransaction(t *testing.T) {
	t.Parallel()
	n := withKeys(t)
	long := client.Transaction{Signer: shortSigner{apitest.Key}, Legs: []format.Leg{apitest.Write("long", strings.Repeat("x", 2000))}}
	n.Produce(pace)
	if receipt := must.Get(n.defaultClient().Submit(t.Context(), long)); receipt.Outcome.Status != format.Applied {
		t.Errorf("it is %s", receipt.Outcome)
	}
}
