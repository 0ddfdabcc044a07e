package genesis

// A Roster is the validators of some heights. A validator's index in it is its slot. Every
// count of voting power uses one roster, and never mixes two. It must not be changed.
type Roster []Validator

// Roster returns the validators that the network starts with.
func (g *Genesis) Roster() Roster { return g.Validators }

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
