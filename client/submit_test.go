package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/slowtest"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/lane"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

var (
	sink   = format.Leg{App: apitest.Sink}
	single = client.Transaction{Key: apitest.Key, Legs: []format.Leg{sink}}
	bundle = client.Transaction{Key: apitest.Key, Legs: []format.Leg{sink, sink}}

	// With this route, only what calls for an immediate retry gets one.
	fromFirst = client.Route{Entry: []int{0}, Retry: client.Retry{After: time.Hour}}
)

// A network is a chain with a node for each validator.
type network struct {
	*apitest.Chain
	t     testing.TB
	nodes []*apitest.Node
}

func newNetwork(t testing.TB, powers ...int64) *network {
	n := &network{Chain: apitest.NewChain(t, powers...), t: t}
	for i := range powers {
		n.nodes = append(n.nodes, n.Serve(i, nil))
		n.Genesis.Validators[i].API = n.nodes[i].URL
	}
	return n
}

// corrupt puts a liar in front of the first validator.
func (n *network) corrupt(t *testing.T, forge func(proto.Message)) *liar {
	l, url := serveLiar(t, n.nodes[0].Service, forge)
	n.Genesis.Validators[0].API = url
	return l
}

// tellTypeScript has the TypeScript client put a question to that liar.
func (n *network) tellTypeScript(t *testing.T, q ...any) {
	ts.NotFooled(t, n.Genesis, n.nodes[0].URL, n.Genesis.Validators[0].API, q)
}

// signLapse lets the liar sign as the first validator.
func (n *network) signLapse(ids ...[]byte) []byte {
	return format.Lapse{Genesis: n.Genesis.Hash(), IDs: ids}.Sign(certificatetest.Key(0))
}

func (n *network) client(endpoints ...client.Endpoint) *client.Client {
	c, err := client.New(client.Config{Genesis: n.Genesis, Endpoints: endpoints, Retry: client.Retry{After: time.Minute}})
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(c.Close)
	c.SkipOrientation()
	last := client.ReadOptions{Route: client.Route{Entry: []int{len(n.nodes) - 1}}}
	if _, err := c.Roots(n.t.Context(), last); err != nil {
		n.t.Fatal(err)
	}
	return c
}

// endpoints returns the validators', as the genesis gives them.
func (n *network) endpoints() (all []client.Endpoint) {
	for _, v := range n.Genesis.Validators {
		all = append(all, client.Endpoint{URL: v.API})
	}
	return all
}

func (n *network) commitOffered(count int, plan apitest.Plan) {
	apitest.Await(n.t, "transactions are admitted", func() bool { return n.Offered() >= count })
	n.Commit(plan)
}

// A run is a submission and all that is heard of it.
type run struct {
	done    chan struct{}
	receipt *client.Receipt
	err     error

	mu       sync.Mutex
	setbacks []client.Setback
	signings []format.ID
}

func begin(t *testing.T, c *client.Client, route client.Route, tx any) *run {
	r := &run{done: make(chan struct{})}
	s := client.Submission{
		Route: route,
		Done:  func(receipt *client.Receipt, err error) { r.receipt, r.err = receipt, err; close(r.done) },
		Setback: func(s client.Setback) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.setbacks = append(r.setbacks, s)
		},
	}
	switch tx := tx.(type) {
	case []byte:
		s.Bytes = tx
	case client.Transaction:
		s.Sign = func() (*format.Tx, error) {
			signed, err := c.Sign(tx)
			r.mu.Lock()
			defer r.mu.Unlock()
			r.signings = append(r.signings, signed.ID)
			return signed, err
		}
	}
	c.Start(t.Context(), s)
	return r
}

func (r *run) heard() ([]client.Setback, []format.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.setbacks), slices.Clone(r.signings)
}

func (r *run) ended() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// applied waits for the end, which must be the receipt of the last signing.
func (r *run) applied(t *testing.T, signings int) {
	t.Helper()
	<-r.done
	if r.err != nil || r.receipt.Outcome.Status != format.Applied {
		t.Fatalf("got %v, %v after %v", r.receipt, r.err, r.setbacks)
	}
	if len(r.signings) != signings || (signings > 0 && r.receipt.ID != r.signings[signings-1]) {
		t.Fatalf("receipt of %s after signing %v, want %d signings", r.receipt.ID, r.signings, signings)
	}
}

func refusedWith(err error, code apiv1.ErrorCode) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Code == code
}

func TestSubmitOverTLSReturnsEvidence(t *testing.T) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	roots := x509.NewCertPool()
	roots.AddCert(donor.Certificate())
	chain := apitest.NewChain(t, 1, 1, 1, 1)
	node := chain.Serve(0, &tls.Config{Certificates: donor.TLS.Certificates})
	c, err := client.New(client.Config{Genesis: chain.Genesis, Endpoints: []client.Endpoint{{URL: node.URL}}, TLS: &tls.Config{RootCAs: roots}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	go func() {
		apitest.Await(t, "it is admitted", func() bool { return chain.Offered() > 0 })
		chain.Commit(apitest.Plan{})
	}()
	receipt, err := c.Submit(t.Context(), client.Transaction{Key: apitest.Key, Legs: []format.Leg{client.Leg(apitest.Notes, "burn")}})
	if err != nil || receipt.Outcome.Status != format.Rejected || c.Height() != receipt.Height {
		t.Fatalf("got %v, %v at height %d", receipt, err, c.Height())
	}
	if _, err := client.NewVerifier(chain.Genesis).Receipt(receipt.Append(nil), receipt.Certificate.Bytes); err != nil {
		t.Errorf("the evidence does not verify on its own: %v", err)
	}
	other := *chain.Genesis
	other.Network = "other"
	if _, err := client.NewVerifier(&other).Receipt(receipt.Append(nil), receipt.Certificate.Bytes); !errors.Is(err, client.ErrUnverifiable) {
		t.Errorf("under another genesis: %v", err)
	}
}

func TestUnfitValidatorIsLeftAtOnceAndAvoided(t *testing.T) {
	for name, harm := range map[string]func(*apitest.Node){
		"dead":        func(n *apitest.Node) { n.Stop() },
		"catching up": func(n *apitest.Node) { n.Set(apitest.Health{Unready: execute.ErrCatchingUp}) },
		"dissenting":  func(n *apitest.Node) { n.Set(apitest.Health{Unready: execute.ErrDissenting}) },
		"behind":      func(n *apitest.Node) { n.Set(apitest.Health{Unready: execute.ErrTooEarly}) },
		"slanderous":  func(n *apitest.Node) { n.Set(apitest.Health{Lane: lane.ErrBadSignature}) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, 1, 1, 1)
			c := n.client()
			harm(n.nodes[0])
			for _, setbacks := range []int{1, 0} {
				r := begin(t, c, fromFirst, single)
				n.commitOffered(1, apitest.Plan{})
				if r.applied(t, 1); len(r.setbacks) != setbacks {
					t.Errorf("got setbacks %v, want %d", r.setbacks, setbacks)
				}
			}
		})
	}
}

// The only node recovers when it is asked whether it has. A client that merely waits finds it no better.
func TestAClientWithNowhereToGoAsksWhoIsReady(t *testing.T) {
	n := newNetwork(t, 1)
	n.corrupt(t, lie(func(*apiv1.GetStatusRequest) { n.nodes[0].Set(apitest.Health{}) }))
	c := n.client()
	n.nodes[0].Set(apitest.Health{Unready: execute.ErrCatchingUp})
	r := begin(t, c, client.Route{Retry: client.Retry{After: time.Second, Tries: 2}}, single)
	apitest.Await(t, "it is offered, or given up", func() bool { return n.Offered() > 0 || r.ended() })
	n.Commit(apitest.Plan{})
	r.applied(t, 1)
}

func TestWhatADeadValidatorAdmittedIsSentAgain(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.nodes[0].Set(apitest.Health{Lose: true})
	r := begin(t, n.client(), fromFirst, single)
	apitest.Await(t, "it is admitted", func() bool { return n.nodes[0].Submitted.Load() == 1 })
	n.nodes[0].Stop()
	n.commitOffered(1, apitest.Plan{})
	r.applied(t, 1)
}

func TestSilentValidatorIsLeftInTime(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.nodes[0].Set(apitest.Health{Hang: make(chan struct{}), Lose: true})
	r := begin(t, n.client(), client.Route{Entry: []int{0}, Retry: client.Retry{After: 200 * time.Millisecond}}, single)
	n.commitOffered(1, apitest.Plan{})
	if r.applied(t, 1); !errors.Is(r.setbacks[0].Err, client.ErrSilent) {
		t.Errorf("got %v", r.setbacks)
	}
}

func TestOverloadIsNotRetriedAtOnce(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.nodes[0].Set(apitest.Health{Lane: &lane.OverloadedError{}})
	c := n.client()
	patient := begin(t, c, fromFirst, single)
	// It shares the stream, so its end shows that the first refusal was handled.
	hasty := begin(t, c, client.Route{Entry: []int{0}, Retry: client.Retry{Tries: 1}}, single)
	if <-hasty.done; !errors.Is(hasty.err, client.ErrGaveUp) || !refusedWith(hasty.err, apiv1.ErrorCode_ERROR_CODE_OVERLOADED) {
		t.Errorf("got %v", hasty.err)
	}
	c.Close()
	if <-patient.done; len(patient.setbacks) != 1 || !errors.Is(patient.err, client.ErrClosed) || n.Offered() != 0 {
		t.Errorf("got %v after %v", patient.err, patient.setbacks)
	}
}

func TestLastTryWaitsOnForItsReceipt(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	r := begin(t, n.client(), client.Route{Retry: client.Retry{After: time.Millisecond, Tries: 1}}, single)
	apitest.Await(t, "the attempt times out", func() bool { setbacks, _ := r.heard(); return len(setbacks) > 0 })
	n.commitOffered(1, apitest.Plan{})
	r.applied(t, 1)
}

func TestInvalidBytesEndAtTheFirstRefusal(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	c := n.client()
	forged := n.Sign(0, 5, sink).Bytes
	forged[len(forged)-40] ^= 1
	for code, encoded := range map[apiv1.ErrorCode][]byte{
		apiv1.ErrorCode_ERROR_CODE_BAD_SIGNATURE: forged,
		apiv1.ErrorCode_ERROR_CODE_MALFORMED:     {},
		apiv1.ErrorCode_ERROR_CODE_TOO_LARGE:     make([]byte, 4<<20),
	} {
		r := begin(t, c, fromFirst, encoded)
		if <-r.done; !refusedWith(r.err, code) || len(r.setbacks) != 1 || r.setbacks[0].Endpoint != 0 {
			t.Errorf("%v: got %v after %v", code, r.err, r.setbacks)
		}
	}
}

// A caller may sign anew after a refusal that blames the transaction. The liar has the bytes.
func TestAFalseRefusalIsNeverPassedOn(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.nodes[0].Set(apitest.Health{Lane: lane.ErrBadSignature})
	r := begin(t, n.client(), client.Route{Entry: []int{0}, Retry: client.Retry{Tries: 1}}, single)
	<-r.done
	if _, refused := errors.AsType[*client.Error](r.err); refused || !errors.Is(r.err, client.ErrGaveUp) || !errors.Is(r.err, client.ErrUnverifiable) {
		t.Errorf("got %v", r.err)
	}
	ts.Concludes(t, `^Unsettled: .*Unanswered`, n.Genesis, 0, ts.Question{"send", n.Sign(1, 5, sink).Bytes, ts.Briefly})
}

func TestCopiesAllGetTheReceipt(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	c, tx := n.client(), n.Sign(0, 5, sink)
	var runs []*run
	for i := range 12 {
		runs = append(runs, begin(t, c, client.Route{Entry: []int{i % 4}}, tx.Bytes))
		if i%4 == 3 {
			n.commitOffered(4-min(i/4, 1)*4, apitest.Plan{})
		}
	}
	for _, r := range runs {
		if r.applied(t, 0); r.receipt.Height != 2 {
			t.Errorf("a receipt of height %d", r.receipt.Height)
		}
	}
}

func TestSignsAnewAfterAnExpiredReceipt(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	r := begin(t, n.client(), fromFirst, bundle)
	n.commitOffered(1, apitest.Plan{Stall: true})
	_, signings := r.heard()
	for n.Height() <= signings[0].Expiry() {
		n.Commit(apitest.Plan{Stall: true})
	}
	n.commitOffered(1, apitest.Plan{})
	if r.applied(t, 2); r.setbacks[0].Receipt.Outcome.Status != format.Expired {
		t.Errorf("got %v", r.setbacks)
	}
}

func TestSignsAnewOnceAThirdSaysItLapsed(t *testing.T) {
	n := newNetwork(t, slices.Repeat([]int64{1}, 10)...)
	r := begin(t, n.client(), client.Route{Retry: client.Retry{After: 100 * time.Millisecond, Tries: 1000}}, single)
	_, signings := r.heard()
	for n.Height() < signings[0].Expiry() {
		n.Commit(apitest.Plan{Lose: true})
	}
	apitest.Await(t, "it is signed anew and settles", func() bool {
		if n.Offered() > 0 {
			n.Commit(apitest.Plan{})
		}
		select {
		case <-r.done:
			return true
		default:
			return false
		}
	})
	if r.err != nil || r.receipt.ID == signings[0] || !slices.ContainsFunc(r.setbacks, func(s client.Setback) bool { return errors.Is(s.Err, client.ErrLapsed) }) {
		t.Errorf("got %v, %v after %v", r.receipt, r.err, r.setbacks)
	}
}

// The transaction is pending past its expiry. Signing anew would pay twice.
func TestAThirdCannotMakeTheClientPayTwice(t *testing.T) {
	n := newNetwork(t, 3, 2, 2, 2)
	tx := n.Sign(0, 3, sink)
	l := n.corrupt(t, lie(func(r *apiv1.SubmitStreamResponse) {
		r.Lapsed, r.Settlements = [][]byte{tx.ID[:], tx.ID[:]}, nil
		r.LapseSignature = n.signLapse(r.Lapsed...)
	}))
	n.Offer(tx)
	for n.Height() <= tx.ID.Expiry() {
		n.Commit(apitest.Plan{Stall: true})
	}
	done := make(chan *client.Receipt, 1)
	n.client().Start(t.Context(), client.Submission{
		Bytes: tx.Bytes, Route: fromFirst,
		Sign: func() (*format.Tx, error) { return nil, errors.New("asked to sign anew") },
		// A lie that is thrown out, as for its signature, would never be weighed.
		Setback: func(s client.Setback) { t.Errorf("a setback: %v", s.Err) },
		Done:    func(r *client.Receipt, _ error) { done <- r },
	})
	apitest.Await(t, "the lie is told", func() bool { return l.lies.Load() > 0 })
	n.Commit(apitest.Plan{})
	if r := <-done; r == nil || r.ID != tx.ID {
		t.Errorf("got %v", r)
	}
}

// Somebody on the path to every validator hides a receipt, and has a signature of
// each on another lapse, and the first one's key.
func TestNobodyOnThePathCanMakeTheClientPayTwice(t *testing.T) {
	slowtest.SkipIfShort(t)
	n := newNetwork(t, 1, 1, 1, 1)
	tx, unsent := n.Sign(0, 3, sink), n.Sign(1, 3, sink)
	n.Offer(tx)
	for n.Height() <= tx.ID.Expiry() {
		n.Commit(apitest.Plan{})
	}
	for i, node := range n.nodes {
		signature := format.Lapse{Genesis: n.Genesis.Hash(), IDs: [][]byte{unsent.ID[:]}}.Sign(certificatetest.Key(i))
		if i < 2 {
			signature = n.signLapse(tx.ID[:])
		}
		_, n.Genesis.Validators[i].API = serveLiar(t, node.Service, func(m proto.Message) {
			switch r := m.(type) {
			case *apiv1.SubmitStreamResponse:
				r.Settlements, r.Lapsed, r.LapseSignature = nil, [][]byte{tx.ID[:]}, signature
			case *apiv1.GetReceiptsResponse:
				r.Fates[0], r.LapseSignature = &apiv1.Fate{Id: r.Fates[0].Id, State: apiv1.Fate_STATE_UNKNOWN, Height: r.Height}, signature
			}
		})
	}
	route := client.Route{Retry: client.Retry{After: time.Second, Tries: 3}}
	if fate, err := n.client().Lookup(t.Context(), tx.ID, client.ReadOptions{Route: route}); !errors.Is(err, client.ErrGaveUp) {
		t.Errorf("the lookup gives %+v, %v", fate, err)
	}
	r := begin(t, n.client(), route, tx.Bytes)
	if <-r.done; !errors.Is(r.err, client.ErrGaveUp) || errors.Is(r.err, client.ErrLapsed) {
		t.Errorf("the submission ends with %v", r.err)
	}
	ts.Concludes(t, `^Unanswered`, n.Genesis, 0, ts.Question{"receipt", tx.ID, ts.Briefly})
	ts.Concludes(t, `^Unsettled`, n.Genesis, 0, ts.Question{"send", tx.Bytes, ts.Briefly})
}

func TestForgedReceiptsAreCaught(t *testing.T) {
	settlement := func(forge func(*apiv1.Settlement)) func(*apiv1.SubmitStreamResponse) {
		return func(r *apiv1.SubmitStreamResponse) {
			for _, s := range r.GetSettlements() {
				forge(s)
			}
		}
	}
	for name, forge := range map[string]func(*apiv1.SubmitStreamResponse){
		"outcome": settlement(func(s *apiv1.Settlement) {
			r, _ := format.ParseReceipt(s.Receipts[0])
			r.Outcome = format.Outcome{Status: format.Refused, Code: format.CodeBacklog}
			s.Receipts[0] = r.Append(nil)
		}),
		"garbage":        settlement(func(s *apiv1.Settlement) { s.Receipts[0] = []byte("x") }),
		"height":         settlement(func(s *apiv1.Settlement) { s.Height += 1000 }),
		"no certificate": settlement(func(s *apiv1.Settlement) { s.Height, s.Certificate = 1000, nil }),
		"answered":       func(r *apiv1.SubmitStreamResponse) { r.Answered = 7 },
		"ordinal": func(r *apiv1.SubmitStreamResponse) {
			r.Refusals, r.Settlements = []*apiv1.Refusal{{Ordinals: []uint64{7}}}, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, 1, 1, 1)
			l := n.corrupt(t, lie(func(r *apiv1.SubmitStreamResponse) {
				if forge(r); name == "answered" {
					r.Settlements = nil
				}
			}))
			c := n.client()
			r := begin(t, c, fromFirst, single)
			n.commitOffered(1, apitest.Plan{})
			r.applied(t, 1)
			if l.lies.Load() == 0 || !errors.Is(r.setbacks[0].Err, client.ErrUnverifiable) || c.Height() != 2 {
				t.Errorf("got %v at height %d", r.setbacks, c.Height())
			}
			n.tellTypeScript(t, "send", settle(n.Chain, sink).Bytes)
		})
	}
}

func TestGivingUpNamesTheTransaction(t *testing.T) {
	n := newNetwork(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	c, tx := n.client(), n.Sign(0, 5, sink)
	go func() {
		apitest.Await(t, "it is admitted", func() bool { return n.Offered() > 0 })
		cancel()
	}()
	_, err := c.SubmitSigned(ctx, tx)
	if failure, ok := errors.AsType[*client.SubmitError](err); !ok || failure.ID != tx.ID || !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
