package apitest

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/activity"
	"tidewater.example/megablock/internal/api"
	"tidewater.example/megablock/internal/api/standing"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/history/catchup"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A Node is an API server on a [Chain].
type Node struct {
	URL string
	// Service is a plain client of it.
	Service apiv1connect.NodeServiceClient
	Server  *api.Server
	Handler http.Handler
	Stop    func()
	// Submitted counts the transactions that have reached its lane.
	Submitted atomic.Int64
	// Entered counts the groups that have come to its door and not left.
	Entered atomic.Int64
	// Hanging counts the calls that [Health.Hang] has held up.
	Hanging atomic.Int64
	// Cancelled counts the queries that were cancelled while they hung.
	Cancelled atomic.Int64
	// Mistimed counts the queries that came with another time than that of their height.
	Mistimed atomic.Int64

	chain  *Chain
	health atomic.Pointer[Health]
	needed atomic.Uint64 // as of its last stocktaking
	unseen sync.Map      // the IDs that it has admitted and that no lane holds
}

// Health is what is wrong with a node's core. The zero value is sound.
type Health struct {
	LateAt      format.Height // a query at this height runs out of time
	Unready     error         // what the executor says of every submission
	Lane        error         // what the lane says of every submission
	Application error         // what the applications say of every query
	Lag         format.Height // how far the network is ahead
	Sought      heights.Set   // the skipped heights that it is fetching
	Needed      format.Height // what the other validators need of it, which it learns only by asking
	Kept        format.Height // the oldest height that the applications can read
	Doubt       error         // why it is not current, other than that
	Goal        format.Height // the height at which it found the network
	Delay       time.Duration // of news from a quorum
	Consensus   engine.Status // all but whether it votes
	// Trail is how far each application is behind the node. Replaying says that
	// they have not caught up since they started, and Down that they do not run.
	Trail           format.Height
	Replaying, Down bool
	// Skipped, unless nil, tells which heights from Kept on the applications cannot read either.
	// With NamesNext they say which they can read next, as the kit does. WhySkipped is what else they say.
	Skipped    func(format.Height) bool
	NamesNext  bool
	WhySkipped error
	// SetAside is the height below which the applications have set their state aside.
	SetAside format.Height
	// Answer, unless nil, is what the applications answer to every query.
	Answer []byte
	// Hang, unless nil, holds up the lane, queries and dry runs until it is closed.
	Hang chan struct{}
	// Full, unless nil, is what the door says of one application.
	Full *lane.ShareError
	// Lose makes the lane drop what it admits. Trust makes it skip signatures.
	Lose, Trust bool
	// Panics makes the executor panic at every submission and dry run.
	Panics bool
}

// Set changes the node's health.
func (n *Node) Set(h Health) { n.health.Store(&h) }

// Follower stands for a node without voting power, in place of a validator's number.
const Follower = format.MaxValidators

// Serve starts a validator's node, with TLS unless that is nil.
func (c *Chain) Serve(validator int, config *tls.Config) *Node {
	return c.ServeMembers(validator, config, nil)
}

// ServeMembers starts a node that serves only its members, if it has any.
func (c *Chain) ServeMembers(validator int, config *tls.Config, members map[string]api.Member) *Node {
	listener := c.listen()
	n := &Node{URL: "http://" + listener.Addr().String(), chain: c}
	if config != nil {
		n.URL = "https://" + listener.Addr().String()
	}
	n.Set(Health{})
	n.Service = apiv1connect.NewNodeServiceClient(c.HTTPClient(), n.URL)
	var name string
	if validator != Follower {
		name = c.Genesis.Validators[validator].Name
	}
	var index *activity.Index
	if c.Indexed {
		index = must.Get(activity.Open(c.t.TempDir(), c.History, slog.New(slog.DiscardHandler)))
		Go(c.t, index.Run)
		c.awaitIndex(index)
	}
	n.Server = api.New(api.Config{
		Genesis: c.Genesis, History: c.History, Activity: index, TLS: config,
		Validator: name, Key: func() ed25519.PrivateKey { return certificatetest.Key(validator) },
		Executor: executor{n}, Lane: executor{n}, Engine: consensus{n}, Catchup: source{n}, Standing: source{n}, Network: consensus{n},
		Blame: blame.New(c.Genesis, nil, nil),
		TakeStock: func(context.Context) error {
			n.needed.Store(uint64(n.health.Load().Needed))
			return nil
		},
	})
	n.Server.SetAudience(api.Audience{Members: members})
	n.Handler = n.Server.Handler()
	n.Stop = Go(c.t, func(ctx context.Context) error { return n.Server.Run(ctx, listener, n.Handler) })
	return n
}

// listen returns a listener whose port no other is given before the test ends, since an idle connection stays on it.
// All chains have the same keys and genesis, so a client would take another test's node there for the one that has stopped.
func (c *Chain) listen() net.Listener {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	for _, end := range []net.Conn{must.Get(net.Dial("tcp", listener.Addr().String())), must.Get(listener.Accept())} {
		c.t.Cleanup(func() { _ = end.Close() })
	}
	return listener
}

// awaitIndex waits until a new index has the heights from before its start, which it adds in the background.
func (c *Chain) awaitIndex(index *activity.Index) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		_, err := index.Page(c.t.Context(), activity.Query{Limit: 1})
		if !errors.Is(err, activity.ErrLacking) {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatal(err)
		}
	}
}

// HTTPClient returns a client with an HTTP/2 connection of its own.
func (c *Chain) HTTPClient() *http.Client {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: &protocols}
	c.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

type executor struct{ *Node }

func (x executor) Height() format.Height { return x.chain.Height() }

func (x executor) Describe(ctx context.Context, part format.Part) ([]byte, error) {
	founded := x.chain.Genesis.Applications
	if err := x.health.Load().Application; err != nil || int(part) >= len(founded) || founded[part].Name != Notes {
		return nil, err
	}
	return x.chain.host.Describe(ctx, 1)
}

func (x executor) Await(ctx context.Context, height format.Height) error {
	for grown := x.chain.History.Grown(); x.Height() < height; grown = x.chain.History.Grown() {
		select {
		case <-grown:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (x executor) Admit(txs []*format.Tx) []error {
	x.chain.mu.RLock()
	defer x.chain.mu.RUnlock()
	if x.health.Load().Panics {
		panic("on purpose")
	}
	errs, state, unready := make([]error, len(txs)), x.chain.state, x.health.Load().Unready
	for i, tx := range txs {
		switch outcome := state.Admit(tx).Outcome; {
		case tx.Genesis() != x.chain.genesisHash:
			errs[i] = execute.ErrWrongNetwork
		case unready != nil:
			errs[i] = unready
		case tx.ID.Expiry() <= state.Height():
			errs[i] = execute.ErrExpired
		case !state.Timely(tx.ID.Expiry()):
			errs[i] = execute.ErrTooEarly
		case state.Has(tx.ID):
			errs[i] = execute.ErrOrdered
		case outcome.Status != format.Applied:
			errs[i] = &execute.TurnedAwayError{Outcome: outcome}
		}
	}
	return errs
}

func (x executor) Submit(ctx context.Context, txs []*format.Tx) []error {
	defer x.Submitted.Add(int64(len(txs)))
	errs, health := make([]error, len(txs)), x.health.Load()
	if health.Hang != nil {
		x.Hanging.Add(1)
		select {
		case <-health.Hang:
		case <-ctx.Done():
		}
	}
	admitted := make([]*format.Tx, 0, len(txs))
	for i, tx := range txs {
		switch {
		case health.Lane != nil:
			errs[i] = health.Lane
		case !health.Trust && !tx.Verify():
			errs[i] = lane.ErrBadSignature
		case !health.Lose:
			admitted = append(admitted, tx)
		default:
			x.unseen.Store(tx.ID, true)
		}
	}
	x.chain.Offer(admitted...)
	return errs
}

func (x executor) Enter(_ string, encoded [][]byte) ([]error, func(...int)) {
	verdicts, full := make([]error, len(encoded)), x.health.Load().Full
	for i, b := range encoded {
		if _, legs := format.PeekTx(b, nil); full != nil && len(legs) > 0 && legs[0].App == full.App {
			verdicts[i] = full
		}
	}
	x.Entered.Add(1)
	return verdicts, func(...int) { x.Entered.Add(-1) }
}

func (executor) Busy() bool { return false }

func (x executor) Closed() error {
	if err := x.health.Load().Lane; errors.Is(err, lane.ErrDiskLow) {
		return err
	}
	return nil
}

func (x executor) Orderable(id format.ID) bool {
	x.chain.mu.RLock()
	defer x.chain.mu.RUnlock()
	return id.Expiry() > x.chain.state.Height() && !x.chain.state.Has(id)
}

func (x executor) Holds(id format.ID) bool {
	x.chain.poolMu.Lock()
	defer x.chain.poolMu.Unlock()
	return slices.ContainsFunc(x.chain.pool, func(tx *format.Tx) bool { return tx.ID == id })
}

func (x executor) MayBeOnItsWay(id format.ID) bool {
	_, unseen := x.unseen.Load(id)
	return unseen && x.Orderable(id) || x.Holds(id)
}

func (x executor) QueryHeight(ctx context.Context, _ format.Part, least format.Height) (format.Height, error) {
	if err := x.health.Load().Application; err != nil {
		return 0, err
	}
	trail := x.health.Load().Trail
	err := x.Await(ctx, least+trail)
	return x.Height() - trail, err
}

func (x executor) OldestQueryHeight(context.Context, format.Part) format.Height {
	return x.health.Load().Kept
}

func (x executor) Query(ctx context.Context, _ format.Part, request protocol.QueryRequest) (protocol.QueryResponse, error) {
	x.hang()
	if errors.Is(ctx.Err(), context.Canceled) {
		x.Cancelled.Add(1)
	}
	if request.Time != timeOf(request.Height) {
		x.Mistimed.Add(1)
	}
	if at := x.health.Load().LateAt; at != 0 && request.Height == at {
		return protocol.QueryResponse{}, context.DeadlineExceeded
	}
	if request.Height < x.health.Load().SetAside {
		return protocol.QueryResponse{}, protocol.ErrSetAside
	}
	if oldest := x.health.Load().Kept; request.Height < oldest {
		return protocol.QueryResponse{}, &execute.NotKeptError{Next: oldest}
	}
	if skipped := x.health.Load().Skipped; skipped != nil && skipped(request.Height) {
		next := request.Height + 1
		for x.health.Load().NamesNext && next < x.Height() && skipped(next) {
			next++
		}
		return protocol.QueryResponse{}, &execute.NotKeptError{Next: next, Cause: x.health.Load().WhySkipped}
	}
	if answer := x.health.Load().Answer; answer != nil {
		return protocol.QueryResponse{Value: answer}, nil
	}
	return x.chain.host.Query(ctx, request)
}

func (x executor) hang() {
	if hang := x.health.Load().Hang; hang != nil {
		x.Hanging.Add(1)
		<-hang
	}
}

// DryRun pretends that each leg writes its call and leaves a coin.
func (x executor) DryRun(_ context.Context, tx *format.Tx) (execute.Trace, error) {
	x.hang()
	if x.health.Load().Panics {
		panic("on purpose")
	}
	trace := execute.Trace{Height: x.Height()}
	if tx.Verify() {
		trace.Outcome = format.Reject(0, "signed", "the node could have submitted this")
	}
	for _, leg := range tx.Legs {
		trace.Legs = append(trace.Legs, execute.LegTrace{
			App: leg.App, Out: format.Purse{}.WithAmount("USD", 1), Writes: []protocol.Write{{Key: leg.Call}},
		})
	}
	return trace, nil
}

func (x executor) Status() execute.Status {
	health := x.health.Load()
	status := execute.Status{Height: x.Height(), Ready: health.Unready == nil}
	for _, app := range x.chain.Genesis.Applications {
		status.Applications = append(status.Applications, execute.ApplicationStatus{
			Name: app.Name, Running: !health.Down, CaughtUp: !health.Replaying, Height: status.Height - health.Trail,
			Dissenting: app.Name == Notes && errors.Is(health.Unready, execute.ErrDissenting),
		})
	}
	return status
}

type source struct{ *Node }

func (s source) Delay() time.Duration { return s.health.Load().Delay }

func (s source) Goal() format.Height { return s.health.Load().Goal }

func (s source) Check() error {
	health := s.health.Load()
	if health.Lag > 0 {
		return standing.ErrBehind
	}
	return health.Doubt
}

func (s source) Sought() heights.Set { return s.health.Load().Sought }

func (s source) Status() catchup.Status {
	status := catchup.Status{Phase: catchup.Live, Height: s.chain.Height(), Newest: s.chain.Height() + s.health.Load().Lag}
	status.Backfill, status.Needed = s.Sought().Count(), format.Height(s.needed.Load())
	if s.health.Load().Lag > 0 {
		status.Phase = catchup.Replaying
	}
	return status
}

type consensus struct{ *Node }

func (c consensus) Status() engine.Status {
	health := c.health.Load()
	status := health.Consensus
	status.Voting = health.Unready == nil
	return status
}

func (consensus) Self() mesh.Peer   { return 0 }
func (consensus) Up(mesh.Peer) bool { return true }
