package appkit

import (
	"bytes"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

type grown struct {
	amount uint64
	fee    uint64 `since:"2"`
	tip    uint64 `since:"3"`
}

func TestAddedNumbersAreLeftOutWhileTheyAreZero(t *testing.T) {
	l := layoutOf[grown]()
	for record, values := range map[grown]int{{0, 0, 0}: 1, {1, 2, 0}: 2, {1, 0, 3}: 3} {
		encoded := l.append(nil, &record)
		decoded, ok := l.decode(encoded)
		if len(must.Get(format.ParseValues(encoded))) != values || !ok || decoded != record {
			t.Errorf("%v is encoded as %x, and read as %v", record, encoded, decoded)
		}
	}
	if _, ok := l.decode(nil); ok {
		t.Error("a field that was always there may be left out")
	}
}

func TestEarlierRulesKnowNoAddedField(t *testing.T) {
	method := Method(func(*Leg, grown) error { return nil })
	app := App{Rules: 3, Run: Methods{"pay": method}.Run, Schema: Schema{}}
	two := format.Values{format.Uint(1), format.Uint(2)}
	for rules, want := range map[uint64]string{1: "want pay amount:number", 2: "", 3: ""} {
		var reason string
		if err := method(&Leg{Method: "pay", Rules: rules, args: two.Append(nil)}); err != nil {
			reason = rejectionOf(err).Reason
		}
		described := app.describe(rules)
		if reason != want || len(described.Methods[0].Arguments) != int(rules) || described.Methods[0].Arguments.Match(two) != (want == "") {
			t.Errorf("under rules %d the reason is %q, and the schema has %s", rules, reason, described.Methods[0].Usage())
		}
	}
	if encoded := must.Get(app.describe(1).Encode()); bytes.Contains(encoded, []byte("since")) {
		t.Errorf("the first schema has become %s", encoded)
	}
}

func TestAnAddedFieldMustBeANumberAtTheEnd(t *testing.T) {
	type early struct {
		Fee    uint64 `since:"2"`
		Amount uint64
	}
	type text struct {
		Memo string `since:"2"`
	}
	for name, declare := range map[string]func(){
		"before another": func() { layoutOf[early]() },
		"a text":         func() { layoutOf[text]() },
		"in a list":      func() { layoutOf[[]grown]() },
		"like a former":  func() { Formerly(NewTable[uint64, grown]("t"), func(uint64) grown { return grown{} }) },
	} {
		func() {
			defer func() {
				if cause, _ := recover().(string); !strings.HasPrefix(cause, "appkit: ") {
					t.Errorf("%s: it is accepted", name)
				}
			}()
			declare()
		}()
	}
}
