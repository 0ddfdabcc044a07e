package genesis

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/megablock/format"
)

// A Roster is the validators of some heights. A validator's index in it is its slot. Every
// count of voting power uses one roster, and never mixes two. It must not be changed.
type Roster []Validator

// Roster returns the validators that the network starts with.
func (g *Genesis) Roster() Roster { return g.Validators }

// firstRoster is a copy of [Genesis.Roster] without the operators, which a charter lists apart.
func (g *Genesis) firstRoster() Roster {
	r := slices.Clone(g.Validators)
	for slot := range r {
		r[slot].Operator = format.Address{}
	}
	return r
}

// Power returns one validator's voting power.
func (r Roster) Power(slot int) int64 { return r[slot].Power }

// Sum returns the power of the validators that meet a condition.
func (r Roster) Sum(counts func(slot int) bool) (power int64) {
	for slot := range r {
		if counts(slot) {
			power += r[slot].Power
		}
	}
	return power
}

// Total returns the power of all validators together.
func (r Roster) Total() int64 { return r.Sum(func(int) bool { return true }) }

// Quorum returns the least power that is more than two thirds of the total.
func (r Roster) Quorum() int64 { return 2*r.Total()/3 + 1 }

// Credible returns the least power that is more than a third of the total, so that some of it is honest.
func (r Roster) Credible() int64 { return r.Total()/3 + 1 }

// Blocking returns the least power without which the rest is no quorum.
func (r Roster) Blocking() int64 { return r.Total() - r.Quorum() + 1 }

// Voters returns how many validators have power. One that has just been added has none.
func (r Roster) Voters() (count int) {
	for slot := range r {
		if r[slot].Power > 0 {
			count++
		}
	}
	return count
}

// Slot returns that of the validator with a name, or -1. One that has been removed keeps its slot and its name.
func (r Roster) Slot(name string) int {
	return slices.IndexFunc(r, func(v Validator) bool { return v.Name == name && name != "" })
}

// SlotOf returns that of the validator with a node key, or -1.
func (r Roster) SlotOf(nodeKey format.Address) int {
	return slices.IndexFunc(r, func(v Validator) bool { return v.NodeKey == nodeKey && !v.IsVacant() })
}

// IsVacant reports whether a slot has no validator: none yet, or one that has been removed.
func (v Validator) IsVacant() bool { return v.NodeKey == format.Address{} }

// Validate returns why a network could not run with the roster, if there is a reason.
func (r Roster) Validate() error {
	if len(r) == 0 || len(r) > format.MaxValidators {
		return fmt.Errorf("a network has 1 to %d validators", format.MaxValidators)
	}
	var total int64
	consensusKeys, nodeKeys := map[format.Address]bool{{}: true}, map[format.Address]bool{{}: true}
	names := map[string]bool{} // clients and mesh.dial find a validator by its name
	for i, v := range r {
		if v.Name != "" && names[v.Name] {
			return fmt.Errorf("validator %d: the name %q is taken", i, v.Name)
		}
		if names[v.Name] = true; v == (Validator{Name: v.Name}) {
			continue
		}
		if v.Power < 0 || v.Power > MaxTotalPower-total {
			return errPower(i)
		}
		if consensusKeys[v.ConsensusKey] || nodeKeys[v.NodeKey] {
			return fmt.Errorf("validator %d: a key is missing, or belongs to another validator", i)
		}
		if hasSmallOrder(v.ConsensusKey) || hasSmallOrder(v.NodeKey) {
			return fmt.Errorf("validator %d: a key has small order, so anyone could sign for it", i)
		}
		total, consensusKeys[v.ConsensusKey], nodeKeys[v.NodeKey] = total+v.Power, true, true
	}
	if total == 0 {
		return errors.New("no validator has any power")
	}
	return nil
}

func errPower(slot int) error {
	return fmt.Errorf("validator %d: powers must be positive, and at most %d together", slot, int64(MaxTotalPower))
}

// Attestors returns, by node key, those of some signatures from [format.Attestation.Sign] that hold and are of validators
// with power. It checks at most one for each validator.
func (r Roster) Attestors(a format.Attestation, signatures []byte) map[format.Address][]byte {
	signed, tried, valid := a.Signed(), make([]bool, len(r)), map[format.Address][]byte{}
	for ; len(signatures) >= format.AttestorBytes; signatures = signatures[format.AttestorBytes:] {
		key, one := format.Address(signatures), signatures[:format.AttestorBytes]
		slot := r.SlotOf(key)
		if slot < 0 || tried[slot] || r[slot].Power == 0 {
			continue
		}
		if tried[slot] = true; (format.Claim{Key: key, Message: signed, Signature: one[len(key):]}).Verify() {
			valid[key] = one
		}
	}
	return valid
}

// PowerOf returns that of the validators whose node keys have signed.
func (r Roster) PowerOf(signed map[format.Address][]byte) int64 {
	return r.Sum(func(slot int) bool { return signed[r[slot].NodeKey] != nil })
}
