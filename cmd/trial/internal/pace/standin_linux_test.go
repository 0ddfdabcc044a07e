package pace

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/cmd/trial/internal/model"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// votes is how long the stand-in holds a megablock back, so that as much is in flight as on a real network.
const votes = 150 * time.Millisecond

// A standIn is all the validators of a network at once. It takes its results from the model.
type standIn struct {
	apiv1connect.UnimplementedNodeServiceHandler
	genesis *genesis.Genesis
	model   *model.Model
	seen    map[format.Height]map[format.ID]struct{} // by expiry

	mu     sync.Mutex
	queue  []entry
	blocks []*block
}

type entry struct {
	tx   *format.Tx
	from *stream
}

type block struct {
	height      format.Height
	entries     [][]entry // by application, and last the bundles
	results     []format.Results
	transcript  format.Transcript
	certificate []byte
	root        format.Hash
	whole       *apiv1.Megablock
}

type stream struct {
	mu sync.Mutex
	*connect.BidiStream[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse]
	answered uint64
}

func (s *stream) reply(reply *apiv1.SubmitStreamResponse, answers int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answered += uint64(answers)
	if reply.Answered = s.answered; s.BidiStream != nil {
		_ = s.Send(reply) // the client may have gone
	}
}

// runStandIn never returns.
func runStandIn(g *genesis.Genesis, accounts []format.Address, addresses []string) {
	n := &standIn{genesis: g, model: must.Get(model.New(g, accounts)), seen: map[format.Height]map[format.ID]struct{}{}}
	_, handler := apiv1connect.NewNodeServiceHandler(n, connect.WithCompression("gzip", nil, nil))
	server := &http.Server{Handler: handler, Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 1024}}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	for _, address := range addresses {
		go func() { panic(server.Serve(must.Get(net.Listen("tcp", address)))) }()
	}
	// A backlog drains at half the rate, and the stall comes once the load is under way.
	most, stallsAt := int(1.5**rate*g.BlockInterval.Seconds()), format.Height(8*time.Second/g.BlockInterval.Duration)
	for range time.Tick(g.BlockInterval.Duration) {
		n.mu.Lock()
		cut := n.queue[:min(len(n.queue), most)]
		n.queue = slices.Clone(n.queue[len(cut):])
		n.mu.Unlock()
		b := n.execute(cut)
		go n.publish(b)
		if len(cut) == 0 && len(n.seen) == 0 {
			stallsAt++
		} else if b.height == stallsAt {
			time.Sleep(*stall)
		}
	}
}

func (n *standIn) timeOf(height format.Height) int64 {
	return n.genesis.Time.UnixMilli() + int64(height-1)*n.genesis.BlockInterval.Milliseconds()
}

func (n *standIn) execute(cut []entry) *block {
	bundles := len(n.genesis.Applications)
	b := &block{height: n.model.Height() + 1, entries: make([][]entry, bundles+1), results: make([]format.Results, bundles+1)}
	maps.DeleteFunc(n.seen, func(expiry format.Height, _ map[format.ID]struct{}) bool { return expiry < b.height })
	for _, e := range cut {
		expiry := e.tx.ID.Expiry()
		if n.seen[expiry] == nil {
			n.seen[expiry] = make(map[format.ID]struct{}, len(cut))
		}
		if _, repeat := n.seen[expiry][e.tx.ID]; repeat {
			continue
		}
		n.seen[expiry][e.tx.ID] = struct{}{}
		part, _ := n.genesis.Part(e.tx.Legs[0].App)
		if e.tx.IsBundle() {
			part = format.Part(bundles)
		}
		b.entries[part] = append(b.entries[part], e)
	}
	for part, entries := range b.entries {
		list := make([]format.Result, len(entries))
		for i, e := range entries {
			effect := n.model.Run(e.tx, n.timeOf(b.height))
			run := format.Entry{Bundle: format.Position{Ordered: b.height, Index: i}, Outcome: effect.Outcome, Outputs: slices.Clone(effect.Outputs.OrNil())}
			if list[i] = run.Result(e.tx.ID); part == bundles {
				run.Purses = purses(effect)
				b.transcript = append(b.transcript, run)
			}
		}
		if len(list) > 0 {
			b.results[part] = format.Results{{Ordered: b.height, List: list}}
		}
	}
	if err := n.model.Commit(); err != nil {
		panic(err)
	}
	return b
}

func purses(effect *model.Effect) []format.Purse {
	list := make([]format.Purse, len(effect.Purses))
	for i, purse := range effect.Purses {
		for a, asset := range model.Assets {
			if purse.Coins[a] > 0 {
				list[i] = list[i].WithAmount(asset, purse.Coins[a])
			}
			if purse.Loans[a] > 0 {
				list[i] = list[i].WithObligation(format.Obligation{Issuer: "lending"})
			}
		}
	}
	return list
}

// publish certifies a block, and sends its receipts.
func (n *standIn) publish(b *block) {
	b.whole = &apiv1.Megablock{}
	subs := make([]format.SubBlock, len(b.entries))
	for part, entries := range b.entries {
		sub := &apiv1.SubBlock{Results: b.results[part].Append(nil)}
		if len(entries) > 0 {
			subs[part].Results, sub.Segments = b.results[part].Root(), []*apiv1.Segment{{}}
		}
		for i, e := range entries {
			sub.Segments[0].Transactions = append(sub.Segments[0].Transactions, e.tx.Bytes)
			for leg := 0; e.tx.IsBundle() && leg < len(e.tx.Legs); leg++ {
				if outcome := b.transcript[i].Outcome; outcome.Status == format.Applied || leg <= int(outcome.Leg) {
					app, _ := n.genesis.Part(e.tx.Legs[leg].App)
					subs[app].Legs++
				}
			}
		}
		b.whole.Parts = append(b.whole.Parts, sub)
	}
	if len(b.transcript) > 0 {
		b.whole.Transcript = b.transcript.Encode()
	}
	m := &format.Manifest{Height: b.height, Time: n.timeOf(b.height), Apps: subs[:len(subs)-1], Node: subs[len(subs)-1], Transcript: b.transcript.Digest()}
	m.Root = m.CombinedRoot()
	b.certificate = certificatetest.Sign(n.genesis, m, n.timeOf(b.height+1))
	b.whole.Certificate = b.certificate
	settlements := b.settlements()
	time.Sleep(votes)
	n.await(context.Background(), b.height-1)
	n.mu.Lock()
	n.blocks = append(n.blocks, &block{height: b.height, root: m.Root, certificate: b.certificate, whole: b.whole})
	n.mu.Unlock()
	for to, list := range settlements {
		go func() {
			for _, s := range list {
				to.reply(&apiv1.SubmitStreamResponse{Settlements: []*apiv1.Settlement{s}}, 0)
			}
		}()
	}
}

func (b *block) settlements() map[*stream][]*apiv1.Settlement {
	const perMessage = 512
	all := map[*stream][]*apiv1.Settlement{}
	for at, entries := range b.entries {
		part := format.Part(at)
		if at == len(b.entries)-1 {
			part = format.NodePart
		}
		for i, e := range entries {
			list := all[e.from]
			if len(list) == 0 || len(list[len(list)-1].Receipts) == perMessage {
				list = append(list, &apiv1.Settlement{Height: uint64(b.height)})
				all[e.from], list[0].Certificate = list, b.certificate
			}
			s := list[len(list)-1]
			receipt := b.results[at].Receipt(b.height, part, 0, i)
			if s.Receipts = append(s.Receipts, receipt.Append(make([]byte, 0, 704))); receipt.Outputs != nil {
				s.Outputs = append(s.Outputs, receipt.Outputs.Append(nil))
			}
		}
	}
	return all
}

// await returns all the blocks once they reach a height, or nil if ctx ends first.
func (n *standIn) await(ctx context.Context, height format.Height) []*block {
	for ok := true; ok; ok = wait.Sleep(ctx, time.Millisecond) {
		n.mu.Lock()
		blocks := n.blocks
		n.mu.Unlock()
		if len(blocks) >= int(height) {
			return blocks
		}
	}
	return nil
}

// SubmitStream refuses what would wait for over two seconds, as lanes do.
func (n *standIn) SubmitStream(_ context.Context, bidi *connect.BidiStream[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse]) error {
	s := &stream{BidiStream: bidi}
	for ordinal := uint64(0); ; {
		request, err := bidi.Receive()
		if err != nil {
			s.mu.Lock()
			s.BidiStream = nil
			s.mu.Unlock()
			return err
		}
		var entries []entry
		refusal := &apiv1.Refusal{Error: &apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_OVERLOADED}}
		for _, encoded := range request.GetTransactions() {
			entries, refusal.Ordinals = append(entries, entry{must.Get(format.ParseTx(encoded)), s}), append(refusal.Ordinals, ordinal)
			ordinal++
		}
		reply := new(apiv1.SubmitStreamResponse)
		if n.mu.Lock(); len(n.queue) < int(2**rate) {
			n.queue = append(n.queue, entries...)
		} else {
			reply.Refusals = []*apiv1.Refusal{refusal}
		}
		n.mu.Unlock()
		s.reply(reply, len(entries))
	}
}

// StreamMegablocks serves each height once, to the one checker.
func (n *standIn) StreamMegablocks(ctx context.Context, request *connect.Request[apiv1.StreamMegablocksRequest], to *connect.ServerStream[apiv1.StreamMegablocksResponse]) error {
	for height := format.Height(request.Msg.GetFromHeight()); ; height++ {
		blocks := n.await(ctx, height)
		if blocks == nil {
			return ctx.Err()
		}
		if err := to.Send(&apiv1.StreamMegablocksResponse{Megablock: blocks[height-1].whole}); err != nil {
			return err
		}
		blocks[height-1].whole = nil
	}
}

func (n *standIn) GetRoots(ctx context.Context, request *connect.Request[apiv1.GetRootsRequest]) (*connect.Response[apiv1.GetRootsResponse], error) {
	if request.Msg.GetProof() == nil {
		return nil, errors.ErrUnsupported // the audit's question
	}
	height := request.Msg.GetHeight()
	blocks := n.await(ctx, format.Height(max(1, height, request.Msg.GetMinHeight())))
	if blocks == nil {
		return nil, ctx.Err()
	}
	if height == 0 {
		height = uint64(len(blocks))
	}
	return connect.NewResponse(&apiv1.GetRootsResponse{Height: height, CombinedRoot: blocks[height-1].root.String(), Certificate: &apiv1.Certificate{Encoding: blocks[height-1].certificate}}), nil
}

func (n *standIn) GetStatus(ctx context.Context, _ *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.GetStatusResponse], error) {
	return connect.NewResponse(&apiv1.GetStatusResponse{Height: uint64(len(n.await(ctx, 0))), Ready: true, Admitting: true}), nil
}
