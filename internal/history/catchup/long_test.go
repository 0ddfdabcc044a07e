package catchup

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
	"tidewater.example/megablock/internal/rules/largest"
)

// answeredBy is a network whose peers are all one server.
type answeredBy struct {
	links
	server *server
}

func (n answeredBy) Call(ctx context.Context, _ mesh.Peer, _ mesh.Topic, request []byte) ([]byte, error) {
	return n.server.answer(ctx, 0, request)
}

//gate:race never
func TestTheResultsOfTwoFullCutsOfJoinedLegsAreFetchedAtALinearCost(t *testing.T) {
	slowtest.SkipIfShort(t)
	const txs = format.MaxCutBytes / largest.LeastLegWeight / format.MaxLegs
	outputs := slices.Repeat(format.Outputs{format.NewOutput(nil, [][]byte{make([]byte, 50+format.OutputSlack-4)})}, format.MaxLegs)
	results := format.Results{{Ordered: 1, List: slices.Repeat([]format.Result{{Outputs: outputs}}, txs)}}
	results = append(results, &format.SegmentResults{Ordered: 2, List: results[0].List})

	g, disk := historytest.Genesis(validators, 1, window), vfs.NewMem()
	log := must.Get(batchlog.Open("batches", batchlog.Options{FS: disk}))
	store := must.Get(history.Open(history.Config{Genesis: g, Dir: "history", FS: disk, Log: log}))
	defer func() { _, _ = store.Close(), log.Close() }()
	h := historytest.NewChain(g).Next(nil)
	h.Results[0], h.Manifest.Apps[0].Segments, h.Manifest.Apps[0].Results = results, len(results), results.Root()
	h.Manifest.Root = h.Manifest.CombinedRoot()
	h.Certificate = certificatetest.Sign(g, h.Manifest, h.HeaderTime)
	h.Write(t, store)

	server := newServer(Config{History: store, ServeRate: 1 << 40}, newMetrics(nil, nil))
	network := answeredBy{links{up: []mesh.Peer{1}}, server}
	f := fetcher{book: store.Book(), peers: newPeers(Config{Genesis: g, Network: network, Blame: blame.New(g, nil, nil)}, newMetrics(nil, nil))}
	f.peers.linger = lingerWithin(t)
	if _, err := f.Results(t.Context(), h.Manifest, 0); err != nil {
		t.Fatal(err)
	}
	if reply, cost, err := server.read(request{kind: kindResults, height: 1, cursor: pageBytes}); err != nil || len(reply.payload) != pageBytes || cost != pageBytes {
		t.Errorf("a page of %d bytes costs %d: %v", len(reply.payload), cost, err)
	}
}

func TestLongResultsAreKeptOnlyWhilePeersAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var long longResults
		long.keep(1, 0, make([]byte, longBytes))
		long.keep(2, 0, make([]byte, longBytes))
		for range 3 {
			time.Sleep(longPatience / 2)
			long.get(2, 0)
		}
		if long.get(1, 0) != nil || long.get(2, 0) == nil {
			t.Errorf("it keeps %d", len(long.kept))
		}
	})
}
