package appkit

import (
	"reflect"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

var rang = NewEvent[string]("rang")

// ring writes a note, emits so many events of 8 bytes, and returns its sender and a text.
func ring(leg *Leg, a struct{ events, letters uint64 }) (r struct {
	who  Address
	text string
}, _ error) {
	notes.Set(leg, a.events, "x")
	for range a.events {
		rang.Emit(leg, "")
	}
	r.who, r.text = leg.Sender, strings.Repeat("x", int(a.letters))
	return r, nil
}

func ringing(method string, events, letters uint64) protocol.Leg {
	return protocol.Leg{Call: format.EncodeCall(method, format.Uint(events), format.Uint(letters))}
}

func runBell(t *testing.T, request protocol.ExecuteRequest) (result protocol.Result, changed bool) {
	h := noError(Open(App{Name: notebook.Name, Run: Methods{
		"ring": Returning(ring),
		"mute": Method(func(*Leg, [2]uint64) error { return nil }),
		"deaf": func(leg *Leg) error {
			defer func() { _ = recover() }()
			return Returning(ring)(leg)
		},
	}.Run}, tallyOptions()))
	defer h.Close()
	info := noError(h.Info(t.Context()))
	request.Parent, request.Seal = info.Version, true
	response := noError(h.Execute(t.Context(), request))
	return response.Results[len(response.Results)-1], response.Root != info.Root
}

func TestEachAcceptedLegHasItsOwnOutput(t *testing.T) {
	sender, party := Address{1}, Address{2}
	legs := []protocol.Leg{ringing("mute", 0, 0), ringing("ring", 2, 1), ringing("ring", 0, 2), ringing("mute", 0, 0), ringing("none", 0, 0)}
	legs[2].Sender = &party
	result, _ := runBell(t, protocol.ExecuteRequest{Rules: 1, Items: []protocol.Item{{Legs: legs[1:2]}, {Sender: sender, Legs: legs}}})
	var got []string
	for _, output := range result.Outputs {
		got = append(got, output.String())
	}
	want := []string{"", "returned @" + sender.String() + ` x; emitted rang "", rang ""`, "returned @" + party.String() + " xx", ""}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

func TestTooLargeAnOutputIsRejectedWhereItHappens(t *testing.T) {
	// The call has 9 bytes. The counts take 2, the address 34, and a text of under 126 letters 3 more than those.
	for _, c := range []struct {
		rules uint64
		leg   protocol.Leg
		place string
	}{
		{1, ringing("ring", 20, 66), ""},
		{1, ringing("ring", 20, 67), "with value 1 the output has over the 265 bytes"},
		{1, ringing("ring", 100, 0), "with event 32, rang, the output"},
		{1, ringing("deaf", 100, 0), "with its events the output"},
		{0, ringing("ring", 100, 100), ""},
	} {
		result, changed := runBell(t, protocol.ExecuteRequest{Rules: c.rules, Items: []protocol.Item{{Legs: []protocol.Leg{c.leg}, Single: true}}})
		accepted := c.place == ""
		if changed != accepted || (result.Code == CodeOutput) == accepted || !strings.Contains(result.Reason, c.place) {
			t.Errorf("%q: %s: %s, and the state changed: %t", c.place, result.Code, result.Reason, changed)
		}
		if (result.Outputs != nil) != (accepted && c.rules > 0) || !result.Outputs.Of(0).Fits(c.leg.Call) {
			t.Errorf("%q under rules %d has the outputs %q", c.place, c.rules, result.Outputs)
		}
	}
}

func TestARequestCanBoundGrowth(t *testing.T) {
	const anchorBytes, noteBytes = 146, 138
	for _, c := range []struct {
		leg, most uint64
		code      string
	}{{noteBytes, anchorBytes + noteBytes, ""}, {noteBytes - 1, 0, CodeFull}, {0, 0, CodeFull}, {noteBytes, anchorBytes + noteBytes - 1, CodeFull}} {
		item := protocol.Item{Legs: []protocol.Leg{ringing("ring", 0, 0)}, LegGrowth: &c.leg}
		if result, _ := runBell(t, protocol.ExecuteRequest{Rules: 1, MaxGrowth: c.most, Items: []protocol.Item{item}}); result.Code != c.code {
			t.Errorf("%+v gives %q", c, result.Code)
		}
	}
}

type pair [2]uint64

func (pair) SchemaTag() reflect.StructTag { return `each:"USD EUR" decimals:"2" unit:"each"` }

func TestTheSchemaFollowsFromTheTypes(t *testing.T) {
	type sum struct {
		Asset  string
		Amount Portion `decimals:"6" unit_of:"asset"`
	}
	app := App{
		Name: notebook.Name,
		Run: Methods{
			"ring": Returning(ring),
			"swap": Method(func(*Leg, struct{ give, take sum }) error { panic("it ran") }),
			"raw":  func(leg *Leg) error { notes.Set(leg, 1, "x"); panic("it went on") },
		}.Run,
		Query: Queries{"sums": Answer(func(*Query, Address) ([2]sum, error) { panic("it ran") })}.Run,
		Schema: Schema{rang, NewCell[pair]("supply"), Schema{NewTable[[4]byte, struct {
			cash   pair
			shares pair   `unit:""`
			at     uint64 `name:"opened" unit:"time"`
		}]("account")}},
	}
	amount := func(suffix string) string {
		return `{"name":"asset` + suffix + `","type":"text"},{"name":"amount` + suffix + `","type":"portion","decimals":6,"unit_of":"asset` + suffix + `"}`
	}
	want := `{"methods":[
		{"name":"raw","untyped":true},
		{"name":"ring","arguments":[{"name":"events","type":"number"},{"name":"letters","type":"number"}],
			"values":[{"name":"who","type":"address"},{"name":"text","type":"text"}]},
		{"name":"swap","arguments":[` + amount("") + `,` + amount("_2") + `]}],
	"queries":[{"name":"sums","arguments":[{"name":"address","type":"address"}],"values":[` + amount(".0") + `,` + amount(".1") + `]}],
	"tables":[
		{"name":"account","arguments":[{"name":"bytes","type":"bytes","size":4}],"values":[
			{"name":"cash.USD","type":"number","decimals":2,"unit":"USD"},{"name":"cash.EUR","type":"number","decimals":2,"unit":"EUR"},
			{"name":"shares.USD","type":"number","decimals":2},{"name":"shares.EUR","type":"number","decimals":2},
			{"name":"opened","type":"number","unit":"time"}]},
		{"name":"supply","values":[{"name":"USD","type":"number","decimals":2,"unit":"USD"},{"name":"EUR","type":"number","decimals":2,"unit":"EUR"}]}],
	"events":[{"name":"rang","arguments":[{"name":"text","type":"text"}]}]}`
	h := noError(Open(app, tallyOptions()))
	defer h.Close()
	got := noError(h.Describe(t.Context(), 1))
	if diff := cmp.Diff(strings.Join(strings.Fields(want), ""), string(got)); diff != "" || noError(h.Info(t.Context())).Schema != format.Sum(got) {
		t.Errorf("the schema, or its hash: %s", diff)
	}

	app.Schema = Schema{NewCell[struct {
		held uint64 `decimals:"six"`
	}]("box")}
	if _, err := Open(app, tallyOptions()); err == nil || !strings.Contains(err.Error(), "table box: field held: decimals") {
		t.Errorf("a bad tag gives %v", err)
	}
}
