package client

import "slices"

// A testimony collects the endpoints that made the same unprovable claim, such
// as "this transaction was never ordered". The zero value is empty.
type testimony struct {
	witnesses []int
	power     int64
	era       int // the router's, when they spoke
}

func (t *testimony) includes(endpoint int) bool {
	return slices.Contains(t.witnesses, endpoint)
}

// add records an endpoint's word. A validator with two endpoints weighs once.
func (t *testimony) add(r *router, endpoint int) {
	r.weights.RLock()
	defer r.weights.RUnlock()
	if t.era != r.era {
		*t = testimony{era: r.era}
	}
	if t.includes(endpoint) {
		return
	}
	witness := &r.members[endpoint]
	counted := slices.ContainsFunc(t.witnesses, func(other int) bool {
		return r.members[other].validator == witness.validator
	})
	if !counted {
		t.power += witness.power
	}
	t.witnesses = append(t.witnesses, endpoint)
}

// convincing reports whether the witnesses hold more than a third of the
// power, so that at least one of them is honest.
func (t *testimony) convincing(r *router) bool {
	r.weights.RLock()
	defer r.weights.RUnlock()
	return t.era == r.era && hearing{total: r.totalPower}.includesHonest(t.power)
}

// weight returns the witnesses' power, which is none once the validators have changed.
func (t *testimony) weight(r *router) int64 {
	r.weights.RLock()
	defer r.weights.RUnlock()
	if t.era != r.era {
		return 0
	}
	return t.power
}

// reach returns the power of the validators that have an endpoint.
func (r *router) reach() (power int64) {
	r.weights.RLock()
	defer r.weights.RUnlock()
	counted := map[int]bool{}
	for i := range r.members {
		if m := &r.members[i]; !counted[m.validator] {
			power, counted[m.validator] = power+m.power, true
		}
	}
	return power
}

// unanimous reports whether there is nobody left to ask.
func (t *testimony) unanimous(r *router) bool {
	r.weights.RLock()
	defer r.weights.RUnlock()
	return len(t.witnesses) == len(r.everyone)
}
