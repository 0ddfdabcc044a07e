// Package schema describes an application's methods, queries, tables and events, so that
// tools can name their fields and show amounts with their decimals and units.
//
// A schema is JSON, which docs/reference/schemas.md defines. No result depends on it.
package schema

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"tidewater.example/megablock/format"
)

// Limits on a schema.
const (
	MaxBytes    = 256 << 10
	MaxDecimals = 19
	// maxLabelBytes bounds a field's name, type and unit.
	maxLabelBytes = 128
	maxListDepth  = 8
)

// A Schema is what an application publishes about itself.
type Schema struct {
	Methods Entries `json:"methods,omitempty"`
	Queries Entries `json:"queries,omitempty"`
	Tables  Entries `json:"tables,omitempty"`
	Events  Entries `json:"events,omitempty"`
	// AssetDecimals are the decimals of the assets that the application issues.
	AssetDecimals int `json:"asset_decimals,omitempty"`

	foreign func(format.Coin) (text string, is bool) // see [Catalog.Bind]
}

// Entries are sorted by name.
type Entries []Entry

// An Entry is a method, query, table or event.
type Entry struct {
	Name string `json:"name"`
	// Arguments follow the name in a call, a key or an event.
	Arguments Fields `json:"arguments,omitempty"`
	// Values are what a method returns, a query answers or a record holds.
	Values Fields `json:"values,omitempty"`
	// Untyped marks a method or query whose arguments and values are not known.
	Untyped bool `json:"untyped,omitempty"`
}

// Fields describe a list of values.
type Fields []Field

// A Field describes one [format.Value].
type Field struct {
	Name string `json:"name"` // unique in its list
	Type Type   `json:"type"`
	// Size, unless zero, is the length that [Bytes] must have.
	Size int `json:"size,omitempty"`
	// Decimals is how many of a number's last digits lie behind the point.
	Decimals int `json:"decimals,omitempty"`
	// Unit is what a number counts, such as "USD", or [UnitTime].
	Unit string `json:"unit,omitempty"`
	// UnitOf names the text field that holds the unit: one of the same list, or else of the arguments.
	UnitOf string `json:"unit_of,omitempty"`
	// Of describes each element of a [List].
	Of Fields `json:"of,omitempty"`
	// Since, unless zero, is the rules that added the field. It may be left out together with all after it, and is then zero.
	Since uint64 `json:"since,omitempty"`
}

// A Type says which values a field takes. A later release may add more.
type Type string

// The types.
const (
	Number  Type = "number"
	Text    Type = "text"
	Address Type = "address"
	Bytes   Type = "bytes"
	Portion Type = "portion" // a number, or the text "all"
	Bool    Type = "bool"    // the text "true" or "false"
	Integer Type = "integer" // a number below 2^63, or the decimal text of a negative one
	List    Type = "list"    // a number, and then the values of so many elements
)

// Due names the method that runs an application's work as it falls due, and the query that says whether any has.
const Due = "due"

// HasAgenda reports whether there is a method [Due], and such a query that first answers with a [Bool].
// Neither takes arguments. The schema may be nil.
func (s *Schema) HasAgenda() bool {
	if s == nil {
		return false
	}
	method, found := s.Methods.Find(Due)
	query, _ := s.Queries.Find(Due)
	return found && !method.Untyped && len(method.Arguments)+len(query.Arguments) == 0 && len(query.Values) > 0 && query.Values[0].Type == Bool
}

// Heed names the method with which an application takes the issuers' orders in a purse, such as a freeze.
const Heed = "heed"

// Heeds reports whether there is a method [Heed] without arguments. The schema may be nil.
func (s *Schema) Heeds() bool {
	if s == nil {
		return false
	}
	method, found := s.Methods.Find(Heed)
	return found && !method.Untyped && len(method.Arguments) == 0
}

// UnitTime is the unit of a time in Unix seconds.
const UnitTime = "time"

// Encode returns the schema's JSON, or fails if [Parse] would.
func (s *Schema) Encode() ([]byte, error) {
	b, err := json.Marshal(s)
	if err == nil {
		_, err = Parse(b)
	}
	return b, err
}

// Parse decodes a schema, which may be hostile. All its text is then fit for a terminal.
func Parse(b []byte) (*Schema, error) {
	if len(b) > MaxBytes {
		return nil, fmt.Errorf("%w: a schema has at most %d bytes, not %d", format.ErrMalformed, MaxBytes, len(b))
	}
	s := new(Schema)
	err := json.Unmarshal(b, s)
	if err == nil && (s.AssetDecimals < 0 || s.AssetDecimals > MaxDecimals) {
		err = fmt.Errorf("asset_decimals are 0 to %d", MaxDecimals)
	}
	if err == nil {
		err = errors.Join(s.Methods.check("method"), s.Queries.check("query"), s.Tables.check("table"), s.Events.check("event"))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: schema: %w", format.ErrMalformed, err)
	}
	return s, nil
}

func (es Entries) check(noun string) error {
	for i, e := range es {
		if !format.ValidName(e.Name) || i > 0 && es[i-1].Name >= e.Name {
			return fmt.Errorf("%s %+.40q has no valid name, is there twice, or is out of order", noun, e.Name)
		}
		if err := errors.Join(e.Arguments.check(nil, 0), e.Values.check(e.Arguments, 0)); err != nil {
			return fmt.Errorf("%s %s: %w", noun, e.Name, err)
		}
	}
	return nil
}

func (fs Fields) check(arguments Fields, depth int) error {
	types := make(map[string]Type)
	for _, f := range fs {
		switch {
		case f.Name == "" || f.Type == "" || slices.ContainsFunc([]string{f.Name, string(f.Type), f.Unit, f.UnitOf}, isBadLabel):
			return fmt.Errorf("field %+.40q: a name, type or unit is one printable word of at most %d bytes", f.Name, maxLabelBytes)
		case types[f.Name] != "":
			return fmt.Errorf("two fields are called %s", f.Name)
		case (f.Type == List) != (len(f.Of) > 0) || f.Type == List && depth == maxListDepth:
			return fmt.Errorf("field %s: a list, and only that, describes its elements, at most %d deep", f.Name, maxListDepth)
		case f.Decimals < 0 || f.Decimals > MaxDecimals || f.Size < 0:
			return fmt.Errorf("field %s: decimals are a number from 0 to %d, and a size is not negative", f.Name, MaxDecimals)
		}
		types[f.Name] = f.Type
	}
	for _, f := range arguments {
		types[f.Name] = cmp.Or(types[f.Name], f.Type)
	}
	for _, f := range fs {
		if f.UnitOf != "" && types[f.UnitOf] != Text {
			return fmt.Errorf("field %s: there is no text field %s to give its unit", f.Name, f.UnitOf)
		}
		if f.Type != List {
			continue
		}
		if err := f.Of.check(slices.Concat(fs, arguments), depth+1); err != nil {
			return fmt.Errorf("list %s: %w", f.Name, err)
		}
	}
	return nil
}

func isBadLabel(s string) bool {
	return len(s) > maxLabelBytes || strings.ContainsFunc(s, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) })
}

// Find returns the entry called name, and whether there is one.
func (es Entries) Find(name string) (Entry, bool) {
	if i := slices.IndexFunc(es, func(e Entry) bool { return e.Name == name }); i >= 0 {
		return es[i], true
	}
	return Entry{}, false
}

// Names returns the entries' names.
func (es Entries) Names() []string {
	names := make([]string, len(es))
	for i, e := range es {
		names[i] = e.Name
	}
	return names
}

// Check fails unless a call names an entry, and has its arguments. The noun is for the error.
func (es Entries) Check(noun string, call format.Call) error {
	switch e, ok := es.Find(call.Method); {
	case len(es) == 0:
		return fmt.Errorf("there is no %s %s, nor any other", noun, call.Method)
	case !ok:
		return fmt.Errorf("there is no %s %s, only %s", noun, call.Method, strings.Join(es.Names(), ", "))
	case !e.Untyped && !e.Arguments.Match(call.Args):
		return fmt.Errorf("the %s is written: %s", noun, e.Usage())
	}
	return nil
}

// Usage returns the name and the arguments, as in "transfer to:address amount:number".
func (e Entry) Usage() string {
	if e.Untyped {
		return e.Name + " ..."
	}
	return strings.TrimSpace(e.Name + " " + e.Arguments.String())
}

func (fs Fields) String() string {
	words := make([]string, len(fs))
	for i, f := range fs {
		if words[i] = f.String(); f.Since > 0 {
			words[i] = "[" + words[i] + "]"
		}
	}
	return strings.Join(words, " ")
}

func (f Field) String() string {
	if f.Type == List {
		return fmt.Sprintf("%s:list(%s)", f.Name, f.Of)
	}
	if f.Size > 0 {
		return fmt.Sprintf("%s:%d%s", f.Name, f.Size, f.Type)
	}
	return f.Name + ":" + string(f.Type)
}

// Match reports whether there is a value of the right type for each field that needs one, and no more.
func (fs Fields) Match(values format.Values) bool {
	_, ok := fs.Flatten(values)
	return ok
}

// Flatten returns a field for each value, and whether they [Fields.Match]. After a list come
// those of its elements, named as in "coupons.0.amount".
func (fs Fields) Flatten(values format.Values) (Fields, bool) {
	flat, ok := fs.flatten(nil, "", nil, values)
	return flat, ok && len(flat) == len(values)
}

// flatten appends to flat, which has the fields of the first values. outer gives the full name of a field around these.
func (fs Fields) flatten(flat Fields, prefix string, outer func(string) string, values format.Values) (_ Fields, ok bool) {
	full := func(name string) string {
		if outer == nil || slices.ContainsFunc(fs, func(f Field) bool { return f.Name == name }) {
			return prefix + name
		}
		return outer(name)
	}
	for _, f := range fs {
		at := len(flat)
		if at == len(values) && f.Since > 0 && outer == nil {
			continue
		}
		if at == len(values) || !f.takes(values[at]) {
			return nil, false
		}
		if f.Name = prefix + f.Name; f.UnitOf != "" {
			f.UnitOf = full(f.UnitOf)
		}
		flat = append(flat, f)
		for i := uint64(0); f.Type == List && len(f.Of) > 0 && i < values[at].Uint; i++ {
			if flat, ok = f.Of.flatten(flat, fmt.Sprintf("%s.%d.", f.Name, i), full, values); !ok {
				return nil, false
			}
		}
	}
	return flat, true
}

// negative returns the size of the negative integer that a value spells, or zero.
func negative(v format.Value) uint64 {
	if n, _ := strconv.ParseInt(v.Data, 10, 64); n < 0 && v == format.Text(strconv.FormatInt(n, 10)) {
		return -uint64(n)
	}
	return 0
}

func (f Field) takes(v format.Value) bool {
	switch v.Kind {
	case format.KindUint:
		return f.Type == Number || f.Type == Portion || f.Type == List || f.Type == Integer && v.Uint <= math.MaxInt64
	case format.KindText:
		return f.Type == Text || f.Type == Portion && v.Data == "all" ||
			f.Type == Bool && (v.Data == "true" || v.Data == "false") || f.Type == Integer && negative(v) > 0
	case format.KindAddress:
		return f.Type == Address
	default:
		return f.Type == Bytes && (f.Size == 0 || f.Size == len(v.Data))
	}
}
