package apitest

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/rules/order"
)

// Adopt commits a height at which some validators vote for a charter, and name [Key] as their operator.
func (c *Chain) Adopt(validators ...int) format.Height { return c.AdoptPrograms(nil, validators...) }

// AdoptPrograms is [Chain.Adopt] with a program for each application.
func (c *Chain) AdoptPrograms(programs []order.Program, validators ...int) format.Height {
	for _, validator := range validators {
		draft := format.Draft{Genesis: c.genesisHash, Expiry: c.Height() + 1, Legs: []format.Leg{order.AdoptLeg(format.AddressOf(Key), programs)}}
		c.Offer(must.Get(draft.Sign(certificatetest.Key(validator))))
	}
	return c.Commit(Plan{})
}

func (x executor) Standing(subject format.Subject) order.Standing {
	x.chain.mu.RLock()
	defer x.chain.mu.RUnlock()
	return x.chain.state.Standing(subject)
}

func (x executor) Agenda() order.Agenda {
	x.chain.mu.RLock()
	defer x.chain.mu.RUnlock()
	return x.chain.state.Agenda()
}
