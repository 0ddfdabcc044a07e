package schema

import (
	"fmt"
	"strings"
	"time"

	"tidewater.example/megablock/format"
)

// A Labelled is a value with its field's name.
type Labelled struct {
	Name string `json:"name"`
	// Value is exact, in the form that [format.ReadValue] reads, such as 12500000.
	Value string `json:"value"`
	// Text is for people, such as "12.50 USD".
	Text string `json:"text"`

	unitOf string      // the field that Text has its unit from
	amount format.Coin // without its sign, if it may be of an asset with other decimals
}

// A Record is a list of labelled values.
type Record []Labelled

// LabelArguments returns the arguments with their names, or nil unless they [Fields.Match].
func (e Entry) LabelArguments(arguments format.Values) Record {
	return e.Arguments.label(arguments, nil)
}

// LabelValues does the same for the values that go with some arguments, which may hold their units.
func (e Entry) LabelValues(arguments, values format.Values) Record {
	return e.Values.label(values, e.LabelArguments(arguments))
}

func (fs Fields) label(values format.Values, arguments Record) (r Record) {
	fs, ok := fs.Flatten(values)
	if !ok {
		return nil
	}
	texts := make(map[string]string)
	for _, argument := range arguments {
		texts[argument.Name] = argument.Value
	}
	for i, f := range fs {
		texts[f.Name] = values[i].String()
	}
	for i, f := range fs {
		l := Labelled{Name: f.Name, Value: texts[f.Name], Text: texts[f.Name]}
		if unit := texts[f.UnitOf]; unit != "" && len(unit) <= maxLabelBytes && (values[i].Kind == format.KindUint || f.Type == Integer) {
			l.Text, l.unitOf = f.number(values[i], unit), f.UnitOf
			if f.Decimals == amountDecimals {
				l.amount = format.Coin{Asset: strings.Trim(unit, `"`), Amount: max(values[i].Uint, negative(values[i]))}
			}
		} else if f.Unit == UnitTime {
			l.Text = date(values[i])
		} else {
			l.Text = f.number(values[i], f.Unit)
		}
		r = append(r, l)
	}
	return r
}

// number shows every digit that is not a trailing zero, and at least two behind the point.
func (f Field) number(v format.Value, unit string) string {
	if size := negative(v); size > 0 && f.Type == Integer {
		return "-" + f.number(format.Uint(size), unit)
	}
	if v.Kind != format.KindUint {
		return v.String()
	}
	text := fmt.Sprintf("%0*d", f.Decimals+1, v.Uint)
	if f.Decimals > 0 {
		point := len(text) - f.Decimals
		kept := max(len(strings.TrimRight(text, "0")), point+min(2, f.Decimals))
		text = text[:point] + "." + text[point:kept]
	}
	return strings.TrimSpace(text + " " + unit)
}

// date leaves zero as it is, since that stands for no time more often than for 1970.
func date(v format.Value) string {
	const endOfYear9999 = 253_402_300_799
	if v.Uint == 0 || v.Uint > endOfYear9999 {
		return v.String()
	}
	return time.Unix(int64(v.Uint), 0).UTC().Format(time.RFC3339)
}

// String returns the record on one line, as in "to @3f…9c, amount 12.50 USD". It leaves
// out a field that is there as the unit of another.
func (r Record) String() string {
	units := make(map[string]bool)
	for _, l := range r {
		units[l.unitOf] = true
	}
	var parts []string
	for _, l := range r {
		if !units[l.Name] {
			parts = append(parts, l.Name+" "+l.Text)
		}
	}
	return strings.Join(parts, ", ")
}

// An Output is a [format.Output] for people and for JSON. Whatever no schema describes has only its text.
type Output struct {
	Returned *Item  `json:"returned,omitempty"`
	Events   []Item `json:"events,omitempty"`
}

// An Item is an event, or all the values that a leg returned.
type Item struct {
	Name   string `json:"name,omitempty"` // an event's
	Fields Record `json:"fields,omitempty"`
	Text   string `json:"text"`
}

// Explain labels the output of a leg with that call. The schema may be nil, and the call too.
func (s *Schema) Explain(call []byte, output format.Output) (o Output) {
	if s == nil {
		s = new(Schema)
	}
	values, events := output.Lists()
	if values != nil {
		called, _ := format.ParseCall(call)
		entry, _ := s.Methods.Find(called.Method)
		parsed := make(format.Values, len(values))
		for i, b := range values {
			var err error
			if parsed[i], err = format.ParseValue(b); err != nil {
				parsed[i], entry = format.Bytes(b), Entry{}
			}
		}
		o.Returned = new(newItem("", parsed, s.rescale(entry.LabelValues(called.Args, parsed))))
	}
	for _, b := range events {
		event, err := format.ParseCall(b)
		if err != nil {
			event = format.Call{Args: format.Values{format.Bytes(b)}}
		}
		entry, _ := s.Events.Find(event.Method)
		o.Events = append(o.Events, newItem(event.Method, event.Args, s.rescale(entry.LabelArguments(event.Args))))
	}
	return o
}

func newItem(name string, values format.Values, fields Record) Item {
	item := Item{Name: name, Fields: fields, Text: format.Call{Method: name, Args: values}.String()}
	if item.Fields != nil {
		item.Text = strings.TrimPrefix(name+": "+item.Fields.String(), ": ")
	}
	return item
}
