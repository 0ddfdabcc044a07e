package followers

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apicodec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/relay/pass"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A forgery changes a value, or the attestation that comes with it.
type forgery func(value *[]byte, said *apiv1.Attestation)

// forger serves a node's API under a member's token, and passes the replies of reads through a forgery.
func forger(t *testing.T, v *Node, token string, forge forgery) string {
	address := "http://" + v.API
	honest := apiv1connect.NewNodeServiceClient(must.Get(apicodec.WithToken(http.DefaultClient, address, token)), address)
	mux := http.NewServeMux()
	mux.Handle("/", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(must.Get(url.Parse(address)))
		r.Out.Header.Set("Authorization", "Bearer "+token)
	}})
	mux.Handle(apiv1connect.NodeServiceQueryProcedure, connect.NewUnaryHandlerSimple(apiv1connect.NodeServiceQueryProcedure, func(ctx context.Context, r *apiv1.QueryRequest) (*apiv1.QueryResponse, error) {
		reply, err := honest.Query(ctx, connect.NewRequest(r))
		if err != nil {
			return nil, err
		}
		forge(&reply.Msg.Value, reply.Msg.GetAttestation())
		reply.Msg.Reads[0].Value = reply.Msg.GetValue()
		return reply.Msg, nil
	}))
	mux.Handle(apiv1connect.NodeServiceGetAccountProcedure, connect.NewUnaryHandlerSimple(apiv1connect.NodeServiceGetAccountProcedure, func(ctx context.Context, r *apiv1.GetAccountRequest) (*apiv1.GetAccountResponse, error) {
		reply, err := honest.GetAccount(ctx, connect.NewRequest(r))
		if err != nil {
			return nil, err
		}
		forge(&reply.Msg.Attestation.Row, reply.Msg.GetAttestation())
		return reply.Msg, nil
	}))
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// A bank's customer knows only the bank's follower, and need not trust it.
func TestAMemberWithAScopeVerifiesItsReadsThroughOneFollower(t *testing.T) {
	const token = "customer"
	n, validators, followers := unlisted(t, 4, 1)
	alice, key := format.AddressOf(Alice), AccountKey(format.AddressOf(Alice))
	givePass(validators[0], followers[0], time.Now().Add(pass.Life))
	followers[0].Configure(func(c *config.Config) {
		c.API.Members = map[string]config.Member{token: {Tokens: []format.Hash{format.Sum([]byte(token))}, Accounts: []format.Address{alice}}}
	})
	Start(n.Nodes...)
	AwaitReady(validators...)
	direct, tx := n.Connect(validators[0]), Payment()
	tx.Reference = 1 // for a row
	paid := must.Get(direct.Submit(Patient(t), tx))
	want := must.Get(direct.Query(Patient(t), client.Query{Application: "ledger", Key: key}, client.ReadOptions{})).Value
	Await(t, "the follower to be ready", func() bool { ready, _ := followers[0].Readiness(""); return ready })

	truthful := forger(t, followers[0], token, func(*[]byte, *apiv1.Attestation) {})
	// read returns the first reason for which a new client disbelieves an endpoint, or else what came of the read.
	read := func(endpoint string, do func(context.Context, *client.Client, client.ReadOptions) error) error {
		c := must.Get(client.New(client.Config{Genesis: n.Genesis, Dir: t.TempDir(), Endpoints: []client.Endpoint{{URL: endpoint}}}))
		defer c.Close()
		ctx, disbelieve := context.WithCancelCause(Patient(t))
		defer disbelieve(nil)
		return do(ctx, c, client.ReadOptions{MinHeight: paid.Height, Setback: func(s client.Setback) {
			if errors.Is(s.Err, client.ErrUnverifiable) {
				disbelieve(s.Err)
			}
		}})
	}
	record := func(ctx context.Context, c *client.Client, o client.ReadOptions) error {
		answer, err := c.Query(ctx, client.Query{Application: "ledger", Key: key}, o)
		if err == nil && (!bytes.Equal(answer.Value, want) || answer.Certificate == nil || answer.Proof != nil) {
			t.Errorf("got %+v", answer)
		}
		return err
	}
	row := func(ctx context.Context, c *client.Client, o client.ReadOptions) error {
		row, _, err := c.Row(ctx, alice, o)
		if err == nil && (row == nil || row.Account != alice) {
			t.Errorf("got %+v", row)
		}
		return err
	}
	Check(t, errors.Join(read(truthful, record), read(truthful, row)))
	const one = format.AttestorBytes
	for name, f := range map[string]forgery{
		"another value":        func(value *[]byte, _ *apiv1.Attestation) { (*value)[len(*value)-1] ^= 1 },
		"absence":              func(value *[]byte, _ *apiv1.Attestation) { *value = nil },
		"one validator, twice": func(_ *[]byte, said *apiv1.Attestation) { said.Signatures = bytes.Repeat(said.Signatures[:one], 2) },
	} {
		liar := forger(t, followers[0], token, f)
		WantText(t, fmt.Sprint(name, read(liar, record)), "too few validators have attested")
		WantText(t, fmt.Sprint(name, read(liar, row)), "too few validators have attested")
		typescripttest.NotFooled(t, n.Genesis, truthful, liar, typescripttest.Question{"read", "ledger", [][]byte{key}, 0, Patience.Milliseconds()})
		typescripttest.NotFooled(t, n.Genesis, truthful, liar, typescripttest.Question{"account", alice})
	}
}
