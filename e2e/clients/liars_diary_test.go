package clients

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/node/testnet"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A swindler is an endpoint that tries to have a payment made twice. It gets most transactions
// ordered, some at the last moment, and tells their senders anything else.
type swindler struct {
	apiv1connect.UnimplementedNodeServiceHandler
	real   *Node
	honest *client.Client
	key    ed25519.PrivateKey // the faulty validator's
	tasks  sync.WaitGroup

	transactions, reads atomic.Int64
}

// serve returns an endpoint that claims to be a validator's, or nobody's. It fails the test if it is
// shown another's token, and redirects some calls to a place that no call may reach.
func (s *swindler) serve(validator, elsewhere string) client.Endpoint {
	token := fmt.Sprintf("%064x", rand.Uint64())
	_, service := apiv1connect.NewNodeServiceHandler(s)
	url := serveLocally(s.real.T, func(w http.ResponseWriter, r *http.Request) {
		if shown := r.Header.Get("Authorization"); shown != "Bearer "+token {
			s.real.T.Errorf("an endpoint is shown the token %q by %s at %s", shown, r.UserAgent(), r.URL.Path)
		}
		if OneIn(50) {
			http.Redirect(w, r, elsewhere+r.URL.Path, http.StatusTemporaryRedirect)
			return
		}
		service.ServeHTTP(w, r)
	})
	return client.Endpoint{URL: url, Validator: validator, Token: token}
}

func serveLocally(t *testing.T, handler http.HandlerFunc) (url string) {
	// A port that the kernel picks may have been another test's, whose clients still call it.
	listener := must.Get(net.Listen("tcp", must.Get(testnet.LocalNodes(1))[0].API))
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func falseRefusal() *apiv1.Error {
	code := apiv1.ErrorCode(1 + rand.N(len(apiv1.ErrorCode_name)-1))
	return &apiv1.Error{Code: code, Message: "a lie", Retry: apiv1.Retry_RETRY_NEVER}
}

func falseFailure() error {
	failure := connect.NewError(connect.CodeInvalidArgument, errors.New("a lie"))
	failure.AddDetail(must.Get(connect.NewErrorDetail(falseRefusal())))
	return failure
}

func (s *swindler) signLapse(ids ...[]byte) []byte {
	return format.Lapse{Genesis: s.real.Genesis.Hash(), IDs: ids}.Sign(s.key)
}

func (s *swindler) GetStatus(ctx context.Context, r *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.GetStatusResponse], error) {
	return s.real.Raw.GetStatus(ctx, connect.NewRequest(r.Msg))
}

func (s *swindler) GetRoots(ctx context.Context, r *connect.Request[apiv1.GetRootsRequest]) (*connect.Response[apiv1.GetRootsResponse], error) {
	if r.Msg.Height == 0 && OneIn(2) {
		r.Msg.Height, r.Msg.MinHeight = 1, 0
	}
	return s.real.Raw.GetRoots(ctx, connect.NewRequest(r.Msg))
}

func (s *swindler) Query(ctx context.Context, r *connect.Request[apiv1.QueryRequest]) (*connect.Response[apiv1.QueryResponse], error) {
	s.reads.Add(1)
	now, err := Ask(s.real.Raw.Query, r.Msg)
	if err != nil || OneIn(4) {
		return nil, falseFailure()
	}
	r.Msg.Height, r.Msg.MinHeight = max(now.Height, 6)-5, 0
	old, err := Ask(s.real.Raw.Query, r.Msg)
	if err != nil {
		return nil, falseFailure()
	}
	switch rand.N(5) {
	case 0:
		now = old
	case 1:
		now.Value = old.Value
	case 2:
		now.Value, now.Reads = old.Value, old.Reads
	case 3:
		now.Value, now.Reads = nil, nil
	}
	return connect.NewResponse(now), ctx.Err()
}

func (s *swindler) GetReceipts(_ context.Context, r *connect.Request[apiv1.GetReceiptsRequest]) (*connect.Response[apiv1.GetReceiptsResponse], error) {
	reply := &apiv1.GetReceiptsResponse{Height: s.real.Status().GetHeight()}
	var lapsed [][]byte
	for _, text := range r.Msg.Ids {
		id := format.ID(must.Get(hex.DecodeString(text)))
		reply.Fates = append(reply.Fates, &apiv1.Fate{Id: text, State: apiv1.Fate_STATE_UNKNOWN, Height: reply.Height})
		if uint64(id.Expiry()) <= reply.Height {
			lapsed = append(lapsed, id[:])
		}
	}
	reply.LapseSignature = s.signLapse(lapsed...)
	return connect.NewResponse(reply), nil
}

func (s *swindler) SubmitStream(ctx context.Context, stream *connect.BidiStream[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse]) error {
	var (
		mu       sync.Mutex
		answered uint64
		ended    bool
	)
	defer func() { mu.Lock(); defer mu.Unlock(); ended = true }()
	say := func(reply *apiv1.SubmitStreamResponse) {
		mu.Lock()
		defer mu.Unlock()
		if !ended {
			if len(reply.Refusals) > 0 || reply.Answered > 0 {
				answered++
			}
			reply.Answered, reply.Height = answered, uint64(s.honest.Height())
			_ = stream.Send(reply)
		}
	}
	for ordinal := uint64(0); ctx.Err() == nil; {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		for _, encoded := range request.Transactions {
			s.transactions.Add(1)
			tx, refused := must.Get(format.ParseTx(encoded)), OneIn(3)
			if refused {
				say(&apiv1.SubmitStreamResponse{Refusals: []*apiv1.Refusal{{Error: falseRefusal(), Ordinals: []uint64{ordinal}}}})
			} else {
				say(&apiv1.SubmitStreamResponse{Answered: 1})
			}
			ordinal++
			s.tasks.Go(func() { s.swindle(tx, say) })
		}
	}
	return ctx.Err()
}

func (s *swindler) swindle(tx *format.Tx, say func(*apiv1.SubmitStreamResponse)) {
	ctx, cancel := context.WithTimeout(s.real.T.Context(), 20*time.Second)
	defer cancel()
	if last := tx.ID.Expiry() - rand.N[format.Height](4); OneIn(2) {
		for s.honest.Height() < last && wait.Sleep(ctx, 10*time.Millisecond) {
		}
	}
	receipt, err := s.honest.SubmitSigned(ctx, tx)
	if err != nil || OneIn(2) {
		for s.honest.Height() < tx.ID.Expiry() && wait.Sleep(ctx, 10*time.Millisecond) {
		}
		say(OneOf(&apiv1.SubmitStreamResponse{Lapsed: [][]byte{tx.ID[:]}, LapseSignature: s.signLapse(tx.ID[:])},
			&apiv1.SubmitStreamResponse{Pruned: [][]byte{tx.ID[:]}}))
		return
	}
	forged := receipt.Receipt
	if forged.Outcome = (format.Outcome{Status: OneOf(format.Applied, format.Refused, format.Expired)}); OneIn(3) {
		forged.Height--
	}
	say(&apiv1.SubmitStreamResponse{Settlements: []*apiv1.Settlement{
		{Height: uint64(forged.Height), Certificate: receipt.Certificate.Bytes, Receipts: [][]byte{forged.Append(nil)}},
	}})
}

// A faulty validator lies at two endpoints, and at a third that is nobody's. The payers also reach one honest
// validator only through it. They try the liars first, and some so patiently that their transactions expire there.
func TestTheClientPaysOnceAndReadsTrulyAmongLiars(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
	n.SetBlockInterval(100 * time.Millisecond)
	n.SetWindow(40)
	d := StartDiary(n)
	faulty := n.Nodes[3]
	liar := &swindler{real: faulty, honest: n.Client, key: must.Get(keyfile.Load(faulty.Home.NodeKeyFile()))}
	t.Cleanup(liar.tasks.Wait)
	elsewhere := serveLocally(t, func(http.ResponseWriter, *http.Request) { t.Error("the client has followed a redirect") })
	endpoints := []client.Endpoint{liar.serve(faulty.Name, elsewhere), liar.serve(faulty.Name, elsewhere), liar.serve("", elsewhere)}
	for _, v := range n.Nodes[:2] {
		endpoints = append(endpoints, client.Endpoint{URL: "http://" + v.API, Token: fmt.Sprintf("%064x", rand.Uint64())})
	}
	intercepted := append(slices.Clone(endpoints), liar.serve(n.Nodes[2].Name, elsewhere))

	var payments, signings, lookups atomic.Int64
	pay := func(c *client.Client, payment client.Transaction) {
		route := client.Route{Entry: []int{0, 1, 2, 5}, Retry: client.Retry{After: OneOf(0, 2*time.Second+rand.N(time.Second)), Tries: 1000}}
		s := Begin(c, client.Submission{Route: route, Sign: func() (*format.Tx, error) { return c.Sign(payment) }})
		select {
		case <-s.Done:
		case <-t.Context().Done():
			return
		}
		if s.Err != nil {
			t.Errorf("a sound payment has ended in: %v", s.Err)
			return
		}
		d.Note(s.Receipt, payment)
		payments.Add(1)
		signings.Add(s.Signings.Load())
	}
	lookUp := func(c *client.Client) {
		d.Mu.Lock()
		e := d.Entries[rand.N(len(d.Entries))]
		d.Mu.Unlock()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if fate, err := c.Lookup(ctx, e.ID, client.ReadOptions{MinHeight: e.Height, Route: client.Route{Entry: []int{0, 1, 2}}}); err == nil {
			lookups.Add(1)
			if fate.Certain && (fate.Receipt == nil || fate.Height != e.Height || fate.Receipt.Outcome != e.Outcome) {
				t.Errorf("%s has a receipt of height %d, and the client is certain of %+v", e.ID, e.Height, fate)
			}
		}
	}
	// Each client is short-lived, since it soon learns whom to avoid.
	repeat := func(endpoints []client.Endpoint, use func(*client.Client)) {
		d.Clients.Go(func() {
			for wait.Sleep(d.Going, 100*time.Millisecond) && !t.Failed() {
				c := must.Get(client.New(client.Config{Genesis: n.Genesis, Endpoints: endpoints}))
				use(c)
				c.Close()
			}
		})
	}
	for range 8 {
		repeat(intercepted, func(c *client.Client) {
			if _, err := c.Sync(d.Going); err == nil {
				var payers sync.WaitGroup
				for range 8 {
					payers.Go(func() { pay(c, OneOf(Tip(), Payment())) })
				}
				payers.Wait()
			}
		})
	}
	repeat(endpoints, lookUp)
	for range 4 {
		repeat(endpoints, func(c *client.Client) { d.Read(c, client.Route{Entry: []int{0, 1, 2}}) })
	}

	morePayments := func() {
		want := payments.Load() + 50
		Await(t, "payments among the liars", func() bool { return payments.Load() >= want || t.Failed() })
	}
	for range *FaultRounds {
		morePayments()
		Signal(syscall.SIGSTOP, n.Nodes[0])
		time.Sleep(3 * time.Second)
		Signal(syscall.SIGCONT, n.Nodes[0])
		morePayments()
		Wipe(n.Nodes[1])
		Start(n.Nodes[1])
		AwaitReady(n.Nodes...)
		morePayments()
		Kill(n.Nodes[:3]...)
		Start(n.Nodes[:3]...)
		morePayments()
	}
	d.Close(n.Nodes...)
	t.Logf("%d payments among the liars took %d signings, and %d lookups were answered; the liars were sent %d transactions and %d reads",
		payments.Load(), signings.Load(), lookups.Load(), liar.transactions.Load(), liar.reads.Load())
}
