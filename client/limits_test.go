package client_test

import (
	"testing"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestOneNodeCannotLeaveAnEntryOutOfAHistory(t *testing.T) {
	bug := knownbug.Expect(t, "what has no proof is one node's word")
	n := paidOnce(t)
	n.corrupt(t, lie(func(r *apiv1.GetHistoryResponse) { r.Entries = nil }))
	page := must.Get(n.client().History(t.Context(), client.HistoryQuery{Subject: format.Subject{Account: payer}}, client.ReadOptions{Route: fromFirst}))
	if len(page.Entries) == 0 {
		bug.Errorf("the payer's history is empty up to height %d", page.Height)
	}
}

func TestOneNodeCannotShowANewClientThePast(t *testing.T) {
	bug := knownbug.Expect(t, "one node can answer a new client's first read from a past height")
	n := paidOnce(t)
	n.corrupt(t, lie(func(r *apiv1.GetRootsRequest) { r.Height = 1 }))
	if height := must.Get(n.defaultClient().Roots(t.Context(), client.ReadOptions{Route: fromFirst})).Manifest.Height; height != n.Height() {
		bug.Errorf("it reads height %d of %d", height, n.Height())
	}
}
