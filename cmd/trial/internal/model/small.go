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
	deals := newOwned(app, "deal", deal{operator, operator, operator, open, 0}, func(d deal) Amounts { return dollars(d.Held) })
	app.on("tidy", deals.tidy)
	app.on("open reference @payee @arbiter seconds tip", func(l *leg) {
		deals.create(l, add(l.now, l.positive(3)), deal{l.sender, l.address(1), l.address(2), open, 0})
		till.tip(l)
	})
	mayPayIn := func(l *leg, d *deal) {
		require(d.Payee == l.address(2) && d.Arbiter == l.address(3), "changed")
		require(d.State == open, "closed")
	}
	mayCollect := func(l *leg, d *deal) {
		require(d.State != open, "early")
		require(d.State == released && l.sender == d.Payee || d.State == refunded && l.sender == d.Payer, "denied")
	}
	app.on("fund @payer reference @payee @arbiter portion serial", deals.update(func(l *leg, d *deal) bool {
		mayPayIn(l, d)
		raise(&d.Held, l.portion(4, usd))
		l.moves(usd, d.Payer)
		return true
	}))
	app.on("release @payer reference serial", deals.update(func(l *leg, d *deal) bool {
		require(d.State == open, "closed")
		require(l.sender == d.Payer || l.sender == d.Arbiter, "denied")
		if d.State = released; app.rules >= 5 && d.Held > 0 && l.sender == d.Payer {
			l.moves(usd, d.Payer)
		}
		return true
	}))
	app.on("refund @payer reference serial", deals.update(func(l *leg, d *deal) bool {
		require(d.State == open, "closed")
		require(l.sender == d.Payee || l.sender == d.Arbiter, "denied")
		d.State = refunded
		return true
	}))
	app.on("collect @payer reference serial", deals.update(func(l *leg, d *deal) bool {
		mayCollect(l, d)
		require(d.Held != 0, "funds")
		l.give(usd, l.returns(d.Held))
		l.moves(usd, d.Payer)
		d.Held = 0
		return true
	}))

	// These methods exist from rules 1 on. No workload sends one before that.
	type pledgeID struct {
		Deal  ownedID
		Asset string
	}
	type pledge struct{ Amount uint64 }
	pledges := newTable(app, "pledge", func(pledgeID) (none pledge, _ bool) { return none, false }, nil)
	pledges.worth = func(id pledgeID, p pledge) (worth Amounts) {
		if a := slices.Index(Assets[:], id.Asset); a >= 0 {
			worth[a] = p.Amount
		}
		return worth
	}
	app.on("pledge @payer reference @payee @arbiter asset portion serial", deals.update(func(l *leg, d *deal) bool {
		mayPayIn(l, d)
		id, asset := pledgeID{ownedID{l.address(0), l.uint(1)}, l.text(4)}, app.model.assetOf(l.text(4))
		pledges.set(id, pledge{add(pledges.get(id).Amount, l.portion(5, asset))})
		l.moves(asset, d.Payer)
		return true
	}))
	app.on("claim @payer reference asset serial", deals.update(func(l *leg, d *deal) bool {
		mayCollect(l, d)
		id := pledgeID{ownedID{l.address(0), l.uint(1)}, l.text(2)}
		held, present := pledges.lookup(id)
		require(present, "funds")
		l.give(app.model.assetOf(id.Asset), l.returns(held.Amount))
		l.moves(app.model.assetOf(id.Asset), d.Payer)
		pledges.delete(id)
		return true
	}))
	app.onIssuers("seize @payer reference asset serial", deals.update(func(l *leg, d *deal) bool {
		asset, id, owner := l.warranted(2), pledgeID{ownedID{l.address(0), l.uint(1)}, l.text(2)}, d.Payer
		held := pledges.get(id).Amount
		if pledges.delete(id); asset == usd {
			held, d.Held = add(held, d.Held), 0
		}
		if d.State == released && (app.rules < 5 || !l.isBarred(asset, d.Payer) || l.isBarred(asset, d.Payee)) {
			owner = d.Payee
		}
		l.seize(owner, asset, held)
		return true
	}))
}

func foundAuction(app *application) {
	type lot struct {
		Seller     format.Address
		End        uint64
		Leader     format.Address
		Best, Held uint64
	}
	till, operator := newTill(app), app.model.operator
	lots := newOwned(app, "lot", lot{operator, far, operator, 0, 0}, func(o lot) Amounts { return dollars(o.Held) })
	app.on("tidy", lots.tidy)
	app.on("list reference seconds tip", func(l *leg) {
		end := add(l.now, l.positive(1))
		lots.create(l, end, lot{l.sender, end, l.sender, 0, 0})
		till.tip(l)
	})
	app.on("bid @seller reference portion serial", lots.update(func(l *leg, o *lot) bool {
		require(l.now < o.End, "closed")
		n := l.portion(2, usd)
		l.moves(usd, o.Seller)
		if raise(&o.Held, n); n > o.Best {
			l.emit("overtook", o.Leader.Value(), format.Uint(o.Best))
			o.Leader, o.Best = l.sender, n
		}
		return true
	}))
	app.on("collect @seller reference serial", lots.update(func(l *leg, o *lot) bool {
		require(l.now >= o.End, "early")
		require(l.sender == o.Seller, "denied")
		require(o.Held != 0, "funds")
		l.give(usd, l.returns(o.Held))
		o.Held = 0
		return true
	}))
	app.onIssuers("seize @seller reference serial", lots.update(func(l *leg, o *lot) bool {
		l.seizeAll(o.Seller, &o.Held)
		return true
	}))
}

func foundInvoices(app *application) {
	const firstDue = 1_000_000_000_000_000
	type invoice struct {
		Seller, Buyer format.Address
		Due, Held     uint64
	}
	till, operator := newTill(app), app.model.operator
	invoices := newOwned(app, "invoice", invoice{operator, operator, firstDue, 0}, func(i invoice) Amounts { return dollars(i.Held) })
	app.on("tidy", invoices.tidy)
	app.on("issue reference @buyer amount seconds tip", func(l *leg) {
		due := l.positive(2)
		invoices.create(l, add(l.now, l.positive(3)), invoice{l.sender, l.address(1), due, 0})
		till.tip(l)
	})
	app.on("pay @seller reference portion serial", invoices.update(func(l *leg, i *invoice) bool {
		n := l.portion(2, usd)
		require(n <= i.Due, "limit")
		i.Due = l.returns(i.Due - n)
		raise(&i.Held, n)
		l.moves(usd, i.Seller)
		return true
	}))
	app.on("waive @seller reference amount serial", invoices.update(func(l *leg, i *invoice) bool {
		require(l.sender == i.Seller, "denied")
		require(l.positive(2) <= i.Due, "limit")
		i.Due -= l.uint(2)
		return i.Due != 0 || i.Held != 0
	}))
	app.on("collect @seller reference serial", invoices.update(func(l *leg, i *invoice) bool {
		require(l.sender == i.Seller, "denied")
		require(i.Held != 0, "funds")
		l.give(usd, l.returns(i.Held))
		i.Held = 0
		return i.Due != 0
	}))
	app.onIssuers("seize @seller reference serial", invoices.update(func(l *leg, i *invoice) bool {
		l.seizeAll(i.Seller, &i.Held)
		return i.Due != 0
	}))
}

func foundVesting(app *application) {
	type grant struct {
		Beneficiary                                        format.Address
		Start, Seconds, Total, Released, Claimed, Releases uint64
	}
	till := newTill(app)
	grants := newOwned(app, "grant", grant{Beneficiary: app.model.operator, Seconds: far},
		func(g grant) Amounts { return dollars(g.Total - g.Claimed) })
	app.on("grant reference @beneficiary seconds portion", func(l *leg) {
		grants.create(l, 0, grant{Beneficiary: l.address(1), Start: l.now, Seconds: l.positive(2), Total: l.portion(3, usd)})
		l.moves(usd, l.address(1))
	})
	app.on("fund @grantor reference portion serial", grants.update(func(l *leg, g *grant) bool {
		raise(&g.Total, l.portion(2, usd))
		l.moves(usd, g.Beneficiary)
		return true
	}))
	app.on("release @grantor reference tip serial", grants.update(func(l *leg, g *grant) bool {
		g.Released = max(g.Released, floor(g.Total, min(g.Seconds, max(l.now, g.Start)-g.Start), g.Seconds))
		raise(&g.Releases, 1)
		till.tip(l)
		return true
	}))
	app.on("claim @grantor reference serial", grants.update(func(l *leg, g *grant) bool {
		require(l.sender == g.Beneficiary, "denied")
		require(g.Released > g.Claimed, "funds")
		l.give(usd, l.returns(g.Released-g.Claimed))
		g.Claimed = g.Released
		return true
	}))
	app.onIssuers("seize @grantor reference serial", grants.update(func(l *leg, g *grant) bool {
		l.seize(g.Beneficiary, usd, g.Total-g.Claimed)
		g.Total, g.Released = g.Claimed, g.Claimed
		return true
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
	type mark struct{ Set uint64 }
	type reporterID struct {
		Feed     uint64
		Reporter format.Address
	}
	restricted := newTable(app, "restricted", func(uint64) (none mark, _ bool) { return none, false }, nil)
	reporters := newTable(app, "reporter", func(reporterID) (none mark, _ bool) { return none, false }, nil)
	// operated returns a method of the operator's.
	operated := func(steps func(l *leg, id uint64, f feed)) func(*leg) {
		return func(l *leg) {
			f := feeds.find(l.uint(0))
			require(l.sender == app.model.operator, "denied")
			steps(l, l.uint(0), f)
		}
	}
	app.onSince(3, "restrict id price", operated(func(l *leg, id uint64, f feed) {
		price := l.positive(1)
		f.Sample = [5]uint64{price, price, price, price, price}
		feeds.set(id, f)
		restricted.set(id, mark{1})
	}))
	app.onSince(3, "appoint id @reporter", operated(func(l *leg, id uint64, _ feed) {
		require(restricted.get(id).Set == 1, "early")
		reporters.set(reporterID{id, l.address(1)}, mark{1})
	}))
	app.onSince(3, "dismiss id @reporter", operated(func(l *leg, id uint64, _ feed) {
		reporters.find(reporterID{id, l.address(1)})
		reporters.delete(reporterID{id, l.address(1)})
	}))
	app.on("report id price tip", update(feeds, func(l *leg, f *feed) {
		require(restricted.get(l.uint(0)).Set == 0 || reporters.get(reporterID{l.uint(0), l.sender}).Set == 1, "denied")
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
		l.returns(samples[2])
	})
}

func foundVoting(app *application) {
	type poll struct {
		Chair          format.Address
		Round, End     uint64
		Signals, Votes [4]uint64
	}
	till := newTill(app)
	polls := newObjects(app, "poll", poll{Chair: app.model.operator, End: far}, nil)
	choose := func(l *leg, p *poll, choice uint64) uint64 {
		require(l.now < p.End, "closed")
		require(choice < 4, "invalid")
		return choice
	}
	app.on("signal id choice tip", update(polls, func(l *leg, p *poll) {
		raise(&p.Signals[choose(l, p, l.uint(1))], 1)
		till.tip(l)
	}))
	app.on("vote id round choice portion", update(polls, func(l *leg, p *poll) {
		require(l.uint(1) == p.Round, "changed")
		choice, n := choose(l, p, l.uint(2)), l.portion(3, usd)
		raise(&p.Votes[choice], n)
		till.receive(n)
	}))
	app.on("restart id seconds", update(polls, func(l *leg, p *poll) {
		require(l.sender == p.Chair, "denied")
		seconds := l.positive(1)
		require(p.Round == 0 || l.now >= p.End, "early")
		*p = poll{Chair: p.Chair, Round: p.Round + 1, End: add(l.now, seconds)}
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
		l.returns(b.Entries)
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
		back := l.returns(floor(n, percent, 100))
		raise(&c.Points, back)
		l.moves(usd, c.Owner)
		till.receive(n - back)
	}))
	app.on("redeem id amount", update(cards, func(l *leg, c *card) {
		require(l.sender == c.Owner, "denied")
		debit(&c.Points, l.positive(1))
		l.give(usd, l.uint(1))
	}))
	app.on("assign id @to", update(cards, func(l *leg, c *card) {
		require(l.sender == c.Owner, "denied")
		if c.Points > 0 {
			l.moves(usd, c.Owner, l.address(1))
		}
		c.Owner = l.address(1)
	}))
	app.onIssuers("seize id", update(cards, func(l *leg, c *card) { l.seizeAll(c.Owner, &c.Points) }))
}
