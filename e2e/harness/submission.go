package harness

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

// A Submission is one under way, with a count of what has befallen it.
type Submission struct {
	setbacks, Signings atomic.Int64
	Done               chan struct{}
	Receipt            *client.Receipt
	Err                error
}

func Begin(c *client.Client, plan client.Submission) *Submission {
	s, sign := &Submission{Done: make(chan struct{})}, plan.Sign
	plan.Sign = func() (*format.Tx, error) {
		s.Signings.Add(1)
		return sign()
	}
	plan.Setback = func(client.Setback) { s.setbacks.Add(1) }
	plan.Done = func(receipt *client.Receipt, err error) {
		s.Receipt, s.Err = receipt, err
		close(s.Done)
	}
	c.Start(context.Background(), plan)
	return s
}

func (s *Submission) Ended() bool {
	select {
	case <-s.Done:
		return true
	default:
		return false
	}
}

// AwaitSetbacks waits for more attempts, none of which may end the submission.
func (s *Submission) AwaitSetbacks(t *testing.T, more int64) {
	t.Helper()
	want := s.setbacks.Load() + more
	if Await(t, "more attempts", func() bool { return s.setbacks.Load() >= want || s.Ended() }); s.Ended() {
		t.Fatalf("the submission ended with %v, %v", s.Receipt, s.Err)
	}
}

func (s *Submission) Await(t *testing.T) *client.Receipt {
	t.Helper()
	Await(t, "the receipt", s.Ended)
	Check(t, s.Err)
	return s.Receipt
}

// BeginExpiring sends a transaction that expires at a height, and lets the client
// sign it anew when it sees fit.
func (n *Network) BeginExpiring(tx client.Transaction, expiry format.Height) *Submission {
	first, err := format.Draft{Genesis: n.Genesis.Hash(), Salt: rand.Uint64(), Expiry: expiry, Legs: tx.Legs}.Sign(tx.Key)
	Check(n.T, err)
	return Begin(n.Client, client.Submission{Bytes: first.Bytes, Sign: func() (*format.Tx, error) { return n.Client.Sign(tx) }})
}
