package appkit

import (
	"fmt"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
)

// The meter. It counts work on state, which is the same on every validator,
// and never time, which is not.
const (
	MeterLimit = 1_000_000 // for one leg or query
	ReadCost   = 100       // and 1 for each byte of the key and the value
	WriteCost  = 500       // likewise; a deletion is a write
)

// Limits on an encoded key and record. A write beyond them ends the method with [CodeMeter].
const (
	MaxKeyBytes    = trie.MaxKeyBytes
	MaxRecordBytes = trie.MaxValueBytes
)

// A Reader is a [*Leg], a [*Query] or a [*Genesis].
type Reader interface{ reader() *state }

// A Writer is a [*Leg] or a [*Genesis].
type Writer interface {
	Reader
	writer() *state
}

// A view is one version of the application's state.
//
// Arguments are valid only during the call. A value that Get returns never
// changes again. A nil value stands for absence, and no other is empty.
type view interface {
	Get(key []byte) []byte
	Set(key, value []byte)
}

// A state is a metered view.
type state struct {
	view   view
	budget uint64 // what is left on the meter
	// inView is set during a call of the view, whose panics are not the
	// application's and must never become a result.
	inView  bool
	scratch []byte
	added   int    // how many numbers with the tag since the records that were set have
	survey  survey // nil, unless the call is only to learn of types

	excuses bool // the rules excuse added numbers, and the leg is near enough to a bound for that to matter
	// enforcing is set while [App.Frozen] runs, whose records the sender of an order cannot foresee.
	enforcing bool
	excused   trie.Size // what the leg's writes have added only because of those, or of numbers with the tag since
}

func (s *state) reader() *state { return s }

// Charge spends units of the meter, and ends the method with [CodeMeter] if too
// few are left. Reads and writes are charged already; call it in a loop whose
// length the sender chooses, at about one unit for 10 ns of work.
func (s *state) Charge(units uint64) {
	if units > s.budget {
		s.budget = 0
		panic(errMeter)
	}
	s.budget -= units
}

func (s *state) get(key []byte) []byte {
	s.inView = true
	value := s.view.Get(key)
	s.inView = false
	s.Charge(ReadCost + uint64(len(key)+len(value)))
	return value
}

// put sets a key, or deletes it if value is nil.
func (s *state) put(key, value []byte) {
	if len(key) > MaxKeyBytes || len(value) > MaxRecordBytes {
		panic(errTooLarge)
	}
	s.Charge(WriteCost + uint64(len(key)+len(value)))
	s.inView = true
	s.view.Set(key, value)
	s.inView = false
}

// A Table maps keys of type K to records of type R. It holds no data itself, so
// it is declared once, as a package variable.
//
// A record lives under its table's name followed by its key's fields, encoded as
// a [format.Call]. Anyone can read and prove it by that name, as in
// "megablock query ledger account @alice".
type Table[K, R any] struct {
	name   string
	prefix []byte
	key    layout[K]
	record layout[R]

	formers []former[R]
}

// NewTable returns the table called name, which must be unique in its
// application. It panics unless name is a [format.ValidName], K and R are record
// types, and R has a field.
func NewTable[K, R any](name string) *Table[K, R] {
	t := &Table[K, R]{name, format.EncodeCall(name), layoutOf[K](), layoutOf[R](), nil}
	if !format.ValidName(name) || len(t.record) == 0 {
		panic(fmt.Sprintf("appkit: table %q needs a valid name and a record with a field", name))
	}
	return t
}

// Get returns a copy of the record under key, or the zero record if there is none.
func (t *Table[K, R]) Get(r Reader, key K) R {
	record, _ := t.Lookup(r, key)
	return record
}

// Lookup returns a copy of the record under key, and whether there is one.
func (t *Table[K, R]) Lookup(r Reader, key K) (record R, ok bool) {
	s := r.reader()
	s.scratch = t.appendKey(s.scratch[:0], &key)
	value := s.get(s.scratch)
	if value == nil {
		return record, false
	}
	if record, ok = t.decode(value); !ok {
		panic(fmt.Sprintf("appkit: table %s holds a record that is not%s", t.name, t.record))
	}
	return record, true
}

// Set stores record under key.
func (t *Table[K, R]) Set(w Writer, key K, record R) {
	s := w.writer()
	s.scratch = t.appendKey(s.scratch[:0], &key)
	keyBytes := len(s.scratch)
	s.scratch = t.record.append(s.scratch, &record)
	added := len(t.record.written(&record)) - len(t.record.under(0))
	if s.added += added; s.enforcing {
		s.excuseNew(s.scratch[:keyBytes], s.scratch[keyBytes:])
	} else if added > 0 && s.excuses {
		t.excuseAdded(s, s.scratch[:keyBytes], &record)
	}
	s.put(s.scratch[:keyBytes], s.scratch[keyBytes:])
}

// Delete removes the record under key, if there is one.
func (t *Table[K, R]) Delete(w Writer, key K) {
	s := w.writer()
	s.scratch = t.appendKey(s.scratch[:0], &key)
	s.put(s.scratch, nil)
}

// Key returns the bytes by which a client reads the record under key.
func (t *Table[K, R]) Key(key K) []byte { return t.appendKey(nil, &key) }

// Parse decodes a value that a client has read.
func (t *Table[K, R]) Parse(value []byte) (R, error) {
	record, ok := t.decode(value)
	if !ok {
		return record, fmt.Errorf("%w: a record of table %s is%s", format.ErrMalformed, t.name, t.record)
	}
	return record, nil
}

func (t *Table[K, R]) appendKey(b []byte, key *K) []byte {
	return t.key.append(append(b, t.prefix...), key)
}

// A Cell is a [Table] with a single record, which lives under the bare name.
type Cell[R any] struct{ table *Table[struct{}, R] }

// NewCell returns the cell called name, under the rules of [NewTable].
func NewCell[R any](name string) Cell[R] { return Cell[R]{NewTable[struct{}, R](name)} }

// Get returns a copy of the record, or the zero record if none was ever set.
func (c Cell[R]) Get(r Reader) R { return c.table.Get(r, struct{}{}) }

// Parse decodes a value that a client has read.
func (c Cell[R]) Parse(value []byte) (R, error) { return c.table.Parse(value) }

// Set stores record.
func (c Cell[R]) Set(w Writer, record R) { c.table.Set(w, struct{}{}, record) }
