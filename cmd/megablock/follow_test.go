package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

func TestSeveralAccountsAreFollowedFromTheOldestHeightThatIsKept(t *testing.T) {
	d, one, other := newDesk(t), format.Address{1}, format.Address{2}
	for range 200 {
		d.chain.Commit(apitest.Plan{})
	}
	d.chain.Prune()
	d.chain.Offer(d.chain.Sign(0, d.chain.Height()+2, format.Leg{App: apitest.Sink, Call: format.EncodeCall("pay", other.Value())}))
	d.chain.Commit(apitest.Plan{})
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	line := "history @" + one.Checksummed() + " @" + other.Checksummed() + " --json --after 0 --follow --timeout 10m --home " + string(d.home)
	if err := (&cli{stdout: writerFunc(func([]byte) { stop() }), stderr: io.Discard}).run(ctx, strings.Fields(line)); ctx.Err() == nil {
		t.Errorf("it shows nothing: %v", err)
	}
}

// keepingFrom returns the URL of a node whose histories, read from the oldest on, begin at some height.
func keepingFrom(t *testing.T, node *apitest.Node, oldest format.Height) string {
	const procedure = apiv1connect.NodeServiceGetHistoryProcedure
	mux := http.NewServeMux()
	mux.Handle("/", node.Handler)
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, r *apiv1.GetHistoryRequest) (*apiv1.GetHistoryResponse, error) {
		var from format.Cursor
		if must.Do(from.UnmarshalText([]byte(r.Cursor))); from.Height == 0 {
			r.Cursor = format.Cursor{Height: oldest}.String()
		} else if from.Height < oldest {
			pruned := connect.NewError(connect.CodeFailedPrecondition, errors.New("pruned"))
			pruned.AddDetail(must.Get(connect.NewErrorDetail(&apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_PRUNED, OldestHeight: uint64(oldest)})))
			return nil, pruned
		}
		page, err := node.Service.GetHistory(ctx, connect.NewRequest(r))
		if err != nil {
			return nil, err
		}
		page.Msg.OldestHeight = uint64(oldest)
		return page.Msg, nil
	}))
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return server.URL
}

func TestOneValidatorThatKeepsLessHidesNoPastOfFollowedAccounts(t *testing.T) {
	d, one, other := newDesk(t), format.Address{1}, format.Address{2}
	payOther := func() format.ID {
		tx := d.chain.Sign(0, d.chain.Height()+2, format.Leg{App: apitest.Sink, Call: format.EncodeCall("pay", other.Value())})
		d.chain.Offer(tx)
		d.chain.Commit(apitest.Plan{})
		return tx.ID
	}
	early := payOther()
	payOther()
	d.chain.Genesis.Validators[0].API = keepingFrom(t, d.nodes[0], d.chain.Height())
	succeed(t, d.chain.Genesis.Save(d.home.GenesisFile()))
	line := "history @" + one.Checksummed() + " @" + other.Checksummed() + " --json --after 0 --follow --timeout 10m --home " + string(d.home)
	for range 20 { // Each run asks the nodes in another order.
		var first string
		ctx, stop := context.WithCancel(t.Context())
		show := func(entry []byte) {
			first = cmp.Or(first, string(entry))
			stop()
		}
		err := (&cli{stdout: writerFunc(show), stderr: io.Discard}).run(ctx, strings.Fields(line))
		if stop(); !strings.Contains(first, early.String()) {
			t.Fatalf("it begins with %q, and not with %s: %v", first, early, err)
		}
	}
}
