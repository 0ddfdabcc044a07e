package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func echoed(text string) format.Outputs {
	return format.Outputs{format.NewOutput([][]byte{format.Text(text).Append(nil)}, nil)}
}

func echo(text string) client.Transaction {
	return client.Transaction{Key: apitest.Key, Legs: []format.Leg{client.Leg(apitest.Notes, "echo", format.Text(text))}}
}

// forgeOutputs puts other outputs, or none, wherever a reply has any.
func forgeOutputs(forged format.Outputs) func(proto.Message) {
	return func(m proto.Message) {
		switch m := m.(type) {
		case *apiv1.SubmitStreamResponse:
			for _, s := range m.GetSettlements() {
				s.Outputs = slices.Repeat([][]byte{forged.Append(nil)}, len(forged))
			}
		case *apiv1.GetReceiptsResponse:
			if receipt := m.GetFates()[0].GetReceipt(); receipt != nil {
				receipt.Outputs = forged.Append(nil)
			}
		case *apiv1.GetMegablockResponse:
			part := m.GetMegablock().GetParts()[0]
			results := must.Get(format.ParseResults(part.GetResults()))
			results[0].List[0].Outputs = forged
			part.Results = results.Append(nil)
		}
	}
}

func TestANodeCanNeitherHideNorForgeAnOutput(t *testing.T) {
	for name, told := range map[string]format.Outputs{"true": echoed("yes"), "hidden": nil, "forged": echoed("no")} {
		t.Run(name, func(t *testing.T) {
			chain := apitest.NewChain(t, 1)
			chain.Produce(20 * time.Millisecond)
			node := chain.Serve(0, nil)
			_, url := serveLiar(t, node.Service, forgeOutputs(told))
			open := func(url string) *client.Client {
				c := must.Get(client.New(client.Config{Genesis: chain.Genesis, Endpoints: []client.Endpoint{{URL: url}}, Retry: client.Retry{Tries: 1}}))
				t.Cleanup(c.Close)
				return c
			}
			receipt := must.Get(open(node.URL).Submit(t.Context(), echo("yes")))
			if fate := must.Get(open(node.URL).Lookup(t.Context(), receipt.ID, client.ReadOptions{})); !slices.Equal(receipt.Outputs, echoed("yes")) ||
				!slices.Equal(fate.Receipt.Outputs, receipt.Outputs) {
				t.Fatalf("an honest node gives the outputs %q, and later %q", receipt.Outputs, fate.Receipt.Outputs)
			}
			errs := map[string]error{}
			_, errs["Submit"] = open(url).Submit(t.Context(), echo("yes"))
			_, errs["Lookup"] = open(url).Lookup(t.Context(), receipt.ID, client.ReadOptions{})
			_, errs["Megablock"] = open(url).Megablock(t.Context(), false, client.ReadOptions{Height: receipt.Height})
			_, errs["Inspect"] = open(url).Inspect(t.Context(), receipt, true, client.ReadOptions{})
			for call, err := range errs {
				if name == "true" && err != nil || name != "true" && !errors.Is(err, client.ErrUnverifiable) {
					t.Errorf("%s returns %v", call, err)
				}
			}
		})
	}
}
