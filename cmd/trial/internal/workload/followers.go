package workload

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// OfFollowers reports whether a set picks followers. Nodes are numbered from the
// first validator to the last follower.
func (s *Set) OfFollowers() bool { return s != nil && s.Followers != nil }

// followers draws a share of the followers, and at least one, anew for each phase.
func (w *Workload) followers(share float64, phase string) []int {
	members := w.Rand("followers", phase, share).Perm(w.Followers)[:int(math.Ceil(share*float64(w.Followers)-tolerance))]
	for i := range members {
		members[i] += w.Nodes()
	}
	slices.Sort(members)
	return members
}

// dropFollowers leaves out all that needs followers, for a run to compare with.
func (w *Workload) dropFollowers() {
	maps.DeleteFunc(w.Streams, func(_ string, s Stream) bool { return s.Entry.OfFollowers() })
	gone := func(stream string) bool { _, kept := w.Streams[stream]; return !kept }
	for i := range w.Phases {
		phase := &w.Phases[i]
		maps.DeleteFunc(phase.Load, func(stream string, _ Load) bool { return gone(stream) })
		phase.Faults = slices.DeleteFunc(phase.Faults, func(f Fault) bool { return f.Who.OfFollowers() })
	}
	w.Pass = slices.DeleteFunc(w.Pass, func(c Check) bool { return c.limitsFollowers() || slices.ContainsFunc(c.Streams, gone) })
}

func (c Check) limitsFollowers() bool { return c.MinAbreast != nil || c.MaxBehind != nil }

func (p *problems) followers(w *Workload) {
	p.unless(w.Followers >= 0, "workload", "followers must not be negative")
	p.unless(w.Followers == 0 || w.Nodes() == w.Validators && w.Cores == 0, "workload", "followers go with neither cores nor new validators")
	for name, s := range w.Streams {
		p.unless(s.Keys == 0 || s.Keys > 0 && s.Reads != nil, "stream "+name, "keys must be positive, and go with reads")
		// Each of these needs the word of validators, or picks one.
		p.unless(!s.Entry.OfFollowers() || s.Reads[ReadReceipt] == 0 && s.Duplicates == nil, "stream "+name, "followers take no duplicates, or reads of receipts")
	}
	for _, phase := range w.Phases {
		for _, f := range phase.Faults {
			fits := f.Action == Kill || f.Action == Pause || f.Action == Wipe || f.Action == PowerLoss || f.Mode == Lie
			p.unless(fits || !f.Who.OfFollowers(), "phase "+phase.Name, "%s cannot strike followers", f)
		}
	}
	p.unless(w.Followers > 0 || !slices.ContainsFunc(w.Pass, Check.limitsFollowers), "pass", "there are no followers to limit")
}

// NodeName returns what a report calls a node.
func (w *Workload) NodeName(node int) string {
	if node >= w.Nodes() {
		return fmt.Sprint("follower ", node-w.Nodes())
	}
	return fmt.Sprint("validator ", node)
}
