package apps_test

import (
	"testing"

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
)

// A statement that left out one of the ledger's methods would not add up.
func TestPostingsKnowEveryMethodOfTheLedger(t *testing.T) {
	samples := map[schema.Type]format.Value{
		schema.Address: format.Address{1}.Value(), schema.Text: format.Text("USD"), schema.Number: format.Uint(1),
		schema.Portion: format.Text("all"), schema.Bytes: format.Bytes(nil),
	}
	for _, method := range ledger.App.Describe().Methods {
		call := format.Call{Method: method.Name}
		for _, field := range method.Arguments {
			call.Args = append(call.Args, samples[field.Type])
		}
		if _, err := ledger.Postings(format.Address{2}, call, format.Purse{}, format.Purse{}); err != nil {
			t.Error(err)
		}
	}
	if _, err := ledger.Postings(format.Address{}, format.Call{Method: "transfer"}, format.Purse{}, format.Purse{}); err == nil {
		t.Error("a transfer without arguments has postings")
	}
}
