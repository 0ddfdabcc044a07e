package order

import (
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

const (
	// RotationPause is how long an operator waits between changes to its own validator. Each
	// keeps every other amendment out until it has started, and costs every node a link for ever.
	RotationPause = 24 * time.Hour
	// maxDirectionBytes bounds a validator's address or URL.
	maxDirectionBytes = 256
)

// amendRoster changes the slot of a validator that has not been removed.
func (t *sitting) amendRoster(name string, change func(v *genesis.Validator, o *genesis.Operator) fault) fault {
	c, f := t.amend()
	if f != nil {
		return f
	}
	slot := c.Roster.Slot(name)
	if slot < 0 || c.Roster[slot].IsVacant() {
		return reject(format.CodeBadCall, "the network has no such validator")
	}
	if t.asCouncil {
		t.ruled = append(slices.Clip(t.ruled), name)
	} else if t.hasFormat3() && slices.Contains(t.ruled, name) { // Its operator may be the thief that the council is shutting out.
		return new(refusal("the council has amended this validator at this height"))
	}
	if f := change(&c.Roster[slot], &c.Operators[slot]); f != nil {
		return f
	}
	return valid(c.Roster.Validate())
}

func valid(err error) fault {
	if err != nil {
		return reject(format.CodeBadCall, "%v", err)
	}
	return nil
}

// add gives a new validator the next slot. It has no power, so it can catch up before anyone depends on it.
func (t *sitting) add(_ format.Address, args format.Values) fault {
	c, f := t.amend()
	if f != nil {
		return f
	}
	v := genesis.Validator{Name: args[0].Data, ConsensusKey: args[1].Address(), NodeKey: args[2].Address()}
	if !format.ValidName(v.Name) || args[3].Address() == (format.Address{}) {
		return reject(format.CodeBadCall, "a validator needs an operator, and a name of 1 to %d letters, digits, '_' or '-'", format.MaxNameBytes)
	}
	if t.newest.Roster.SlotOf(v.NodeKey) >= 0 {
		return reject(format.CodeBadCall, "the node key is another validator's")
	}
	if f := direct(&v, args[4].Data, args[5].Data); f != nil {
		return f
	}
	c.Roster, c.Operators = append(c.Roster, v), append(c.Operators, genesis.Operator{Key: args[3].Address()})
	if f := t.checkProof(v, args[3].Address(), args); f != nil {
		return f
	}
	if t.hasFormat3() {
		t.raiseRate(v.NodeKey, t.genesis.FirstPrices().FounderRate)
	}
	return valid(c.Roster.Validate())
}

// checkProof rejects keys that have not signed a call's last argument, where the format asks for that.
// The council may vouch for a consensus key, since one that a remote signer has made signs only votes.
func (t *sitting) checkProof(v genesis.Validator, operator format.Address, args format.Values) fault {
	if !t.hasFormat3() {
		return nil
	}
	seat := genesis.Seat{Genesis: t.genesisHash, Name: v.Name, ConsensusKey: v.ConsensusKey, NodeKey: v.NodeKey, Operator: operator}
	proof := []byte(args[len(args)-1].Data)
	if vouched := t.asCouncil && seat.IsSignedBy(proof, v.NodeKey); !vouched && !seat.IsSignedBy(proof, v.ConsensusKey, v.NodeKey) {
		return reject(format.CodeBadCall, "the proof is not that of these keys, for this validator and network: some part of the call is mistyped")
	}
	return nil
}

// raiseRate lets a new node key pay for the work that falls due. A full table keeps no key from changing.
func (t *sitting) raiseRate(nodeKey format.Address, rate uint64) {
	if rate == 0 {
		return
	}
	if row, f := t.provideWith(spareRows/2, nodeKey); f == nil {
		row.Rate = max(row.Rate, rate)
		t.put(row)
	}
}

// direct leaves it to those who dial to parse the directions: a parser's verdict could differ between releases.
func direct(v *genesis.Validator, mesh, api string) fault {
	if v.Mesh, v.API = mesh, api; mesh == "" || max(len(mesh), len(api)) > maxDirectionBytes {
		return reject(format.CodeBadCall, "a validator needs a mesh address, and that and its URL have at most %d bytes each", maxDirectionBytes)
	}
	return nil
}

// remove leaves only the name, so that nothing which is recorded of the slot can be taken for another's.
func (t *sitting) remove(_ format.Address, args format.Values) fault {
	return t.amendRoster(args[0].Data, func(v *genesis.Validator, o *genesis.Operator) fault {
		*v, *o = genesis.Validator{Name: v.Name}, genesis.Operator{}
		return nil
	})
}

// validator sets a validator's power, or its operator.
func (t *sitting) validator(_ format.Address, args format.Values) fault {
	return t.amendRoster(args[0].Data, func(v *genesis.Validator, o *genesis.Operator) fault {
		switch field, value := args[1].Data, args[2]; {
		case field == "power" && value.Kind == number && value.Uint <= genesis.MaxTotalPower:
			v.Power = int64(value.Uint)
		case field == "operator" && value.Kind == address && value.Address() != format.Address{}:
			o.Key = value.Address()
		default:
			return reject(format.CodeBadCall, "a validator's power is a number, and its operator an address")
		}
		return nil
	})
}

// amendOwn is [sitting.amendRoster] for the council, or once in a while for the validator's operator.
func (t *sitting) amendOwn(actor format.Address, name string, change func(v *genesis.Validator) fault) fault {
	c := t.charter(t.height)
	if !t.asCouncil {
		if slot := c.Roster.Slot(name); slot < 0 || actor != c.Operators[slot].Key || actor == (format.Address{}) {
			return reject(format.CodeUnauthorized, "only the council and the validator's operator may change its keys or addresses")
		} else if next := int64(c.Operators[slot].Rotated) + RotationPause.Milliseconds(); t.time < next {
			return reject(format.CodeUntimely, "the operator has changed this validator within a day, so until %s only the council may", time.UnixMilli(next).UTC().Format(time.DateTime))
		}
		if f := t.ration(actor, 1, MaxVoterLegs); f != nil {
			return f
		}
	}
	return t.amendRoster(name, func(v *genesis.Validator, o *genesis.Operator) fault {
		if !t.asCouncil {
			o.Rotated = uint64(t.time)
		}
		return change(v)
	})
}

// rotate replaces both keys. A certificate names only consensus keys, so a client would not notice a new node key alone.
func (t *sitting) rotate(actor format.Address, args format.Values) fault {
	return t.amendOwn(actor, args[0].Data, func(v *genesis.Validator) fault {
		consensus, node := args[1].Address(), args[2].Address()
		restored := t.hasFormat3() && slices.ContainsFunc(t.newest.Roster, func(old genesis.Validator) bool { return old.ConsensusKey == consensus })
		// A node key must never pass between slots in one step, or a connection could be taken for either.
		if consensus == v.ConsensusKey || restored || t.newest.Roster.SlotOf(node) >= 0 {
			return reject(format.CodeBadCall, "both keys must be new")
		}
		retired := v.NodeKey
		v.ConsensusKey, v.NodeKey = consensus, node
		if f := t.checkProof(*v, format.Address{}, args); f != nil {
			return f
		}
		if row, ok := t.row(retired); ok && t.hasFormat3() {
			rate := row.Rate
			row.Rate, row.Quota = 0, 0
			t.put(row)
			t.raiseRate(node, rate)
		}
		return nil
	})
}

// move replaces a validator's directions.
func (t *sitting) move(actor format.Address, args format.Values) fault {
	return t.amendOwn(actor, args[0].Data, func(v *genesis.Validator) fault { return direct(v, args[1].Data, args[2].Data) })
}
