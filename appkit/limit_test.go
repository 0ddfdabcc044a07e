package appkit

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
)

var notes = NewTable[uint64, string]("note")

// notebook keeps a note of any length under any number. Length 0 deletes it.
var notebook = App{Name: "tally", Run: Method(func(leg *Leg, a struct{ id, length uint64 }) error {
	if a.length == 0 {
		notes.Delete(leg, a.id)
	} else {
		notes.Set(leg, a.id, strings.Repeat("x", int(a.length)))
	}
	return nil
})}

func note(id, length uint64) protocol.Item {
	return protocol.Item{Legs: []protocol.Leg{{Call: format.EncodeCall("note", format.Uint(id), format.Uint(length))}}}
}

func openNotebook(t *testing.T, maxGrowth uint64, dir string) *Host {
	options := tallyOptions()
	options.Genesis.Applications[0].MaxGrowth, options.Dir = maxGrowth, dir
	h := noError(Open(notebook, options))
	t.Cleanup(func() { _ = h.Close() })
	return h
}

// settle runs items as the next height.
func settle(t *testing.T, h *Host, items ...protocol.Item) []protocol.Result {
	info := noError(h.Info(t.Context()))
	response := noError(h.Execute(t.Context(), protocol.ExecuteRequest{Parent: info.Version, Items: items}))
	noError(h.Commit(t.Context(), response.Version, info.Height+1))
	return response.Results
}

func TestAFullStateTakesNoNewRecordAndAllElseGoesOn(t *testing.T) {
	// The anchor counts 128+17+1 bytes, and a note of one letter 128+7+3.
	const limit = 146 + 2*138
	h := openNotebook(t, limit, "")
	swap := protocol.Item{Legs: append(note(2, 0).Legs, note(3, 1).Legs...)}
	both := protocol.Item{Legs: append(note(1, 2).Legs, note(4, 1).Legs...)}
	for _, step := range []struct {
		what  string
		item  protocol.Item
		code  string
		bytes uint64
	}{
		{"a first note", note(1, 1), "", limit - 138},
		{"one that is a byte too long", note(2, 2), CodeFull, limit - 138},
		{"one that just fits", note(2, 1), "", limit},
		{"a third", note(3, 1), CodeFull, limit},
		{"a new one in the place of another", swap, "", limit},
		{"a bundle whose second leg adds one", both, CodeFull, limit},
		{"a longer note", note(1, 101), "", limit + 100},
		{"one up to twice the limit", note(1, limit), "", 2 * limit},
		{"one beyond that", note(1, limit+1), CodeFull, 2 * limit},
		{"a deletion", note(1, 0), "", limit - 138},
		{"a new note after it", note(5, 1), "", limit},
	} {
		code := settle(t, h, step.item)[0].Code
		if usage := noError(h.Info(t.Context())).Usage; code != step.code || usage != (protocol.Usage{Bytes: step.bytes, Limit: limit}) {
			t.Errorf("%s: the code is %q and the usage %+v, want %q and %d bytes", step.what, code, usage, step.code, step.bytes)
		}
	}
}

func TestFoundersAndBuyersHaveAReserveThatOthersCannotReach(t *testing.T) {
	const limit = 146 + 10*138 // the anchor, and ten notes of one letter
	options, founder := tallyOptions(), Address{7}
	options.Genesis.Applications[0].MaxGrowth, options.Genesis.Founders = limit, []Address{founder}
	h := noError(Open(notebook, options))
	t.Cleanup(func() { _ = h.Close() })
	for id := range uint64(10) {
		settle(t, h, note(id, 1))
	}
	sends, acts, sponsors, buys, stints := note(11, 1), note(12, 1), note(13, 1), note(13, 1), note(13, 1)
	sends.Sender, acts.Legs[0].Sender, buys.LegGrowth, stints.LegGrowth = founder, &founder, new(uint64(138)), new(uint64(137))
	sponsors.Sender, sponsors.Legs[0].Sender = founder, &Address{8}
	longer := note(11, 200)
	longer.Sender = founder
	for _, step := range []struct {
		what string
		item protocol.Item
		code string
	}{
		{"a stranger's new note", note(10, 1), CodeFull},
		{"its longer one", note(1, limit/2), ""},
		{"one beyond half as much again", note(1, limit/2+1), CodeFull},
		{"a stranger's that a founder only sends", sponsors, CodeFull},
		{"a founder's", sends, ""},
		{"one with too little bought", stints, CodeFull},
		{"one with enough", buys, ""},
		{"a founder's beyond the reserve", acts, CodeFull},
		{"a deletion", note(2, 0), ""},
		{"one that a stranger sends for a founder", acts, ""},
		{"a founder's longer one", longer, ""},
	} {
		if code := settle(t, h, step.item)[0].Code; code != step.code {
			t.Errorf("%s: the code is %q, want %q", step.what, code, step.code)
		}
	}
}

func TestAFirstStateBeyondTheLimitIsRefused(t *testing.T) {
	options, app := tallyOptions(), newTallyApp(t).App
	options.Genesis.Applications[0].MaxGrowth = 200
	if _, err := Open(app, options); err == nil || !strings.Contains(err.Error(), "max_growth") {
		t.Errorf("Open returns %v", err)
	}
	app.Room = func(accounts uint64) uint64 { return 200 * accounts }
	noError(0, noError(Open(app, options)).Close())
}

// The items cross the limit many times, in both directions. A serial run commits each by itself.
func TestTheLimitFallsAlikeHoweverAStateWasReached(t *testing.T) {
	const limit, count = 150 << 10, 6000
	var items []protocol.Item
	for i := range uint64(count) {
		id := i * 7919 % 1700
		items = append(items, note(id, i*i%11*(i%7)))
		items[i].Undo = i%13 == 0
	}
	serial := openNotebook(t, limit, "")
	var want []protocol.Result
	for _, item := range items {
		want = append(want, settle(t, serial, item)...)
	}
	if full := func(r protocol.Result) bool { return r.Code == CodeFull }; !slices.ContainsFunc(want[count/2:], full) {
		t.Fatal("the script has failed: the state is never full")
	}

	first, rest := items[:count/2], items[count/2:]
	for name, run := range map[string]func(t *testing.T) (*Host, []protocol.Result){
		"in one call": func(t *testing.T) (*Host, []protocol.Result) {
			h := openNotebook(t, limit, "")
			return h, settle(t, h, items...)[count/2:]
		},
		"on guesses that are rewound, and never sealed": func(t *testing.T) (*Host, []protocol.Result) {
			h := openNotebook(t, limit, "")
			request := protocol.ExecuteRequest{Parent: noError(h.Info(t.Context())).Version}
			var results []protocol.Result
			for some := range slices.Chunk(items, 100) {
				request.Items = append(slices.Clone(some), note(9000, 50), note(0, 0), note(1, 0))
				response := noError(h.Execute(t.Context(), request))
				results = append(results, response.Results[:len(some)]...)
				request.Parent, request.Rewind = response.Version, 3
			}
			request.Items = nil
			noError(h.Commit(t.Context(), noError(h.Execute(t.Context(), request)).Version, 1))
			return h, results[count/2:]
		},
		"after a restart": func(t *testing.T) (*Host, []protocol.Result) {
			dir := t.TempDir()
			h := openNotebook(t, limit, dir)
			settle(t, h, first...)
			noError(0, h.Close())
			h = openNotebook(t, limit, dir)
			return h, settle(t, h, rest...)
		},
		"after a return by ranges": func(t *testing.T) (*Host, []protocol.Result) {
			from, h := openNotebook(t, limit, ""), openNotebook(t, limit, "")
			settle(t, from, first...)
			root := noError(from.Info(t.Context())).Root
			all := ranges.Want{Height: 1}
			noError(h.HeldRanges(t.Context()))
			noError(h.ImportRange(t.Context(), all, root, noError(from.ExportRange(t.Context(), all)).Data))
			noError(0, h.CommitRanges(t.Context(), 1, root))
			return h, settle(t, h, rest...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, got := run(t)
			info, wanted := noError(h.Info(t.Context())), noError(serial.Info(t.Context()))
			if !reflect.DeepEqual(got, want[count/2:]) || info.Root != wanted.Root || info.Usage != wanted.Usage {
				t.Errorf("it differs from a serial run, and ends with %+v where that has %+v", info.Usage, wanted.Usage)
			}
		})
	}
}
