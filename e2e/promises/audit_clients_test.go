package promises

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/node/testnet"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A recorder runs clients that talk to each node alone, and writes down all that they hear.
type recorder struct {
	n       *Network
	payers  []ed25519.PrivateKey
	tip     atomic.Uint64 // the newest height in the record's chain
	surging atomic.Bool
	again   chan *format.Tx // to be sent once more, by whichever stream comes first

	endClients, endChain context.CancelFunc
	clients, chain       sync.WaitGroup

	mu       sync.Mutex
	record   auditRecord
	receipts []format.Receipt // of all streams, in the order of their arrival
}

func startRecorder(n *Network) *recorder {
	r := &recorder{n: n, again: make(chan *format.Tx, 64)}
	r.record.sent, r.record.settled = map[format.ID]*format.Tx{}, map[format.ID]verdict{}
	for i := range 500 {
		r.payers = append(r.payers, testnet.Key("audit", strconv.Itoa(i)))
	}
	var sending, following context.Context
	sending, r.endClients = context.WithCancel(n.T.Context())
	following, r.endChain = context.WithCancel(n.T.Context())
	n.T.Cleanup(func() { r.clients.Wait(); r.chain.Wait() })
	r.chain.Go(func() { r.follow(following) })
	Await(n.T, "the first megablock", func() bool { return r.tip.Load() > 0 })

	repeat := func(pause time.Duration, step func()) {
		r.clients.Go(func() {
			for wait.Sleep(sending, pause) {
				step()
			}
		})
	}
	for i := range n.Nodes {
		repeat(100*time.Millisecond, func() { r.submit(sending, i) })
		repeat(5*time.Millisecond, func() { r.askStatus(i) })
		repeat(50*time.Millisecond, func() { r.lookUp(i, r.someReceipts()) })
		for app := range tallies {
			repeat(5*time.Millisecond, func() { r.query(i, app, 0) })
			repeat(20*time.Millisecond, func() { r.query(i, app, r.someHeight()) })
		}
	}
	return r
}

func (r *recorder) write(change func(*auditRecord)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record)
}

// stop lets the streams end, asks the archive for every receipt, and follows the
// chain until nothing that was sent can still be ordered.
func (r *recorder) stop() *auditRecord {
	r.endClients()
	r.clients.Wait()
	for receipts := range slices.Chunk(r.receipts, 256) {
		Await(r.n.T, "the archive's answer", func() bool { return r.lookUp(auditedArchive, receipts) })
	}
	last := uint64(r.n.Highest()) + auditWindow
	Await(r.n.T, "the last expiry", func() bool { return r.tip.Load() > last })
	r.endChain()
	r.chain.Wait()
	return &r.record
}

// follow records the verified chain, against which all else is judged.
func (r *recorder) follow(ctx context.Context) {
	adoptions := len(r.n.Genesis.Validators)
	for m, err := range r.n.Client.Megablocks(ctx, false, client.ReadOptions{Height: 1}) {
		if err != nil {
			if ctx.Err() == nil {
				r.n.T.Errorf("following the chain: %v", err)
			}
			return
		}
		// Each validator sends one node leg, to adopt the charter. Nothing else applies without an application.
		m.Unrun = slices.DeleteFunc(m.Unrun, func(s client.Settled) bool {
			adopts := adoptions > 0 && s.Outcome.Status == format.Applied
			if adopts {
				adoptions--
			}
			return adopts
		})
		r.write(func(record *auditRecord) {
			record.times = append(record.times, time.UnixMilli(m.Certificate.Manifest.Time))
			for _, s := range slices.Concat(slices.Concat(m.Singles...), m.Bundles, m.Unrun) {
				if _, twice := record.settled[s.ID]; twice {
					r.n.T.Errorf("%s is settled again at height %d", s.ID, m.Height)
				}
				record.settled[s.ID] = verdict{m.Height, s.Outcome.Status}
			}
		})
		r.tip.Store(uint64(m.Height))
	}
}

// draw returns the next transactions for a stream. One in fifty is about to expire, and one
// in twenty is sent again.
func (r *recorder) draw() (txs []*format.Tx) {
	add := func(app string, microseconds uint64) format.Leg {
		return client.Leg(app, "add", format.Uint(microseconds))
	}
	kinds := [][]format.Leg{{add("east", 0)}, {add("west", 0)}, {add("east", 0), add("west", 0)}}
	if r.surging.Load() {
		kinds = append(kinds, slices.Repeat([][]format.Leg{{add("east", 1000), add("west", 1000)}}, 8)...)
	}
	for _, legs := range kinds {
		draft := format.Draft{Genesis: r.n.Genesis.Hash(), Salt: rand.Uint64(), Expiry: format.Height(r.tip.Load()), Legs: legs}
		if rand.N(50) > 0 {
			draft.Expiry += auditWindow / 2
		} else {
			draft.Expiry += rand.N[format.Height](3)
		}
		txs = append(txs, must.Get(draft.Sign(r.payers[rand.N(len(r.payers))])))
	}
	if len(r.again) > 0 {
		select {
		case tx := <-r.again:
			txs = append(txs, tx)
		default:
		}
	}
	for _, tx := range txs {
		if rand.N(20) == 0 {
			select {
			case r.again <- tx:
			default:
			}
		}
	}
	return txs
}

// submit runs one stream until it breaks, or until ctx has ended and the node owes nothing.
func (r *recorder) submit(ctx context.Context, node int) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	service := apiv1connect.NewNodeServiceClient(&http.Client{Transport: transport}, "http://"+r.n.Nodes[node].API)
	life, end := context.WithCancel(r.n.T.Context())
	wire := service.SubmitStream(life)
	s := streamRecord{node: node}

	var sending sync.WaitGroup
	sending.Go(func() {
		defer wire.CloseRequest()
		for ctx.Err() == nil && wait.Sleep(life, 25*time.Millisecond) {
			txs, request := r.draw(), &apiv1.SubmitStreamRequest{}
			r.write(func(record *auditRecord) {
				for _, tx := range txs {
					record.sent[tx.ID], s.sent = tx, append(s.sent, tx.ID)
					request.Transactions = append(request.Transactions, tx.Bytes)
				}
			})
			if wire.Send(request) != nil {
				return
			}
		}
		time.AfterFunc(Patience, end)
	})
	reply, err := wire.Receive()
	for ; err == nil; reply, err = wire.Receive() {
		r.write(func(*auditRecord) { r.hear(&s, reply) })
	}
	s.complete = errors.Is(err, io.EOF) || life.Err() != nil
	end()
	sending.Wait()
	r.write(func(record *auditRecord) { record.streams = append(record.streams, s) })
}

// hear needs r.mu.
func (r *recorder) hear(s *streamRecord, reply *apiv1.SubmitStreamResponse) {
	for _, refusal := range reply.Refusals {
		for _, ordinal := range refusal.Ordinals {
			s.endings = append(s.endings, ending{id: s.sent[ordinal], kind: refused, code: refusal.Error.Code})
		}
	}
	for _, settlement := range reply.Settlements {
		for _, encoded := range settlement.Receipts {
			receipt := must.Get(format.ParseReceipt(encoded))
			r.receipts = append(r.receipts, receipt)
			s.endings = append(s.endings, ending{id: receipt.ID, kind: receipted, verdict: verdict{receipt.Height, receipt.Outcome.Status}})
		}
	}
	for _, id := range reply.Lapsed {
		s.endings = append(s.endings, ending{id: format.ID(id), kind: lapsed})
	}
	for _, id := range reply.Pruned {
		s.endings = append(s.endings, ending{id: format.ID(id), kind: pruned})
	}
}

// someHeight is as often near the oldest height that is kept as anywhere else.
func (r *recorder) someHeight() format.Height {
	tip := r.tip.Load()
	if rand.N(2) == 0 {
		return format.Height(tip - rand.N(min(tip, 2*auditWindow)))
	}
	return format.Height(1 + rand.N(tip))
}

var oddCount = regexp.MustCompile(`the count is (\d+)`)

// query asks for an application's count at a height, or for 0 at the newest.
func (r *recorder) query(node, app int, height format.Height) {
	request := &apiv1.QueryRequest{Application: tallies[app], Height: uint64(height), Question: &apiv1.QueryRequest_Call{Call: format.EncodeCall("even")}}
	if height == 0 {
		request.Question = &apiv1.QueryRequest_Key{Key: format.EncodeCall("count")}
	}
	reply, err := Ask(r.n.Nodes[node].Raw.Query, request)
	q := queryRecord{node: node, app: app, asked: height, answered: format.Height(reply.GetHeight()), code: ErrorCode(err)}
	if failure, ok := errors.AsType[*connect.Error](err); ok && q.code == apiv1.ErrorCode_ERROR_CODE_QUERY_REJECTED {
		q.answered = height
		if match := oddCount.FindStringSubmatch(failure.Message()); match != nil {
			q.count = must.Get(strconv.ParseUint(match[1], 10, 64))
		}
	} else if values := must.Get(format.ParseValues(reply.GetValue())); len(values) > 0 {
		q.count = values[0].Uint
	}
	r.write(func(record *auditRecord) { record.queries = append(record.queries, q) })
}

func (r *recorder) askStatus(node int) {
	status := r.n.Nodes[node].Status()
	r.write(func(record *auditRecord) {
		for app, s := range status.GetApplications() {
			record.statuses = append(record.statuses, statusRecord{
				node: node, app: app, ready: status.Ready, state: s.State, nodeHeight: status.Height, appHeight: s.Height,
			})
		}
	})
}

// someReceipts draws half from the newest receipts, and half from all.
func (r *recorder) someReceipts() (some []format.Receipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for n := len(r.receipts); n > 0 && len(some) < 32; {
		some = append(some, r.receipts[rand.N(n)], r.receipts[n-1-rand.N(min(n, 5000))])
	}
	return some
}

// lookUp asks a node for receipts that clients hold, and reports whether it answered.
func (r *recorder) lookUp(node int, receipts []format.Receipt) bool {
	request := &apiv1.GetReceiptsRequest{}
	for _, receipt := range receipts {
		request.Ids = append(request.Ids, receipt.ID.String())
		request.MinHeight = max(request.MinHeight, uint64(receipt.Height))
	}
	reply, err := Ask(r.n.Nodes[node].Raw.GetReceipts, request)
	now := time.Now()
	r.write(func(record *auditRecord) {
		for i, fate := range reply.GetFates() {
			told := verdict{format.Height(fate.Receipt.GetHeight()), StatusOf[fate.Receipt.GetOutcome().GetStatus()]}
			record.lookups = append(record.lookups, lookupRecord{node: node, id: receipts[i].ID, at: now, state: fate.State, verdict: told})
		}
	})
	return err == nil
}
