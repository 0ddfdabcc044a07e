package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// checkpointPatience is how long a replay waits for the node's next height before it makes a checkpoint of what it has.
const checkpointPatience = 2 * time.Second

// run runs the next height's sub-block, which has usually been run already,
// and makes it the head if it comes out as decided.
func (d *driver) run() error {
	s := d.session
	height := s.height + 1
	steps, want, err := d.runNext(s.ctx, s)
	if errors.Is(err, errDiffers) {
		if d.hasOtherRules(s, height) {
			return errOtherRules
		}
		if err := d.dissentOverResult(height); err != nil {
			return err
		}
		d.raise(s, dissentMessage, height, steps, want.Root)
		d.phase = diverged
		return nil
	}
	if err != nil {
		return err
	}
	return d.advance(last(s.head, steps), height)
}

// runNext runs the next height's sub-block on the head, and returns its steps and what was decided.
// If they agree it puts the results in history, and otherwise it fails with [errDiffers].
func (d *driver) runNext(ctx context.Context, s *session) ([]*step, format.SubBlock, error) {
	tasks, want, err := d.node.Decided(s.height+1, d.Part)
	if err != nil {
		return nil, want, err
	}
	d.mu.Lock()
	steps := s.need(tasks)
	d.mu.Unlock()

	outputs := make([]Output, len(steps))
	for i, st := range steps {
		select {
		case <-st.done:
			outputs[i] = st.Output
		case <-st.ctx.Done():
			return nil, want, errors.New("a decided step was dropped")
		case <-ctx.Done():
			return nil, want, ctx.Err()
		}
	}
	if want.IsUnnamed() {
		want.Root = s.head.Root
	}
	if got, asClaimed := Summarize(s.head.Root, tasks, outputs); got != want || !asClaimed {
		return steps, want, errDiffers
	}
	return steps, want, d.answer(s.height+1, outputs)
}

var errDiffers = errors.New("the copy differs from the committed result")

// A replaying is the heights above the head that have been run without their roots. The zero value is none.
type replaying struct {
	height, checkpoint format.Height
	items              int
	version            protocol.Version // after height
	want               format.SubBlock  // what was decided there
}

// replay runs one more height on the way to a checkpoint. If that cannot be had, the checkpoint comes early.
func (d *driver) replay(checkpoint format.Height) error {
	s, r := d.session, &d.replaying
	if r.height == 0 {
		*r = replaying{height: s.height, checkpoint: checkpoint, version: s.head.version}
	}
	soon, cancel := context.WithTimeout(s.ctx, checkpointPatience)
	defer cancel()
	var tasks []*Task
	var want format.SubBlock
	err := d.node.Await(soon, r.height+1)
	if err == nil {
		tasks, want, err = d.node.Decided(r.height+1, d.Part)
	}
	if err != nil && (r.height == s.height || s.ctx.Err() != nil) {
		return err
	}
	if err != nil {
		// The node may be stranded here, and cannot halt until this is committed. Or history
		// has a hole here, which only a committed state can step over.
		r.checkpoint = r.height
		return nil //nolint:nilerr // See above.
	}

	outputs := make([]Output, len(tasks))
	for i, t := range tasks {
		request := t.request(r.version, s.flat)
		if r.version != s.head.version {
			request.Release = []protocol.Version{r.version}
		}
		response, err := s.execute(s.ctx, request)
		if err != nil {
			return err
		}
		r.version, r.items, outputs[i] = response.Version, r.items+t.Size(), t.output(response, nil)
	}
	r.height, r.want = r.height+1, want
	if got, asClaimed := Summarize(format.Hash{}, tasks, outputs); got.Results != want.Results || !asClaimed {
		return d.replayDiffers(r.height)
	}
	return d.answer(r.height, outputs)
}

// seal ends a replay, and makes its last height the head if that has the decided root.
func (d *driver) seal() error {
	s, r := d.session, d.replaying
	d.replaying = replaying{}
	root, err := d.process.Seal(s.ctx, r.version)
	if err != nil {
		return fmt.Errorf("seal: %w", err)
	}
	if root != r.want.Root && !r.want.IsUnnamed() {
		return d.replayDiffers(r.height)
	}
	if r.version == s.head.version {
		return d.advance(s.head, r.height) // A new head would drop the backlog's steps.
	}
	return d.advance(s.given(r.version, root), r.height)
}

// replayDiffers notes that a replay from the head has gone wrong at a height, or unseen below it.
// It commits nothing and begins a dissent, under which those heights run again one by one.
func (d *driver) replayDiffers(height format.Height) error {
	s := d.session
	d.replaying = replaying{}
	if d.hasOtherRules(s, s.height+1) {
		return errOtherRules
	}
	d.log.Warn("a replay differs from the committed result; the node does not vote while it runs those heights again", "from", s.height+1, "to", height)
	return d.dissentOverResult(height)
}

// answer puts a sub-block's results in history, which releases its receipts.
func (d *driver) answer(height format.Height, outputs []Output) error {
	if err := d.history.AddResults(height, d.Part, resultsOf(outputs)); err != nil {
		return fatalError{err}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.answered = height
	d.changed.Fire()
	return nil
}

// advance makes head the session's head, as the state after a height. The process has yet to commit it.
func (d *driver) advance(head *step, height format.Height) error {
	s := d.session
	if err := d.endDissent(s.height, height); err != nil {
		return err
	}
	d.offered, d.heads = false, append(d.heads, commitCall{height: height, version: head.version})
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.history.Book().Quarantine() {
		d.watchAlarm()
		d.keepLeftOut(s, head, height)
	}
	s.advance(head, height)
	d.runBacklog()
	d.changed.Fire()
	return nil
}
