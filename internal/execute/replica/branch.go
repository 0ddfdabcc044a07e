package replica

import (
	"context"

	"tidewater.example/megablock/internal/app/protocol"
)

// A Branch is a line of versions outside the session's tree, which nobody commits or
// reports: a proposer tries bundles out on it. It is not safe for concurrent use.
type Branch struct {
	session *session
	version protocol.Version
	owned   bool // the version is the branch's own, and not the one it grew from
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
		branch = &Branch{session: r.session, version: end.version}
		return true
	})
	return branch
}

// Fork returns a new branch that grows from where b is now.
func (b *Branch) Fork() *Branch { return &Branch{session: b.session, version: b.version} }

// Execute runs a request at the end of the branch, and moves the end to the version that
// results. It sets the request's Parent and Release itself.
func (b *Branch) Execute(ctx context.Context, request protocol.ExecuteRequest) ([]protocol.Result, error) {
	request.Parent = b.version
	if b.owned {
		request.Release = []protocol.Version{b.version}
	}
	response, err := b.session.execute(ctx, request)
	if err != nil {
		return nil, err
	}
	b.version = response.Version
	b.owned = true
	return response.Results, nil
}

// Release lets the application forget the branch, which must not be used again.
func (b *Branch) Release() {
	if !b.owned {
		return
	}
	s := b.session
	s.replica.mu.Lock()
	defer s.replica.mu.Unlock()
	s.release = append(s.release, b.version)
}
