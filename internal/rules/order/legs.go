package order

import (
	"fmt"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// Node legs run one after another on a height's critical path, so each height runs only so many. Whoever has
// no right to a leg is rejected for the price of a lookup, and uses up nothing.
const (
	// MaxRowLegs bounds all calls of open, lock and give, and the rows that references open. They take about 10 ms.
	MaxRowLegs = 2048
	// MaxVoterLegs bounds the legs of one operator's votes, or of one node key's.
	MaxVoterLegs = 2 * format.MaxLegs
)

// ration refuses legs beyond a limit. The zero address stands for all who have a row.
func (t *sitting) ration(whose format.Address, legs, limit int) fault {
	if t.used[whose] += legs; t.used[whose] > limit {
		return new(refusal("this height has run as many such node legs as it may"))
	}
	return nil
}

// rationRowLeg counts a leg that changes rows. One that is free must not use up what others pay for.
func (t *sitting) rationRowLeg() fault {
	if t.governor != nil {
		return t.ration(*t.governor, 1, MaxVoterLegs)
	}
	return t.ration(format.Address{}, 1, MaxRowLegs)
}

// A fault is why a node leg does not apply. Nil is none.
type fault = *format.Outcome

func reject(code, reason string, args ...any) fault {
	return new(format.Reject(0, code, fmt.Sprintf(reason, args...)))
}

// A method is what a node leg can call.
type method struct {
	usage   string
	kinds   []format.Kind // of its arguments; zero is any kind
	council bool          // only the council may call it
	run     func(t *sitting, actor format.Address, args format.Values) fault
}

const (
	methodAdopt  = "adopt"
	methodVote   = "vote"
	methodAccept = "accept"

	anyKind, address, number, text = 0, format.KindAddress, format.KindUint, format.KindText
)

var methods = map[string]method{
	methodAdopt:   {"operator, programs", []format.Kind{address, format.KindBytes}, false, (*sitting).adopt},
	"open":        {"account", []format.Kind{address}, false, (*sitting).open},
	"lock":        {"the address of a key or a policy", []format.Kind{address}, false, (*sitting).relock},
	"give":        {"account, credit", []format.Kind{address, number}, false, (*sitting).give},
	"grant":       {"account, rate, credit, max_ranges", []format.Kind{address, number, number, number}, true, (*sitting).grant},
	"set":         {"parameter, value", []format.Kind{text, anyKind}, true, (*sitting).set},
	"application": {"name, field, value", []format.Kind{text, text, anyKind}, true, (*sitting).application},
	"add":         {"name, consensus key, node key, operator, mesh, api", []format.Kind{text, address, address, address, text, text}, true, (*sitting).add},
	"install":     {"name, rules, bundles or singles_only, config", []format.Kind{text, number, text, text}, true, (*sitting).install},
	"remove":      {"name", []format.Kind{text}, true, (*sitting).remove},
	"validator":   {"name, field, value", []format.Kind{text, text, anyKind}, true, (*sitting).validator},
	"rotate":      {"name, consensus key, node key", []format.Kind{text, address, address}, false, (*sitting).rotate},
	"move":        {"name, mesh, api", []format.Kind{text, text, text}, false, (*sitting).move},
}

// format3Methods come before those under format 3.
var format3Methods = map[string]method{
	methodAccept: {"nothing", nil, false, (*sitting).accept},
	"add":        methods["add"].withProof("init --join"),
	"rotate":     methods["rotate"].withProof("amend keys"),
}

// format4Methods come before those under format 4.
var format4Methods = map[string]method{
	methodFollows:       {"the newest format of the validator's release", []format.Kind{number}, false, (*sitting).follows},
	format.MethodRevoke: {"nothing", nil, false, (*sitting).revoke},
}

// revoke is a rejection, so that whoever asks what has become of the payment hears that it is not paid.
func (*sitting) revoke(format.Address, format.Values) fault {
	return reject(format.CodeRevoked, "the payer has taken the payment back")
}

func (m method) withProof(command string) method {
	m.usage += ", and the keys' proof, as 'megablock " + command + "' prints them"
	m.kinds = append(slices.Clip(m.kinds), format.KindBytes)
	return m
}

// runLegs may leave the sitting half changed, unless the transaction applies.
func (t *sitting) runLegs(tx *format.Tx) format.Outcome {
	// Again, since keys that this cut has replaced must not replace their successors.
	if outcome := authorize(tx, t.lock); outcome.Status != format.Applied {
		return outcome
	}
	if name, _, _ := format.CutMethod(tx.Legs[0].Call); name == methodVote {
		return t.vote(tx)
	}
	council := t.charter(t.height).Council
	for i, leg := range tx.Legs {
		// Nobody acts for the zero address, which stands for the operators.
		if f := t.call(tx.Actor(i), tx.Actor(i) == council && council != format.Address{}, leg.Call); f != nil {
			return at(i, f)
		}
	}
	return format.Outcome{}
}

func at(leg int, f fault) format.Outcome {
	f.Leg = uint8(leg)
	return *f
}

func (t *sitting) call(actor format.Address, isCouncil bool, encoded []byte) fault {
	name, rest, _ := format.CutMethod(encoded)
	m, known := methods[name]
	if newer, ok := format3Methods[name]; ok && t.hasFormat3() {
		m, known = newer, true
	}
	if newer, ok := format4Methods[name]; ok && t.charter(t.height).Format >= genesis.Format4 {
		m, known = newer, true
	}
	if !known {
		return reject(format.CodeBadCall, "the node has no such call, and vote must be the first leg")
	}
	args, ok := arguments(rest, m.kinds)
	switch {
	case !ok:
		return reject(format.CodeBadCall, "%s takes %s", name, m.usage)
	case m.council && !isCouncil:
		return reject(format.CodeUnauthorized, "only the council may call %s", name)
	}
	t.asCouncil = isCouncil
	return m.run(t, actor, args)
}

// arguments decodes values of exactly those kinds.
func arguments(encoded []byte, kinds []format.Kind) (args format.Values, ok bool) {
	for _, kind := range kinds {
		value, rest, err := format.CutValue(encoded)
		if err != nil || kind != anyKind && kind != value.Kind {
			return nil, false
		}
		args, encoded = append(args, value), rest
	}
	return args, len(encoded) == 0
}
