package replica

import (
	"cmp"
	"context"
	"errors"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
)

// A commitPace tells whether a process is too slow to commit every height. Such a copy would never
// be at the node's height, where alone it can run legs. So its head goes on during each commit, and the
// heights between are skipped. They cannot be read, so no copy that is late for another reason does so.
type commitPace struct {
	// overdue is by how much commits have outlasted their block intervals, less what others have saved.
	// One commit adds an interval at most, so that a single pause counts for little.
	overdue time.Duration
	slow    bool
}

// note takes the time of a commit, how many heights it saved, and by how many the copy then trailed its node.
//
// The skipping begins only once the copy can answer for none of the heights that reads are promised to reach.
// A checkpoint's commit may outlast a height, and counts only if it leaves the replay little to gain.
func (p *commitPace) note(g *genesis.Genesis, took time.Duration, saved, lag format.Height) {
	if !p.slow {
		took /= time.Duration(max(saved/2, 1))
	}
	interval := g.BlockInterval.Duration
	most := time.Duration(g.MaxLag()) * interval
	p.overdue = min(max(p.overdue+min(took-interval, interval), 0), most)
	p.slow = p.slow && p.overdue > 0 || p.overdue == most && lag > g.PromisedHeights()
}

// callCommit makes the call that commits the head. If that is slow, the head may have gone on when it returns.
func (r *Replica) callCommit(s *session) (durable format.Height, err error) {
	version, height := s.head.version, s.height
	var took time.Duration
	call := func() {
		began := time.Now()
		durable, err = r.process.Commit(s.ctx, version, height)
		took = time.Since(began)
	}
	// A copy that is much further behind than a replay leaves it may be better off with a snapshot.
	near := r.node.Height() <= height+2*r.genesis.ReadHeights()
	if s.commits.slow && near && !r.archive && !r.SinglesOnly && r.dissenting() == 0 {
		calling, end := context.WithCancel(context.Background())
		go func() {
			defer end()
			call()
		}()
		failure := r.goOn(calling, s)
		if failure != nil {
			s.fail(failure)
		}
		<-calling.Done()
		err = cmp.Or(failure, err)
	} else {
		call()
	}
	s.commits.note(r.genesis, took, height-r.committed, r.node.Height()-height)
	return durable, err
}

// goOn moves the head over decided heights until ctx ends. It stops at a landmark, which importers ask
// for, and before the versions that wait for a commit are many. It returns only fatal errors: the driver
// meets any other again when it applies that height, with the process at the height below.
func (r *Replica) goOn(ctx context.Context, s *session) error {
	end := min(s.height+r.genesis.ReadHeights(), r.haltHeight)
	if landmark := protocol.Landmark(end); landmark > s.height {
		end = landmark
	}
	for s.height < end && ctx.Err() == nil && r.node.Await(ctx, s.height+1) == nil {
		steps, _, err := r.runNext(ctx, s)
		if errors.As(err, new(fatalError)) {
			return err
		}
		if err != nil {
			return nil //nolint:nilerr // See above.
		}
		r.advance(s, last(s.head, steps), s.height+1)
	}
	return nil
}
