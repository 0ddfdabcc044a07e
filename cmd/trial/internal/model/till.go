package model

import "tidewater.example/megablock/format"

const (
	tillFunding = 1_000_000_000_000_000
	maxTip      = 1000
)

type tillRecord struct {
	Operator format.Address
	Balance  uint64
}

// A till is what the nine applications that deal only in dollars have in common.
type till struct{ cell[tillRecord] }

func newTill(app *application) till {
	t := till{newCell(app, "till", tillRecord{app.model.operator, tillFunding},
		func(r tillRecord) Amounts { return dollars(r.Balance) })}
	app.on("sponsor portion", func(l *leg) { t.receive(l.portion(0, usd)) })
	app.on("sweep amount", func(l *leg) {
		amount := l.positive(0)
		require(l.sender == t.load().Operator, "denied")
		t.pay(l, amount)
	})
	app.onIssuers("seize_till", func(l *leg) {
		record := t.load()
		l.seizeAll(record.Operator, &record.Balance)
		t.store(record)
	})
	return t
}

func (t till) receive(amount uint64) {
	record := t.load()
	raise(&record.Balance, amount)
	t.store(record)
}

func (t till) pay(l *leg, amount uint64) {
	record := t.load()
	debit(&record.Balance, amount)
	t.store(record)
	l.moves(usd, record.Operator)
	l.give(usd, amount)
}

// tip pays the tip, which is always the last argument.
func (t till) tip(l *leg) {
	tip := l.uint(len(l.args) - 1)
	if require(tip <= maxTip, "limit"); tip > 0 {
		t.pay(l, tip)
	}
}

// update makes a method that finds the object which its first argument names,
// and stores it again after the steps.
func update[R any](t *table[uint64, R], steps func(*leg, *R)) func(*leg) {
	object := new(R)
	return func(l *leg) {
		*object = t.find(l.uint(0))
		steps(l, object)
		t.set(l.uint(0), *object)
	}
}
