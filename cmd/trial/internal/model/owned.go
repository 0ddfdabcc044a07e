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
	Serial added
}

func (r ownedRecord[R]) hasLapsed(now uint64) bool { return 0 < r.Lapses && r.Lapses <= now }

// owned is the objects of an application in which senders create them.
type owned[R any] struct {
	*table[ownedID, ownedRecord[R]]
	queue   queue[ownedID]
	retired *table[uint64, retiredPage]
	gone    *table[uint64, retiredPage]
	lapsing *table[struct{}, lapsingEnds]
	pages   *table[uint64, retiredPage]
}

type lapsingEnds struct{ Head, Tail, Serial uint64 }

type retiredPage struct{ Entries blob }

func noPage(uint64) (none retiredPage, _ bool) { return none, false }

// A blob is any number of bytes.
type blob string

func (b blob) number() uint64 { return binary.BigEndian.Uint64([]byte(b)) }

// A place is where an entry is, or would be appended.
type place struct {
	page uint64
	at   int
}

// search returns the first place on an ID's path whose entry is wanted, or else the first that has none, and the ID's fingerprint.
func search(tree *table[uint64, retiredPage], width int, id ownedID, wanted func(own bool, term blob) bool) (p place, mark blob, found bool) {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(id.Creator[:], id.Reference))
	p.page, mark = 1, blob(sum[:8])
	for bit := 0; ; bit++ {
		entries := tree.get(p.page).Entries
		for p.at = 0; p.at < 1024; p.at += width {
			if p.at == len(entries) || wanted(entries[p.at:p.at+8] == mark, entries[p.at+8:p.at+width]) {
				return p, mark, p.at < len(entries)
			}
		}
		p.page = p.page<<1 | binary.BigEndian.Uint64(sum[:])>>bit&1
	}
}

func (p place) put(tree *table[uint64, retiredPage], entry blob) {
	old := tree.get(p.page).Entries
	tree.set(p.page, retiredPage{old[:p.at] + entry + old[min(p.at+len(entry), len(old)):]})
}

// end deletes an object, and from rules 2 on retires its ID.
func (o owned[R]) end(l *leg, id ownedID) {
	lapses, until := o.get(id).Lapses, l.now+1800
	if lapses == 0 {
		until = math.MaxUint64
	}
	switch o.delete(id); {
	case o.app.rules >= 4:
	case o.app.rules >= 3:
		p, mark, _ := search(o.gone, 8, id, func(bool, blob) bool { return false })
		p.put(o.gone, mark)
	case o.app.rules >= 2:
		p, mark, _ := search(o.retired, 16, id, func(_ bool, until blob) bool { return until.number() <= l.now })
		p.put(o.retired, mark+blob(binary.BigEndian.AppendUint64(nil, until)))
	}
}

// newOwned returns a table in which the operator's objects 0 to 1023 start as
// first, which holds no money.
func newOwned[R any](app *application, name string, first R, worth func(R) Amounts) owned[R] {
	atGenesis := func(id ownedID) (ownedRecord[R], bool) {
		return ownedRecord[R]{Object: first}, id.Creator == app.model.operator && id.Reference < objects
	}
	return owned[R]{
		table: newTable(app, name, atGenesis, func(r ownedRecord[R]) Amounts { return worth(r.Object) }),
		queue: newQueue[ownedID](app),

		retired: newTable(app, "retired", noPage, nil),
		gone:    newTable(app, "gone", noPage, nil),
		lapsing: newTable(app, "lapsing", func(struct{}) (none lapsingEnds, _ bool) { return none, false }, nil),
		pages:   newTable(app, "lapsing_page", noPage, nil),
	}
}

// create takes the reference from the first argument.
func (o owned[R]) create(l *leg, lapses uint64, object R) {
	id := ownedID{l.sender, l.uint(0)}
	old, recorded := o.lookup(id)
	require(!recorded || old.hasLapsed(l.now), "taken")
	if o.app.rules >= 4 && lapses != 0 {
		if !recorded {
			o.enqueue(append(append(o.takeFormer(l), o.take(l, 2)...), id))
		}
		ends := o.ends()
		ends.Serial++
		o.lapsing.set(struct{}{}, ends)
		o.set(id, ownedRecord[R]{lapses, object, added(l.returns(ends.Serial))})
		return
	}
	_, _, retired := search(o.retired, 16, id, func(own bool, until blob) bool { return own && (o.app.rules >= 3 || l.now < until.number()) })
	_, _, gone := search(o.gone, 8, id, func(own bool, _ blob) bool { return own })
	require(o.app.rules < 2 || !recorded && !retired && !gone, "taken")
	o.set(id, ownedRecord[R]{Lapses: lapses, Object: object})
	if recorded || lapses == 0 {
		return
	}
	o.queue.push(id)
	o.turn(l)
}

// survives deletes an object that has lapsed, and reports whether it can still do so.
func (o owned[R]) survives(l *leg, id ownedID) bool {
	r := o.get(id)
	if r.hasLapsed(l.now) {
		o.end(l, id)
		return false
	}
	return r.Lapses != 0
}

func (o owned[R]) turn(l *leg) {
	for i := 0; i < 2 && !o.queue.isEmpty(); i++ {
		if oldest := o.queue.pop(); o.survives(l, oldest) {
			o.queue.push(oldest)
		}
	}
}

func (o owned[R]) tidy(l *leg) {
	if o.app.rules < 4 {
		o.turn(l)
		return
	}
	o.enqueue(o.takeFormer(l))
	for page := o.ends().Head / 16; o.ends().Head/16 == page && o.ends().Head < o.ends().Tail; {
		o.enqueue(o.take(l, 16-o.ends().Head%16))
	}
	left := 64
	var forget func(tree *table[uint64, retiredPage], page uint64)
	forget = func(tree *table[uint64, retiredPage], page uint64) {
		if _, present := tree.lookup(page); present && left > 0 {
			forget(tree, 2*page)
			if forget(tree, 2*page+1); left > 0 {
				tree.delete(page)
				left--
			}
		}
	}
	forget(o.retired, 1)
	forget(o.gone, 1)
}

func (o owned[R]) ends() lapsingEnds { return o.lapsing.get(struct{}{}) }

// takeFormer pops up to two IDs of the queue that rules before 4 have, and returns the survivors.
func (o owned[R]) takeFormer(l *leg) (survivors []ownedID) {
	for i := 0; i < 2 && !o.queue.isEmpty(); i++ {
		if oldest := o.queue.pop(); o.survives(l, oldest) {
			survivors = append(survivors, oldest)
		}
	}
	return survivors
}

// take does the same for the queue of pages.
func (o owned[R]) take(l *leg, most uint64) (survivors []ownedID) {
	for ends := o.ends(); most > 0 && ends.Head < ends.Tail; most-- {
		entry := o.pages.get(ends.Head / 16).Entries[ends.Head%16*40:]
		if ends.Head%16 == 15 {
			o.pages.delete(ends.Head / 16)
		}
		ends.Head++
		o.lapsing.set(struct{}{}, ends)
		if id := (ownedID{format.Address([]byte(entry[:32])), entry[32:40].number()}); o.survives(l, id) {
			survivors = append(survivors, id)
		}
	}
	return survivors
}

func (o owned[R]) enqueue(ids []ownedID) {
	for _, id := range ids {
		ends := o.ends()
		o.pages.set(ends.Tail/16, retiredPage{o.pages.get(ends.Tail/16).Entries + blob(binary.BigEndian.AppendUint64(id.Creator[:], id.Reference))})
		ends.Tail++
		o.lapsing.set(struct{}{}, ends)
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
		require(uint64(r.Serial) == l.serial || o.app.rules < 5 || l.sender == id.Creator, "not_found")
		require(uint64(r.Serial) == l.serial, "changed")
		if !steps(l, &r.Object) {
			o.end(l, id)
			return
		}
		if l.took {
			r.Lapses = 0
		}
		o.set(id, *r)
	}
}
