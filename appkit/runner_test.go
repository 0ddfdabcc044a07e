package appkit

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

type mapView map[string][]byte

func (m mapView) Get(key []byte) []byte { return m[string(key)] }
func (m mapView) Set(key, value []byte) { m[string(key)] = bytes.Clone(value) }

func runAsLeg(v view, purse format.Purse, single bool, run func(*Leg) error) (format.Purse, *Rejection) {
	app := &App{Name: "mine", Run: run}
	return newRunner(app, nil, 1, 0).runLeg(v, Address{}, protocol.Leg{Call: format.EncodeCall("run"), Purse: purse}, single)
}

func TestWhateverAMethodDoesMakesAValidOutcome(t *testing.T) {
	numbers := NewTable[uint64, string]("number")
	tests := []struct {
		name, code string
		run        func(*Leg) error
	}{
		{"own code", "mine", func(*Leg) error { return Reject("mine", "no") }},
		{"wrapped code", "mine", func(*Leg) error { return fmt.Errorf("because: %w", Reject("mine", "no")) }},
		{"long reason", "mine", func(*Leg) error { return Reject("mine", "\xff%s", strings.Repeat("é", 200)) }},
		{"bad code", CodeRejected, func(*Leg) error { return Reject("not a name", "no") }},
		{"plain error", CodeRejected, func(*Leg) error { return errors.New("no") }},
		{"panic", CodePanic, func(*Leg) error { panic([]int{1}) }},
		{"nil rejection", CodePanic, func(*Leg) error { return (*Rejection)(nil) }},
		{"text that is not UTF-8", CodePanic, func(l *Leg) error { numbers.Set(l, 0, "\xff"); return nil }},
		{"overflow", CodeOverflow, func(*Leg) error { Sub(0, 1); return nil }},
		{"endless reads", CodeMeter, func(l *Leg) error {
			for {
				numbers.Get(l, 0)
			}
		}},
		{"bad asset", CodePurse, func(l *Leg) error { l.Give("U S D", 1); return nil }},
		{"empty purse", CodePurse, func(l *Leg) error { _, err := l.Take("USD", All()); return err }},
		{"coins left", format.CodePurseNotEmpty, func(l *Leg) error { l.Give("USD", 1); return nil }},
		{"obligation left", format.CodeUnpaidObligation, func(l *Leg) error { l.Give("USD", 1); l.Oblige("loan", 1); return nil }},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			_, got := runAsLeg(mapView{}, format.Purse{}, true, test.run)
			if got == nil || got.Code != test.code || !format.Reject(0, got.Code, got.Reason).Valid() {
				t.Errorf("got %v, want a valid rejection with code %s", got, test.code)
			}
		})
	}
}

func TestAPanicOfTheViewIsNoResult(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("the panic was swallowed")
		}
	}()
	var broken mapView
	runAsLeg(broken, format.Purse{}, true, func(l *Leg) error { NewCell[uint64]("cell").Set(l, 1); return nil })
}

func TestTheMeterChargesAsDocumented(t *testing.T) {
	cell := NewCell[uint64]("cell") // a key of 5 bytes, a value of 2
	_, rejection := runAsLeg(mapView{}, format.Purse{}, true, func(l *Leg) error {
		cell.Set(l, 1)
		cell.Get(l)
		l.Charge(MeterLimit - (WriteCost + 7) - (ReadCost + 7))
		if l.budget != 0 {
			t.Errorf("%d units are left, want 0", l.budget)
		}
		return nil
	})
	if rejection != nil {
		t.Error(rejection)
	}
}

func TestObligationsAddUpAndStayWithTheirIssuer(t *testing.T) {
	theirs := format.Purse{}.WithObligation(format.Obligation{Issuer: "theirs", Terms: string(format.EncodeCall("loan", format.Uint(9)))})
	purse, rejection := runAsLeg(mapView{}, theirs, false, func(l *Leg) error {
		l.Oblige("loan", 3)
		l.Oblige("loans", 100)
		l.Oblige("loan", 4)
		first, _ := l.Discharge("loan")
		_, again := l.Discharge("loan")
		if second, _ := l.Discharge("loans"); first != 7 || again || second != 100 {
			t.Errorf("discharged %d, %v, %d; want 7, false, 100", first, again, second)
		}
		return nil
	})
	if rejection != nil || !purse.Equal(theirs) {
		t.Errorf("got %v and %v, want the other application's obligation alone", purse, rejection)
	}
}

type everyShape struct {
	number uint64
	Text   string
	nested [2]struct {
		owner  Address
		digest [4]byte
	}
	blob    []byte
	portion Portion
}

// FuzzRecord checks that a layout accepts only what the format does, and that
// what it accepts it encodes back to the same bytes.
func FuzzRecord(f *testing.F) {
	l := layoutOf[everyShape]()
	record := everyShape{number: 300, Text: "é", blob: []byte{1}, portion: All()}
	record.nested[1].owner[31], record.nested[1].digest[3] = 1, 2
	encoded := l.append(nil, &record)
	if got, ok := l.decode(encoded); !ok || !reflect.DeepEqual(got, record) {
		f.Fatalf("decoded %+v, want %+v", got, record)
	}
	f.Add(encoded)
	f.Add(encoded[:len(encoded)-1])
	f.Add(append(encoded, 1, 1))
	f.Fuzz(func(t *testing.T, b []byte) {
		record, ok := l.decode(b)
		if !ok {
			return
		}
		if values, err := format.ParseValues(b); err != nil || len(values) != len(l) {
			t.Errorf("accepted %v, %v", values, err)
		}
		if again := l.append(nil, &record); string(again) != string(b) {
			t.Errorf("%x came back as %x", b, again)
		}
	})
}

func FuzzArithmetic(f *testing.F) {
	edges := []uint64{0, 1, 2, 3, 1 << 32, math.MaxUint64 - 1, math.MaxUint64}
	for _, a := range edges {
		for _, b := range edges {
			for _, c := range edges {
				f.Add(a, b, c)
			}
		}
	}
	f.Fuzz(func(t *testing.T, a, b, c uint64) {
		check := func(name string, want *big.Int, compute func() uint64) {
			var got uint64
			_, rejection := runAsLeg(nil, format.Purse{}, true, func(*Leg) error { got = compute(); return nil })
			if fits := want.IsUint64(); fits && (rejection != nil || got != want.Uint64()) || !fits && rejection != errOverflow {
				t.Errorf("%s of %d, %d, %d = %d, %v; want %v", name, a, b, c, got, rejection, want)
			}
		}
		x, y, z := new(big.Int).SetUint64(a), new(big.Int).SetUint64(b), new(big.Int).SetUint64(c)
		product, down, up := new(big.Int).Mul(x, y), big.NewInt(-1), big.NewInt(-1)
		if c != 0 {
			down.Div(product, z)
			up.Div(up.Add(up.Add(up, z), product), z)
		}
		check("Add", new(big.Int).Add(x, y), func() uint64 { return Add(a, b) })
		check("Sub", new(big.Int).Sub(x, y), func() uint64 { return Sub(a, b) })
		check("Mul", product, func() uint64 { return Mul(a, b) })
		check("MulDiv", down, func() uint64 { return MulDiv(a, b, c) })
		check("MulDivUp", up, func() uint64 { return MulDivUp(a, b, c) })
	})
}

// oneRecord is a view that costs nothing, so that a benchmark sees only the kit.
type oneRecord struct{ value []byte }

func (v *oneRecord) Get([]byte) []byte   { return v.value }
func (v *oneRecord) Set(_, value []byte) { v.value = value }

func BenchmarkTransferWithoutAStore(b *testing.B) {
	accounts := NewTable[Address, [4]uint64]("account")
	assets := []string{"USD", "EUR", "GBP", "CHF"}
	type payment struct {
		to     Address
		asset  string
		amount uint64
	}
	app := &App{Run: Methods{"transfer": Method(func(leg *Leg, a payment) error {
		from := accounts.Get(leg, leg.Sender)
		id := slices.Index(assets, a.asset)
		from[id] = Sub(from[id], a.amount)
		accounts.Set(leg, leg.Sender, from)
		to := accounts.Get(leg, a.to)
		to[id] = Add(to[id], a.amount)
		accounts.Set(leg, a.to, to)
		return nil
	})}.Run}
	funds := format.Uint(100_000_000_000)
	v, r := &oneRecord{format.Values{funds, funds, funds, funds}.Append(nil)}, newRunner(app, nil, 1, 0)
	leg := protocol.Leg{Call: format.EncodeCall("transfer", Address{1}.Value(), format.Text("USD"), format.Uint(100))}
	b.ReportAllocs()
	for b.Loop() {
		if _, rejection := r.runLeg(v, Address{}, leg, true); rejection != nil {
			b.Fatal(rejection)
		}
	}
}
