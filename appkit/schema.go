package appkit

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/megablock/format/schema"
)

// A Declaration is a [Table], a [SortedTable], a [Cell], an [Agenda], an [Event] or [AssetDecimals], for [App.Schema].
type Declaration interface{ declare(*schema.Schema) }

// A Schema lists all the tables, cells and events of an application.
type Schema []Declaration

func (s Schema) declare(into *schema.Schema) {
	for _, d := range s {
		d.declare(into)
	}
}

func (t *Table[K, R]) declare(s *schema.Schema) {
	s.Tables = append(s.Tables, entryOf(t.name, t.key, t.record))
}

func (c Cell[R]) declare(s *schema.Schema) { c.table.declare(s) }

func (e *Event[E]) declare(s *schema.Schema) {
	s.Events = append(s.Events, entryOf(e.name, e.fields, nil))
}

// AssetDecimals declares the decimals of the assets that the application issues.
type AssetDecimals int

func (d AssetDecimals) declare(s *schema.Schema) { s.AssetDecimals = int(d) }

// DeclaredSince leaves a declaration out of the schema under earlier rules, so that this keeps the hash that the charter has for it.
func DeclaredSince(rules uint64, d Declaration) Declaration { return later{d, rules} }

type later struct {
	Declaration
	rules uint64
}

// under returns the declarations that exist under some rules.
func (s Schema) under(rules uint64) (kept Schema) {
	for _, d := range s {
		switch d := d.(type) {
		case Schema:
			kept = append(kept, d.under(rules))
		case later:
			if rules >= d.rules {
				kept = append(kept, Schema{d.Declaration}.under(rules))
			}
		default:
			kept = append(kept, d)
		}
	}
	return kept
}

// Describe returns the application's schema under its newest rules, or nil if [App.Schema] is.
func (app App) Describe() *schema.Schema { return app.describe(app.newestRules()) }

func (app App) describe(rules uint64) *schema.Schema {
	if app.Schema == nil {
		return nil
	}
	s := new(schema.Schema)
	app.Schema.under(rules).declare(s)
	s.Methods = takeSurvey(func(state state) error { return app.Run(&Leg{Rules: max(rules, 1), state: state}) })
	if app.hasPolicies(rules) {
		app.describePolicies(s)
	}
	for _, entries := range []schema.Entries{s.Methods, s.Tables, s.Events} {
		slices.SortFunc(entries, byName)
	}
	if app.Query != nil {
		s.Queries = takeSurvey(func(state state) error {
			_, err := app.Query(&Query{state: state})
			return err
		})
	}
	dropAddedAfter(rules, s)
	return s
}

func byName(a, b schema.Entry) int { return strings.Compare(a.Name, b.Name) }

// A survey finds an application's methods, or its queries. Those are plain functions, so it
// calls them. [Methods.Run] then calls each of its own, and [Method] tells its types without
// running the author's code.
type survey map[string]schema.Entry

var errSurveyed = errors.New("this is a survey")

func takeSurvey(run func(state) error) schema.Entries {
	s := survey{}
	s.visit("", run)
	delete(s, "")
	return slices.SortedFunc(maps.Values(s), byName)
}

// visit calls a function with an empty meter, which ends it if it touches the state.
func (s survey) visit(name string, run func(state) error) {
	s[name] = schema.Entry{Name: name, Untyped: true}
	defer func() { _ = recover() }()
	_ = run(state{view: noView{}, survey: s})
}

func (s survey) found(name string, takes, gives []field) error {
	s[name] = entryOf(name, takes, gives)
	return errSurveyed
}

type noView struct{}

func (noView) Get([]byte) []byte { return nil }
func (noView) Set(_, _ []byte)   {}

func entryOf(name string, arguments, values []field) schema.Entry {
	return schema.Entry{Name: name, Arguments: describeFields(arguments), Values: describeFields(values)}
}

func describeFields(fields []field) (described schema.Fields) {
	seen := map[string]int{}
	for _, f := range fields {
		d := f.annotation.describe(f)
		if seen[d.Name]++; seen[d.Name] > 1 {
			d.Name = fmt.Sprint(d.Name, "_", seen[d.Name])
		}
		if seen[d.UnitOf] > 1 {
			d.UnitOf = fmt.Sprint(d.UnitOf, "_", seen[d.UnitOf])
		}
		described = append(described, d)
	}
	return described
}

// Tagged lets a type give the tags that each field of that type would otherwise need.
type Tagged interface{ SchemaTag() reflect.StructTag }

// An annotation is what the way from a record's type to one of its values says about that value.
type annotation struct {
	tags    reflect.StructTag // of its field, and then of its types
	name    string
	suffix  string // the elements of the arrays on the way, each after a dot
	element string // the last of those
	depth   int    // how many lists are on the way
}

// ofType adds a type's tags, which yield to those of a field. A struct has none,
// since it would get them from what it embeds.
func (n annotation) ofType(t reflect.Type) annotation {
	if tagged, ok := reflect.TypeAssert[Tagged](reflect.New(t)); ok && t.Kind() != reflect.Struct {
		n.tags, n.name = n.tags+" "+tagged.SchemaTag(), cmp.Or(n.name, tagged.SchemaTag().Get("name"))
	}
	return n
}

func (n annotation) ofField(f reflect.StructField) annotation {
	n.tags, n.name = f.Tag, strings.ToLower(f.Name)
	if name, ok := f.Tag.Lookup("name"); ok {
		n.name = name
	}
	return n
}

func (n annotation) ofElement(i, count int) annotation {
	if count == 1 {
		return n
	}
	n.element = strconv.Itoa(i)
	if names := strings.Fields(n.tags.Get("each")); len(names) == count {
		n.element = names[i]
	}
	n.suffix += "." + n.element
	return n
}

func (n annotation) describe(f field) schema.Field {
	d := schema.Field{Type: [...]schema.Type{schema.Number, schema.Text, schema.Address, schema.Bytes, schema.Bytes, schema.Portion, schema.Bool, schema.Integer, schema.List}[f.shape]}
	d.Name, d.Since = cmp.Or(strings.TrimPrefix(n.name+n.suffix, "."), string(d.Type)), f.since
	if f.shape == shapeArray {
		d.Size = f.size
	}
	if f.list != nil {
		d.Of = describeFields(f.list.fields)
	}
	if f.shape != shapeUint && f.shape != shapePortion && f.shape != shapeInt {
		return d
	}
	var err error
	if d.Decimals, err = strconv.Atoi(cmp.Or(n.tags.Get("decimals"), "0")); err != nil {
		d.Decimals = -1 // which the schema refuses, by the field's name
	}
	if d.Unit = n.tags.Get("unit"); d.Unit == "each" {
		d.Unit = n.element
	}
	if of := n.tags.Get("unit_of"); of != "" {
		d.UnitOf = of + n.suffix
	}
	return d
}
