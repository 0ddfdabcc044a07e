package cometrpc

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

// A countedChain counts the pages of history that are read, each of which takes a moment.
type countedChain struct {
	*chain
	pages atomic.Int64
}

func (c *countedChain) History(ctx context.Context, q client.HistoryQuery, o client.ReadOptions) (*client.HistoryPage, error) {
	c.pages.Add(1)
	time.Sleep(time.Millisecond)
	return c.chain.History(ctx, q, o)
}

func TestABurstOfSearchesReadsEachPageOnce(t *testing.T) {
	onChain(t, func(c *chain) {
		const searches = 200
		copied := payment{account: "7"}
		c.sign(copied)
		time.Sleep(5 * interval)
		c.mu.Lock()
		c.run(copied)
		c.mu.Unlock()

		network := &countedChain{chain: c}
		config := Config{Network: network, Application: "cosmos", Timeout: patience}
		g := gateway{Config: config, history: newReader(c.t.Context(), config)}
		var all sync.WaitGroup
		for i := range searches {
			all.Go(func() {
				d := &delivery{tx: types.Tx(c.sign(payment{account: fmt.Sprint(i)})), copies: new(search)}
				d.copies.next.Store(&format.Cursor{Height: format.Height(1 + i%5)})
				time.Sleep(time.Duration(i) * time.Millisecond)
				if err := g.seekCopy(c.t.Context(), d); err != nil || (d.copies.applied.Load() != nil) != (i == 7) {
					c.t.Errorf("search %d found %v, %v", i, d.copies.applied.Load(), err)
				}
			})
		}
		all.Wait()
		if pages := network.pages.Load(); pages > int64(c.height()) {
			c.t.Errorf("%d searches read %d pages of %d", searches, pages, c.height())
		}
	})
}
