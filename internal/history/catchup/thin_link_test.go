package catchup

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

// A bulkLink leads to honest peers, on which every reply counts as so many bytes.
type bulkLink struct {
	scriptedNetwork
	link  *catchuptest.Link
	rate  int
	trip  time.Duration
	bytes int
}

func (l *bulkLink) Call(ctx context.Context, to mesh.Peer, _ mesh.Topic, message []byte) ([]byte, error) {
	if !wait.Sleep(ctx, l.trip) || !l.link.Carry(ctx, int(to), l.bytes) {
		return nil, ctx.Err()
	}
	return page{oldest: 1, payload: []byte{byte(must.Get(parseRequest(message)).cursor)}}.encode(), nil
}

// behind returns a node at the end of the link, and a context that lasts for so many times
// as long as the link needs for the replies.
func (l *bulkLink) behind(t *testing.T, all, replies, times int) (*Source, context.Context) {
	g, tip := historytest.Genesis(all, 1, window), newEngine()
	tip.Learn(must.Get(certificate.Parse(historytest.NewChain(g).Next(nil).Certificate)))
	l.link = catchuptest.NewLink(t.Context(), l.rate, all)
	config := Config{Genesis: g, Network: l, Engine: tip}
	config.History, config.Log = catchuptest.OpenInMemory(t, g)
	s := New(config)
	t.Cleanup(s.replay.close)
	each := l.trip/chunksEach + time.Duration(l.bytes)*time.Second/time.Duration(l.rate)
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(times*replies)*each)
	t.Cleanup(cancel)
	began := time.Now()
	t.Cleanup(func() { t.Logf("it took %v, and the link needs %v", time.Since(began), time.Duration(replies)*each) })
	return s, ctx
}

// A collector is an application whose chunks are their own indexes.
type collector struct {
	protocol.Application
	mu      sync.Mutex
	missing []int
}

func (c *collector) Import(_ context.Context, _ format.Height, _ format.Hash, chunk []byte) (protocol.ImportProgress, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.missing = slices.DeleteFunc(c.missing, func(index int) bool { return len(chunk) > 0 && index == int(chunk[0]) })
	return protocol.ImportProgress{Missing: slices.Clone(c.missing), Done: len(c.missing) == 0}, nil
}

func TestAnImportArrivesOverASlowOrThinLink(t *testing.T) {
	const chunks = 24
	for name, c := range map[string]struct {
		validators, rate, bytes int
		trip                    time.Duration
	}{
		"round trips of 3 s":                 {10, 100e6, 1 << 20, 3 * time.Second},
		"1.6 Mbit/s":                         {10, 200e3, 1 << 20, 80 * time.Millisecond},
		"both":                               {10, 200e3, 1 << 20, 3 * time.Second},
		"the largest chunks, and few peers":  {4, 2e6, protocol.MaxChunkBytes, 80 * time.Millisecond},
		"the largest chunks, and many peers": {25, 2e6, protocol.MaxChunkBytes, 80 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link, app := &bulkLink{rate: c.rate, trip: c.trip, bytes: c.bytes}, new(collector)
				for index := range chunks {
					app.missing = append(app.missing, index)
				}
				s, ctx := link.behind(t, c.validators, chunks, 8)
				if err := (importer{source: s, app: app, height: 1}).run(ctx, ctx); err != nil {
					t.Errorf("%d chunks are missing: %v", len(app.missing), err)
				}
			})
		})
	}
}

// A few full cuts in a row are asked for at once, and share the link.
func TestPagesArriveOverALinkThatNeedsMinutesForThem(t *testing.T) {
	const pages = largeCuts * stripes
	synctest.Test(t, func(t *testing.T) {
		link := &bulkLink{rate: 1e6, trip: 80 * time.Millisecond, bytes: pageBytes}
		s, ctx := link.behind(t, 40, pages, 3)
		var group errgroup.Group
		for range pages {
			group.Go(func() error {
				_, _, err := ask(ctx, s.peers, request{kind: kindBatches, height: 1}, pageBytes, onePage)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			t.Error(err)
		}
	})
}
