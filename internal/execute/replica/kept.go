package replica

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/stack"
)

// A trail is what a branch has run and not rewound.
type trail struct {
	first protocol.ExecuteRequest // the setting of its first call
	calls []trailCall
	lost  error // of a call that has failed, after which nobody knows
}

type trailCall struct {
	items   []protocol.Item
	results []protocol.Result
	took    time.Duration
}

func (t *trail) add(request protocol.ExecuteRequest, results []protocol.Result, took time.Duration) {
	if len(t.calls) == 0 {
		t.first = request.Setting()
	}
	t.rewind(request.Rewind)
	t.calls = append(t.calls, trailCall{request.Items[:len(results)], results, took})
}

// rewind drops items, which are all of the last call.
func (t *trail) rewind(items int) {
	if items == 0 {
		return
	}
	last := &t.calls[len(t.calls)-1]
	n := len(last.items) - items
	if last.items, last.results = last.items[:n], last.results[:n]; n == 0 {
		*last = trailCall{}
	}
}

// answers reports whether the trail has run just what a request asks for.
func (t *trail) answers(request protocol.ExecuteRequest) bool {
	if request.Singles != nil || !protocol.SameSetting(request, t.first) {
		return false
	}
	rest := request.Items
	for _, call := range t.calls {
		if len(call.items) > len(rest) || !protocol.SameItems(call.items, rest[:len(call.items)]) {
			return false
		}
		rest = rest[len(call.items):]
	}
	return len(rest) == 0
}

// A kept branch waits for the step that asks for the same items.
type kept struct {
	trail
	took   time.Duration // by its calls
	sealed chan struct{} // closed once response and err are set
	// response has the version, which may be committed, and its root.
	response protocol.ExecuteResponse
	err      error
}

// Keep ends the branch, less its last so many items, and has it sealed meanwhile. A step that would run just
// those items takes it instead. So the pass that settles a proposer's bundles is also their execution.
//
// It keeps nothing that took most of a voter's patience. Voters need as long, and have that time only
// if the proposer too runs the items again.
func (b *Branch) Keep(rewind int, patience time.Duration) {
	if b.trail.lost != nil || !b.owned {
		return
	}
	s, k := b.session, &kept{trail: b.trail, sealed: make(chan struct{})}
	k.rewind(rewind)
	items := 0
	for _, call := range k.calls {
		items, k.took = items+len(call.items), k.took+call.took
	}
	if items == 0 || k.took > min(patience, leastPatience)*2/3 {
		return
	}
	// The branch's versions were made with a budget, and will be forgotten. This one has none.
	request := k.first
	request.Parent, request.Rewind, request.Seal, request.Release = b.version, rewind, true, []protocol.Version{b.version}
	b.owned = false
	go func() {
		defer close(k.sealed)
		stack.Grow()
		k.response, k.err = s.execute(s.ctx, request)
	}()
	s.replica.mu.Lock()
	defer s.replica.mu.Unlock()
	s.forget(s.kept)
	s.kept = k
}

// forget releases the version of a kept branch, which may be nil, once that is made. It does not wait.
func (s *session) forget(k *kept) {
	if k == nil {
		return
	}
	go func() {
		if <-k.sealed; k.err == nil {
			s.releaseLater(k.response.Version)
		}
	}()
}

// executeUnlessKept is execute for a step. It takes the lock itself.
func (s *session) executeUnlessKept(ctx context.Context, request protocol.ExecuteRequest) (protocol.ExecuteResponse, error) {
	var k *kept
	s.replica.mu.Lock()
	if s.kept != nil && s.kept.first.Parent == request.Parent {
		k, s.kept = s.kept, nil
		s.replica.pace.note(k.took, 0) // As a voter, this node will need that time too.
	}
	s.replica.mu.Unlock()
	if k == nil || !request.Seal || !k.answers(request) {
		s.forget(k)
		began := time.Now()
		response, err := s.execute(ctx, request)
		if err == nil {
			s.replica.noteCall(request, time.Since(began))
		}
		return response, err
	}
	s.replica.noteCall(request, k.took)
	results := make([]protocol.Result, 0, len(request.Items))
	for _, call := range k.calls {
		results = append(results, call.results...)
	}
	select {
	case <-k.sealed:
		response := protocol.ExecuteResponse{Version: k.response.Version, Root: k.response.Root, Results: results}
		if s.replica.onFalseReuse != nil && k.err == nil {
			s.computeAgain(ctx, request, response)
		}
		return response, k.err
	case <-ctx.Done():
		s.forget(k)
		return protocol.ExecuteResponse{}, ctx.Err()
	}
}

// computeAgain checks a response that was reused. It covers the resolver's reuse too, since that is in the kept branch.
func (s *session) computeAgain(ctx context.Context, request protocol.ExecuteRequest, reused protocol.ExecuteResponse) {
	fresh, err := s.execute(ctx, request)
	if err != nil {
		return
	}
	s.releaseLater(fresh.Version)
	if fresh.Root != reused.Root || !bytes.Equal(fingerprintsOf(fresh), fingerprintsOf(reused)) {
		s.replica.onFalseReuse(fmt.Errorf("%s has reused %v at height %d, and computes %v", s.replica.Name, reused.Results, request.Height, fresh.Results))
	}
}
