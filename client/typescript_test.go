package client_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// These tests retell lies of the others, in the calls that the TypeScript client makes.

func TestAThirdCannotMakeTypeScriptPayTwice(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3, 2, 2, 2)
	tx := n.Sign(0, 3, sink)
	n.corrupt(t, func(m proto.Message) {
		switch r := m.(type) {
		case *apiv1.SubmitStreamResponse:
			r.Lapsed, r.LapseSignature = [][]byte{tx.ID[:]}, n.signLapse(tx.ID[:])
		case *apiv1.GetReceiptsResponse:
			r.Fates[0].State, r.LapseSignature = apiv1.Fate_STATE_UNKNOWN, n.signLapse(tx.ID[:])
		}
	})
	n.Offer(tx)
	for n.Height() <= tx.ID.Expiry() {
		n.Commit(apitest.Plan{Stall: true})
	}
	ts.Concludes(t, `^"pending"`, n.Genesis, 0, ts.Question{"receipt", tx.ID})
	ts.Concludes(t, `^Unsettled`, n.Genesis, 0, ts.Question{"send", tx.Bytes, ts.Briefly})
}

// Whoever has the bytes can have them ordered later, even if the refusal was true when it was given.
func TestNoRefusalTellsTypeScriptToSignAnew(t *testing.T) {
	t.Parallel()
	for _, code := range []apiv1.ErrorCode{apiv1.ErrorCode_ERROR_CODE_UNFUNDED, apiv1.ErrorCode_ERROR_CODE_UNAUTHORIZED} {
		n := newNetwork(t, 1)
		n.corrupt(t, lie(func(r *apiv1.SubmitStreamResponse) {
			r.Refusals = []*apiv1.Refusal{{Ordinals: []uint64{0}, Error: &apiv1.Error{Code: code, Message: "the reason"}}}
		}))
		ts.Concludes(t, `^Unsettled: .*the reason`, n.Genesis, 0, ts.Question{"send", n.Sign(0, 5, sink).Bytes})
	}
}

func TestAnOldCertificateCannotSetTypeScriptsExpiry(t *testing.T) {
	t.Parallel()
	n := inFourRegions(t)
	old := must.Get(n.nodes[0].Service.GetLinks(t.Context(), connect.NewRequest(new(apiv1.GetLinksRequest)))).Msg
	n.corrupt(t, lie(func(reply *apiv1.GetLinksResponse) {
		proto.Reset(reply)
		proto.Merge(reply, old)
	}))
	for range 2 * apitest.Window {
		n.Commit(apitest.Plan{})
	}
	ts.Concludes(t, "^"+strconv.Itoa(int(n.Height())+apitest.Window/2)+"$", n.Genesis, 0, ts.Question{"expiry", apitest.Sink})

	alone := *n.Genesis
	alone.Validators = slices.Clone(alone.Validators)
	for i := 1; i < len(n.nodes); i++ {
		alone.Validators[i].API = serveError(t, `{}`)
	}
	ts.Concludes(t, `^Unanswered`, &alone, 0, ts.Question{"expiry", apitest.Sink, 4 * ts.Briefly}) // longer than a sync's patience

	n.Produce(pace)
	ts.Concludes(t, `^true`, n.Genesis, 0, ts.Question{"expiriesKeepUp", apitest.Sink})
}

func TestTypeScriptTakesNoOldOrInventedHeightWithoutProof(t *testing.T) {
	t.Parallel()
	for _, height := range []uint64{2, 1000} {
		n, _ := written(t)
		for i, node := range n.nodes {
			_, n.Genesis.Validators[i].API = serveLiar(t, node.Service, func(m proto.Message) {
				// The application has no named query, so a key stands in.
				lie(func(r *apiv1.QueryRequest) { r.Question = &apiv1.QueryRequest_KeyText{KeyText: "note a"} })(m)
				if r, ok := m.(*apiv1.QueryResponse); ok && i == 0 {
					r.Height = height
				}
			})
		}
		ts.Concludes(t, `"height":4,`, n.Genesis, 0, ts.Question{"query", apitest.Notes, format.EncodeCall("any")})
	}
}

func TestTypeScriptGetsPastBrokenHTTP(t *testing.T) {
	t.Parallel()
	n, settled := written(t)
	overflowing := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	apitest.OverflowWindows(t, overflowing)
	_, elsewhere := serveLiar(t, n.nodes[0].Service, func(proto.Message) { t.Error("the client called an address that it was not given") })
	redirecting := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, elsewhere+r.URL.Path, http.StatusTemporaryRedirect)
	}))
	redirecting.Config.Protocols = new(http.Protocols)
	redirecting.Config.Protocols.SetUnencryptedHTTP2(true)
	redirecting.Start()
	defer redirecting.Close()
	for _, url := range []string{serveError(t, `{"details":[null]}`), "http://" + overflowing.Addr().String(), redirecting.URL} {
		n.Genesis.Validators[0].API = url
		ts.Concludes(t, `"height":4,`, n.Genesis, 0, ts.Question{"roots"})
		ts.Concludes(t, `"status":"applied"`, n.Genesis, 0, ts.Question{"send", settled.Bytes})
	}
}

// Node reports a connection's error only once its socket has closed, which is after its calls have failed.
func TestTypeScriptOutlivesTheConnectionsThatItHasLeft(t *testing.T) {
	t.Parallel()
	overflowing := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	apitest.OverflowWindows(t, overflowing)
	n := newNetwork(t, 1)
	for _, calls := range []int{1, 20} { // it leaves by closing, and by calling again
		ts.Concludes(t, "^"+strconv.Itoa(calls)+"$", n.Genesis, 0, ts.Question{"insist", "http://" + overflowing.Addr().String(), calls})
	}
	ts.Concludes(t, "^0$", n.Genesis, 0, ts.Question{"insist", n.Genesis.Validators[0].API, 20})
}

func TestALiarCannotFillTypeScriptsMemory(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	n := newNetwork(t, 1)
	settle(n.Chain, apitest.Write("a", "b"))
	var once sync.Once
	n.corrupt(t, lie(func(r *apiv1.QueryResponse) {
		once.Do(func() {
			r.Reads[0].Reset() // to two bytes
			r.Reads = slices.Repeat(r.Reads, size/2)
		})
	}))
	if ratio := ts.Number(t, n.Genesis, ts.Question{"bytesToRead", apitest.Notes, note("a").Key}) / size; ratio > 64 {
		t.Errorf("it takes %d bytes for each that was sent", ratio)
	}
}
