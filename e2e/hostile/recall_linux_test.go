package hostile

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/contract"
	"tidewater.example/megablock/internal/consensus/engine/enginetest"
	realnode "tidewater.example/megablock/internal/node"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
	"tidewater.example/megablock/internal/rules/order"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

var fullCuts = flag.Int("full-cuts", 25, "how many cuts the traitor's small megablock names")

func legsOf(m *format.Manifest) (legs int) {
	for _, sub := range m.Apps {
		legs += sub.Legs
	}
	return legs
}

// A vetoingChain votes only for the megablocks that it likes.
type vetoingChain struct {
	contract.Chain
	likes func(contract.Round) bool
}

func (c vetoingChain) Verify(ctx context.Context, round contract.Round, manifest []byte) bool {
	return c.likes(round) && c.Chain.Verify(ctx, round, manifest)
}

// Declines never does, since no other proposer could end the height.
func (vetoingChain) Declines(int, bool) bool { return false }

// awaitSmallMegablock returns the height that runs all the tiny bundles. The race detector
// needs seconds for each full cut, so only there each has a patience of its own.
func awaitSmallMegablock(t *testing.T, author *enginetest.Author, stockBatches int) format.Height {
	notary, _ := author.Genesis.Part("notary")
	for next, cuts, began := 0, 0, time.Now(); ; next++ {
		if time.Since(began) > Patience && !HasRaceDetector() {
			t.Fatalf("after %d cuts and %v the tiny bundles have not piled up", cuts, time.Since(began))
		}
		Await(t, fmt.Sprintf("a height after %d full cuts", cuts), func() bool { return len(author.Decided()) > next })
		switch m := author.Decided()[next]; {
		case legsOf(m) > 0:
			if len(m.Cut) > 0 || cuts != *fullCuts || m.Apps[notary].Legs < cuts || m.Apps[notary].Legs != legsOf(m) {
				t.Fatalf("after %d full cuts, height %d orders %d runs and has %d legs", cuts, m.Height, len(m.Cut), legsOf(m))
			}
			return m.Height
		case len(m.Cut) == 1 && m.Cut[0].Count > stockBatches:
			cuts++
		}
	}
}

// At each of its turns the traitor orders the same 33 MB, and one tiny bundle. Then it runs all the tiny bundles in one megablock.
// One validator is away, so the traitor's veto keeps the others from running any sooner, however the turns fall.
//
//gate:class quiet
//gate:race never
func TestReadingASmallMegablockTakesLittleMemory(t *testing.T) {
	const traitor = 3
	n := NewNetwork(t, 1, 1, 1, 1)
	honest, key := n.Nodes[:2], testnet.Key("e2e", "traitor")
	Start(honest...)

	var (
		stock  atomic.Pointer[[]*format.Batch]
		author = &enginetest.Author{Genesis: n.Genesis}
	)
	author.Write = func(height format.Height, backlog order.Backlog) *enginetest.Script {
		if stock.Load() == nil {
			return nil
		}
		var transcript format.Transcript
		for b := range backlog.Waiting.All() {
			outcome := format.Reject(0, appkit.CodeMalformed, "the call does not decode")
			transcript = append(transcript, format.Entry{Bundle: b.Position, Outcome: outcome})
		}
		if len(transcript) >= *fullCuts {
			return &enginetest.Script{Transcript: transcript}
		}
		tiny := format.Draft{Genesis: n.Genesis.Hash(), Expiry: height + n.Genesis.Window - 1, Legs: []format.Leg{{App: "notary"}, {App: "notary"}}}
		fresh := author.Chain(enginetest.RunOf(*stock.Load()...).Tip, []*format.Tx{must.Get(tiny.Sign(key))})
		author.Send(fresh...)
		return &enginetest.Script{Cut: format.Cut{enginetest.RunOf(append(slices.Clip(*stock.Load()), fresh...)...)}}
	}
	ctx, leave := context.WithCancel(t.Context())
	left := make(chan error, 1)
	go func() {
		left <- realnode.Run(ctx, realnode.Options{
			Home: n.Nodes[traitor].Home, Logger: slog.New(slog.DiscardHandler), AppCommand: []string{Megablock(), "app"}, BuiltIn: apps.Names(),
			WrapNetwork: author.WrapNetwork,
			WrapChain: func(chain contract.Chain) contract.Chain {
				return vetoingChain{author.WrapChain(chain), func(round contract.Round) bool { return stock.Load() == nil || round.Proposer == traitor }}
			},
		})
	}()
	AwaitReady(honest[0], honest[1], n.Nodes[traitor])
	following, stopFollowing := context.WithCancel(ctx)
	followed := make(chan struct{})
	go func() { author.Run(following); close(followed) }()

	filler := enginetest.Filler(n.Genesis, 0)
	batches := author.Chain(format.Hash{}, slices.Repeat([]*format.Tx{filler}, 4*8_300_000/(len(filler.Bytes)+2)))
	for some := range slices.Chunk(batches, 8) { // A lane's credit has no room for more at once.
		author.Send(some...)
		time.Sleep(2 * time.Second)
	}
	began := time.Now()
	stock.Store(&batches)

	height := awaitSmallMegablock(t, author, len(batches))
	stock.Store(nil)
	t.Logf("height %d was decided after %v", height, time.Since(began))
	asked, crashed := honest[0], honest[1]
	asked.AwaitHeight(height + 1)
	crashed.AwaitHeight(height + 1)
	usual := crashed.PeakMemory()
	Kill(crashed)
	stopFollowing()
	<-followed
	leave()
	Check(t, <-left)

	// Anyone asks one node for that megablock.
	asked.ResetPeakMemory()
	before := asked.PeakMemory()
	began = time.Now()
	reply, err := Ask(asked.Raw.GetMegablock, &apiv1.GetMegablockRequest{Height: uint64(height), WithTransactions: true})
	Check(t, err)
	t.Logf("a reply of %d bytes took %v, and the node's peak memory went from %d to %d MB", proto.Size(reply), time.Since(began), before, asked.PeakMemory())
	if asked.PeakMemory() > before+512 {
		t.Error("one request has cost the node over 512 MB")
	}
	Kill(asked)

	// Another has crashed just after that height, so its applications run it again from history. They must not leap over it.
	crashed.Configure(func(c *config.Config) { c.History.Snapshots = false })
	Start(crashed)
	Await(t, "the replay", func() bool {
		_, err := Ask(crashed.Raw.Query, &apiv1.QueryRequest{Application: "notary", Height: uint64(height), Question: &apiv1.QueryRequest_Key{Key: []byte("x")}})
		return err == nil
	})
	t.Logf("the node that had crashed took %d MB to come back, against %d before", crashed.PeakMemory(), usual)
	if crashed.PeakMemory() > usual+512 {
		t.Error("the replay has cost the node over 512 MB")
	}
}
