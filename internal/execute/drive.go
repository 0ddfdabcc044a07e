package execute

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/protocol"
	"tidewater.example/megablock/internal/wait"
)

const (
	// reconnectEvery paces the attempts to reach an application that is away.
	reconnectEvery = 100 * time.Millisecond
	// checkEvery is how often an idle driver looks whether its process restarted.
	checkEvery = 250 * time.Millisecond

	// restoreLag is how far behind a driver must be to ask about a snapshot.
	restoreLag = 8
	// A driver that is far behind the network hashes only at checkpoints. The
	// heights between cannot be queried, so it stops short of those that reads reach.
	// A checkpoint comes after so many heights or items at the latest. Until then
	// the application holds all their writes.
	checkpointHeights = 64
	checkpointItems   = 1 << 20
)

// quietStart is how long after the node's start an absent application is no news.
const quietStart = 5 * time.Second

// A fatalError is a fault of the node's own disk, which no application's
// restart can mend.
type fatalError struct{ error }

func (e fatalError) Unwrap() error { return e.error }

var errRestarted = errors.New("the process has restarted")

// drive keeps this node's copy of the application at the committed state,
// through any number of its crashes. Only the node's own faults end it.
func (a *application) drive(ctx context.Context) error {
	var last string
	for began := time.Now(); ; {
		err := a.runSession(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if damaged, ok := errors.AsType[*DamagedError](err); ok {
			if failure := a.x.source.Mend(ctx, damaged.Height); failure != nil && ctx.Err() == nil {
				return fmt.Errorf("%w, and cannot be fetched again: %w", err, failure)
			}
		}
		if errors.As(err, new(fatalError)) {
			return err
		}
		starting := errors.Is(err, protocol.ErrUnavailable) && time.Since(began) < quietStart
		if err != nil && !starting && err.Error() != last {
			last = err.Error()
			a.log.Warn("application is away", "error", err)
		}
		wait.Sleep(ctx, reconnectEvery)
	}
}

// runSession follows the chain with the process as it is now. It returns nil if
// a snapshot has replaced the process's state.
func (a *application) runSession(ctx context.Context) error {
	info, err := a.process.Info(ctx)
	if err != nil {
		return fmt.Errorf("info: %w", err)
	}
	if !info.Bundles && !a.SinglesOnly {
		return errors.New("it cannot undo work, and the genesis does not mark it singles_only")
	}
	a.mu.Lock()
	a.committed = info.Height
	a.changed.Fire()
	a.mu.Unlock()
	if err := a.x.Await(ctx, info.Height); err != nil {
		return err
	}
	if info.Height < a.x.Height() {
		if restored, err := a.restore(ctx, info.Height, info.RulesFrom); restored || err != nil {
			return err
		}
	}
	if info.LacksRules() {
		return fmt.Errorf("it is at height %d, and its program has the rules from height %d on", info.Height, info.RulesFrom)
	}
	if err := a.checkStart(ctx, info); err != nil {
		return err
	}
	// History may be an older copy than the process's store, and lack its results.
	if err := a.x.history.Skip(a.part, info.Height); err != nil {
		return fatalError{err}
	}

	s := newSession(ctx, a, info)
	a.open(s, info)
	a.log.Info("application is running", "release", info.Release, "height", info.Height)
	s.fail(a.follow(s))
	a.open(nil, protocol.Info{})
	if err := context.Cause(s.ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// restore lets the source replace the process's state at height by a snapshot.
//
// A snapshot would end a dissent without showing that the application is mended.
// So a dissenting copy must run the height that it got wrong again, unless it
// cannot get there, or its operator has deleted its data.
func (a *application) restore(ctx context.Context, height, rulesFrom format.Height) (restored bool, err error) {
	if height > 0 && height < a.dissenting() && height+1 >= rulesFrom {
		// What is only damaged will be fetched again.
		if _, err := a.x.decided.get(height + 1); err == nil || errors.As(err, new(*DamagedError)) {
			return false, err
		}
	}
	return a.x.source.RestoreApplication(ctx, a.part, a.process, height)
}

// checkStart fails unless the process starts from a committed state.
func (a *application) checkStart(ctx context.Context, info protocol.Info) error {
	if info.Height == 0 {
		return nil // the first manifest will tell
	}
	record, err := a.x.history.Record(info.Height)
	if err != nil {
		return fmt.Errorf("check its state at height %d: %w", info.Height, err)
	}
	want := record.Manifest.Apps[a.part].Root
	if info.Root == want {
		if a.dissenting() <= info.Height {
			a.setDissent(0)
		}
		return nil
	}
	a.setDissent(info.Height)
	a.log.Error("ALARM: the application's stored state is not the committed one; stop it and delete its data, and it will be restored",
		"height", info.Height, "root", info.Root, "committed", want)
	return a.awaitRestart(ctx, info.Version)
}

// follow gives the process one decided height after another. Only this
// goroutine moves the session's head, so it may read it without the lock.
func (a *application) follow(s *session) error {
	// careful is how far to hash every height, after a replay has gone wrong.
	careful := a.dissenting()
	for s.height < a.x.haltHeight {
		if err := a.awaitHeight(s, s.height+1); err != nil {
			return err
		}
		if a.x.Height() > s.height+restoreLag {
			if restored, err := a.restore(s.ctx, s.height, s.rulesFrom); restored || err != nil {
				return err
			}
		}
		var err error
		newest, whole := a.x.source.Newest(), a.x.genesis.ReadHeights()
		if newest > s.height+whole+1 && s.height >= careful && !a.SinglesOnly && !a.x.archive {
			last := min(s.height+checkpointHeights, newest-whole-1, a.x.haltHeight)
			if err = a.replay(s, last); errors.Is(err, errDiffers) {
				careful, err = last, nil
			}
		} else {
			err = a.apply(s)
		}
		if err != nil {
			return err
		}
	}
	return a.awaitRestart(s.ctx, s.head.version)
}

// awaitHeight waits until the node has applied a height. Meanwhile it watches
// the process, whose restart may be all that a disputed height waits for.
func (a *application) awaitHeight(s *session, height format.Height) error {
	for {
		ctx, cancel := context.WithTimeout(s.ctx, max(checkEvery, 2*a.x.genesis.BlockInterval.Duration))
		err := a.x.Await(ctx, height)
		cancel()
		if err == nil || s.ctx.Err() != nil {
			return err
		}
		if err := a.checkSame(s.ctx, s.head.version); err != nil {
			return err
		}
	}
}

// checkSame fails unless the process still has version as its committed state.
func (a *application) checkSame(ctx context.Context, version protocol.Version) error {
	info, err := a.process.Info(ctx)
	if err != nil {
		return fmt.Errorf("info: %w", err)
	}
	if info.Version != version {
		return errRestarted
	}
	return nil
}

func (a *application) awaitRestart(ctx context.Context, version protocol.Version) error {
	for wait.Sleep(ctx, checkEvery) {
		if err := a.checkSame(ctx, version); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// apply runs the next height's sub-block, which has usually been run already,
// and commits it if it comes out as decided.
func (a *application) apply(s *session) error {
	block, err := a.x.decided.get(s.height + 1)
	if err != nil {
		return err
	}
	tasks, want := block.tasks[a.part], block.manifest.Apps[a.part]
	a.mu.Lock()
	steps := s.chain(s.head, tasks)
	a.mu.Unlock()

	head, products := s.head, make([]product, len(steps))
	for i, st := range steps {
		select {
		case <-st.done:
			head, products[i] = st, st.product
		case <-st.ctx.Done():
			return errors.New("a decided step was dropped")
		}
	}
	if got, truthful := summarize(s.head.Root, tasks, products); got != want || !truthful {
		a.setDissent(block.manifest.Height)
		a.raise(s, block.manifest.Height, steps, want.Root)
		return a.awaitRestart(s.ctx, s.head.version)
	}
	if err := a.answer(block.manifest.Height, products); err != nil {
		return err
	}
	return a.commit(s, head, block.manifest.Height)
}

var errDiffers = errors.New("the replay differs from the committed result")

// replay runs the heights up to a checkpoint no later than last, and hashes only that.
func (a *application) replay(s *session, last format.Height) error {
	version, height := s.head.version, s.height
	var want format.SubBlock
	for items := 0; height < last && items < checkpointItems; {
		height++
		if err := a.x.Await(s.ctx, height); err != nil {
			return err
		}
		block, err := a.x.decided.get(height)
		if err != nil {
			return err
		}
		tasks := block.tasks[a.part]
		products := make([]product, len(tasks))
		for i, t := range tasks {
			request := t.request(version)
			if version != s.head.version {
				request.Release = []protocol.Version{version}
			}
			response, err := s.execute(s.ctx, request)
			if err != nil {
				return err
			}
			version, products[i] = response.Version, t.product(response)
			items += t.size()
		}
		want = block.manifest.Apps[a.part]
		if got, truthful := summarize(format.Hash{}, tasks, products); got.Results != want.Results || !truthful {
			return errDiffers
		}
		if err := a.answer(height, products); err != nil {
			return err
		}
	}
	root, err := a.process.Seal(s.ctx, version)
	if err != nil {
		return fmt.Errorf("seal: %w", err)
	}
	if root != want.Root {
		return errDiffers
	}
	return a.commit(s, s.given(version, root), height)
}

// answer puts a sub-block's results in history, which releases its receipts.
func (a *application) answer(height format.Height, products []product) error {
	if err := a.x.history.AddResults(height, a.part, resultsOf(products)); err != nil {
		return fatalError{err}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.answered = height
	a.changed.Fire()
	return nil
}

// commit makes head the process's state at height.
func (a *application) commit(s *session, head *step, height format.Height) error {
	if dissent := a.dissenting(); dissent != 0 && dissent <= height {
		a.setDissent(0)
	}
	a.mu.Lock()
	s.advance(head, height)
	a.runBacklog()
	a.changed.Fire()
	a.mu.Unlock()

	// An application never runs a height again once that is durable in it. If
	// every validator lost the results in a blackout, the receipts would be gone.
	if err := a.x.history.Sync(); err != nil {
		return fatalError{err}
	}
	durable, err := a.process.Commit(s.ctx, head.version, height)
	if err != nil {
		return fmt.Errorf("commit: %w", err)
	}
	near := a.x.isNear(height)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.committed, a.durable = height, min(durable, height)
	a.caughtUp = a.caughtUp || near
	a.changed.Fire()
	return nil
}

// Relaying lets a validator whose own copy is late send receipts all the same.
const (
	relayAfter   = 100 * time.Millisecond
	relayTimeout = 5 * time.Second
)

// relay fetches a sub-block's results from a peer, unless this node's copy
// produces them soon.
func (a *application) relay(ctx context.Context, m *format.Manifest) error {
	soon, cancel := context.WithTimeout(ctx, relayAfter)
	defer cancel()
	if a.changed.Await(soon, &a.mu, func() bool { return a.answered >= m.Height }) {
		return nil
	}
	ctx, cancel = context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	results, err := a.x.source.Results(ctx, m, a.part)
	if err != nil {
		a.log.Debug("no peer supplied results", "height", m.Height, "error", err)
		return nil
	}
	a.x.metrics.relayed.WithLabelValues(a.Name).Inc()
	return a.x.history.AddResults(m.Height, a.part, results)
}
