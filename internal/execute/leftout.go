package execute

import (
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/execute/replica"
	"tidewater.example/megablock/internal/rules/bundle"
)

// LeftOut returns since when the oldest work has waited that the megablock accepted at a height should have
// taken and has not, or the zero time. That is a batch, or all the work of an application. Calls must not overlap.
func (x *Executor) LeftOut(height format.Height) time.Time {
	above := x.newestUpTo(height + 1)
	if above == nil || above.height != height+1 || above.below == nil {
		return time.Time{}
	}
	// This node has cut all that it could. A lane's owner can have more cleared just afterwards.
	var since time.Time
	overdue := x.overdueAt(height, above.before.Time, x.config.Clocks.Seconded(), 1)
	if !x.acceptedOwn.Load() {
		since = x.lanes.LeftOut(x.withOverdue(overdue, above.batchesBelow()))
	}
	neglected := above.neglected(overdue.time())
	before := x.neglectedSince
	x.neglectedSince = map[format.Part]time.Time{}
	for part := range neglected.All() {
		began, goesOn := before[part]
		if !goesOn {
			began = time.Now()
		}
		if x.neglectedSince[part] = began; since.IsZero() || began.Before(since) {
			since = began
		}
	}
	return since
}

// neglected returns the applications in which the megablock below has settled no segment although a quorum has
// run one, or no leg although a bundle waits that this node could run.
func (h *openHeight) neglected(lateAt int64) (apps bundle.Set) {
	var ready, legless bundle.Set
	left, bases := h.below.settlement.Left(), h.bases()
	for part, a := range h.apps {
		switch queue, sub := left.Queues[part], h.before.App(format.Part(part)); {
		case len(queue) > 0:
			if sub.Segments == 0 && len(a.AwaitAgreed(ended, bases[part], replica.SegmentTasks(queue[:1]))) > 0 {
				apps = apps.With(a.Part)
			}
		case a.Progress().Running && !a.Trails():
			if ready = ready.With(a.Part); sub.Legs == 0 && left.Waiting.Touching(a.Part) > 0 {
				legless = legless.With(a.Part)
			}
		}
	}
	for b := range left.Waiting.All() {
		if legless.Within(apps) {
			break
		}
		if b.Apps.Within(ready) && !b.IsLate(lateAt) && !slices.Contains(h.before.Overruns, b.Position) {
			apps |= b.Apps & legless
		}
	}
	return apps
}
