package fair

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"pgregory.net/rapid"
)

// A tenant holds claims, and gives back at once those that are evicted.
type tenant struct {
	pool *Pool
	held map[*Claim]bool
}

func (n *tenant) take(h Holder, size int64) error {
	var (
		claim *Claim
		err   error
	)
	claim, err = n.pool.Take(context.Background(), h, size, func() {
		delete(n.held, claim)
		go claim.Release()
	})
	if err == nil {
		n.held[claim] = true
	}
	return err
}

func (n *tenant) total(match func(Holder) bool) (sum int64) {
	for claim := range n.held {
		if match(claim.holder) {
			sum += claim.size
		}
	}
	return sum
}

func TestHostsComeBeforeConnections(t *testing.T) {
	n := tenant{NewPool(100, 100), map[*Claim]bool{}}
	greedy := func(h Holder) bool { return h.Host == "greedy" }
	for connection := range uint64(100) {
		if err := n.take(Holder{"greedy", connection + 1}, 1); err != nil {
			t.Fatalf("one host cannot use an empty pool: %v", err)
		}
	}
	for round := range uint64(200) {
		_ = n.take(Holder{"modest", 1}, 1)
		if err := n.take(Holder{"greedy", 1000 + round}, 1); err != nil {
			t.Fatalf("a new connection is kept out by its host's others: %v", err)
		}
	}
	if got := n.total(greedy); got < 49 || got > 51 {
		t.Errorf("with all its connections, one of two hosts holds %d of 100", got)
	}
}

func TestTakeWaitsForTheEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(10, 10)
		evicted := false
		first, _ := pool.Take(t.Context(), Holder{"a", 1}, 10, func() { evicted = true })
		taken := make(chan error, 1)
		go func() {
			_, err := pool.Take(t.Context(), Holder{"b", 1}, 1, func() {})
			taken <- err
		}()
		synctest.Wait()
		if !evicted || len(taken) > 0 {
			t.Fatalf("evicted: %v; granted before its release: %v", evicted, len(taken) > 0)
		}
		first.Release()
		if err := <-taken; err != nil {
			t.Error(err)
		}
	})
}

func TestPoolKeepsItsBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const capacity, perConnection = 40, 25
		n := tenant{NewPool(capacity, perConnection), map[*Claim]bool{}}
		hosts := []string{"a", "b", "c"}
		ofHost := func(host string) int64 { return n.total(func(h Holder) bool { return h.Host == host }) }
		for range 50 {
			h := Holder{rapid.SampledFrom(hosts).Draw(t, "host"), rapid.Uint64Range(1, 3).Draw(t, "connection")}
			size := rapid.Int64Range(1, 10).Draw(t, "size")
			err := n.take(h, size)
			all := n.total(func(Holder) bool { return true })
			own := n.total(func(other Holder) bool { return other == h })
			if all > capacity || own > perConnection {
				t.Fatalf("%d are held, %d of them by %v", all, own, h)
			}
			if !errors.Is(err, ErrOverShare) || own+size > perConnection {
				continue
			}
			for _, host := range hosts {
				if all+size <= capacity || ofHost(host) >= ofHost(h.Host)+size {
					t.Fatalf("%v was refused %d, while %s holds %d of %d", h, size, host, ofHost(host), all)
				}
			}
		}
		for claim := range n.held {
			claim.Release()
		}
		if len(n.pool.accounts) > 0 || n.pool.all.held != 0 {
			t.Fatalf("%d accounts are left, with %d", len(n.pool.accounts), n.pool.all.held)
		}
	})
}
