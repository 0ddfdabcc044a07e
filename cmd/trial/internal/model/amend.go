package model

import (
	"maps"
	"slices"

	"tidewater.example/megablock/format"
)

// Notice is how many heights after its announcement an amendment holds.
const Notice = 64

// A Validator is one slot of a charter. One that has been removed keeps only its name.
type Validator struct {
	Name            string
	Power           int64
	Consensus, Node format.Address
}

// An Application is one part of a charter.
type Application struct {
	Name      string
	Rules     uint64
	Suspended bool
}

func (c Charter) clone() *Charter {
	c.Operators, c.Validators, c.Applications = maps.Clone(c.Operators), slices.Clone(c.Validators), slices.Clone(c.Applications)
	return &c
}

// Part returns the index of an application, or -1.
func (c *Charter) Part(name string) int {
	return slices.IndexFunc(c.Applications, func(a Application) bool { return a.Name == name })
}

// Suspension returns the rejection of a transaction with a leg for a suspended application, and whether it has one.
func (c *Charter) Suspension(tx *format.Tx) (format.Outcome, bool) {
	for i, leg := range tx.Legs {
		if slices.ContainsFunc(c.Applications, func(a Application) bool { return a.Suspended && a.Name == leg.App }) {
			return format.Reject(i, "suspended", ""), true
		}
	}
	return format.Outcome{}, false
}

// Vote runs a transaction of node legs at a height. It reports false unless that is an
// operator's vote for a valid amendment, which is all that a workload sends.
func (c *Charters) Vote(tx *format.Tx, height format.Height) (format.Outcome, bool) {
	inForce, next, motion := c.At(height), c.newest().clone(), ""
	if c.draft != nil {
		next = c.draft.clone()
	}
	for _, leg := range tx.Legs[1:] {
		call, err := format.ParseCall(leg.Call)
		if motion += call.String() + ", "; err != nil || !next.amend(call) {
			return format.Outcome{}, false
		}
	}
	var slots []int
	for slot, operator := range inForce.Operators {
		if operator == tx.Sender() {
			slots = append(slots, slot)
		}
	}
	switch call, err := format.ParseCall(tx.Legs[0].Call); {
	case err != nil || slots == nil || call.Method != "vote" || len(call.Args) != 1:
		return format.Outcome{}, false
	case call.Args[0].Uint != c.motions+1:
		return format.Reject(0, "stale_motion", ""), true
	case height < c.newest().Start:
		return format.Outcome{Status: format.Refused, Code: "backlog"}, true
	}
	if c.cast(inForce, motion, slots...) {
		c.draft, c.motions = next, c.motions+1
		clear(c.votes)
	}
	return format.Outcome{}, true
}

func (c *Charter) amend(call format.Call) (known bool) {
	args := call.Args
	if last := len(args) - 1; (call.Method == "add" || call.Method == "rotate") && last > 0 && args[last].Kind == format.KindBytes {
		args = args[:last] // A workload's proofs of keys are right, so such a call must apply.
	}
	if count := map[string]int{"add": 6, "remove": 1, "validator": 3, "rotate": 3, "install": 4, "application": 3}[call.Method]; count == 0 || len(args) != count {
		return false
	}
	name := args[0].Data
	slot, part := slices.IndexFunc(c.Validators, func(v Validator) bool { return v.Name == name }), c.Part(name)
	switch method := call.Method; {
	case method == "add" && slot < 0:
		c.Operators[len(c.Validators)] = args[3].Address()
		c.Validators = append(c.Validators, Validator{Name: name, Consensus: args[1].Address(), Node: args[2].Address()})
	case method == "remove" && slot >= 0:
		c.Validators[slot] = Validator{Name: name}
		delete(c.Operators, slot)
	case method == "validator" && slot >= 0 && args[1].Data == "power":
		c.Validators[slot].Power = int64(args[2].Uint)
	case method == "rotate" && slot >= 0:
		c.Validators[slot].Consensus, c.Validators[slot].Node = args[1].Address(), args[2].Address()
	case method == "install" && part < 0:
		c.Applications = append(c.Applications, Application{Name: name, Rules: args[1].Uint})
	case method == "application" && part >= 0 && args[1].Data == "rules":
		c.Applications[part].Rules = args[2].Uint
	case method == "application" && part >= 0 && args[1].Data == "state":
		c.Applications[part].Suspended = args[2].Data == "suspended"
	default:
		return false
	}
	return true
}

// A Counter is the state of the application that a workload adds.
type Counter uint64

// Run runs its one method.
func (c *Counter) Run() *Effect {
	*c++
	return &Effect{Outputs: format.Outputs{format.NewOutput([][]byte{format.Uint(uint64(*c)).Append(nil)}, nil)}}
}

// UnderRules returns what some rules make of the output that a leg has under rules 1.
func UnderRules(rules uint64, output format.Output) format.Output {
	switch rules {
	case 0:
		return format.Output{}
	case 1, 2, 3, 4, NewestRules:
		return output
	}
	values, events := output.Lists()
	return format.NewOutput(values, append(events, format.EncodeCall("upgraded", format.Uint(rules))))
}
