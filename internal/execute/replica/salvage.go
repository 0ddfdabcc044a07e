package replica

import (
	"slices"

	"tidewater.example/megablock/format"
)

// Validators vote on a height once they have run it, and their drivers put its results in history only after the decision.
// If the process dies or hangs everywhere in between, no driver does. The results are then still in the steps.

const (
	// maxRemains bounds the ended sessions whose steps are kept.
	maxRemains = 4
	// remainsHeights is for how many heights they are kept, which is far more than can be in flight.
	remainsHeights = 64
)

// remains are the steps of a session that has ended.
type remains struct {
	head    *step
	endedAt format.Height // the node's height
}

// keepRemains keeps the steps of a session that is ending, if it has finished any. The lock is held.
func (r *Replica) keepRemains(s *session) {
	if s != nil && slices.ContainsFunc(s.head.children, (*step).finished) {
		r.remains = append(r.remains, remains{s.head, r.backlogAt})
		r.remains = slices.Delete(r.remains, 0, max(len(r.remains)-maxRemains, 0))
	}
}

// dropRemains forgets the steps that no height after the given one can settle. The lock is held.
func (r *Replica) dropRemains(height format.Height) {
	r.remains = slices.DeleteFunc(r.remains, func(old remains) bool { return old.endedAt+remainsHeights < height })
}

// salvage returns the results of a decided sub-block if this node's copy has computed them, in whichever session.
func (r *Replica) salvage(m *format.Manifest) format.Results {
	record, err := r.history.Record(m.Height)
	if err != nil {
		return nil // Whoever needs the record reports that.
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var open []*step
	for _, old := range r.remains {
		open = append(open, old.head)
	}
	if r.session != nil {
		open = append(open, r.session.head)
	}
	for len(open) > 0 {
		st := open[0]
		if outputs := st.settling(record.Settled[r.Part], nil, m.App(r.Part).Results); outputs != nil {
			return resultsOf(outputs)
		}
		open = append(open[1:], st.children...)
	}
	return nil
}

// settling extends some outputs with those of finished steps below st, which have run the segments
// that the given heights ordered. It returns nil unless the results of all together have the wanted root.
func (st *step) settling(ordered []format.Height, outputs []Output, want format.Hash) []Output {
	if len(ordered) == 0 {
		roots := make([]format.Hash, len(outputs))
		for i, output := range outputs {
			roots[i] = output.Outputs
		}
		if format.Fold(roots) != want {
			return nil
		}
		return outputs
	}
	for _, child := range st.children {
		if child.finished() && child.segment != nil && child.segment.Ordered == ordered[0] {
			if all := child.settling(ordered[1:], append(outputs, child.Output), want); all != nil {
				return all
			}
		}
	}
	return nil
}
