package api_test

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

func TestGRPCHealthFollowsReadinessAndNeedsNoMembership(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	chain.Commit(apitest.Plan{})
	node := chain.ServeMembers(0, nil, holdersOfTokens)
	health := grpchealth.NewClient(chain.HTTPClient(), node.URL, connect.WithGRPC())
	services := []string{"", apiv1connect.NodeServiceName, chain.Genesis.Applications[0].Name}
	for want, state := range map[grpchealth.Status]apitest.Health{grpchealth.StatusServing: {}, grpchealth.StatusNotServing: {Down: true}} {
		node.Set(state)
		for _, service := range services {
			if got, err := health.Check(t.Context(), &grpchealth.CheckRequest{Service: service}); err != nil || got.Status != want {
				t.Errorf("%q is %v, %v; want %v", service, got, err, want)
			}
		}
	}
	for service, want := range map[string]connect.Code{"other": connect.CodeNotFound, strings.Repeat("x", 300): connect.CodeInvalidArgument} {
		if _, err := health.Check(t.Context(), &grpchealth.CheckRequest{Service: service}); connect.CodeOf(err) != want {
			t.Errorf("%.10s: got %v, want %v", service, err, want)
		}
	}
}

func TestReflectionIsBoundedAndOnlyForMembers(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	node := chain.ServeMembers(0, nil, holdersOfTokens)
	open := func(token string) *grpcreflect.ClientStream {
		stream := grpcreflect.NewClient(chain.HTTPClient(), node.URL, connect.WithGRPC()).
			NewStream(t.Context(), grpcreflect.WithRequestHeaders(http.Header{"Authorization": {"Bearer " + token}}))
		t.Cleanup(func() { _, _ = stream.Close() })
		return stream
	}
	if _, err := open("wrong").ListServices(); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("a stranger got %v", err)
	}
	stream := open("bank's token")
	if names, err := stream.ListServices(); err != nil || len(names) != 1 || names[0] != apiv1connect.NodeServiceName {
		t.Errorf("got %v, %v", names, err)
	}
	if files, err := stream.FileContainingSymbol(apiv1connect.NodeServiceName); err != nil || len(files) < 2 {
		t.Errorf("got %d files, %v", len(files), err)
	}
	if _, err := stream.FileContainingSymbol(protoreflect.FullName(strings.Repeat("x", 5000))); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a long request got %v", err)
	}
	if _, err := open("bank's token").ListServices(); err != nil {
		t.Error(err)
	}
	node.Stop() // which must not wait for that idle stream
}

func TestOnlyListedOriginsMayReadReplies(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	node, client := chain.ServeMembers(0, nil, holdersOfTokens), chain.HTTPClient()
	ask := func(method, origin, token string) (status int, allowed bool) {
		request := must.Get(http.NewRequest(method, node.URL+apiv1connect.NodeServiceGetStatusProcedure, nil))
		request.Header = http.Header{"Origin": {origin}, "Content-Type": {"application/proto"}, "Authorization": {"Bearer " + token}}
		if method == http.MethodOptions {
			request.Header = http.Header{
				"Origin": {origin}, "Access-Control-Request-Method": {"POST"}, "Access-Control-Request-Headers": {"authorization,content-type"},
			}
		}
		response := must.Get(client.Do(request))
		response.Body.Close()
		if response.Header.Get("Access-Control-Allow-Credentials") != "" {
			t.Error("another origin may use the credentials that the browser has stored")
		}
		return response.StatusCode, response.Header.Get("Access-Control-Allow-Origin") == origin
	}
	const office, other = "https://desk.office.example", "https://office.example.other"
	listed := []string{"https://*.office.example"}
	for _, c := range []struct {
		origins               []string
		method, origin, token string
		status                int
		allowed               bool
	}{
		{nil, http.MethodOptions, office, "", http.StatusForbidden, false},
		{nil, http.MethodPost, office, "bank's token", http.StatusOK, false},
		{listed, http.MethodOptions, office, "", http.StatusNoContent, true},
		{listed, http.MethodOptions, other, "", http.StatusNoContent, false},
		{listed, http.MethodPost, office, "bank's token", http.StatusOK, true},
		{listed, http.MethodPost, office, "wrong", http.StatusUnauthorized, true},
		{listed, http.MethodPost, other, "bank's token", http.StatusOK, false},
		{[]string{}, http.MethodPost, office, "bank's token", http.StatusOK, false},
	} {
		node.Server.SetOrigins(c.origins)
		if status, allowed := ask(c.method, c.origin, c.token); status != c.status || allowed != c.allowed {
			t.Errorf("%+v: got %d, allowed: %v", c, status, allowed)
		}
	}
}

func TestANodeServesItsGenesisAndDescribesEveryCall(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	chain.Genesis = withAnInstall(chain.Genesis) // as a node has it that starts after one
	node := chain.Serve(0, nil)
	fetch := func(path string) []byte {
		response := must.Get(chain.HTTPClient().Get(node.URL + path))
		defer response.Body.Close()
		return must.Get(io.ReadAll(response.Body))
	}
	if g, err := genesis.Parse(fetch("/genesis.json")); err != nil || g.Hash() != chain.Genesis.Hash() {
		t.Errorf("got another genesis, or %v", err)
	}
	if got := string(fetch("/accounts.bin")); !strings.Contains(got, "no file of accounts") {
		t.Errorf("got %q", got)
	}
	var document struct{ Paths map[string]struct{ Post any } }
	must.Do(json.Unmarshal(fetch("/openapi.json"), &document))
	methods := apiv1.File_megablock_api_v1_api_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		m := methods.Get(i)
		if !m.IsStreamingServer() && document.Paths["/"+apiv1connect.NodeServiceName+"/"+string(m.Name())].Post == nil {
			t.Errorf("the OpenAPI document lacks %s: run .ci/run generate", m.Name())
		}
	}
}

func withAnInstall(g *genesis.Genesis) *genesis.Genesis {
	book, next := genesis.NewBook(g), g.Charter()
	next.Start, next.Previous, next.Format = 100, book.HashOf(book.Newest()), genesis.Format
	next.Applications = append(next.Applications, genesis.NewTenant(genesis.Application{Name: "deposits"}))
	must.Do(book.Add(next))
	return book.Network()
}
