package model

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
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
	unpaid  *table[uint64, retiredPage]
}

type retiredPage struct{ Entries blob }

func noPage(uint64) (none retiredPage, _ bool) { return none, false }

// A blob is any number of bytes.
type blob string

// A place is where an entry is, or would be appended.
type place struct {
	page uint64
	at   int
}

// search returns the first place on an ID's path whose entry is wanted, or else the first that has none, and the ID's fingerprint.
func search(tree *table[uint64, retiredPage], id ownedID, wanted func(p place, own bool, term uint64) bool) (p place, mark blob, found bool) {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(id.Creator[:], id.Reference))
	p.page, mark = 1, blob(sum[:8])
	for bit := 0; ; bit++ {
		entries := tree.get(p.page).Entries
		for p.at = 0; p.at < 1024; p.at += 16 {
			if p.at == len(entries) || wanted(p, entries[p.at:p.at+8] == mark, binary.BigEndian.Uint64([]byte(entries[p.at+8:p.at+16]))) {
				return p, mark, p.at < len(entries)
			}
		}
		p.page = p.page<<1 | binary.BigEndian.Uint64(sum[:])>>bit&1
	}
}

func (p place) put(tree *table[uint64, retiredPage], mark blob, term uint64) {
	old := tree.get(p.page).Entries
	tree.set(p.page, retiredPage{old[:p.at] + mark + blob(binary.BigEndian.AppendUint64(nil, term)) + old[min(p.at+16, len(old)):]})
}

// end deletes an object, and from rules 2 on retires its ID.
func (o owned[R]) end(l *leg, id ownedID) {
	lapses, until := o.get(id).Lapses, l.now+1800
	if lapses == 0 {
		until = math.MaxUint64
	}
	switch o.delete(id); {
	case o.app.rules >= 3 && lapses != 0:
		o.remember(l, id, min(max(until, lapses), 1<<34-1))
	case o.app.rules >= 2:
		p, mark, _ := search(o.retired, id, func(_ place, _ bool, until uint64) bool { return until <= l.now })
		p.put(o.retired, mark, until)
	}
}

// remember goes by the default limit, as the whole model does.
func (o owned[R]) remember(l *leg, id ownedID, until uint64) {
	var stale place
	least := uint64(math.MaxUint64)
	p, mark, _ := search(o.unpaid, id, func(p place, _ bool, term uint64) bool {
		if term>>34 <= l.height/1024 && term%(1<<34) < l.now && term < least {
			stale, least = p, term
		}
		return false
	})
	if stale.page != 0 && p.page >= genesis.DefaultMaxGrowth/16384 {
		p = stale
	}
	p.put(o.unpaid, mark, (l.height/1024+11)<<34|until)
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

		retired: newTable(app, "retired", noPage, nil),
		unpaid:  newTable(app, "unpaid", noPage, nil),
	}
}

// create takes the reference from the first argument.
func (o owned[R]) create(l *leg, lapses uint64, object R) {
	id := ownedID{l.sender, l.uint(0)}
	old, recorded := o.lookup(id)
	require(!recorded || old.hasLapsed(l.now), "taken")
	_, _, retired := search(o.retired, id, func(_ place, own bool, until uint64) bool { return own && l.now < until })
	_, _, unpaid := search(o.unpaid, id, func(_ place, own bool, _ uint64) bool { return own })
	require(o.app.rules < 2 || !recorded && !retired && !unpaid, "taken")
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
