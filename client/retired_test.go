package client

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
)

func TestRetiredKeysCannotForgeAReceiptOfTheirOwnTime(t *testing.T) {
	bug := knownbug.Expect(t, "retired keys with two thirds of a past roster can forge receipts of their own time")
	s := newSuccession(t)
	v := NewVerifier(s.genesis)
	must.Do(v.Links(0, s.link))
	must.Get(v.Certificate(handover, s.current(handover)))
	const height = handover - 1
	tx := must.Get(format.Draft{Expiry: handover + 1, Legs: []format.Leg{{App: "a"}}}.Sign(newKey(0)))
	results := format.Results{{Ordered: height, List: []format.Result{{ID: tx.ID}}}}
	forged := sealed(s.genesis, s.genesis.Roster(), certificatetest.Key, &format.Manifest{Height: height, Node: format.SubBlock{Results: results.Root()}})
	if _, err := v.Receipt(results.Receipt(height, format.NodePart, 0, 0).Append(nil), forged); err == nil {
		bug.Errorf("a client that knows their successors verifies a forged receipt of height %d", height)
	}
}
