package replica

import (
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

const (
	// splitAfter is how long a split must last to be shown. It is several times what honest reports take.
	splitAfter = 5 * time.Second
	// splitKept is how long a split is still shown once its step is gone, as legs are when a
	// height commits without them. Under quarantine the bundles are then tried again.
	splitKept = 30 * time.Second
)

// A split is a disagreement that validators who have not reported could still decide: the reports
// on a step differ, and no result has a quorum. If those validators are down it lasts as long as a
// dispute does. But a liar looks the same beside an outage, so no vote depends on it.
type split struct {
	// Since that time there has always been such a step, and nothing has settled on the head.
	// Rounds replace their steps, so it need not have been the same one.
	since time.Time
	head  protocol.Version

	shown bool
	input format.Hash // of the step for which it is shown
	until time.Time   // unless that step is seen again
}

// watchSplit needs the lock held.
func (r *Replica) watchSplit() {
	now, p := time.Now(), &r.split
	switch input, found := r.splitStep(); {
	case !found:
		p.head = 0
	case p.head != r.session.head.version:
		// Beside a liar a busy application always has such a step, but its work settles.
		p.since, p.head = now, r.session.head.version
	case now.Sub(p.since) >= splitAfter:
		p.input, p.until = input, now.Add(splitKept)
	}
	p.shown = now.Before(p.until) && r.tally().Split(p.input)
}

// splitStep returns the input of the copy's first unsettled step on which the reports are split.
// Validators that are well and have not reported may never have been shown it, since a faulty
// proposer can tell only a few. So their silence counts only if the step is known to be public.
func (r *Replica) splitStep() (input format.Hash, found bool) {
	if r.session == nil {
		return format.Hash{}, false
	}
	for _, own := range r.session.reports() {
		if !r.tally().Split(own.Input) {
			continue
		}
		st := last(nil, r.session.head.path(own.Input))
		if st.public || r.tally().NeedsAbsentees(own.Input, st.task.height, r.isUp) {
			return own.Input, true
		}
	}
	return format.Hash{}, false
}

// Offer says that this node proposes tasks on the base, and so has shown them to every validator.
func (r *Replica) Offer(b Base, tasks []*Task) {
	r.mu.Lock()
	defer r.mu.Unlock()
	steps, _ := r.steps(b, tasks)
	for _, st := range steps {
		st.public = true
	}
}

// Split reports whether the validators have long been split on a result. Only operators
// are told, and proposers under quarantine.
func (r *Replica) Split() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.split.shown
}
