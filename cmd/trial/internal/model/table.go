package model

import (
	"hash/maphash"
	"slices"

	"tidewater.example/megablock/format"
)

// A store is a [table] of any type.
type store interface {
	tableName() string
	size() int
	versions() int

	undo()
	keep(height format.Height)
	forget(height format.Height)

	read(key format.Values, height format.Height) []byte
	worthOf(key format.Values, value []byte) Amounts
	appendWritten(keys []Key) []Key
	appendSample(keys []Key, count int) []Key
}

// A table holds the records of one kind. It stores only those that were
// written, and asks a function for the rest, so ten million accounts cost
// nothing until they are used.
type table[K comparable, R any] struct {
	app     *application
	name    string
	genesis func(K) (R, bool)
	worth   func(K, R) Amounts // nil if the records hold no money

	rows    map[K]row[R]
	changes []change[K, R] // by the running transaction
	// replaced holds, for each recent height, what its writes replaced.
	replaced      map[format.Height]map[K]row[R]
	replacedCount int
}

type row[R any] struct {
	record  R
	present bool
}

type change[K comparable, R any] struct {
	key     K
	old     row[R]
	written bool // the old row was in rows, and not from the genesis
}

func newTable[K comparable, R any](app *application, name string, genesis func(K) (R, bool), worth func(R) Amounts) *table[K, R] {
	t := &table[K, R]{
		app: app, name: name, genesis: genesis,
		rows: map[K]row[R]{}, replaced: map[format.Height]map[K]row[R]{},
	}
	if worth != nil {
		t.worth = func(_ K, record R) Amounts { return worth(record) }
	}
	app.tables = append(app.tables, t)
	return t
}

// newAccounts returns a table in which every funded account starts with first.
func newAccounts[R any](app *application, first R, worth func(R) Amounts) *table[format.Address, R] {
	funded := app.model.funded
	for a, amount := range worth(first) {
		app.books[a] += amount * uint64(len(funded.addresses))
	}
	return newTable(app, "account", func(a format.Address) (none R, _ bool) {
		if funded.has(a) {
			return first, true
		}
		return none, false
	}, worth)
}

// newObjects returns a table whose objects 0 to 1023 start as first, which holds no money.
func newObjects[R any](app *application, name string, first R, worth func(R) Amounts) *table[uint64, R] {
	return newTable(app, name, func(id uint64) (R, bool) { return first, id < objects }, worth)
}

// A cell is a table with one record, under its bare name.
type cell[R any] struct{ *table[struct{}, R] }

func newCell[R any](app *application, name string, first R, worth func(R) Amounts) cell[R] {
	t := newTable(app, name, func(struct{}) (R, bool) { return first, true }, worth)
	t.book(struct{}{}, row[R]{}, row[R]{first, true})
	return cell[R]{t}
}

func (c cell[R]) load() R        { return c.get(struct{}{}) }
func (c cell[R]) store(record R) { c.set(struct{}{}, record) }

func (t *table[K, R]) row(key K) (r row[R], written bool) {
	if r, written = t.rows[key]; written {
		return r, true
	}
	if record, present := t.genesis(key); present {
		r = row[R]{record, true}
	}
	return r, false
}

// lookup returns a record, which is zero if it is absent.
func (t *table[K, R]) lookup(key K) (_ R, present bool) {
	r, _ := t.row(key)
	return r.record, r.present
}

func (t *table[K, R]) get(key K) R {
	record, _ := t.lookup(key)
	return record
}

func (t *table[K, R]) find(key K) R {
	record, present := t.lookup(key)
	require(present, "not_found")
	return record
}

func (t *table[K, R]) set(key K, record R) { t.write(key, row[R]{record, true}) }

func (t *table[K, R]) delete(key K) {
	t.write(key, row[R]{})
	if _, atGenesis := t.genesis(key); !atGenesis {
		delete(t.rows, key)
	}
}

func (t *table[K, R]) write(key K, r row[R]) {
	if len(t.changes) == 0 {
		t.app.model.dirty = append(t.app.model.dirty, t)
	}
	old, written := t.row(key)
	t.changes = append(t.changes, change[K, R]{key, old, written})
	t.book(key, old, r)
	t.rows[key] = r
}

// book keeps the application's books equal to the worth of its records.
func (t *table[K, R]) book(key K, from, to row[R]) {
	if t.worth != nil {
		t.app.books.move(t.worth(key, to.record), t.worth(key, from.record))
	}
}

func (t *table[K, R]) undo() {
	for _, c := range slices.Backward(t.changes) {
		current, _ := t.row(c.key)
		t.book(c.key, current, c.old)
		if t.rows[c.key] = c.old; !c.written {
			delete(t.rows, c.key)
		}
	}
	t.changes = t.changes[:0]
}

func (t *table[K, R]) keep(height format.Height) {
	replaced := t.replaced[height]
	if replaced == nil {
		replaced = make(map[K]row[R], len(t.replaced[height-1]))
		t.replaced[height] = replaced
	}
	for _, c := range t.changes {
		if _, known := replaced[c.key]; !known {
			replaced[c.key] = c.old
			t.replacedCount++
		}
	}
	t.changes = t.changes[:0]
}

func (t *table[K, R]) forget(height format.Height) {
	t.replacedCount -= len(t.replaced[height])
	delete(t.replaced, height)
}

func (t *table[K, R]) read(args format.Values, height format.Height) []byte {
	var key K
	if !decode(args, &key) {
		return nil
	}
	r, _ := t.row(key)
	for later := height + 1; later <= t.app.model.height; later++ {
		if old, changed := t.replaced[later][key]; changed {
			r = old
			break
		}
	}
	if !r.present {
		return nil
	}
	return encode(r.record).Append(nil)
}

func (t *table[K, R]) worthOf(args format.Values, value []byte) Amounts {
	var key K
	var record R
	if values, err := format.ParseValues(value); err != nil || t.worth == nil || !decode(args, &key) || !decode(values, &record) {
		return Amounts{}
	}
	return t.worth(key, record)
}

func (t *table[K, R]) key(key K) Key {
	return Key{t.app.name, format.EncodeCall(t.name, encode(key)...)}
}

func (t *table[K, R]) appendWritten(keys []Key) []Key {
	for i, c := range t.changes {
		if !slices.ContainsFunc(t.changes[:i], func(earlier change[K, R]) bool { return earlier.key == c.key }) {
			keys = append(keys, t.key(c.key))
		}
	}
	return keys
}

func (t *table[K, R]) appendSample(keys []Key, count int) []Key {
	for key := range t.rows { // from a random place
		if count--; count < 0 {
			break
		}
		keys = append(keys, t.key(key))
	}
	return keys
}

func (t *table[K, R]) tableName() string { return t.name }
func (t *table[K, R]) size() int         { return len(t.rows) }
func (t *table[K, R]) versions() int     { return t.replacedCount }

// An accountSet is a hash table of places in a list of addresses. It takes 8
// bytes an account, where a map would copy all 32 of each.
type accountSet struct {
	addresses []format.Address
	seed      maphash.Seed
	slots     []uint32 // an index plus one, or zero
}

func newAccountSet(addresses []format.Address) *accountSet {
	s := &accountSet{addresses, maphash.MakeSeed(), make([]uint32, 2*len(addresses))}
	for i, address := range addresses {
		*s.slot(address) = uint32(i + 1)
	}
	return s
}

func (s *accountSet) has(address format.Address) bool { return *s.slot(address) != 0 }

func (s *accountSet) slot(address format.Address) *uint32 {
	for i := maphash.Bytes(s.seed, address[:]); ; i++ {
		if slot := &s.slots[i%uint64(len(s.slots))]; *slot == 0 || s.addresses[*slot-1] == address {
			return slot
		}
	}
}
