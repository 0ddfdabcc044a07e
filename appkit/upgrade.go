package appkit

import (
	"fmt"
	"slices"

	"tidewater.example/megablock/format"
)

// Formerly lets a table read the records that an earlier release stored as Old. Each is converted when it is read,
// and takes its new form when it is next set, so an upgrade rewrites nothing. Call it once for each earlier
// type, where the table is declared. It returns the table.
//
// A record does not say which type it has, so Formerly panics if one could be of two. It is enough
// that they differ in their number of fields and have no list, or in the kind of a field before any list.
// Writing the new form changes results, so the release needs [App.RulesFrom], or higher [App.Rules] under which alone it writes that.
func Formerly[K, R, Old any](t *Table[K, R], convert func(Old) R) *Table[K, R] {
	old := layoutOf[Old]()
	for _, other := range append([]former[R]{{fields: t.record}}, t.formers...) {
		if !distinct(old, other.fields) {
			panic(fmt.Sprintf("appkit: table %s cannot tell%s from%s: begin the new record with a field of another kind", t.name, old, layout[R](other.fields)))
		}
	}
	t.formers = append(t.formers, former[R]{old, func(value []byte) (record R, ok bool) {
		stored, ok := old.decode(value)
		if ok {
			record = convert(stored)
		}
		return record, ok
	}})
	return t
}

// A former is an earlier type of a table's records.
type former[R any] struct {
	fields []field
	decode func([]byte) (R, bool)
}

// decode reads a record of the table's type, or of an earlier one.
func (t *Table[K, R]) decode(value []byte) (record R, ok bool) {
	record, ok = t.record.decode(value)
	for i := 0; !ok && i < len(t.formers); i++ {
		record, ok = t.formers[i].decode(value)
	}
	return record, ok
}

// distinct reports whether it is sure that no values fit both lists of fields.
func distinct(a, b []field) bool {
	for i := range min(len(a), len(b)) {
		if !slices.ContainsFunc(a[i].kinds(), func(k format.Kind) bool { return slices.Contains(b[i].kinds(), k) }) {
			return true
		}
		if a[i].shape == shapeList || b[i].shape == shapeList {
			return false
		}
	}
	return len(a) > len(b) && a[len(b)].since == 0 || len(b) > len(a) && b[len(a)].since == 0
}

// kinds returns those that the field's first value may have.
func (f field) kinds() []format.Kind {
	switch f.shape {
	case shapeUint, shapeList:
		return []format.Kind{format.KindUint}
	case shapeText, shapeBool:
		return []format.Kind{format.KindText}
	case shapeAddress:
		return []format.Kind{format.KindAddress}
	case shapePortion, shapeInt:
		return []format.Kind{format.KindUint, format.KindText}
	}
	return []format.Kind{format.KindBytes}
}

// Since returns a method that is unknown while the network has the application under earlier rules. So a release
// can add a method without changing the results of any height, and the council decides when it begins.
func Since(rules uint64, method func(*Leg) error) func(*Leg) error {
	return func(leg *Leg) error {
		if leg.Rules < rules {
			delete(leg.survey, leg.Method) // The schema of those rules keeps the hash that the charter has for it.
			return unknownMethod(leg.Method, leg.args)
		}
		return method(leg)
	}
}
