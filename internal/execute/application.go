package execute

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/protocol"
	"tidewater.example/megablock/internal/report"
	"tidewater.example/megablock/internal/wait"
)

// keptPrints bounds the steps whose fingerprints are kept for peers that differ.
const keptPrints = 128

// An application is what this node knows of one application: what its own copy
// has computed, and what other validators report.
type application struct {
	genesis.Application
	part    format.Part
	process protocol.Application
	x       *Executor
	log     *slog.Logger

	mu      sync.Mutex
	changed wait.Change
	session *session // nil while the process is away

	// committed is the newest height that the process has been given, and durable
	// the newest that it would come back with.
	committed, durable format.Height
	// caughtUp says that this session has been near the node's own height.
	caughtUp bool
	// answered is the newest height whose results this node's copy has produced.
	answered format.Height
	// backlog is the application's queue after backlogAt.
	backlog   []*task
	backlogAt format.Height

	tally  *report.Tally
	epoch  uint64
	unsent []report.Report
	prints []printed

	lateness lateness

	// dissent is the committed height that this node's copy got wrong, or zero.
	dissent format.Height
	alarm   *Alarm
}

type printed struct {
	input  format.Hash
	prints []byte
}

// open makes s the current session, or with nil ends it. Either way what this
// node reported before is withdrawn.
func (a *application) open(s *session, info protocol.Info) {
	caughtUp := s != nil && a.x.isNear(info.Height)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.caughtUp = caughtUp
	if a.session = s; s != nil {
		a.committed, a.durable = info.Height, info.Durable
		a.runBacklog()
	}
	if a.dissent == 0 {
		a.alarm = nil
	}
	a.epoch, a.unsent = rand.Uint64(), nil
	a.changed.Fire()
}

// setBacklog says what stays queued after height.
func (a *application) setBacklog(height format.Height, backlog []*task) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.backlog, a.backlogAt = backlog, height
	a.runBacklog()
}

// runBacklog sees that the queue runs in the background. The lock is held.
func (a *application) runBacklog() {
	if s := a.session; s != nil && s.height == a.backlogAt {
		s.keep(s.chain(s.head, a.backlog))
	}
}

// ran announces a finished step. The lock is held.
func (a *application) ran(st *step, prints []byte) {
	if a.prints = append(a.prints, printed{st.input, prints}); len(a.prints) > keptPrints {
		a.prints = a.prints[1:]
	}
	if len(a.unsent) < report.MaxReports {
		a.unsent = append(a.unsent, report.Report{Input: st.input, Result: st.Result})
	}
	a.lateness.ran(st.task, a.x.genesis.Window)
	a.x.metrics.step.WithLabelValues(a.Name).Observe(st.took.Seconds())
	a.x.reportable.Ring()
	a.changed.Fire()
}

// A base is the state that an open height's megablock starts from.
type base struct {
	open *openHeight
	root format.Hash
}

// at returns the step that leads to the base, which may still be running. It
// returns nil if this node's copy is not there, nor one height below. The lock is held.
func (a *application) at(b base) *step {
	s, h := a.session, b.open
	// An application that cannot undo work must run nothing on a guess.
	if s == nil || a.dissent != 0 || h.tentative.Load() && (a.SinglesOnly || h.ctx.Err() != nil) {
		return nil
	}
	st := s.head
	if s.height+2 == h.height && h.below != nil {
		st = last(st, s.chain(st, h.below.tasks[a.part]))
	} else if s.height+1 != h.height {
		return nil
	}
	if st.finished() && st.Root != b.root {
		return nil
	}
	return st
}

// steps returns the steps that run tasks on the base, and starts those that are
// new. It reports false if this node's copy is not at the base. The lock is held.
func (a *application) steps(b base, tasks []*task) ([]*step, bool) {
	if from := a.at(b); from != nil {
		return a.session.chain(from, tasks), true
	}
	return nil, false
}

// start has tasks run on the base as soon as this node's copy is there.
func (a *application) start(ctx context.Context, b base, tasks []*task) {
	a.changed.Await(ctx, &a.mu, func() bool {
		_, started := a.steps(b, tasks)
		return started
	})
}

// await returns the products of tasks run on the base, or of as many as are
// known when ctx ends. Each is this node's own, or while that is late, the one
// that more than two thirds of the power report.
func (a *application) await(ctx context.Context, b base, tasks []*task) (products []product) {
	a.changed.Await(ctx, &a.mu, func() bool {
		steps, _ := a.steps(b, tasks)
		products = a.known(b, tasks, steps)
		return len(products) == len(tasks)
	})
	return products
}

// awaitRun is like await, but only counts the tasks, and does not wait for this
// node's copy to seal the last.
func (a *application) awaitRun(ctx context.Context, b base, tasks []*task) (n int) {
	a.changed.Await(ctx, &a.mu, func() bool {
		steps, _ := a.steps(b, tasks)
		if n = len(steps); n == 0 || steps[n-1].version == 0 {
			n = len(a.known(b, tasks, steps))
		}
		return n == len(tasks)
	})
	return n
}

// known returns the products of the finished steps, and then those that a quorum
// reports. The lock is held.
func (a *application) known(b base, tasks []*task, steps []*step) (products []product) {
	for _, st := range steps {
		if !st.finished() {
			break
		}
		products = append(products, st.product)
	}
	return a.appendAgreed(products, b, tasks)
}

// appendAgreed extends the products of the first tasks with those that a quorum
// reports for the next. The lock is held.
func (a *application) appendAgreed(products []product, b base, tasks []*task) []product {
	root := b.root
	if len(products) > 0 {
		root = products[len(products)-1].Root
	}
	for _, t := range tasks[len(products):] {
		result, ok := a.tally.Agreed(t.input(root))
		if !ok {
			break
		}
		products, root = append(products, product{Result: result}), result.Root
	}
	return products
}

// awaitAgreed is like await, but takes only what a quorum reports. With a ctx that
// has ended it returns what is known now.
func (a *application) awaitAgreed(ctx context.Context, b base, tasks []*task) (products []product) {
	a.changed.Await(ctx, &a.mu, func() bool {
		a.steps(b, tasks) // This node's report may be one that the quorum needs.
		products = a.appendAgreed(nil, b, tasks)
		return len(products) == len(tasks)
	})
	return products
}

// ripe returns how many tasks of a backlog other validators can be expected to
// confirm within patience: those that a quorum has reported, and the quick ones
// behind them.
func (a *application) ripe(b base, backlog []*task, patience time.Duration) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	n := len(a.appendAgreed(nil, b, backlog))
	if steps, ok := a.steps(b, backlog); ok && n > 0 {
		for _, st := range steps[n:] {
			if patience -= st.took; !st.finished() || patience < 0 {
				break
			}
			n++
		}
	}
	return n
}

// version returns this node's own version after tasks are run on the base, with
// the session that it belongs to. The session is nil if ctx ends first.
func (a *application) version(ctx context.Context, b base, tasks []*task) (s *session, version protocol.Version) {
	a.changed.Await(ctx, &a.mu, func() bool {
		if from := a.at(b); from != nil {
			if st := last(from, a.session.chain(from, tasks)); st.version != 0 {
				s, version = a.session, st.version
			}
		}
		return s != nil
	})
	return s, version
}

// genesisRoot returns the root of this node's copy, if that is at genesis.
func (a *application) genesisRoot() (format.Hash, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if s := a.session; s != nil && s.height == 0 {
		return s.head.Root, true
	}
	return format.Hash{}, false
}

func (a *application) disputed() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.tally.Disputed()) > 0
}
