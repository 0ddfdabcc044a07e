package protocol

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	pb "tidewater.example/megablock/proto/megablock/application/v1"
)

func threeSingles() *ExecuteRequest {
	s := NewSingles(0)
	s.Add(format.Address{1}, nil, []byte("a"))
	s.Add(format.Address{2}, new(uint64(0)), nil)
	s.Add(format.Address{3}, new(uint64(300)), []byte("bc"))
	return &ExecuteRequest{Rules: 1, Singles: s}
}

var someOutput = format.NewOutput([][]byte{{7}}, nil)

func threeResults() *ExecuteResponse {
	r := NewSingleResults(3)
	r.SetEffects(0, 0x01020304)
	r.SetOutputs(0, format.Output{})
	r.Reject(1, 0, "no", "why")
	r.SetOutputs(2, someOutput)
	return &ExecuteResponse{Version: 1, Singles: r}
}

func TestTheFlatFormIsAsDocumented(t *testing.T) {
	var request pb.ExecuteRequest
	must.Do(proto.Unmarshal(encodeRequest(threeSingles()), &request))
	sender := func(first string) string { return first + strings.Repeat("\x00", 31) }
	if want := sender("\x01") + "\x00\x01a" + sender("\x02") + "\x02\x00" + sender("\x03") + "\xda\x04\x02bc"; string(request.Singles) != want {
		t.Errorf("the singles are %x", request.Singles)
	}
	var response pb.ExecuteResponse
	must.Do(proto.Unmarshal(encodeResponse(threeResults()), &response))
	if string(response.SingleEffects) != "\x04\x03\x02\x01"+strings.Repeat("\x00", 8) || string(response.SingleRemarks) != "\x01\x02no\x00\x03why"+"\x00\x00\x01\x04\x01\x01\x07\x00" {
		t.Errorf("the effects are %x, and the remarks %x", response.SingleEffects, response.SingleRemarks)
	}
}

func TestTheFlatFormHoldsWhatItemsAndResultsDo(t *testing.T) {
	single := func(sender byte, growth *uint64, call string) Item {
		return Item{Sender: format.Address{sender}, Legs: []Leg{{Call: []byte(call)}}, Single: true, LegGrowth: growth}
	}
	items := []Item{single(1, nil, "a"), single(2, new(uint64(0)), ""), single(3, new(uint64(300)), "bc")}
	request := must.Get(decodeRequest(encodeRequest(threeSingles())))
	if !SameItems(request.AsItems().Items, items) {
		t.Errorf("the items are %v", request.AsItems().Items)
	}
	if chunks := request.Singles.Chunks(2); len(chunks) != 2 || !SameItems(new(ItemBuffer).Of(&chunks[1]), items[2:]) {
		t.Errorf("the chunks are %v", chunks)
	}
	reply := replyTo(&request)
	must.Do(unmarshal(encodeResponse(threeResults()), reply))
	must.Do(checkResponse(&request, &reply.ExecuteResponse))
	want := []Result{{Effects: 0x01020304}, {Code: "no", Reason: "why"}, {Outputs: format.Outputs{someOutput}}}
	if diff := cmp.Diff(want, reply.List(), cmpopts.EquateEmpty()); diff != "" {
		t.Error(diff)
	}
}

func TestTheFlatFormHoldsJoinedLegs(t *testing.T) {
	d := format.Draft{Legs: []format.Leg{{App: "a", Call: []byte("x")}, {App: "a"}}}
	d.Parties, d.Actors = []format.Party{format.OneKey(format.Address{1}).Party(), format.OneKey(format.Address{2}).Party()}, []uint8{1, 0}
	singles, results := NewSingles(0), NewSingleResults(2)
	singles.AddTx(must.Get(d.Blank(format.Address{3})))
	singles.AddTx(must.Get(d.Blank(format.Address{3})))
	results.Reject(0, 1, "no", "why")
	results.SetOutputs(1, format.Output{}, someOutput)

	request := must.Get(decodeRequest(encodeRequest(&ExecuteRequest{Rules: 1, Singles: singles})))
	item := Item{Sender: format.Address{2}, Legs: []Leg{{Call: []byte("x")}, {Sender: &format.Address{1}}}, Single: true}
	if !SameItems(request.AsItems().Items, []Item{item, item}) || !request.hasJoined() {
		t.Errorf("the items are %v", request.AsItems().Items)
	}
	want := []Result{{Code: "no", Reason: "why", Leg: 1}, {Outputs: format.Outputs{{}, someOutput}}}
	for form, asked := range map[*ExecuteResponse]ExecuteRequest{{Version: 1, Singles: results}: request, {Version: 1, Results: want}: request.AsItems()} {
		reply := replyTo(&asked)
		must.Do(unmarshal(encodeResponse(form), reply))
		must.Do(checkResponse(&asked, &reply.ExecuteResponse))
		if diff := cmp.Diff(want, reply.List(), cmpopts.EquateEmpty()); diff != "" {
			t.Error(diff)
		}
	}
}

func TestFlatResultsThatAreWrongAreAFault(t *testing.T) {
	withRemarks := func(remarks string) func(*ExecuteRequest, *ExecuteResponse) {
		return func(_ *ExecuteRequest, r *ExecuteResponse) { r.Singles.remarks = []byte(remarks) }
	}
	for name, spoil := range map[string]func(*ExecuteRequest, *ExecuteResponse){
		"too few":              func(_ *ExecuteRequest, r *ExecuteResponse) { r.Singles.effects = r.Singles.effects[4:] },
		"the other form":       func(_ *ExecuteRequest, r *ExecuteResponse) { r.Singles, r.Results = nil, make([]Result, 3) },
		"outputs under rule 0": func(r *ExecuteRequest, _ *ExecuteResponse) { r.Rules = 0 },
		"too long an output": func(_ *ExecuteRequest, r *ExecuteResponse) {
			r.Singles = NewSingleResults(3)
			r.Singles.SetOutputs(1, format.NewOutput([][]byte{make([]byte, format.OutputSlack)}, nil))
		},
		"beyond the last":    withRemarks("\x03\x02no\x00"),
		"after the last":     withRemarks("\x02\x02no\x00\x00\x02no\x00"),
		"cut short":          withRemarks("\x00\x02no\x05a"),
		"no valid code":      withRemarks("\x00\x02n \x00"),
		"a malformed output": withRemarks("\x00\x00\x01\x01"),
		"an empty output":    withRemarks("\x00\x00\x02\x00\x00"),
	} {
		request, response := threeSingles(), threeResults()
		if spoil(request, response); checkResponse(request, response) == nil {
			t.Errorf("%s: it is accepted", name)
		}
	}
}

func FuzzFlat(f *testing.F) {
	f.Add(threeSingles().Singles.data, threeResults().Singles.remarks)
	f.Fuzz(func(t *testing.T, data, remarks []byte) {
		singles, err := parseSingles(data)
		if err != nil {
			return
		}
		if again := singles.withGrowth(func(growth *uint64) *uint64 { return growth }); !slices.Equal(again.data, data) {
			t.Errorf("%x is a second encoding of %x", data, again.data)
		}
		response := ExecuteResponse{Singles: &SingleResults{effects: make([]byte, effectsBytes*singles.Len()), remarks: remarks}}
		if response.Singles.check(&ExecuteRequest{Rules: 1, Singles: singles}) != nil {
			return
		}
		yielded := 0
		for range response.All() {
			yielded++
		}
		if yielded != singles.Len() {
			t.Errorf("%d results for %d singles", yielded, singles.Len())
		}
	})
}

// itemsOnly is an application that has never heard of the flat form.
type itemsOnly struct{ echo }

func (a itemsOnly) Info(ctx context.Context) (Info, error) {
	info, err := a.echo.Info(ctx)
	info.Flat = false
	return info, err
}

func TestTheFlatFormIsNotSentToAProgramThatWouldSkipIt(t *testing.T) {
	client := connect(t, itemsOnly{echo{execute: func(context.Context) ExecuteResponse {
		t.Error("it has run an empty segment")
		return ExecuteResponse{}
	}}})
	must.Get(client.Info(t.Context()))
	if _, err := client.Execute(t.Context(), *threeSingles()); !errors.Is(err, ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}
