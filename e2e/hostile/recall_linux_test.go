package hostile

import (
	"context"
	"flag"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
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

// awaitSmallMegablock returns the height that runs all the tiny bundles. The race detector
// needs seconds for each full cut, so only there each has a patience of its own.
func awaitSmallMegablock(t *testing.T, author *enginetest.Author, stockBatches int) (height format.Height) {
	notary, _ := author.Genesis.Part("notary")
	for cuts, began := 0, time.Now(); height == 0; cuts++ {
		if cuts > 4**fullCuts || time.Since(began) > Patience && !HasRaceDetector() {
			t.Fatalf("after %d cuts and %v the tiny bundles have not piled up", cuts, time.Since(began))
		}
		Await(t, "a full cut, or the small megablock", func() bool {
			decided := 0
			for _, m := range author.Decided() {
				if legs := m.Apps[notary].Legs; len(m.Cut) == 0 && legs >= *fullCuts && legs == legsOf(m) {
					height = m.Height
					return true
				}
				if len(m.Cut) == 1 && m.Cut[0].Count > stockBatches {
					decided++
				}
			}
			return decided > cuts
		})
	}
	return height
}

// At each of its turns the traitor orders the same 33 MB, and one tiny bundle,
// which waits behind a chain of its own. Then it runs all the tiny bundles in one megablock.
func TestReadingASmallMegablockTakesLittleMemory(t *testing.T) {
	n := NewNetwork(t, 1, 1, 1, 1)
	// A slow proposer loses its term, so on a busy machine the traitor builds one height in thirty.
	// The first tiny bundle must neither expire nor get its turn before the last is ordered.
	const stretch = 4
	n.SetWindow(stretch * genesis.DefaultWindow(genesis.DefaultBlockInterval))
	honest, key, salt := n.Nodes[:3], testnet.Key("e2e", "traitor"), uint64(0)
	Start(honest...)
	sign := func(expiry format.Height, legs ...format.Leg) *format.Tx {
		salt++
		return must.Get(format.Draft{Genesis: n.Genesis.Hash(), Salt: salt, Expiry: expiry, Legs: legs}.Sign(key))
	}

	var (
		stock  atomic.Pointer[[]*format.Batch]
		link   []format.Leg // set before the stock
		author = &enginetest.Author{Genesis: n.Genesis}
	)
	author.Write = func(height format.Height, backlog order.Backlog) *enginetest.Script {
		if stock.Load() == nil {
			return nil
		}
		var transcript format.Transcript
		for b := range backlog.Waiting.All() {
			if len(b.Parts) == 2 {
				outcome := format.Reject(0, appkit.CodeMalformed, "the call does not decode")
				transcript = append(transcript, format.Entry{Bundle: b.Position, Outcome: outcome})
			}
		}
		if len(transcript) >= *fullCuts {
			return &enginetest.Script{Transcript: transcript}
		}
		old := enginetest.RunOf(*stock.Load()...)
		// The chain must not shrink, or honest proposers would find the tiny bundle the lightest.
		var txs []*format.Tx
		for range 40 {
			txs = append(txs, sign(height+n.Genesis.Window-1, link...))
		}
		fresh := author.Chain(old.Tip, append(txs, sign(height+n.Genesis.Window-1, format.Leg{App: "notary"}, format.Leg{App: "notary"})))
		author.Send(fresh...)
		return &enginetest.Script{Cut: format.Cut{enginetest.RunOf(append(slices.Clip(*stock.Load()), fresh...)...)}}
	}
	ctx, leave := context.WithCancel(t.Context())
	left := make(chan error, 1)
	go func() {
		left <- realnode.Run(ctx, realnode.Options{
			Home: n.Nodes[3].Home, Logger: slog.New(slog.DiscardHandler), AppCommand: []string{Megablock(), "app"}, BuiltIn: apps.Names(),
			WrapNetwork: author.WrapNetwork, WrapChain: author.WrapChain,
		})
	}()
	AwaitReady(n.Nodes...)
	following, stopFollowing := context.WithCancel(ctx)
	followed := make(chan struct{})
	go func() { author.Run(following); close(followed) }()

	// Each link of the chain collects what the one before has paid in, and adds a tip.
	self, all, zero, one := format.AddressOf(key).Value(), appkit.All().Value(), format.Uint(0), format.Uint(1)
	stamp := func(tip format.Value) format.Leg {
		return client.Leg("notary", "stamp", zero, format.Bytes(make([]byte, 32)), tip)
	}
	pay := client.Leg("invoices", "pay", self, zero, all)
	opening := must.Get(n.Client.Submit(Patient(t), SignedBy(key,
		client.Leg("invoices", "issue", zero, self, format.Uint(1<<50), format.Uint(1<<20), one), pay)))
	if opening.Outcome.Status != format.Applied {
		t.Fatal(opening.Outcome)
	}
	link = slices.Concat([]format.Leg{client.Leg("invoices", "collect", self, zero), stamp(one)}, slices.Repeat([]format.Leg{stamp(zero)}, 13), []format.Leg{pay})
	if first := must.Get(n.Client.Submit(Patient(t), SignedBy(key, link...))); first.Outcome.Status != format.Applied {
		t.Fatal(first.Outcome)
	}
	var chain []*format.Tx
	for range stretch * 40 * *fullCuts {
		chain = append(chain, sign(opening.Height+n.Genesis.Window, link...))
	}
	filler := enginetest.Filler(n.Genesis, 0)
	batches := author.Chain(format.Hash{}, slices.Repeat([]*format.Tx{filler}, 4*8_300_000/(len(filler.Bytes)+2)))
	for some := range slices.Chunk(batches, 8) { // A lane's credit has no room for more at once.
		author.Send(some...)
		time.Sleep(2 * time.Second)
	}
	author.Send(author.Chain(format.Hash{}, chain)...)
	time.Sleep(2 * time.Second)
	began := time.Now()
	stock.Store(&batches)

	height := awaitSmallMegablock(t, author, len(batches))
	t.Logf("height %d was decided after %v", height, time.Since(began))
	crashed := honest[1]
	crashed.AwaitHeight(height + 1)
	usual := crashed.PeakMemory()
	Kill(crashed)
	stopFollowing()
	<-followed
	leave()
	Check(t, <-left)

	// Anyone asks one node for that megablock.
	asked, before := honest[0], honest[0].PeakMemory()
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
