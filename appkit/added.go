package appkit

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format/schema"
)

// This file is about the numbers that later rules have added at the end of a type, which have the tag `since`.
// They are left out of the encoding while they are zero, so whatever the earlier rules wrote keeps its bytes.

// since returns the rules that the tags name, or zero.
func (n annotation) since() uint64 {
	tag, ok := n.tags.Lookup("since")
	rules, err := strconv.ParseUint(tag, 10, 64)
	if ok && (err != nil || rules == 0 || n.depth > 0) {
		panic(fmt.Sprintf("appkit: the tag since:%q of %s must name rules, and cannot be in a list", tag, n.name))
	}
	return rules
}

// checkAdded panics unless the added fields are numbers, and come last in the order of their rules.
func (l layout[T]) checkAdded() layout[T] {
	for i, f := range l {
		if f.since > 0 && f.shape != shapeUint || i > 0 && f.since < l[i-1].since {
			panic(fmt.Sprintf("appkit: in%s, fields with the tag since must be uint64, and come last in the order of their rules", l))
		}
	}
	return l
}

// under returns the fields that exist under some rules.
func (l layout[T]) under(rules uint64) layout[T] {
	for len(l) > 0 && l[len(l)-1].since > rules {
		l = l[:len(l)-1]
	}
	return l
}

// written returns the fields of a record that its encoding has.
func (l layout[T]) written(record *T) layout[T] { return writtenOf(l, unsafe.Pointer(record)) }

func writtenOf(fields []field, record unsafe.Pointer) []field {
	for n := len(fields); n > 0 && fields[n-1].since > 0 && *(*uint64)(unsafe.Add(record, fields[n-1].offset)) == 0; n-- {
		fields = fields[:n-1]
	}
	return fields
}

// excuseAdded notes what a record that is about to be set grows by because of its added numbers. Its sender has not asked for
// them, and the same call fitted its growth under the earlier rules. A new record that is zero without them is excused whole.
func (t *Table[K, R]) excuseAdded(s *state, key []byte, record *R) {
	var old R
	if stored := s.peek(key); stored != nil {
		old, _ = t.decode(stored)
	} else if first := t.record.under(0); bytes.Equal(first.append(nil, record), first.append(nil, &old)) {
		s.excused = s.excused.Plus(trie.SizeOf(key, first.append(nil, record)))
	}
	s.excused.Bytes += max(t.record.addedBytes(record)-t.record.addedBytes(&old), 0)
}

// excuseNew notes a record that is about to be set, unless its key has one.
func (s *state) excuseNew(key, value []byte) {
	if s.peek(key) == nil {
		s.excused = s.excused.Plus(trie.SizeOf(key, value))
	}
}

// peek reads a record beside the meter.
func (s *state) peek(key []byte) []byte {
	s.inView = true
	stored := s.view.Get(key)
	s.inView = false
	return stored
}

// addedBytes returns how much of a record's encoding its added numbers take.
func (l layout[T]) addedBytes(record *T) (bytes int64) {
	for _, f := range l.written(record)[len(l.under(0)):] {
		bytes += int64(1 + protowire.SizeVarint(*(*uint64)(unsafe.Add(unsafe.Pointer(record), f.offset))))
	}
	return bytes
}

// dropAddedAfter takes out of a schema the fields of later rules, so that it keeps the hash that the charter has for it.
func dropAddedAfter(rules uint64, s *schema.Schema) {
	isLater := func(f schema.Field) bool { return f.Since > rules }
	for _, entries := range []schema.Entries{s.Methods, s.Queries, s.Tables, s.Events} {
		for i, e := range entries {
			entries[i].Arguments, entries[i].Values = slices.DeleteFunc(e.Arguments, isLater), slices.DeleteFunc(e.Values, isLater)
		}
	}
}
