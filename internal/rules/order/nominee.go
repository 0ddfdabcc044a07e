package order

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// nominate offers the council's place to an account, since nobody could take it back from one that cannot sign.
// The operators get it at once, and to name the present council withdraws an offer.
func (t *sitting) nominate(c *genesis.Charter, account format.Address) (f fault) {
	named := c.Roster.Sum(func(slot int) bool { return c.Operators[slot].Key != format.Address{} })
	switch {
	case c.Council != t.newest.Council:
		f = reject(format.CodeUnauthorized, "the council has been handed over at this height")
	case account == c.Council:
		c.Nominee = format.Address{}
	case account != format.Address{}:
		c.Nominee = account
		_, f = t.provideWith(spareRows, account)
	case named < c.Roster.Quorum():
		f = reject(format.CodeBadCall, "too few validators have an operator for any motion to pass")
	default:
		c.Council, c.Nominee = account, account
	}
	return f
}

// accept makes the nominee the council.
func (t *sitting) accept(actor format.Address, _ format.Values) fault {
	withdrawn := t.draft != nil && t.draft.Nominee != actor
	if actor == (format.Address{}) || actor != t.newest.Nominee || withdrawn {
		return reject(format.CodeUnauthorized, "only the account that the council has named as its successor may call accept")
	}
	if f := t.ration(actor, 1, MaxVoterLegs); f != nil {
		return f
	}
	c, f := t.amend()
	if f == nil {
		c.Council, c.Nominee = actor, format.Address{}
	}
	return f
}
