package api

import (
	"context"
	"time"

	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/base/must"
)

// The kinds of work.
const (
	Polling    = polling
	Following  = following
	Querying   = querying
	DryRunning = dryRunning
	Submitting = submitting
)

type Kind = kind

const MaxRecalls = maxRecalls

// Overdraw gives a host a debt that takes a while to pay, beyond all that has been saved.
func (s *Server) Overdraw(host string, k kind, while time.Duration) {
	s.budget.Charge(debtor{host, k}, max(cores, budgetShare)*int(while+budgetSavings)/budgetShare)
}

// TakeLargeTurns takes all the node's turns for large megablocks, if they are free.
func (s *Server) TakeLargeTurns() (release func(), ok bool) {
	turns := s.connections.node.largeMegablocks
	return func() { turns.Release(nodeLimits.largeMegablocks) }, turns.TryAcquire(nodeLimits.largeMegablocks)
}

// HoardReplies takes all the room for replies, until the context that it returns ends with its eviction.
func (s *Server) HoardReplies(ctx context.Context) context.Context {
	ctx, evict := context.WithCancel(ctx)
	claim := must.Get(s.pools.unreadBytes.Take(ctx, fair.Holder{Host: "hoarder", Connection: 1}, maxUnreadBytes, evict))
	context.AfterFunc(ctx, claim.Release)
	return ctx
}

// AwaitResets keeps new connections open however long a starved machine takes to reset one of their streams.
func (s *Server) AwaitResets() {
	s.connections.mu.Lock()
	defer s.connections.mu.Unlock()
	s.connections.resetWait = time.Hour
}
