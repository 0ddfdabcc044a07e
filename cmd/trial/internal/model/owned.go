package model

import (
	"slices"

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
	retired *table[ownedID, retiredPage] // by creator and page
}

type retiredPage struct {
	Count      uint64
	References [16]uint64
}

// pageFor returns the page at which the search for a reference ends, and whether that has it.
func (o owned[R]) pageFor(id ownedID) (ownedID, bool) {
	key := ownedID{id.Creator, 1}
	for bit := 0; ; bit++ {
		page := o.retired.get(key)
		if has := slices.Contains(page.References[:page.Count], id.Reference); has || page.Count < 16 {
			return key, has
		}
		key.Reference = key.Reference<<1 | id.Reference>>bit&1
	}
}

// end deletes an object, and from rules 2 on retires its reference.
func (o owned[R]) end(id ownedID) {
	if o.delete(id); o.app.rules >= 2 {
		key, _ := o.pageFor(id)
		page := o.retired.get(key)
		page.References[page.Count] = id.Reference
		o.retired.set(key, retiredPage{page.Count + 1, page.References})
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

		retired: newTable(app, "retired", func(ownedID) (none retiredPage, _ bool) { return none, false }, nil),
	}
}

// create takes the reference from the first argument.
func (o owned[R]) create(l *leg, lapses uint64, object R) {
	id := ownedID{l.sender, l.uint(0)}
	old, recorded := o.lookup(id)
	require(!recorded || old.hasLapsed(l.now), "taken")
	_, retired := o.pageFor(id)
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
			o.end(oldest)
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
			o.end(id)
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
