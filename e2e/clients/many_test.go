package clients

import (
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

func TestManyTransactionsShareSignaturesAndEachHasItsReceipt(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1)
	n.AwaitCharter((*genesis.Charter).Adopted)
	const count = 160
	stamp := SignedBy(Alice, client.Leg("notary", "stamp", format.Uint(0), format.Bytes(make([]byte, 32)), format.Uint(0)))
	all, err := n.Client.SubmitAll(Patient(t), append(slices.Repeat([]client.Transaction{stamp}, count+1), SignedBy(Alice)))
	if err == nil || err.Error() != "number 161: "+all[count+1].Err.Error() || !strings.Contains(err.Error(), "no legs") {
		t.Fatalf("with one transaction that has no legs, the error is %v", err)
	}
	signatures, entries := map[string]bool{}, map[uint64]bool{}
	for _, s := range all[:count+1] {
		values, _, err := s.Receipt.Outputs.Of(0).Decode()
		Check(t, err)
		details, err := n.Client.Inspect(Patient(t), s.Receipt, true, client.ReadOptions{})
		Check(t, err)
		signatures[string(details.Tx.Signature())], entries[values[0].Uint] = true, true
	}
	if len(entries) != count+1 || !entries[1] || !entries[count+1] || len(signatures) != count/16+1 {
		t.Errorf("%d stamps made %d entries, under %d signatures", count+1, len(entries), len(signatures))
	}
}
