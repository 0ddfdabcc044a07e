package replica

import "time"

// A copy is given leastPatience, and paceMargin times what it would need at its recent pace.
// The least is above a calm round's whole patience, so only a round with a large cut is affected.
const (
	leastPatience = 150 * time.Millisecond
	paceMargin    = 4
	// For recovery after a stall, a copy that is behind is catching up by itself, and not busy.
	recovery = 2 * time.Second
)

// A pace is how long a copy has lately taken for how many items. Each step makes
// those before it count an eighth less.
type pace struct {
	took  time.Duration
	items int
}

func (p *pace) note(took time.Duration, items int) {
	p.took += took - p.took/8
	p.items += items - p.items/8
}

// noteStep is note for a step that has finished, and reports whether it had stalled. A stall counts only for as long as it was
// waited for, or the next would be waited for longer, and so delay the other applications' users more.
func (p *pace) noteStep(took time.Duration, items int) (stalled bool) {
	most := leastPatience + paceMargin*p.of(items)
	if stalled = p.items > 0 && took > most; stalled {
		took = most
	}
	p.note(took, items)
	return stalled
}

// of returns how long so many items should take.
func (p *pace) of(items int) time.Duration {
	return p.took / time.Duration(max(p.items, 1)) * time.Duration(items)
}

// Patience returns how long to wait for this node's copy to run tasks before taking it for stalled,
// given the round's patience. That one grows with the whole cut, of which most applications have
// little, so each stall would cost more the more an earlier one had left waiting.
func (r *Replica) Patience(tasks []*Task, most time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pace.items == 0 {
		return most
	}
	return min(leastPatience+paceMargin*r.pace.of(itemsOf(tasks)), most)
}

// Expected returns how long a task should take at the copy's recent pace.
func (r *Replica) Expected(t *Task) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.pace.of(t.Size())
}

// IsInUse reports whether the copy has finished a step within the last second.
func (r *Replica) IsInUse() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.lastFinished) < time.Second
}

// Remaining has tasks run on the base, and returns how much longer they should take at the
// copy's recent pace. That is not known if the copy is not at the base, has run nothing yet, or may have stalled.
// One that is merely busy finishes a step about as often as they should take.
func (r *Replica) Remaining(b Base, tasks []*Task) (remaining time.Duration, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	steps, ok := r.steps(b, tasks)
	for _, st := range steps {
		switch {
		case st.finished():
		case st.began.IsZero():
			remaining += r.pace.of(st.task.Size())
		case time.Since(r.lastFinished) > 2*r.pace.of(st.task.Size()):
			return 0, false
		default:
			remaining += max(r.pace.of(st.task.Size())-time.Since(st.began), 0)
		}
	}
	return remaining, ok && r.pace.items > 0 && time.Since(r.lastStalled) > recovery
}

func itemsOf(tasks []*Task) (items int) {
	for _, t := range tasks {
		items += t.Size()
	}
	return items
}
