package client

import (
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// FuzzReplies shows a node's bytes to everything that verifies a reply. Nothing
// may panic, and no height but the real one may come to count as verified.
func FuzzReplies(f *testing.F) {
	chain := apitest.NewChain(f, 1)
	chain.Indexed = true
	node, tx := chain.Serve(0, nil), chain.Sign(0, 5, apitest.Write("a", "b"))
	chain.Offer(tx, chain.Sign(0, 5, apitest.Write("a", "b"), apitest.Write("c", "d")))
	height := chain.Commit(apitest.Plan{})
	query := Query{Key: apitest.NoteKey("a")}

	ctx, proof := f.Context(), &apiv1.Proof{}
	seed(f)(node.Service.GetMegablock(ctx, connect.NewRequest(&apiv1.GetMegablockRequest{WithTransactions: true})))
	seed(f)(node.Service.GetReceipts(ctx, connect.NewRequest(&apiv1.GetReceiptsRequest{Ids: []string{tx.ID.String()}, Proof: proof})))
	seed(f)(node.Service.DryRun(ctx, connect.NewRequest(&apiv1.DryRunRequest{Transaction: tx.Bytes})))
	seed(f)(node.Service.Query(ctx, connect.NewRequest(&apiv1.QueryRequest{
		Application: apitest.Notes, Question: &apiv1.QueryRequest_Key{Key: query.Key}, Proof: proof,
	})))
	history := HistoryQuery{Subject: format.Subject{Account: tx.Sender()}}
	// The node indexes the heights from before its start in the background, and no call waits for that.
	seed(f)(node.Service.GetHistory(ctx, connect.NewRequest(&apiv1.GetHistoryRequest{
		Account: tx.Sender().String(), Cursor: format.Cursor{Height: height}.String(), MinHeight: uint64(height), Proof: proof,
	})))
	seed(f)(node.Service.GetLinks(ctx, connect.NewRequest(&apiv1.GetLinksRequest{})))
	results, _ := chain.History.Results(height, 0)
	certificate, _ := chain.History.Certificate(height)
	seed(f)(connect.NewResponse(&apiv1.SubmitStreamResponse{Answered: 1, Lapsed: [][]byte{tx.ID[:]}, Settlements: []*apiv1.Settlement{{
		Height: uint64(height), Certificate: certificate.Bytes, Receipts: [][]byte{results.Receipt(height, 0, 0, 0).Append(nil)},
	}}}), nil)

	c, err := New(Config{Genesis: chain.Genesis, Endpoints: []Endpoint{{URL: node.URL}}})
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(c.Close)
	f.Fuzz(func(t *testing.T, b []byte) {
		r := reading{holding: c.verifier.hold(0, 0)}
		block := decode[apiv1.GetMegablockResponse](b)
		_, _ = r.megablock(block.GetHeight(), block.GetMegablock(), true, nil)
		_, _ = r.fate(tx.ID, decode[apiv1.GetReceiptsResponse](b))
		_, _ = r.historyPage(history, decode[apiv1.GetHistoryResponse](b))
		_, _ = r.terms(decode[apiv1.GetLinksResponse](b))
		_, _ = r.trace(decode[apiv1.DryRunResponse](b))
		_, _ = r.answer(query, format.Part(0), decode[apiv1.QueryResponse](b), func(a format.Attestation, said *apiv1.Attestation) error {
			_ = c.Roster(0).Attestors(a, said.GetSignatures())
			return ErrUnverifiable
		})
		s := &session{link: c.links()[0], unanswered: make([]sending, 1)}
		d, err := c.unpack(s, decode[apiv1.SubmitStreamResponse](b))
		if c.settleAll(s, d.receipts); err == nil {
			_ = c.handle(s, d.reply)
		}
		if c.Height() > height {
			t.Fatalf("height %d counts as verified", c.Height())
		}
	})
}

func seed(f *testing.F) func(connect.AnyResponse, error) {
	return func(response connect.AnyResponse, err error) {
		if err != nil {
			f.Fatal(err)
		}
		b, _ := proto.Marshal(response.Any().(proto.Message))
		f.Add(b)
	}
}

// decode returns as much of a message as decodes.
func decode[M any](b []byte) *M {
	m := new(M)
	_ = proto.Unmarshal(b, any(m).(proto.Message))
	return m
}
