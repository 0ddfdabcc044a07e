package schema_test

import (
	"errors"
	"math"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/printable"
)

const bank = `{"methods":[{"name":"repay","arguments":[{"name":"asset","type":"text"}],"values":[{"name":"owed","type":"number","decimals":6,"unit_of":"asset"}]}],
"tables":[{"name":"account","arguments":[{"name":"owner","type":"address"}]},{"name":"supply"}],
"events":[{"name":"took","arguments":[{"name":"asset","type":"text"},{"name":"amount","type":"portion","decimals":6,"unit_of":"asset"}]}]}`

var (
	usd    = format.Text("USD")
	repay  = format.EncodeCall("repay", usd)
	output = format.NewOutput([][]byte{format.Uint(12_500_000).Append(nil)},
		[][]byte{format.EncodeCall("took", format.Text("\x1b"), format.Uint(1)), format.EncodeCall("took", usd), {0xff}})
)

func TestNumbersLoseNoDigit(t *testing.T) {
	for want, c := range map[string]struct {
		field schema.Field
		n     uint64
	}{
		"12.50 USD":             {schema.Field{Decimals: 6, Unit: "USD"}, 12_500_000},
		"0.000001":              {schema.Field{Decimals: 6}, 1},
		"0.00":                  {schema.Field{Decimals: 6}, 0},
		"100.0":                 {schema.Field{Decimals: 1}, 1000},
		"1000":                  {schema.Field{}, 1000},
		"1.8446744073709551615": {schema.Field{Decimals: 19}, math.MaxUint64},
		"2100-01-01T00:00:00Z":  {schema.Field{Unit: schema.UnitTime}, 4_102_444_800},
		"18446744073709551615":  {schema.Field{Unit: schema.UnitTime}, math.MaxUint64},
	} {
		c.field.Name, c.field.Type = "n", schema.Number
		if got := (schema.Entry{Values: schema.Fields{c.field}}).LabelValues(nil, format.Values{format.Uint(c.n)})[0].Text; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestWhatDoesNotMatchIsShownAsItIs(t *testing.T) {
	for want, s := range map[string]*schema.Schema{
		`owed 12.50 USD | took: amount 0.000001 "\x1b" | took USD | 0xff`: must.Get(schema.Parse([]byte(bank))),
		`12500000 | took "\x1b" 1 | took USD | 0xff`:                      nil,
	} {
		o := s.Explain(repay, output)
		got := o.Returned.Text
		for _, event := range o.Events {
			got += " | " + event.Text
		}
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestErrorsNameTheirPlace(t *testing.T) {
	tables := must.Get(schema.Parse([]byte(bank))).Tables
	spoilt := func(old, new string) error {
		_, err := schema.Parse([]byte(strings.Replace(bank, old, new, 1)))
		return err
	}
	for want, err := range map[string]error{
		"no table acount, only account, supply": tables.Check("table", format.Call{Method: "acount"}),
		"is written: account owner:address":     tables.Check("table", format.Call{Method: "account", Args: format.Values{usd}}),
		`table "account" has no valid name`:     spoilt("supply", "account"),
		"method repay: field owed: decimals":    spoilt("6", "20"),
		"field owed: there is no text field":    spoilt(`"text"`, `"bytes"`),
		"two fields are called asset":           spoilt("amount", "asset"),
		"one printable word":                    spoilt("owner", `\u001b[2J`),
		"a schema has at most":                  spoilt("\n", strings.Repeat(" ", schema.MaxBytes)),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(bank), output.Append(nil))
	f.Fuzz(func(t *testing.T, encoded, encodedOutput []byte) {
		s, err := schema.Parse(encoded)
		if err != nil && !errors.Is(err, format.ErrMalformed) {
			t.Fatalf("error %v is not ErrMalformed", err)
		}
		parsed, _ := format.ParseOutput(encodedOutput)
		o := s.Explain(repay, parsed)
		if o.Returned != nil {
			o.Events = append(o.Events, *o.Returned)
		}
		for _, item := range o.Events {
			if printable.Line(item.Text) != item.Text {
				t.Fatalf("%q is unfit for a terminal", item.Text)
			}
		}
	})
}
