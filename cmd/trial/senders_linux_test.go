package main

import (
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/trial/internal/check"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/report"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/execute/oddity"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// The hostile sender leaves so many heights of the traffic alone.
const quietHeights = 24

var signOfHarm = regexp.MustCompile(`(?m)^.*(panic|dispute|do not return what the transcript claims).*$`)

// The checker holds every result to its model, the hostile sender's too, and fails the run if a node exits or dissents.
//
//gate:class quiet
//gate:cores 8
//gate:race never
func TestNoSenderStopsTheChain(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a network")
	}
	t.Parallel()
	for _, powers := range [][]int64{{1, 1, 1, 1}, {4, 3, 2, 1}} {
		t.Run(fmt.Sprint(powers), func(t *testing.T) {
			t.Parallel()
			besideSender(t, powers, false)
		})
	}
}

var fullTraffic = flag.Bool("full-traffic", false, "have the hostile sender meet smoke.json at its own rate, which takes a quiet machine")

// The second run has the same traffic and crash, and nobody hostile.
func TestOthersWaitNoLongerThanWithoutTheHostileSender(t *testing.T) {
	if !*fullTraffic {
		t.Skip("it needs -full-traffic")
	}
	for _, powers := range [][]int64{{1, 1, 1, 1}, {4, 3, 2, 1}} {
		with, without := besideSender(t, powers, false).waits, besideSender(t, powers, true).waits
		t.Logf("powers %v: bundles by the heights that they waited: %v beside it, and %v without", powers, with, without)
		if len(with) > len(without) {
			t.Errorf("powers %v: the longest wait is longer", powers)
		}
	}
}

func besideSender(t *testing.T, powers []int64, idle bool) *hostile {
	networks <- struct{}{}
	defer func() { <-networks }()
	p := &part{clients: true, shares: 1, validators: []int{0, 1, 2, 3}}
	if p.keep = t.TempDir(); !*fullTraffic {
		p.overrides.Rate, p.overrides.Accounts = new(200.0), new(2000)
	}
	h := &hostile{t: t, idle: idle, done: make(chan struct{}), others: map[format.ID]bool{}}
	p.tamper = func(w record.Witness, config check.Config) record.Witness {
		h.Witness, h.genesis, h.key = w, config.Genesis, p.accounts.Key(len(config.Accounts)-1)
		return h
	}
	if err := p.read("../../workloads/smoke.json"); err != nil {
		t.Fatal(err)
	}
	p.workload.ExactPowers, p.workload.Phases[0].MinHeights = powers, 2*quietHeights
	r, err := report.Judge(p.run(t.Context(), t.Output()))
	if err != nil {
		t.Fatal(err)
	}
	bug{}.judge(t, r)
	// A starved machine lengthens waits by itself. TestHostileBundlesMakeNoOtherWait counts them in fake time.
	if h.delays && len(r.NotRun) == 0 {
		t.Error("the hostile sender has made others' bundles wait")
	}
	kept := os.DirFS(p.keep)
	for _, name := range must.Get(fs.Glob(kept, "*/node.log")) {
		if line := signOfHarm.Find(must.Get(fs.ReadFile(kept, name))); line != nil {
			t.Errorf("%s has: %s", name, line)
		}
	}
	return h
}

// A hostile sender stands between a trial's clients and their witness, which it also tells what it sends itself.
type hostile struct {
	record.Witness
	t       *testing.T
	genesis *genesis.Genesis
	key     ed25519.PrivateKey
	nodes   []apiv1connect.NodeServiceClient
	salt    uint64
	idle    bool // it sends nothing

	done   chan struct{}
	from   format.Height // the last before it began
	delays bool          // see [hostile.compareWaits]
	waits  []int         // how many of the clients' bundles since then have waited each number of heights

	mu     sync.Mutex
	others map[format.ID]bool // the clients' bundles
}

func (h *hostile) Sent(sent record.Sent) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.Witness.Sent(sent); len(sent.Legs) > 1 {
		h.others[sent.ID] = true
	}
}

func (h *hostile) Run(ctx context.Context) error {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	for _, v := range h.genesis.Validators {
		h.nodes = append(h.nodes, apiv1connect.NewNodeServiceClient(&http.Client{Transport: transport}, v.API))
	}
	defer func() { <-h.done }()
	go func() {
		defer close(h.done)
		h.attack(ctx)
	}()
	return h.Witness.Run(ctx)
}

func (h *hostile) Audit(ctx context.Context) record.Testimony {
	select {
	case <-h.done:
		h.compareWaits(ctx)
	case <-ctx.Done():
		h.t.Error("some node has not answered all of the hostile sender's transactions")
	}
	return h.Witness.Audit(ctx)
}

// persist calls try until it succeeds, since the workload kills a node for a while.
func persist(ctx context.Context, try func() error) {
	for try() != nil && wait.Sleep(ctx, 50*time.Millisecond) {
	}
}

// passed returns the first node's height, once that is above another.
func (h *hostile) passed(ctx context.Context, below format.Height) (height format.Height) {
	persist(ctx, func() error {
		for _, node := range h.nodes {
			if reply, err := node.GetStatus(ctx, connect.NewRequest(new(apiv1.GetStatusRequest))); err == nil {
				if height = format.Height(reply.Msg.GetHeight()); height > below {
					return nil
				}
			}
		}
		return context.DeadlineExceeded
	})
	return height
}

// attack gives every node every pair of oddities, signed and not, and at each step one node the twins.
func (h *hostile) attack(ctx context.Context) {
	h.from = h.passed(ctx, h.passed(ctx, 0)+quietHeights)
	height := h.from
	if h.idle {
		return
	}
	for step, first := range oddity.Names() {
		draft := func(legs ...format.Leg) format.Draft {
			h.salt++
			return format.Draft{Genesis: h.genesis.Hash(), Salt: h.salt, Expiry: height + h.genesis.Window/2, Legs: legs}
		}
		require := func(most uint64) format.Leg {
			return client.Leg("oracle", "require", format.Uint(0), format.Uint(0), format.Uint(most))
		}
		var odd []*format.Tx
		for _, second := range oddity.Names() {
			for _, signed := range []bool{false, true} {
				s := oddity.Specimen{Draft: draft(require(1e9), require(1e9)), Key: h.key}
				tx := s.With(first, second)
				// The model has no node legs, references or feeds without a bank, and no seals are at hand.
				if tx == nil || signed && (tx.IsNode() || s.Reference != 0 || s.Parties != nil || s.Feeds != nil) {
					continue
				} else if signed {
					tx = must.Get(s.Sign(s.Key))
				}
				odd = append(odd, h.announce(tx, !signed))
			}
		}
		// Their last legs differ only in growth, and the one that buys too little comes after a leg that is rejected.
		register := client.Leg("names", "register", format.Text(fmt.Sprint("twin-", step)), format.Uint(1000), format.Uint(0))
		var twins []*format.Tx
		for _, twin := range []struct{ most, growth uint64 }{{1, 1}, {1e9, 0}, {1, 1}} {
			d := draft(require(twin.most), register)
			d.Growth = twin.growth
			twins = append(twins, h.announce(must.Get(d.Sign(h.key)), false))
		}
		persist(ctx, func() error { return stream(ctx, h.nodes[step%len(h.nodes)], twins) })
		height = h.passed(ctx, height+1)
		for _, node := range h.nodes {
			for some := range slices.Chunk(odd, 8) {
				persist(ctx, func() error { return stream(ctx, node, some) })
			}
		}
		height = h.passed(ctx, height)
	}
}

func (h *hostile) announce(tx *format.Tx, unsigned bool) *format.Tx {
	h.Witness.Sent(record.Sent{ID: tx.ID, Bytes: tx.Bytes, Legs: tx.Legs, Invalid: unsigned, Odd: true, FailLeg: -1})
	return tx
}

// stream sends transactions together, and waits until the node has admitted or refused each.
func stream(ctx context.Context, node apiv1connect.NodeServiceClient, txs []*format.Tx) error {
	ctx, cancel := context.WithCancel(ctx)
	s := node.SubmitStream(ctx)
	defer func() {
		cancel()
		_, _ = s.CloseRequest(), s.CloseResponse()
	}()
	request := new(apiv1.SubmitStreamRequest)
	for _, tx := range txs {
		request.Transactions = append(request.Transactions, tx.Bytes)
	}
	err := s.Send(request)
	for reply := new(apiv1.SubmitStreamResponse); err == nil && int(reply.GetAnswered()) < len(txs); {
		reply, err = s.Receive()
	}
	return err
}

// compareWaits counts the heights from each client's bundle's ordering to its run. It notes
// whether the usual one beside the attack is longer than the longest before it.
func (h *hostile) compareWaits(ctx context.Context) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var quiet, attacked []format.Height
	for height := range h.passed(ctx, 0) {
		var block *apiv1.Megablock
		for i := 0; block == nil && ctx.Err() == nil; i++ {
			if reply, err := h.nodes[i%len(h.nodes)].GetMegablock(ctx, connect.NewRequest(&apiv1.GetMegablockRequest{Height: uint64(height + 1)})); err == nil {
				block = reply.Msg.GetMegablock()
			}
		}
		if len(block.GetTranscript()) == 0 {
			continue
		}
		transcript := must.Get(format.ParseTranscript(block.GetTranscript()))
		results := must.Get(format.ParseResults(block.GetParts()[len(h.genesis.Applications)].GetResults()))[0].List
		for i, result := range results[len(results)-len(transcript):] {
			switch ordered := transcript[i].Bundle.Ordered; {
			case !h.others[result.ID]:
			case ordered <= h.from:
				quiet = append(quiet, height+1-ordered)
			default:
				attacked = append(attacked, height+1-ordered)
			}
		}
	}
	if len(quiet) == 0 || len(attacked) == 0 {
		h.delays = true
		h.t.Logf("%d of the clients' bundles have run before the attack, and %d beside it", len(quiet), len(attacked))
		return
	}
	slices.Sort(attacked)
	h.waits = make([]int, slices.Max(attacked)+1)
	for _, waited := range attacked {
		h.waits[waited]++
	}
	usual := attacked[len(attacked)/2]
	h.t.Logf("%d bundles waited up to %d heights before the attack; %d beside it usually %d, and up to %d", len(quiet), slices.Max(quiet), len(attacked), usual, slices.Max(attacked))
	h.delays = usual > slices.Max(quiet)
}
