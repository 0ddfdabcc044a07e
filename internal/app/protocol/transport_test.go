package protocol

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/must"
	pb "tidewater.example/megablock/proto/megablock/application/v1"
)

// An echo makes its replies from its arguments, and fails with err.
type echo struct {
	err     error
	execute func(context.Context) ExecuteResponse // or nil, to accept every item
}

func (e echo) Info(context.Context) (Info, error) {
	return Info{"echo", "v1", true, false, true, true, true, true, true, true, true, 4, 1, 3, format.Hash{7}, 2, 9, format.Hash{3}, 8, 4, Usage{5, 6}, true, Refusal{}, false}, e.err
}

func (e echo) Describe(_ context.Context, rules uint64) ([]byte, error) {
	return fmt.Appendf(nil, `{"tables":[{"name":"t%d"}]}`, rules), e.err
}

func (e echo) Execute(ctx context.Context, request ExecuteRequest) (ExecuteResponse, error) {
	if e.execute != nil {
		return e.execute(ctx), ctx.Err()
	}
	response := ExecuteResponse{Version: request.Parent + 1, Results: make([]Result, len(request.Items))}
	for i := range response.Results {
		response.Results[i].Effects = uint32(len(request.Items[i].Legs[0].Call))
	}
	return response, e.err
}

func (e echo) Seal(_ context.Context, version Version) (format.Hash, error) {
	return format.Hash{byte(version)}, e.err
}

func (e echo) Commit(_ context.Context, version Version, height format.Height) (format.Height, error) {
	return height - format.Height(version), e.err
}

func (e echo) Query(_ context.Context, q QueryRequest) (QueryResponse, error) {
	return QueryResponse{Reads: []Read{{Key: q.Key, Proof: fmt.Append(nil, q)}}}, e.err
}

func (e echo) Export(_ context.Context, height format.Height, index, importer int) (Chunk, error) {
	return Chunk{bytes.Repeat([]byte{byte(index + 16*importer)}, MaxChunkBytes), int(height)}, e.err
}

func (e echo) Import(_ context.Context, height format.Height, root format.Hash, chunk []byte) (ImportProgress, error) {
	if chunk == nil {
		return ImportProgress{Done: true}, e.err
	}
	return ImportProgress{Missing: []int{int(height), int(root[0]), len(chunk)}}, e.err
}

func (e echo) ExportRange(_ context.Context, w ranges.Want) (RangeData, error) {
	return RangeData{bytes.Repeat([]byte{byte(w.Since), byte(w.Height), byte(w.Bits), w.Prefix[0]}, MaxChunkBytes/4), w.Bits}, e.err
}

func (e echo) HeldRanges(context.Context) (Held, error) {
	held := Held{Height: 3, Root: format.Hash{4}, Ranges: ranges.Uniform[format.Height](3), Reach: 5}
	held.Ranges.Set(someWant.Range, 6)
	return held, e.err
}

var someWant = ranges.Want{Range: ranges.Range{Prefix: [32]byte{0x50}, Bits: 5}, Height: 7, Since: 3}

func (e echo) ImportRange(_ context.Context, w ranges.Want, root format.Hash, data []byte) (bool, error) {
	return w == someWant && root == format.Hash{4} && len(data) == MaxChunkBytes, e.err
}

func (e echo) CommitRanges(_ context.Context, height format.Height, root format.Hash) error {
	if height != 7 || root != (format.Hash{4}) {
		return ErrUnknownVersion
	}
	return e.err
}

// newSocket avoids t.TempDir, whose names can be too long for a socket.
func newSocket(t testing.TB) Endpoint {
	dir := must.Get(os.MkdirTemp("", "protocol"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	return Endpoint{Address: "unix:" + filepath.Join(dir, "socket")}
}

func serve(t testing.TB, listener *Listener, app Application) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		if err := Serve(ctx, listener, app); err != nil {
			t.Error(err)
		}
	}()
	stop = func() { cancel(); <-stopped }
	t.Cleanup(stop)
	return stop
}

func dial(t testing.TB, e Endpoint) *Client {
	client := must.Get(Dial(e))
	t.Cleanup(func() { client.Close() })
	return client
}

func connect(t testing.TB, app Application) *Client {
	socket := newSocket(t)
	serve(t, must.Get(Listen(t.Context(), socket)), app)
	return dial(t, socket)
}

func TestCallsCrossUnchanged(t *testing.T) {
	ctx := t.Context()
	calls := func(app Application) []any {
		return []any{
			must.Get(app.Info(ctx)),
			must.Get(app.Describe(ctx, 3)),
			must.Get(app.Execute(ctx, singles(100_000))),
			must.Get(app.Seal(ctx, 5)),
			must.Get(app.Commit(ctx, 5, 7)),
			must.Get(app.Query(ctx, QueryRequest{1, -2, []byte("key"), []byte("call"), true, nil, 2})),
			must.Get(app.Export(ctx, 7, 3, 2)),
			must.Get(app.ExportRange(ctx, someWant)),
			must.Get(app.HeldRanges(ctx)),
			must.Get(app.ImportRange(ctx, someWant, format.Hash{4}, make([]byte, MaxChunkBytes))),
			app.CommitRanges(ctx, 7, format.Hash{4}),
			must.Get(app.Import(ctx, 7, format.Hash{4}, nil)),
			must.Get(app.Import(ctx, 7, format.Hash{4}, []byte{})),
			must.Get(app.Import(ctx, 7, format.Hash{4}, make([]byte, MaxChunkBytes))),
		}
	}
	want, got := calls(echo{}), calls(connect(t, echo{}))
	for i := range want {
		if !reflect.DeepEqual(want[i], got[i]) {
			t.Errorf("call %d returns another %T", i, want[i])
		}
	}
}

func TestStockGRPCClientIsServed(t *testing.T) {
	socket := newSocket(t)
	serve(t, must.Get(Listen(t.Context(), socket)), echo{})
	conn := must.Get(grpc.NewClient(socket.Address, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	service := pb.File_megablock_application_v1_application_proto.Services().Get(0)
	var got pb.ExecuteResponse
	err := conn.Invoke(t.Context(), fmt.Sprintf("/%s/Execute", service.FullName()), generatedRequest(singles(3)), &got)
	if want := generatedResponse(must.Get(echo{}.Execute(t.Context(), singles(3)))); err != nil || !proto.Equal(&got, want) {
		t.Errorf("got %v and %v, want %v", &got, err, want)
	}
}

func TestErrorsKeepTheirIdentity(t *testing.T) {
	eachWay(t, errorsKeepTheirIdentity)
}

func errorsKeepTheirIdentity(t *testing.T, connect connector) {
	known := []error{ErrUnknownVersion, ErrHeightNotKept, ErrBadChunk, ErrBadQuery, ErrEarlierRules}
	for _, sent := range append(known, errors.New("disk full")) {
		_, got := connect(t, echo{err: fmt.Errorf("%w: details", sent)}).Seal(t.Context(), 1)
		for _, identity := range append(known, ErrUnavailable, ErrBadReply) {
			if errors.Is(got, identity) != errors.Is(sent, identity) || got.Error() != sent.Error()+": details" {
				t.Errorf("%q arrives as %q", sent, got)
			}
		}
	}
}

// A manifest's zero root says that the application has run nothing since the genesis.
func TestASealOfZeroIsRefused(t *testing.T) {
	if _, err := connect(t, echo{}).Seal(t.Context(), 256); !errors.Is(err, ErrBadReply) {
		t.Errorf("the error is %v", err)
	}
}

func TestMalformedRepliesAreRefused(t *testing.T) { eachWay(t, malformedRepliesAreRefused) }

func malformedRepliesAreRefused(t *testing.T, connect connector) {
	request := ExecuteRequest{Parent: 1, Seal: true, Rules: 1, Items: []Item{{Legs: make([]Leg, 1), Single: true}, {Legs: make([]Leg, 2)}}}
	var reply ExecuteResponse
	replies := make(chan ExecuteResponse, 1)
	client := connect(t, echo{execute: func(context.Context) ExecuteResponse { return <-replies }})
	for name, spoil := range map[string]func(){
		"":                            func() {},
		"no version":                  func() { reply.Version = 0 },
		"the parent's version":        func() { reply.Version = 1 },
		"no root":                     func() { reply.Root = format.Hash{} },
		"too few results":             func() { reply.Results = reply.Results[:1] },
		"too many results":            func() { reply.Results = append(reply.Results, Result{}) },
		"a purse after a single":      func() { reply.Results[0].Purses = make([]format.Purse, 1) },
		"a missing purse":             func() { reply.Results[1].Purses = make([]format.Purse, 1) },
		"a rejection past the end":    func() { reply.Results[1].Code = "late" },
		"a purse that is invalid":     func() { reply.Results[1].Purses[0].Coins = []format.Coin{{Asset: "USD"}} },
		"a bad code":                  func() { reply.Results[0].Code = "two words" },
		"a reason without a code":     func() { reply.Results[0].Reason = "why" },
		"a long reason":               func() { reply.Results[0] = Result{Code: "no", Reason: strings.Repeat("x", format.MaxReasonBytes+1)} },
		"an output that is too large": func() { reply.Results[0].Outputs = eventOf(format.OutputSlack) },
		"too few outputs":             func() { reply.Results[1].Outputs = eventOf(1) },
		"a rejected leg's output":     func() { reply.Results[0] = Result{Code: "no", Outputs: eventOf(1)} },
		"too many values": func() {
			reply.Results[0].Outputs = format.Outputs{format.NewOutput(make([][]byte, format.MaxValues+1), nil)}
		},
		"writes of too many legs": func() { reply.Results[0].Writes = make([][]Write, 2) },
	} {
		reply = ExecuteResponse{Version: 2, Root: format.Hash{1}, Results: []Result{{}, {Purses: make([]format.Purse, 2)}}}
		spoil()
		replies <- reply
		if _, err := client.Execute(t.Context(), request); name == "" && err != nil || name != "" && !errors.Is(err, ErrBadReply) {
			t.Errorf("a reply with %q returns %v", name, err)
		}
	}
}

func eventOf(bytes int) format.Outputs {
	return format.Outputs{format.NewOutput(nil, [][]byte{make([]byte, bytes)})}
}

func TestRulesZeroKeepNoOutputs(t *testing.T) {
	client := connect(t, echo{execute: func(context.Context) ExecuteResponse {
		return ExecuteResponse{Version: 2, Results: []Result{{Outputs: eventOf(1)}}}
	}})
	request := singles(1)
	for request.Rules = range uint64(2) {
		if got := must.Get(client.Execute(t.Context(), request)).Results[0].Outputs; len(got) != int(request.Rules) {
			t.Errorf("under rules %d the outputs are %q", request.Rules, got)
		}
	}
}

func TestClientOutlivesTheApplication(t *testing.T) {
	ctx, socket := t.Context(), newSocket(t)
	client := dial(t, socket)
	for range 2 {
		if _, err := client.Info(ctx); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("with nobody listening a call returns %v", err)
		}
		listener := must.Get(Listen(ctx, socket))
		listener.Listener.(*net.UnixListener).SetUnlinkOnClose(false) // as after a kill
		called := make(chan struct{})
		stop := serve(t, listener, echo{execute: func(ctx context.Context) ExecuteResponse {
			close(called)
			<-ctx.Done()
			return ExecuteResponse{}
		}})
		if _, err := Listen(ctx, socket); err == nil {
			t.Fatal("a second application takes a live socket")
		}
		for _, err := client.Info(ctx); err != nil; _, err = client.Info(ctx) {
			<-time.After(time.Millisecond)
		}
		go func() { <-called; stop() }()
		if _, err := client.Execute(ctx, singles(1)); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("a call that the application did not survive returns %v", err)
		}
		stop()
	}
}

func TestTLSAdmitsOnlyThePinnedKeys(t *testing.T) {
	key := func(name byte) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{name}, ed25519.SeedSize))
	}
	public := func(name byte) format.Address { return format.AddressOf(key(name)) }
	listener := must.Get(Listen(t.Context(), Endpoint{Address: "tls:127.0.0.1:0", Key: key('a'), Peer: public('n')}))
	serve(t, listener, echo{})
	for _, c := range []struct {
		own, peer byte
		want      error
	}{{'n', 'a', nil}, {'x', 'a', ErrUnavailable}, {'n', 'x', ErrUnavailable}} {
		client := dial(t, Endpoint{Address: "tls:" + listener.Addr().String(), Key: key(c.own), Peer: public(c.peer)})
		if _, err := client.Info(t.Context()); !errors.Is(err, c.want) {
			t.Errorf("%c expecting %c gets %v, want %v", c.own, c.peer, err, c.want)
		}
	}
	for _, address := range []string{"tls:127.0.0.1:1", "tcp:127.0.0.1:1", "unix:", ""} {
		if _, err := Dial(Endpoint{Address: address}); err == nil {
			t.Errorf("%q is dialled without keys", address)
		}
	}
}

func BenchmarkExecuteOverASocket(b *testing.B) {
	b.Run("gRPC", func(b *testing.B) { benchmarkExecute(b, connect(b, echo{})) })
	b.Run("direct", func(b *testing.B) { benchmarkExecute(b, connectDirectly(b, echo{})) })
}

func benchmarkExecute(b *testing.B, client *Client) {
	for _, count := range []int{1, 100, 10_000} {
		request := singles(count)
		b.Run(fmt.Sprint("items=", count), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				must.Get(client.Execute(b.Context(), request))
			}
		})
	}
}

func TestAStopDuringTheStartDoesNotCallAnAbandonedSocketBusy(t *testing.T) {
	t.Parallel()
	dir := must.Get(os.MkdirTemp("/tmp", "socket")) //nolint:usetesting // A socket's path must be short.
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "app.sock")
	killed := must.Get(net.ListenUnix("unix", &net.UnixAddr{Name: path}))
	killed.SetUnlinkOnClose(false)
	must.Do(killed.Close())
	stopped, stop := context.WithCancel(t.Context())
	stop()
	if !isAbandoned(stopped, path) {
		t.Error("the socket seems in use")
	}
}

func TestTheReasonsForAHeightsRefusalCross(t *testing.T) {
	query := QueryRequest{Height: 3, Key: []byte("key")}
	if _, err := connect(t, echo{err: NotKept(3, 70)}).Query(t.Context(), query); NextHeight(err) != 70 {
		t.Errorf("the next height is lost from: %v", err)
	}
	if _, err := connect(t, echo{err: ErrSetAside}).Query(t.Context(), query); !errors.Is(err, ErrSetAside) {
		t.Errorf("got %v", err)
	}
}

func TestAProofFromAnApplicationThatGivesNoneIsABadQuery(t *testing.T) {
	client := connect(t, echo{})
	must.Get(client.Info(t.Context()))
	for _, q := range []QueryRequest{{Key: []byte("key"), Prove: true}, {Keys: [][]byte{[]byte("key")}, Prove: true}} {
		if _, err := client.Query(t.Context(), q); !errors.Is(err, ErrBadQuery) || !strings.Contains(err.Error(), "gives no proofs") {
			t.Errorf("%+v: %v", q, err)
		}
	}
}
