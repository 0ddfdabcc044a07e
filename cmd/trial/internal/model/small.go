package model

import (
	"encoding/binary"
	"slices"

	"tidewater.example/megablock/format"
)

func foundEscrow(app *application) {
	const open, released, refunded = 0, 1, 2
	type deal struct {
		Payer, Payee, Arbiter format.Address
		State, Held           uint64
	}
	till, operator := newTill(app), app.model.operator
	deals := newObjects(app, "deal", deal{operator, operator, operator, open, 0}, func(d deal) Amounts { return dollars(d.Held) })
	create := creator(deals, true)
	app.on("open @payee @arbiter tip", func(l *leg) {
		create(deal{l.sender, l.address(0), l.address(1), open, 0})
		till.tip(l)
	})
	app.on("fund id portion", update(deals, func(l *leg, d *deal) {
		require(d.State == open, "closed")
		raise(&d.Held, l.portion(1, usd))
	}))
	app.on("release id", update(deals, func(l *leg, d *deal) {
		require(d.State == open, "closed")
		require(l.sender == d.Payer || l.sender == d.Arbiter, "denied")
		d.State = released
	}))
	app.on("refund id", update(deals, func(l *leg, d *deal) {
		require(d.State == open, "closed")
		require(l.sender == d.Payee || l.sender == d.Arbiter, "denied")
		d.State = refunded
	}))
	app.on("collect id", func(l *leg) {
		d := deals.find(l.uint(0))
		require(d.State != open, "early")
		require(d.State == released && l.sender == d.Payee || d.State == refunded && l.sender == d.Payer, "denied")
		l.give(usd, d.Held)
		deals.delete(l.uint(0))
	})
}

func foundAuction(app *application) {
	type lot struct {
		Seller     format.Address
		End        uint64
		Leader     format.Address
		Best, Held uint64
	}
	till, operator := newTill(app), app.model.operator
	lots := newObjects(app, "lot", lot{operator, far, operator, 0, 0}, func(o lot) Amounts { return dollars(o.Held) })
	create := creator(lots, true)
	app.on("list seconds tip", func(l *leg) {
		create(lot{l.sender, add(l.now, l.positive(0)), l.sender, 0, 0})
		till.tip(l)
	})
	app.on("bid id portion", update(lots, func(l *leg, o *lot) {
		require(l.now < o.End, "closed")
		n := l.portion(1, usd)
		if raise(&o.Held, n); n > o.Best {
			o.Leader, o.Best = l.sender, n
		}
	}))
	app.on("collect id", update(lots, func(l *leg, o *lot) {
		require(l.now >= o.End, "early")
		require(l.sender == o.Seller, "denied")
		require(o.Held != 0, "funds")
		l.give(usd, o.Held)
		o.Held = 0
	}))
}

func foundInvoices(app *application) {
	const firstDue = 1_000_000_000_000_000
	type invoice struct {
		Seller, Buyer format.Address
		Due, Held     uint64
	}
	till, operator := newTill(app), app.model.operator
	invoices := newObjects(app, "invoice", invoice{operator, operator, firstDue, 0}, func(i invoice) Amounts { return dollars(i.Held) })
	create := creator(invoices, true)
	app.on("issue @buyer amount tip", func(l *leg) {
		create(invoice{l.sender, l.address(0), l.positive(1), 0})
		till.tip(l)
	})
	app.on("pay id portion", update(invoices, func(l *leg, i *invoice) {
		n := l.portion(1, usd)
		require(n <= i.Due, "limit")
		i.Due -= n
		raise(&i.Held, n)
	}))
	app.on("waive id amount", update(invoices, func(l *leg, i *invoice) {
		require(l.sender == i.Seller, "denied")
		require(l.positive(1) <= i.Due, "limit")
		i.Due -= l.uint(1)
	}))
	app.on("collect id", func(l *leg) {
		i := invoices.find(l.uint(0))
		require(l.sender == i.Seller, "denied")
		require(i.Held != 0, "funds")
		l.give(usd, i.Held)
		i.Held = 0
		if invoices.set(l.uint(0), i); i.Due == 0 {
			invoices.delete(l.uint(0))
		}
	})
}

func foundVesting(app *application) {
	type grant struct {
		Beneficiary                                        format.Address
		Start, Seconds, Total, Released, Claimed, Releases uint64
	}
	till := newTill(app)
	grants := newObjects(app, "grant", grant{Beneficiary: app.model.operator, Seconds: far},
		func(g grant) Amounts { return dollars(g.Total - g.Claimed) })
	create := creator(grants, false)
	app.on("grant @beneficiary seconds portion", func(l *leg) {
		create(grant{Beneficiary: l.address(0), Start: l.now, Seconds: l.positive(1), Total: l.portion(2, usd)})
	})
	app.on("fund id portion", update(grants, func(l *leg, g *grant) { raise(&g.Total, l.portion(1, usd)) }))
	app.on("release id tip", update(grants, func(l *leg, g *grant) {
		g.Released = max(g.Released, floor(g.Total, min(g.Seconds, max(l.now, g.Start)-g.Start), g.Seconds))
		raise(&g.Releases, 1)
		till.tip(l)
	}))
	app.on("claim id", update(grants, func(l *leg, g *grant) {
		require(l.sender == g.Beneficiary, "denied")
		require(g.Released > g.Claimed, "funds")
		l.give(usd, g.Released-g.Claimed)
		g.Claimed = g.Released
	}))
}

func foundOracle(app *application) {
	type feed struct {
		Reports uint64
		Sample  [5]uint64
		Funded  uint64
	}
	till := newTill(app)
	feeds := newObjects(app, "feed", feed{Sample: [5]uint64{priceUnit, priceUnit, priceUnit, priceUnit, priceUnit}}, nil)
	app.on("report id price tip", update(feeds, func(l *leg, f *feed) {
		f.Sample[f.Reports%5] = l.positive(1)
		raise(&f.Reports, 1)
		till.tip(l)
	}))
	app.on("fund id portion", update(feeds, func(l *leg, f *feed) {
		n := l.portion(1, usd)
		raise(&f.Funded, n)
		till.receive(n)
	}))
	app.on("require id low high", func(l *leg) {
		samples := feeds.find(l.uint(0)).Sample
		slices.Sort(samples[:])
		require(l.uint(1) <= samples[2] && samples[2] <= l.uint(2), "limit")
	})
}

func foundVoting(app *application) {
	type poll struct {
		Chair          format.Address
		End            uint64
		Signals, Votes [4]uint64
	}
	till := newTill(app)
	polls := newObjects(app, "poll", poll{Chair: app.model.operator, End: far}, nil)
	choose := func(l *leg, p *poll) uint64 {
		require(l.now < p.End, "closed")
		require(l.uint(1) < 4, "invalid")
		return l.uint(1)
	}
	app.on("signal id choice tip", update(polls, func(l *leg, p *poll) {
		raise(&p.Signals[choose(l, p)], 1)
		till.tip(l)
	}))
	app.on("vote id choice portion", update(polls, func(l *leg, p *poll) {
		choice, n := choose(l, p), l.portion(2, usd)
		raise(&p.Votes[choice], n)
		till.receive(n)
	}))
	app.on("restart id seconds", update(polls, func(l *leg, p *poll) {
		require(l.sender == p.Chair, "denied")
		*p = poll{Chair: p.Chair, End: add(l.now, l.positive(1))}
	}))
}

func foundNotary(app *application) {
	type book struct {
		Entries uint64
		Head    format.Hash
		Fees    uint64
	}
	till := newTill(app)
	books := newObjects(app, "book", book{}, nil)
	enter := func(l *leg, b *book) {
		b.Head = format.Sum(slices.Concat(b.Head[:], l.sender[:], []byte(l.text(1)), binary.BigEndian.AppendUint64(nil, l.now)))
		raise(&b.Entries, 1)
	}
	app.on("stamp id #digest tip", update(books, func(l *leg, b *book) {
		enter(l, b)
		till.tip(l)
	}))
	app.on("certify id #digest portion", update(books, func(l *leg, b *book) {
		n := l.portion(2, usd)
		enter(l, b)
		raise(&b.Fees, n)
		till.receive(n)
	}))
}

func foundLoyalty(app *application) {
	type card struct {
		Owner          format.Address
		Visits, Points uint64
	}
	till := newTill(app)
	cards := newObjects(app, "card", card{Owner: app.model.operator}, func(c card) Amounts { return dollars(c.Points) })
	app.on("visit id tip", update(cards, func(l *leg, c *card) {
		raise(&c.Visits, 1)
		till.tip(l)
	}))
	app.on("purchase id portion", update(cards, func(l *leg, c *card) {
		n, percent := l.portion(1, usd), uint64(5)
		if c.Visits >= 100 {
			percent = 10
		}
		back := floor(n, percent, 100)
		raise(&c.Points, back)
		till.receive(n - back)
	}))
	app.on("redeem id amount", update(cards, func(l *leg, c *card) {
		require(l.sender == c.Owner, "denied")
		debit(&c.Points, l.positive(1))
		l.give(usd, l.uint(1))
	}))
	app.on("assign id @to", update(cards, func(l *leg, c *card) {
		require(l.sender == c.Owner, "denied")
		c.Owner = l.address(1)
	}))
}
