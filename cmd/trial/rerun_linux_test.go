package main

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"tidewater.example/megablock/cmd/trial/internal/check"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/node/testnet"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// rerun records a real run, and after its audit shows it to a second checker.
// Nothing outside a node can make it order a transaction twice, so that bug goes
// into the recording, and the test certifies it with the validators' own keys.
func rerun(repeat bool) func(record.Witness, check.Config, *testnet.Network) record.Witness {
	return func(w record.Witness, config check.Config, network *testnet.Network) record.Witness {
		return &recording{Witness: w, config: config, network: network, repeat: repeat}
	}
}

type recording struct {
	record.Witness
	apiv1connect.UnimplementedNodeServiceHandler
	config  check.Config
	network *testnet.Network
	repeat  bool

	mu       sync.Mutex
	sent     []record.Sent
	blocks   []*apiv1.Megablock
	replayed context.CancelFunc
}

func (r *recording) Sent(s record.Sent) {
	r.mu.Lock()
	r.sent = append(r.sent, s)
	r.mu.Unlock()
	r.Witness.Sent(s)
}

func (r *recording) Audit(ctx context.Context) record.Testimony {
	testimony := r.Witness.Audit(ctx)
	violations, err := r.replay(ctx, len(testimony.Roots))
	if err != nil {
		testimony.NotRun = append(testimony.NotRun, record.Lapse{Detail: "the recording: " + err.Error()})
	}
	testimony.Violations = append(testimony.Violations, violations...)
	return testimony
}

func (r *recording) replay(ctx context.Context, heights int) ([]record.Violation, error) {
	source := apiv1connect.NewNodeServiceClient(http.DefaultClient, r.config.Genesis.Validators[0].API)
	g := *r.config.Genesis
	key := func(validator int) ed25519.PrivateKey { return r.network.Nodes[validator].ConsensusKey }
	var last *format.Manifest
	for height := range uint64(heights) {
		reply, err := source.GetMegablock(ctx, connect.NewRequest(&apiv1.GetMegablockRequest{Height: height + 1, MinHeight: height + 1, WithTransactions: true, WithCut: true}))
		if err != nil {
			return nil, err
		}
		block := reply.Msg.Megablock
		decided, err := certificate.Parse(block.Certificate)
		if err == nil && r.repeat {
			err = r.repeatSingle(block, decided.Manifest)
		}
		if err != nil {
			return nil, err
		}
		block.Certificate = certificatetest.SignWith(key, &g, decided.Manifest, decided.Time)
		r.blocks, last = append(r.blocks, block), decided.Manifest
	}

	auditing, replayed := context.WithCancel(ctx)
	defer replayed()
	r.replayed = replayed
	_, handler := apiv1connect.NewNodeServiceHandler(r)
	server := httptest.NewServer(handler)
	defer server.Close()
	g.Validators = slices.Clone(g.Validators)
	for i := range g.Validators {
		g.Validators[i].API = server.URL
	}
	config := r.config
	config.Genesis, config.Honest = &g, []int{0}
	checker, err := check.New(config)
	if err != nil {
		return nil, err
	}
	for _, s := range r.sent {
		checker.Sent(s)
	}
	checker.Read(record.Read{Height: last.Height, Manifest: last})
	go func() { _ = checker.Run(auditing) }()
	return checker.Audit(auditing).Violations, nil
}

// repeatSingle adds to the ledger's segment a single that an earlier height applied.
func (r *recording) repeatSingle(block *apiv1.Megablock, manifest *format.Manifest) error {
	ledger := block.Parts[0]
	earlier := slices.IndexFunc(r.blocks, func(b *apiv1.Megablock) bool { return len(b.Parts[0].Segments) > 0 })
	if earlier < 0 || len(ledger.Segments) == 0 {
		return nil
	}
	first := r.blocks[earlier].Parts[0]
	old, err := format.ParseResults(first.Results)
	if err != nil {
		return err
	}
	results, err := format.ParseResults(ledger.Results)
	if err != nil {
		return err
	}
	results[0].List = append(results[0].List, old[0].List[0])
	ledger.Segments[0].Transactions = append(ledger.Segments[0].Transactions, first.Segments[0].Transactions[0])
	ledger.Results, manifest.Apps[0].Results = results.Append(nil), results.Root()
	manifest.Root, r.repeat = manifest.CombinedRoot(), false
	return nil
}

func (r *recording) StreamMegablocks(_ context.Context, request *connect.Request[apiv1.StreamMegablocksRequest], stream *connect.ServerStream[apiv1.StreamMegablocksResponse]) error {
	for _, block := range r.blocks[request.Msg.FromHeight-1:] {
		if err := stream.Send(&apiv1.StreamMegablocksResponse{Megablock: block}); err != nil {
			return err
		}
	}
	return nil
}

// GetMegablock serves the cuts, in which the checker finds the node legs.
func (r *recording) GetMegablock(_ context.Context, request *connect.Request[apiv1.GetMegablockRequest]) (*connect.Response[apiv1.GetMegablockResponse], error) {
	return connect.NewResponse(&apiv1.GetMegablockResponse{Megablock: r.blocks[request.Msg.Height-1]}), nil
}

// GetStatus is the first thing that the audit asks once it has replayed all. A
// recording has no state to audit, so that ends it.
func (r *recording) GetStatus(context.Context, *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.GetStatusResponse], error) {
	r.replayed()
	return nil, context.Canceled
}
