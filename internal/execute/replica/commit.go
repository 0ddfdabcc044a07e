package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/stack"
)

// usageHeights is how often a driver asks for the size of a state that has a limit.
const usageHeights = 16

// A commitCall is a call that commits a head.
type commitCall struct {
	height  format.Height
	version protocol.Version
	// syncsTo, unless it is zero, is the height up to which the call first makes the results in history durable.
	syncsTo format.Height

	// These are set once the call has returned.
	durable format.Height
	took    time.Duration
	err     error

	// For a call in the background, open ends when it returns. Until then the head may go on to goesOnTo.
	open     context.Context
	goesOnTo format.Height
}

// nextCommit returns the call for the oldest head.
func (d *driver) nextCommit() *commitCall {
	call := d.heads[0]
	if d.heads = d.heads[1:]; call.height > d.synced {
		call.syncsTo = d.session.height
	}
	return &call
}

// make commits the head once that is safe. It reads nothing that the driver changes.
//
// An application never runs a height again once that is durable in it. If
// every validator lost the results in a blackout, the receipts would be gone.
func (d *driver) make(ctx context.Context, c *commitCall) {
	if c.syncsTo != 0 {
		if err := d.history.Sync(); err != nil {
			c.err = fatalError{err}
			return
		}
	}
	began := time.Now()
	c.durable, c.err = d.process.Commit(ctx, c.version, c.height)
	c.took = time.Since(began)
}

func (d *driver) commit() error {
	call := d.nextCommit()
	d.make(d.session.ctx, call)
	return d.noteCommit(call)
}

// beginCommit is commit without the wait.
func (d *driver) beginCommit(goesOnTo format.Height) error {
	open, end := context.WithCancel(context.Background())
	call, ctx := d.nextCommit(), d.session.ctx
	call.open, call.goesOnTo, d.committing = open, goesOnTo, call
	go func() {
		defer end()
		stack.Grow()
		d.make(ctx, call)
	}()
	return nil
}

// goOn moves the head over the next decided height, unless the commit ends first. It returns only fatal
// errors: the driver meets any other again when it runs that height, with the process at the height below.
func (d *driver) goOn() error {
	s, call := d.session, d.committing
	if call.open.Err() == nil && d.node.Await(call.open, s.height+1) == nil {
		if steps, _, err := d.runNext(call.open, s); err == nil {
			return d.advance(last(s.head, steps), s.height+1)
		} else if errors.As(err, new(fatalError)) {
			return err
		}
	}
	call.goesOnTo = s.height
	return nil
}

// endCommit waits for the commit that is under way.
func (d *driver) endCommit() error {
	call := d.committing
	<-call.open.Done()
	d.committing = nil
	return d.noteCommit(call)
}

// noteCommit takes in a call that has returned.
func (d *driver) noteCommit(call *commitCall) error {
	height, before := call.height, d.committed
	d.commits.note(d.history.Book(), call.took, height-before, d.node.Height()-height)
	if call.err != nil {
		return fmt.Errorf("commit: %w", call.err)
	}
	d.synced = max(d.synced, call.syncsTo)
	caughtUp := d.session.catchesUpAt(height)
	d.mu.Lock()
	d.committed, d.durable = height, min(call.durable, height)
	d.caughtUp = d.caughtUp || caughtUp
	d.changed.Fire()
	d.mu.Unlock()

	if every := d.history.Book().Heights(usageHeights); d.usage.Limit == 0 || before/every == height/every {
		return nil
	}
	return d.readUsage(d.session.ctx)
}

func (d *driver) readUsage(ctx context.Context) error {
	info, err := d.process.Info(ctx)
	if err != nil {
		return fmt.Errorf("info: %w", err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.usage = info.Usage
	return nil
}

// A commitPace tells whether a process is too slow to commit every height. Such a copy would never
// be at the node's height, where alone it can run legs. So its head goes on during each commit, and the
// heights between are skipped. They cannot be read, so no copy that is late for another reason does so.
type commitPace struct {
	// overdue is by how much commits have outlasted their block intervals, less what others have saved.
	// One commit adds an interval at most, or 125 ms if that is longer, so that a single pause counts for little.
	overdue time.Duration
	slow    bool
}

// note takes the time of a commit, how many heights it saved, and by how many the copy then trailed its node.
//
// The skipping begins only once the copy can answer for none of the heights that reads are promised to reach.
// A checkpoint's commit may outlast a height, and counts only if it leaves the replay little to gain.
func (p *commitPace) note(book *genesis.Book, took time.Duration, saved, lag format.Height) {
	if !p.slow {
		took /= time.Duration(max(saved/2, 1))
	}
	interval := book.Interval()
	most := time.Duration(book.MaxLag()) * interval
	p.overdue = min(max(p.overdue+min(took-interval, time.Duration(book.Heights(2))*interval/2), 0), most)
	p.slow = p.slow && p.overdue > 0 || p.overdue == most && lag > book.Genesis().PromisedHeights()
}
