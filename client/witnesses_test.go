package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestOneNodeCannotLeaveAnEntryOutOfAHistory(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(*apiv1.GetHistoryResponse){
		"all":       func(r *apiv1.GetHistoryResponse) { r.Entries = nil },
		"the first": func(r *apiv1.GetHistoryResponse) { r.Entries = r.Entries[min(len(r.Entries), 1):] },
		"the rest":  func(r *apiv1.GetHistoryResponse) { r.Entries, r.Done, r.Next = nil, true, fmt.Sprint(r.Height+1) },
	} {
		t.Run(name, func(t *testing.T) {
			n := paidOnce(t)
			for reference := range uint64(4) {
				draft := format.Draft{Genesis: n.Genesis.Hash(), Expiry: n.Height() + 1, Legs: single.Legs, Sections: format.Sections{Reference: reference + 2}}
				n.Offer(must.Get(draft.Sign(apitest.Key)))
				n.pass(1)
			}
			n.corrupt(t, lie(forge))
			// A starved node may refuse a read, and each refusal costs a wait of After.
			options := client.ReadOptions{Route: fromFirst}
			options.Route.Retry = client.Retry{After: 2 * time.Second, Tries: 1000}
			for newestFirst, want := range map[bool]string{false: "0,0,0,0,1,2,3,4,5", true: "5,4,3,2,1,0,0,0,0"} { // Four votes name the payer.
				var got []string
				q := client.HistoryQuery{Subject: format.Subject{Account: payer}, NewestFirst: newestFirst, Limit: 2}
				for done := false; !done; {
					reader := n.client() // A new one has not yet learnt to avoid the liar.
					page := must.Get(reader.History(t.Context(), q, options))
					reader.Close()
					for _, e := range page.Entries {
						got = append(got, fmt.Sprint(e.Tx.Sections().Reference))
					}
					if done, q.Cursor = page.Done, page.Next; len(page.Entries) > q.Limit || page.Agreement != client.OfAThird {
						t.Errorf("a page is %+v", page)
					}
				}
				if strings.Join(got, ",") != want {
					t.Errorf("the references are %v, want %s", got, want)
				}
				ts.Concludes(t, `^\[`+want+`\]`, n.Genesis, 0, ts.Question{"wholeHistory", payer[:], newestFirst, q.Limit})
			}
		})
	}
}

func TestOneNodeCannotForgeAnAccountsCredit(t *testing.T) {
	n := paidOnce(t)
	n.forgeRow(t, func(row *format.Row) { row.Credit = 1 << 40 })
	if row, _, err := n.client().Row(t.Context(), payer, client.ReadOptions{Route: fromFirst}); err != nil || row.Credit != 0 {
		t.Errorf("the row is %+v, %v", row, err)
	}
}

func TestOneNodeCannotShowANewClientThePast(t *testing.T) {
	n := paidOnce(t)
	n.corrupt(t, lie(func(r *apiv1.GetRootsRequest) { r.Height = 1 }))
	if height := must.Get(n.defaultClient().Roots(t.Context(), client.ReadOptions{Route: fromFirst})).Manifest.Height; height != n.Height() {
		t.Errorf("it reads height %d of %d", height, n.Height())
	}
}

func TestTypeScriptFindsAReferenceThatALegHasRejected(t *testing.T) {
	t.Parallel()
	n, give := paidOnce(t), client.NodeLeg("give", payer.Value(), format.Uint(1<<40))
	n.Offer(must.Get(format.Draft{Genesis: n.Genesis.Hash(), Expiry: n.Height() + 1, Legs: []format.Leg{give}, Sections: format.Sections{Reference: 2}}.Sign(apitest.Key)))
	n.pass(1)
	ts.Concludes(t, `^"rejected"`, n.Genesis, 0, ts.Question{"reference", payer[:], 2})
}

// While the chain stands, nodes refuse to show their newest height. That must not have them avoided.
func TestTheSearchForLinksHoldsUpNoReadOfAHaltedChain(t *testing.T) {
	t.Parallel()
	n := paidOnce(t)
	for _, node := range n.nodes {
		node.Set(apitest.Health{Lag: 1000})
	}
	c := n.defaultClient()
	if c.SeekLinks(t.Context(), client.ReadOptions{Route: client.Route{Retry: client.Retry{After: time.Minute, Tries: len(n.nodes)}}}); c.Avoided() > 0 {
		t.Errorf("it avoids %d sound nodes", c.Avoided())
	}
}

func TestTypeScriptReadsWhatIsFinalOnAHaltedChain(t *testing.T) {
	t.Parallel()
	n, settled := written(t)
	for _, node := range n.nodes[:2] {
		node.Set(apitest.Health{Lag: 1000})
	}
	n.nodes[2].Stop()
	n.nodes[3].Stop()
	ts.Concludes(t, `"status":"applied"`, n.Genesis, 0, ts.Question{"receipt", settled.ID, 120_000})
	ts.Concludes(t, `^{"values"`, n.Genesis, 0, ts.Question{"read", apitest.Notes, [][]byte{note("a").Key}, 2, 120_000})
	ts.Concludes(t, `^Unanswered`, n.Genesis, 0, ts.Question{"roots", 0, ts.Briefly})
	ts.Concludes(t, `^Unanswered`, n.Genesis, 0, ts.Question{"receipt", n.Sign(7, 5, sink).ID, ts.Briefly})
}
