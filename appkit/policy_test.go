package appkit

import (
	"sync/atomic"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

const gold = "tally-gold"

// openMint returns an application whose method "pay" moves gold by a posting, and how many of those were not rehearsals.
func openMint(t *testing.T) (*Host, *atomic.Int64) {
	serial := new(atomic.Int64)
	h := noError(Open(App{
		Name: "tally", PolicyRules: 1, Controls: func(*Leg, string) error { return nil },
		Run: Methods{"pay": func(leg *Leg) error {
			if _, rehearsed := leg.view.(*rehearsal); !rehearsed {
				serial.Add(1)
			}
			leg.Moves(gold, leg.Sender)
			return addTo.Post(leg, 1, 1)
		}}.Run,
	}, tallyOptions()))
	t.Cleanup(func() { _ = h.Close() })
	h.posts.Store(true)
	return h, serial
}

func orderFrom(issuer string, o order) format.Purse {
	return format.Purse{}.WithObligation(format.Obligation{Issuer: issuer, Terms: string(orderLayout.append(format.EncodeCall(orderName), &o))})
}

func heeding(purse format.Purse, undo bool) protocol.Item {
	return protocol.Item{Sender: Address{9}, Undo: undo, Legs: []protocol.Leg{{Call: format.EncodeCall("heed"), Purse: purse}}}
}

func TestEachLegSeesThePolicyOfItsMoment(t *testing.T) {
	h, _ := openMint(t)
	pause, pay := order{asset: gold, subject: subjectPaused, on: true}, protocol.Item{Sender: Address{1}, Legs: []protocol.Leg{{Call: format.EncodeCall("pay")}}}
	undone := heeding(orderFrom("tally", pause), true)
	undone.Legs = append(undone.Legs, pay.Legs...)
	items := []protocol.Item{pay, heeding(orderFrom("forger", pause), false), pay, undone, pay, heeding(orderFrom("tally", pause), false), pay}
	response := noError(h.Execute(t.Context(), protocol.ExecuteRequest{Parent: noError(h.Info(t.Context())).Version, Rules: 1, Items: items}))
	for i, want := range []string{"", "", "", CodeBarred, "", "", CodeBarred} {
		if got := response.Results[i]; got.Code != want {
			t.Errorf("item %d gives %q %s, want %q", i, got.Code, got.Reason, want)
		}
	}
}

func TestPostingsRunInParallelUnderAPolicy(t *testing.T) {
	h, serial := openMint(t)
	frozen := Address{2}
	freeze := heeding(orderFrom("tally", order{gold, subjectFrozen, frozen, true}), false)
	parent := noError(h.Execute(t.Context(), protocol.ExecuteRequest{Parent: noError(h.Info(t.Context())).Version, Rules: 1, Items: []protocol.Item{freeze}})).Version
	const count, every = 4 * workerSingles, 100
	singles := protocol.NewSingles(count)
	for i := range count {
		singles.Add([]Address{frozen, {1}}[min(i%every, 1)], nil, format.EncodeCall("pay"))
	}
	response := noError(h.Execute(t.Context(), protocol.ExecuteRequest{Parent: parent, Rules: 1, Singles: singles}))
	var barred int64
	for i, result := range response.All() {
		if (result.Code == CodeBarred) != (i%every == 0) {
			t.Fatalf("single %d gives %q", i, result.Code)
		} else if result.Code != "" {
			barred++
		}
	}
	if serial.Load() != barred {
		t.Errorf("%d singles ran in turn, and only the %d that are barred should have", serial.Load(), barred)
	}
}

func TestAnOrderOfJoinedLegsBindsThePostingsAfterIt(t *testing.T) {
	h, _ := openMint(t)
	const count, ordered = 4 * workerSingles, 1000
	pause := format.Draft{Expiry: 1, Legs: []format.Leg{{App: "tally", Call: format.EncodeCall("pause", format.Text(gold))}, {App: "tally", Call: format.EncodeCall("heed")}}}
	singles := protocol.NewSingles(count)
	for i := range count {
		if i == ordered {
			singles.AddTx(noError(pause.Blank(Address{9})))
		} else {
			singles.Add(Address{1}, nil, format.EncodeCall("pay"))
		}
	}
	response := noError(h.Execute(t.Context(), protocol.ExecuteRequest{Parent: noError(h.Info(t.Context())).Version, Rules: 1, Singles: singles}))
	for i, result := range response.All() {
		if (result.Code == CodeBarred) != (i > ordered) || i <= ordered && result.Code != "" {
			t.Fatalf("single %d gives %q %s", i, result.Code, result.Reason)
		}
	}
}
