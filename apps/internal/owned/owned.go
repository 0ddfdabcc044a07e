// Package owned keeps the objects that anyone may create: deals, lots, invoices
// and grants. It holds three rules.
//
// An object's ID is its creator's address and a number of the creator's choice.
// So the ID is known before the object exists, and nobody else can take it: a
// payment cannot reach a stranger's object, whatever runs before it.
//
// An object lapses at the time that its creator chose, and only if it has never
// been paid into. Nothing that a stranger does brings that time nearer.
//
// An object that can lapse gets a serial number that no other ever has, and each call on it names that. So a payment, a bid
// or a verdict reaches no later object with the same ID, however late it comes, and nothing is kept of an object that is gone.
// Rules 3 keep its ID taken for ever instead, and rules 2 for half an hour.
package owned

import (
	"encoding/binary"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/expiry"
	"tidewater.example/megablock/apps/internal/registry"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/apps/internal/till"
	"tidewater.example/megablock/format"
)

// An ID is the arguments "@creator reference". Except under rules 2 and 3, its creator may use it again once the object is gone.
type ID struct {
	creator   appkit.Address
	reference uint64
}

// Never is the time at which an object lapses if it does not.
const Never = 0

type record[R any] struct {
	lapses uint64 `unit:"time"`
	object R
	serial uint64 `since:"4"`
}

// serialRules are the first under which new objects have serial numbers. That of any other object is zero.
const serialRules = 4

// Created is what a method returns that creates an object.
type Created struct {
	Serial uint64 `since:"4"`
}

func (r *record[R]) lapsed(now uint64) bool { return r.lapses != Never && now >= r.lapses }

// A Table holds objects of type R. An application has at most one.
type Table[R any] struct {
	noun    string
	records *appkit.Table[ID, record[R]]
	lapsing expiry.Queue[ID] // has the ID of every record that can lapse, unless [lapsingPages] has it
}

// NewTable returns the table whose objects are called noun, in keys and in reasons.
func NewTable[R any](noun string) Table[R] {
	return Table[R]{noun, appkit.NewTable[ID, record[R]](noun), expiry.NewQueue[ID]()}
}

// Schema returns the tables of the objects, of their queue, and of the IDs of those that are gone.
func (t Table[R]) Schema() appkit.Schema {
	return appkit.Schema{
		t.records, t.lapsing.Schema(), appkit.DeclaredSince(retiringRules, retired), appkit.DeclaredSince(rememberingRules, gone),
		appkit.DeclaredSince(serialRules, appkit.Schema{lapsing, lapsingPages}),
	}
}

// Fill stores the operator's standing objects.
func (t Table[R]) Fill(g *appkit.Genesis, operator appkit.Address, object R) {
	for reference := range uint64(registry.Standing) {
		t.records.Set(g, ID{operator, reference}, record[R]{lapses: Never, object: object})
	}
	t.lapsing.Start(g)
}

// After returns the time that is so many seconds after the leg's. It rejects zero.
func After(leg *appkit.Leg, seconds uint64) (uint64, error) {
	return appkit.Add(leg.Now, seconds), rule.Positive("the duration", seconds)
}

// Create stores an object of the sender's, or rejects if the reference is in use.
// It lapses at a time from [After], or [Never].
func (t Table[R]) Create(leg *appkit.Leg, reference, lapses uint64, object R) (Created, error) {
	id := ID{leg.Sender, reference}
	old, stored := t.records.Lookup(leg, id)
	if stored && !old.lapsed(leg.Now) {
		return Created{}, appkit.Reject(rule.Taken, "the sender already has %s %d", t.noun, reference)
	}
	if leg.Rules >= serialRules && lapses != Never {
		serial := t.enlist(leg, id, stored)
		if leg.Rules >= rule.Mended && !till.IsDemonstration(leg) {
			serial = scramble(leg, serial)
		}
		t.records.Set(leg, id, record[R]{lapses, object, serial})
		return Created{serial}, nil
	}
	if leg.Rules >= retiringRules && (stored || isRetired(leg, id)) {
		return Created{}, appkit.Reject(rule.Taken, "the sender has had %s %d: use a new reference", t.noun, reference)
	}
	t.records.Set(leg, id, record[R]{lapses: lapses, object: object})
	if !stored && lapses != Never {
		t.lapsing.Add(leg, id, func(oldest ID) bool { return t.examine(leg, oldest) })
	}
	return Created{}, nil
}

// scramble turns a count into a serial number that takes the whole creating call and its height to guess. Whoever names
// the number learns of the object from the reply, so it must not follow from another's. It fits into a number of JavaScript.
func scramble(leg *appkit.Leg, count uint64) uint64 {
	sum := format.Sum(format.Values{format.Uint(count), format.Uint(uint64(leg.Height)), leg.Sender.Value(), format.Bytes(leg.Call())}.Append(nil))
	return binary.BigEndian.Uint64(sum[:])>>12 | 1<<52
}

// Tidy is the method that deletes lapsed objects and creates none.
func (t Table[R]) Tidy(leg *appkit.Leg, _ struct{}) error {
	if leg.Rules < serialRules {
		t.lapsing.Tidy(leg, func(oldest ID) bool { return t.examine(leg, oldest) })
		return nil
	}
	t.tidyPage(leg)
	forget(leg, gone, 1, forget(leg, retired, 1, forgottenAtOnce))
	return nil
}

// examine deletes an object that has lapsed, and reports whether it may still do so.
func (t Table[R]) examine(leg *appkit.Leg, id ID) bool {
	r := t.records.Get(leg, id)
	if r.lapsed(leg.Now) {
		t.delete(leg, id, r.lapses)
		return false
	}
	return r.lapses != Never
}

func (t Table[R]) delete(leg *appkit.Leg, id ID, lapses uint64) {
	if t.records.Delete(leg, id); leg.Rules >= retiringRules && leg.Rules < serialRules {
		retire(leg, id, lapses)
	}
}

// Find returns an object, or rejects.
func (t Table[R]) Find(state appkit.Reader, now uint64, id ID) (R, error) {
	r, err := t.find(state, now, id)
	return r.object, err
}

func (t Table[R]) find(state appkit.Reader, now uint64, id ID) (record[R], error) {
	r, stored := t.records.Lookup(state, id)
	if !stored || r.lapsed(now) {
		return record[R]{}, appkit.Reject(rule.NotFound, "@%s has no %s %d", id.creator, t.noun, id.reference)
	}
	return r, nil
}

// An Object is what a [Method] works on.
type Object[R any] struct {
	ID      ID
	Value   R
	lapses  uint64
	deleted bool
}

// Take takes a portion of an asset from the purse as a payment into the object,
// which then never lapses. It returns the amount.
func (o *Object[R]) Take(leg *appkit.Leg, asset string, portion appkit.Portion) (uint64, error) {
	o.lapses = Never
	return rule.Take(leg, asset, portion)
}

// Delete deletes the object when the method returns.
func (o *Object[R]) Delete() { o.deleted = true }

// Method returns a method whose first arguments are an [ID], and whose last is a serial number. It finds the object,
// lets change alter it given the other arguments, and stores it.
func Method[R, A any](t Table[R], change func(*appkit.Leg, *Object[R], A) error) func(*appkit.Leg) error {
	return Returning(t, func(leg *appkit.Leg, o *Object[R], args A) (struct{}, error) { return struct{}{}, change(leg, o, args) })
}

// Returning is like [Method] for a change that returns values.
func Returning[R, A, V any](t Table[R], change func(*appkit.Leg, *Object[R], A) (V, error)) func(*appkit.Leg) error {
	type identified struct {
		id     ID
		rest   A      `name:"portion" decimals:"6" unit:"USD"` // unless it is a struct
		serial uint64 `since:"4"`
	}
	return appkit.Returning(func(leg *appkit.Leg, a identified) (values V, err error) {
		r, err := t.find(leg, leg.Now, a.id)
		switch isStranger := leg.Rules >= rule.Mended && leg.Sender != a.id.creator; {
		case isStranger && (err != nil || r.serial != a.serial): // It learns neither the number, nor that the object exists.
			return values, appkit.Reject(rule.NotFound, "@%s has no %s %d with the serial number %d", a.id.creator, t.noun, a.id.reference, a.serial)
		case err != nil:
			return values, err
		case r.serial != a.serial:
			return values, appkit.Reject(rule.Changed, "the call is not for this %s, whose serial number is %d", t.noun, r.serial)
		}
		o := Object[R]{ID: a.id, Value: r.object, lapses: r.lapses}
		if values, err = change(leg, &o, a.rest); err != nil {
			return values, err
		}
		if o.deleted {
			t.delete(leg, a.id, o.lapses)
		} else {
			t.records.Set(leg, a.id, record[R]{o.lapses, o.Value, r.serial})
		}
		return values, nil
	})
}
