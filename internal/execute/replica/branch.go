package replica

import (
	"context"
	"time"

	"tidewater.example/megablock/internal/app/protocol"
)

const (
	// lateReplyWait is how long after its budget a dry run's reply is still listened for.
	lateReplyWait = 10 * time.Second
	// maxTracedCalls bounds the calls of dry runs in one application, late ones included,
	// since each may hold a large part of a reply.
	maxTracedCalls = 16
)

// A Branch is a line of versions outside the session's tree: a proposer tries bundles out on it.
// Neither it nor its forks are safe for concurrent use.
type Branch struct {
	session *session
	version protocol.Version
	owned   bool  // the version is the branch's own, and not the one it grew from
	stalled *bool // shared with its forks
	trail   trail
}

// Branch returns a branch from the copy's own state after tasks are run on the base, or
// nil if ctx ends first.
func (r *Replica) Branch(ctx context.Context, b Base, tasks []*Task) (branch *Branch) {
	r.changed.Await(ctx, &r.mu, func() bool {
		from := r.at(b)
		if from == nil {
			return false
		}
		end := last(from, r.session.chain(from, tasks))
		if end.version == 0 {
			return false
		}
		branch = &Branch{session: r.session, version: end.version, stalled: new(bool)}
		return true
	})
	return branch
}

// Fork returns a new branch that grows from where b is now.
func (b *Branch) Fork() *Branch {
	return &Branch{session: b.session, version: b.version, stalled: b.stalled}
}

// Stalled reports whether a call on the branch, or on a fork of it, has ended before its
// first item. A nil branch has had no calls.
func (b *Branch) Stalled() bool { return b != nil && *b.stalled }

// Failure returns the error of the branch's last call that failed, or nil.
func (b *Branch) Failure() error {
	if b == nil {
		return nil
	}
	return b.trail.lost
}

// Execute runs a request at the end of the branch, and moves the end to the version that
// results. It sets the request's Parent and Release itself.
func (b *Branch) Execute(ctx context.Context, request protocol.ExecuteRequest) ([]protocol.Result, error) {
	request.Parent = b.version
	if b.owned {
		request.Release = []protocol.Version{b.version}
	}
	execute := b.session.execute
	if request.Trace {
		execute = b.session.executeToTheEnd
	}
	began := time.Now()
	response, err := execute(ctx, request)
	if len(response.Results) == 0 && len(request.Items) > 0 {
		*b.stalled = true
	}
	if err != nil {
		b.trail.lost = err
		return nil, err
	}
	b.trail.add(request, response.Results, time.Since(began))
	b.version = response.Version
	b.owned = true
	return response.Results, nil
}

// Release lets the application forget the branch, which must not be used again.
func (b *Branch) Release() {
	if b.owned {
		b.session.releaseLater(b.version)
	}
}

// executeToTheEnd is execute for a dry run, which anyone may ask for. If ctx ends first
// it returns, but leaves the call running and releases what that makes. Cancelling the
// call could lose a reply on its way, and with it the only name of a new version.
func (s *session) executeToTheEnd(ctx context.Context, request protocol.ExecuteRequest) (protocol.ExecuteResponse, error) {
	type reply struct {
		response protocol.ExecuteResponse
		err      error
	}
	select {
	case s.traced <- struct{}{}:
	case <-ctx.Done():
		return protocol.ExecuteResponse{}, ctx.Err()
	}
	replied := make(chan reply)
	go func() {
		call, cancel := context.WithTimeout(s.ctx, request.Budget+lateReplyWait)
		defer cancel()
		response, err := s.execute(call, request)
		<-s.traced
		select {
		case replied <- reply{response, err}:
		case <-ctx.Done():
			if err == nil {
				s.releaseLater(response.Version)
			}
		}
	}()
	select {
	case r := <-replied:
		return r.response, r.err
	case <-ctx.Done():
		return protocol.ExecuteResponse{}, ctx.Err()
	}
}
