package replica

import (
	"context"
	"fmt"

	"tidewater.example/megablock/format"
)

// maxDrains is how often a halt has its backlog tried. One that crashes the program would otherwise hold the node for good.
// A next program with the same rules can run it, and one with other rules refuses it. So the halt fails: see [Replica.Undrained].
const maxDrains = 5

// drain has an application that cannot undo work run all that stays queued after the halt height.
// Other copies may have run any of it before the upgrade, and keep those results. So all must run it by the
// same rules. Any other application runs it after the upgrade, having saved nothing that is unsettled.
func (d *driver) drain() error {
	s := d.session
	if d.SinglesOnly && d.info.RulesFrom <= d.haltHeight {
		// The node's own backlog will not do, since its history may have passed the halt height.
		tasks, err := d.node.Queued(d.haltHeight, d.Part)
		if err != nil {
			return fmt.Errorf("read the backlog of the halt height: %w", err)
		}
		if len(tasks) > 0 {
			d.log.Info("the halt waits for the application to run what is ordered and not settled", "segments", len(tasks))
		}
		d.mu.Lock()
		end := last(s.head, s.need(tasks))
		d.mu.Unlock()
		select {
		case <-end.done:
		case <-end.ctx.Done():
			d.mu.Lock()
			defer d.mu.Unlock()
			if d.failedDrains++; d.failedDrains == maxDrains {
				d.log.Warn("the halt leaves that work to the next program, since this one keeps failing on it")
			}
			d.changed.Fire()
			return end.ctx.Err()
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	s.drained, d.failedDrains, d.phase = true, 0, halted
	d.changed.Fire()
	return nil
}

// AwaitHalt waits until the copy has done all that it must before its node stops at a height. It has committed
// that, and if it is the halt height, the backlog is drained. A dissenting copy runs no backlog.
func (r *Replica) AwaitHalt(ctx context.Context, height format.Height) error {
	if !r.changed.Await(ctx, &r.mu, func() bool {
		mustDrain := r.SinglesOnly && height == r.haltHeight && r.committed == height && r.dissent == 0 && r.failedDrains < maxDrains
		return r.committed >= height && (!mustDrain || r.session != nil && r.session.drained)
	}) {
		return ctx.Err()
	}
	return nil
}

// Undrained reports whether [Replica.AwaitHalt] has given up on the backlog.
func (r *Replica) Undrained() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failedDrains >= maxDrains
}
