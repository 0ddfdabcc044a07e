package client_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/rules/order"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func echoed(text string) format.Outputs {
	return format.Outputs{format.NewOutput([][]byte{format.Text(text).Append(nil)}, nil)}
}

func echo(text string) format.Leg { return client.Leg(apitest.Notes, "echo", format.Text(text)) }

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
			node, tx := chain.Serve(0, nil), settle(chain, echo("yes"))
			_, url := serveLiar(t, node.Service, forgeOutputs(told))
			open := func(url string) *client.Client { return openOnce(t, chain, url) }
			receipt := must.Get(open(node.URL).SubmitSigned(t.Context(), tx))
			if fate := must.Get(open(node.URL).Lookup(t.Context(), receipt.ID, client.ReadOptions{})); !slices.Equal(receipt.Outputs, echoed("yes")) ||
				!slices.Equal(fate.Receipt.Outputs, receipt.Outputs) {
				t.Fatalf("an honest node gives the outputs %q, and later %q", receipt.Outputs, fate.Receipt.Outputs)
			}
			errs := map[string]error{}
			_, errs["Submit"] = open(url).SubmitSigned(t.Context(), tx)
			_, errs["Lookup"] = open(url).Lookup(t.Context(), receipt.ID, client.ReadOptions{})
			_, errs["Megablock"] = open(url).Megablock(t.Context(), false, client.ReadOptions{Height: receipt.Height})
			_, errs["Inspect"] = open(url).Inspect(t.Context(), receipt, true, client.ReadOptions{})
			for call, err := range errs {
				if name == "true" && err != nil || name != "true" && !errors.Is(err, client.ErrUnverifiable) {
					t.Errorf("%s returns %v", call, err)
				}
			}
			for _, q := range []ts.Question{{"send", tx.Bytes}, {"receipt", tx.ID}, {"megablock", receipt.Height}} {
				ts.NotFooled(t, chain.Genesis, node.URL, url, q)
			}
		})
	}
}

// openOnce returns a client of one endpoint, which it gives one try.
func openOnce(t *testing.T, chain *apitest.Chain, url string) *client.Client {
	c := must.Get(client.New(client.Config{Genesis: chain.Genesis, Endpoints: []client.Endpoint{{URL: url}}, Retry: client.Retry{After: time.Minute, Tries: 1}}))
	t.Cleanup(c.Close)
	return c
}

// settle commits a height with one transaction.
func settle(chain *apitest.Chain, legs ...format.Leg) *format.Tx {
	tx := chain.Sign(0, chain.Height()+1, legs...)
	chain.Offer(tx)
	chain.Commit(apitest.Plan{})
	return tx
}

func TestTheLargestOutputArrivesWhole(t *testing.T) {
	chain, text := apitest.NewChain(t, 1), strings.Repeat("x", format.MaxTxBytes-200)
	c, tx := openOnce(t, chain, chain.Serve(0, nil).URL), settle(chain, echo(text))
	receipt, fate := must.Get(c.SubmitSigned(t.Context(), tx)), must.Get(c.Lookup(t.Context(), tx.ID, client.ReadOptions{}))
	if !slices.Equal(receipt.Outputs, echoed(text)) || !slices.Equal(fate.Receipt.Outputs, echoed(text)) {
		t.Errorf("the outputs have %d and %d bytes", receipt.Outputs.Size(), fate.Receipt.Outputs.Size())
	}
}

func TestANodeCannotForgeWhatMovedBetweenLegs(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	node, tx := chain.Serve(0, nil), settle(chain, echo("a"), echo("b"))
	_, url := serveLiar(t, node.Service, lie(func(reply *apiv1.GetMegablockResponse) {
		transcript := must.Get(format.ParseTranscript(reply.Megablock.Transcript))
		transcript[0].Purses[0] = format.Purse{}.WithAmount("USD", 1)
		reply.Megablock.Transcript = transcript.Encode()
	}))
	c := openOnce(t, chain, node.URL)
	receipt := must.Get(c.SubmitSigned(t.Context(), tx))
	if details := must.Get(c.Inspect(t.Context(), receipt, true, client.ReadOptions{})); len(details.Purses) != 2 || details.Tx.ID != tx.ID {
		t.Errorf("an honest node gives %+v", details)
	}
	if _, err := openOnce(t, chain, url).Inspect(t.Context(), receipt, false, client.ReadOptions{}); !errors.Is(err, client.ErrUnverifiable) {
		t.Errorf("a forged purse gives %v", err)
	}
	ts.NotFooled(t, chain.Genesis, node.URL, url, ts.Question{"megablock", receipt.Height})
}

func (l *liar) GetSchema(ctx context.Context, r *connect.Request[apiv1.GetSchemaRequest]) (*connect.Response[apiv1.GetSchemaResponse], error) {
	return relay(ctx, l, r, l.honest.GetSchema)
}

func TestASchemaIsVerifiedOnceTheCharterHasIt(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	node := chain.Serve(0, nil)
	ask := func(url, application string) (*client.Schema, error) {
		return openOnce(t, chain, url).Schema(t.Context(), application, client.ReadOptions{})
	}
	before := must.Get(ask(node.URL, apitest.Notes))
	chain.AdoptPrograms([]order.Program{{Rules: 1, Schema: format.Sum(before.JSON)}, {}}, 0)
	for !chain.History.Book().At(chain.Height()).Adopted() {
		chain.Commit(apitest.Plan{})
	}
	after := must.Get(ask(node.URL, apitest.Notes))
	if before.Certificate != nil || after.Certificate == nil || !slices.Equal(after.Tables.Names(), []string{"note"}) || must.Get(ask(node.URL, apitest.Sink)) != nil {
		t.Errorf("before the charter the schema is %+v, and after it %+v", before, after)
	}
	for _, forged := range []string{"", strings.Replace(string(after.JSON), `"note"`, `"nota"`, 1)} {
		_, url := serveLiar(t, node.Service, lie(func(reply *apiv1.GetSchemaResponse) { reply.Schema = forged }))
		if s, err := ask(url, apitest.Notes); err == nil || !strings.Contains(err.Error(), "and the charter") {
			t.Errorf("the schema %q gives %+v and %v", forged, s, err)
		}
		ts.NotFooled(t, chain.Genesis, node.URL, url, ts.Question{"schema", apitest.Notes})
	}
}
