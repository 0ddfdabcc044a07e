package model

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"tidewater.example/megablock/format"
)

// A queue is the keys "queue" and "queued".
type queue[K any] struct {
	ends   cell[queueEnds]
	queued *table[uint64, K]
}

type queueEnds struct{ Head, Tail uint64 }

func newQueue[K any](app *application) queue[K] {
	return queue[K]{
		ends:   newCell(app, "queue", queueEnds{}, nil),
		queued: newTable(app, "queued", func(uint64) (none K, _ bool) { return none, false }, nil),
	}
}

func (q queue[K]) push(key K) {
	ends := q.ends.load()
	q.queued.set(ends.Tail, key)
	q.ends.store(queueEnds{ends.Head, ends.Tail + 1})
}

func (q queue[K]) isEmpty() bool {
	ends := q.ends.load()
	return ends.Head == ends.Tail
}

func (q queue[K]) pop() K {
	ends := q.ends.load()
	key := q.queued.get(ends.Head)
	q.queued.delete(ends.Head)
	q.ends.store(queueEnds{ends.Head + 1, ends.Tail})
	return key
}

type ownedID struct {
	Creator   format.Address
	Reference uint64
}

type ownedRecord[R any] struct {
	Lapses uint64
	Object R
}

func (r ownedRecord[R]) hasLapsed(now uint64) bool { return 0 < r.Lapses && r.Lapses <= now }

// owned is the objects of an application in which senders create them.
type owned[R any] struct {
	*table[ownedID, ownedRecord[R]]
	queue   queue[ownedID]
	retired *table[uint64, retiredPage]
}

type retiredPage struct{ Entries blob }

// A blob is any number of bytes.
type blob string

// search returns the first place on an ID's path whose entry is wanted, or else the first that has none, and the ID's fingerprint.
func (o owned[R]) search(id ownedID, wanted func(own bool, until uint64) bool) (page uint64, at int, mark blob, found bool) {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(id.Creator[:], id.Reference))
	page, mark = 1, blob(sum[:8])
	for bit := 0; ; bit++ {
		entries := o.retired.get(page).Entries
		for at = 0; at < 1024; at += 16 {
			if at == len(entries) || wanted(entries[at:at+8] == mark, binary.BigEndian.Uint64([]byte(entries[at+8:at+16]))) {
				return page, at, mark, at < len(entries)
			}
		}
		page = page<<1 | binary.BigEndian.Uint64(sum[:])>>bit&1
	}
}

// end deletes an object, and from rules 2 on retires its ID.
func (o owned[R]) end(l *leg, id ownedID) {
	until := l.now + 1800
	if o.get(id).Lapses == 0 {
		until = math.MaxUint64
	}
	if o.delete(id); o.app.rules >= 2 {
		page, at, mark, _ := o.search(id, func(_ bool, until uint64) bool { return until <= l.now })
		old := o.retired.get(page).Entries
		o.retired.set(page, retiredPage{old[:at] + mark + blob(binary.BigEndian.AppendUint64(nil, until)) + old[min(at+16, len(old)):]})
	}
}

// newOwned returns a table in which the operator's objects 0 to 1023 start as
// first, which holds no money.
func newOwned[R any](app *application, name string, first R, worth func(R) Amounts) owned[R] {
	atGenesis := func(id ownedID) (ownedRecord[R], bool) {
		return ownedRecord[R]{0, first}, id.Creator == app.model.operator && id.Reference < objects
	}
	return owned[R]{
		table: newTable(app, name, atGenesis, func(r ownedRecord[R]) Amounts { return worth(r.Object) }),
		queue: newQueue[ownedID](app),

		retired: newTable(app, "retired", func(uint64) (none retiredPage, _ bool) { return none, false }, nil),
	}
}

// create takes the reference from the first argument.
func (o owned[R]) create(l *leg, lapses uint64, object R) {
	id := ownedID{l.sender, l.uint(0)}
	old, recorded := o.lookup(id)
	require(!recorded || old.hasLapsed(l.now), "taken")
	_, _, _, retired := o.search(id, func(own bool, until uint64) bool { return own && l.now < until })
	require(o.app.rules < 2 || !recorded && !retired, "taken")
	o.set(id, ownedRecord[R]{lapses, object})
	if recorded || lapses == 0 {
		return
	}
	o.queue.push(id)
	o.tidy(l)
}

func (o owned[R]) tidy(l *leg) {
	for i := 0; i < 2 && !o.queue.isEmpty(); i++ {
		oldest := o.queue.pop()
		switch r := o.get(oldest); {
		case r.hasLapsed(l.now):
			o.end(l, oldest)
		case r.Lapses != 0:
			o.queue.push(oldest)
		}
	}
}

// update makes a method that finds the object which its first two arguments
// name, and after the steps stores it again if they say that it stays.
func (o owned[R]) update(steps func(*leg, *R) (stays bool)) func(*leg) {
	r := new(ownedRecord[R])
	return func(l *leg) {
		id := ownedID{l.address(0), l.uint(1)}
		*r = o.find(id)
		require(!r.hasLapsed(l.now), "not_found")
		before := l.purse.Coins
		if !steps(l, &r.Object) {
			o.end(l, id)
			return
		}
		for a, after := range l.purse.Coins {
			if paidInto := after < before[a]; paidInto {
				r.Lapses = 0
			}
		}
		o.set(id, *r)
	}
}
