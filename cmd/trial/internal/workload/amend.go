package workload

import (
	"fmt"
	"slices"
)

// An Amendment is part of the motion that the operators pass as a phase begins. It must hold before the phase ends.
type Amendment struct {
	Action Change `json:"action" must:"exist"`
	Who    *Set   `json:"who"`
	App    *App   `json:"app"`
}

// A Change is a kind of amendment.
type Change string

// The changes.
const (
	Join     Change = "join"      // each validator gets a successor, with other keys, an empty disk and no power
	HandOver Change = "hand_over" // each is removed, and its successor gets its power and its place in every set
	Rotate   Change = "rotate"    // each gets new keys
	Install  Change = "install"   // the application [Added] is added
	Upgrade  Change = "upgrade"   // an application gets a new program, and [UpgradedRules]
	Suspend  Change = "suspend"
	Resume   Change = "resume"
)

const (
	// Added is the application that [Install] adds. Its one method, count, returns how often it has run.
	Added = "counter"
	// UpgradedRules are those after an [Upgrade]. Under them each leg ends with the event "upgraded 6".
	UpgradedRules = 6
)

// Amendments returns those of some phases that make a change.
func Amendments(phases []Phase, change Change) (list []Amendment) {
	for _, phase := range phases {
		list = append(list, phase.Amend...)
	}
	return slices.DeleteFunc(list, func(a Amendment) bool { return a.Action != change })
}

// Amends reports whether any phase has a motion.
func (w *Workload) Amends() bool {
	return slices.ContainsFunc(w.Phases, func(p Phase) bool { return len(p.Amend) > 0 })
}

// Amended returns the applications that ever undergo a change.
func (w *Workload) Amended(change Change) (apps Apps) {
	for _, a := range Amendments(w.Phases, change) {
		apps |= AppsOf(*a.App)
	}
	return apps
}

// Nodes returns the number of validators with their successors. That of validator i is number Validators+i.
func (w *Workload) Nodes() int {
	if len(Amendments(w.Phases, Join)) > 0 {
		return 2 * w.Validators
	}
	return w.Validators
}

// Holders returns the validators that have the places of a set's members as a phase begins.
// The drain counts as the phase after the last.
func (w *Workload) Holders(s *Set, phase int) []int {
	members, _ := w.Members(s, w.Phases[min(phase, len(w.Phases)-1)].Name)
	handed := w.undergone(HandOver, phase)
	for i, member := range members {
		if slices.Contains(handed, member) {
			members[i] += w.Validators
		}
	}
	return members
}

// Machines returns which machine each node has. A successor takes one whose validator has left in an earlier phase, or else a new one.
func (w *Workload) Machines() []int {
	machines, used := make([]int, w.Nodes()), w.Validators
	for validator := range w.Validators {
		machines[validator] = validator
	}
	var free []int
	for phase := range w.Phases {
		for _, place := range w.places(Join, phase) {
			if len(free) == 0 {
				free, used = []int{used}, used+1
			}
			machines[w.Validators+place], free = free[0], free[1:]
		}
		free = append(free, w.places(HandOver, phase)...)
	}
	return machines
}

// places returns those that have a change in a phase.
func (w *Workload) places(change Change, phase int) (places []int) {
	for _, a := range Amendments(w.Phases[phase:phase+1], change) {
		members, _ := w.Members(a.Who, w.Phases[phase].Name)
		places = append(places, members...)
	}
	return places
}

// undergone returns the places that have had a change before a phase.
func (w *Workload) undergone(change Change, phase int) (places []int) {
	for p := range phase {
		places = append(places, w.places(change, p)...)
	}
	return places
}

func (p *problems) amendments(w *Workload) {
	for _, phase := range w.Phases {
		for _, a := range phase.Amend {
			where := fmt.Sprintf("phase %s: %s", phase.Name, a.Action)
			ofValidators, ofApp := slices.Contains([]Change{Join, HandOver, Rotate}, a.Action), slices.Contains([]Change{Upgrade, Suspend, Resume}, a.Action)
			p.unless(ofValidators || ofApp || a.Action == Install, where, "unknown action")
			p.unless(a.Who == nil || ofValidators, where, "takes no who")
			p.unless((a.App != nil) == ofApp, where, "upgrade, suspend and resume need an app, and no other action takes one")
			p.set(where+": who", a.Who, w)
		}
	}
	if len(*p) > 0 {
		return
	}
	for i, phase := range w.Phases {
		for _, place := range w.places(HandOver, i) {
			p.unless(slices.Contains(w.undergone(Join, i), place), "phase "+phase.Name, "the successor of validator %d must join in an earlier phase", place)
		}
		// A node takes no relay to a validator that it does not know yet, and an adversary knows only the genesis.
		for _, f := range phase.Faults {
			p.unless(w.Nodes() == w.Validators || f.Action != Partition && f.Action != Degrade, "phase "+phase.Name, "%s does not go with join", f)
			p.unless(!w.Amends() || f.Action != Byzantine, "phase "+phase.Name, "%s does not go with amendments", f)
		}
	}
	p.unless(w.Nodes() == w.Validators || w.Network.RTT == 0, "workload", "join needs an rtt_ms of 0")
}
