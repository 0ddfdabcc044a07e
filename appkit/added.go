package appkit

import (
	"fmt"
	"slices"
	"strconv"
	"unsafe"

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

// dropAddedAfter takes out of a schema the fields of later rules, so that it keeps the hash that the charter has for it.
func dropAddedAfter(rules uint64, s *schema.Schema) {
	isLater := func(f schema.Field) bool { return f.Since > rules }
	for _, entries := range []schema.Entries{s.Methods, s.Queries, s.Tables, s.Events} {
		for i, e := range entries {
			entries[i].Arguments, entries[i].Values = slices.DeleteFunc(e.Arguments, isLater), slices.DeleteFunc(e.Values, isLater)
		}
	}
}
