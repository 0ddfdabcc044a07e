package traffic

import "tidewater.example/megablock/format"

// A chain builds a chained bundle. Its first leg puts money in the purse, each
// middle leg swaps it or takes a cut, and the last takes the rest. Between two
// lending legs at its ends, the money is a flash loan.
type chain struct {
	*Maker
	shape  []App
	sender int
	flash  bool

	// The purse after the legs so far.
	asset   int
	amount  uint64
	swapped bool // the amount now depends on a pool, and is unknown
}

func (m *Maker) chain(shape []App, failAt, sender int, targets []int) []format.Leg {
	last := len(shape) - 1
	c := chain{Maker: m, shape: shape, sender: sender, flash: shape[0] == Lending && shape[last] == Lending}
	// That is enough for the cuts and fees of [format.MaxLegs] legs.
	c.amount = m.between(200, 400) * max(m.scale, 1)
	if !shape[0].hasTill() && !c.needsUSD(1) && m.oneIn(2) {
		c.asset = foreignAsset(targets[1])
	}
	legs := make([]format.Leg, len(shape))
	legs[0] = c.source(targets[0], failAt == 0)
	for i := 1; i <= last; i++ {
		switch fail := i == failAt; {
		case i == last && c.flash:
			legs[i] = Lending.call("settle", asset(usd), least(fail))
		case shape[i] == Exchange:
			legs[i] = c.swap(i, targets[i], fail)
		default:
			legs[i] = c.take(i, targets[i], fail)
		}
	}
	return legs
}

// needsUSD reports whether the purse must hold USD on reaching leg i.
func (c *chain) needsUSD(i int) bool {
	for _, app := range c.shape[i:] {
		if app == Exchange && !c.flash {
			return false
		}
		if app.hasTill() {
			return true
		}
	}
	return c.flash
}

func (c *chain) source(target int, fail bool) format.Leg {
	app, amount := c.shape[0], choose(fail, TooMuch, c.amount)
	switch {
	case app.hasTill():
		return c.earn(app, target, amount)
	case app == Ledger:
		return app.call("withdraw", asset(c.asset), format.Uint(amount))
	}
	return app.call(choose(c.flash, "flash", "payout"), asset(c.asset), format.Uint(amount))
}

func (c *chain) swap(i, target int, fail bool) format.Leg {
	pool, sold, portion := target%pools, c.asset, c.rest()
	if sold != usd && sold != foreignAsset(target) {
		pool = 2*(sold-1) + pool%2
	}
	c.swapped = true
	switch {
	case i == len(c.shape)-1:
		return Exchange.call("sell", number(pool), asset(sold), portion, least(fail))
	case sold == usd && c.needsUSD(i+1):
		// Out through one pool and back through its twin, either way round.
		pool ^= c.random.IntN(2)
		return Exchange.call("route", number(pool), number(pool^1), asset(usd), portion, least(fail))
	}
	c.asset = choose(sold == usd, foreignAsset(pool), usd)
	return Exchange.call("swap", number(pool), asset(sold), portion, least(fail))
}

func (c *chain) take(i, target int, fail bool) format.Leg {
	portion := c.rest()
	switch {
	case fail:
		portion = format.Uint(TooMuch)
	case i < len(c.shape)-1:
		cut := c.between(1, 5)
		portion, c.amount = format.Uint(cut), c.amount-cut
	}
	if app := c.shape[i]; app.hasTill() {
		return c.spend(app, target, portion)
	}
	return c.shape[i].call("deposit", c.other(c.sender, target), asset(c.asset), portion)
}

// rest is all that the purse holds. Where the amount is known it is spelled out,
// so that the bundle succeeds only if every leg before took exactly its cut.
func (c *chain) rest() format.Value {
	return choose(c.swapped, format.Text("all"), format.Uint(c.amount))
}

func least(fail bool) format.Value { return format.Uint(choose[uint64](fail, TooMuch, 10)) }
