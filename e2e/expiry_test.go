package e2e

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

// A submission is one under way, with a count of what has befallen it.
type submission struct {
	setbacks, signings atomic.Int64
	done               chan struct{}
	receipt            *client.Receipt
	err                error
}

func begin(c *client.Client, plan client.Submission) *submission {
	s, sign := &submission{done: make(chan struct{})}, plan.Sign
	plan.Sign = func() (*format.Tx, error) {
		s.signings.Add(1)
		return sign()
	}
	plan.Setback = func(client.Setback) { s.setbacks.Add(1) }
	plan.Done = func(receipt *client.Receipt, err error) {
		s.receipt, s.err = receipt, err
		close(s.done)
	}
	c.Start(context.Background(), plan)
	return s
}

func (s *submission) ended() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

// awaitSetbacks waits for more attempts, none of which may end the submission.
func (s *submission) awaitSetbacks(t *testing.T, more int64) {
	t.Helper()
	want := s.setbacks.Load() + more
	if await(t, "more attempts", func() bool { return s.setbacks.Load() >= want || s.ended() }); s.ended() {
		t.Fatalf("the submission ended with %v, %v", s.receipt, s.err)
	}
}

func (s *submission) await(t *testing.T) *client.Receipt {
	t.Helper()
	await(t, "the receipt", s.ended)
	check(t, s.err)
	return s.receipt
}

// beginExpiring sends a transaction that expires at a height, and lets the client
// sign it anew when it sees fit.
func (n *network) beginExpiring(tx client.Transaction, expiry format.Height) *submission {
	first, err := format.Draft{Genesis: n.genesis.Hash(), Salt: rand.Uint64(), Expiry: expiry, Legs: tx.Legs}.Sign(tx.Key)
	check(n.t, err)
	return begin(n.client, client.Submission{Bytes: first.Bytes, Sign: func() (*format.Tx, error) { return n.client.Sign(tx) }})
}

func TestNobodyPaysTwiceAroundAnExpiry(t *testing.T) {
	n := startNetwork(t, 1, 1, 1, 1)
	b := &books{network: n}
	now := b.pay(n.client)

	t.Log("the ledger is paused everywhere, so what is ordered waits beyond its expiry")
	for _, v := range n.nodes {
		check(t, syscall.Kill(awaitPID(t, v.home.ApplicationPIDFile("ledger")), syscall.SIGSTOP))
	}
	sent := map[*submission]client.Transaction{}
	var lapsed *submission
	// The first expiries have passed, the next race with the cuts, and the last are ordered.
	for expiry := now; expiry < now+20; expiry++ {
		for _, tx := range []client.Transaction{tip(), payment()} {
			s := n.beginExpiring(tx, expiry)
			if sent[s] = tx; lapsed == nil {
				lapsed = s
			}
		}
	}
	n.nodes[0].awaitHeight(now + 30)
	await(t, "a new signing", func() bool { return lapsed.signings.Load() > 0 })

	kill(n.nodes...)
	start(n.nodes...)
	var anew int64
	for s, tx := range sent {
		b.record(s.await(t), tx)
		anew += s.signings.Load()
	}
	t.Logf("%d of %d were signed anew", anew, len(sent))
	b.checkNewest(n.nodes...)
}
