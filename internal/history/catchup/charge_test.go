package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
)

// A slowExporter takes a second over a chunk of a megabyte, and stops if its caller does.
type slowExporter struct{ protocol.Application }

func (slowExporter) Export(ctx context.Context, _ format.Height, _, _ int) (protocol.Chunk, error) {
	if !wait.Sleep(ctx, time.Second) {
		return protocol.Chunk{}, ctx.Err()
	}
	return protocol.Chunk{Data: make([]byte, 1<<20), Count: 1}, nil
}

func TestNoRequestForHistoryIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond = 1 << 10 // so low that nothing but the wait for it counts
		store := storeOf(t, append([]int{4}, make([]int, freshHeights)...)...)
		batches := len(must.Get(store.Digests(1)))
		for name, c := range map[string]struct {
			request
			patience time.Duration
			least    int
		}{
			"next to nothing":          {request{kind: kindHave, height: 1}, time.Hour, requestCost},
			"tiny batches":             {request{kind: kindBatches, height: 1}, time.Hour, requestCost + batches*(batchCost+len(format.Hash{}))},
			"a range that is not kept": {request{kind: kindRange, height: 1, since: 1}, time.Hour, requestCost},
			"a range that is given up": {request{kind: kindRange, height: 1, since: 2}, time.Hour, requestCost + protocol.MaxChunkBytes},
			"a range":                  {request{kind: kindRange, height: 1}, time.Hour, exportCost + 3<<20},
			"a chunk":                  {request{kind: kindChunk, height: 1}, time.Hour, exportCost + 1<<20},
			"a chunk, given up":        {request{kind: kindChunk, height: 1}, exportCost*time.Second/perSecond + time.Second/2, exportCost + 1<<20},
		} {
			server := newServer(Config{History: store, ServeRate: perSecond, Applications: []protocol.Application{slowExporter{}}}, newMetrics(nil, nil))
			server.past.Charge(1, burstBytes)
			ctx, hangUp := context.WithTimeout(t.Context(), c.patience)
			began := time.Now()
			_, _ = server.answer(ctx, 0, c.encode())
			hangUp()
			_ = server.past.Take(t.Context(), 0, 0)
			if paid := int(time.Since(began).Round(time.Microsecond).Seconds()*perSecond + 0.5); paid < c.least {
				t.Errorf("%s: the peer paid for %d bytes, not %d", name, paid, c.least)
			}
		}
	})
}

func (slowExporter) ExportRange(_ context.Context, w ranges.Want) (protocol.RangeData, error) {
	if w.Since > 0 {
		return protocol.RangeData{}, []error{1: protocol.ErrHeightNotKept, 2: protocol.ErrBadQuery}[w.Since]
	}
	return protocol.RangeData{Data: make([]byte, 1<<20), Work: 2 << 20}, nil
}

func (slowExporter) Info(context.Context) (protocol.Info, error) {
	return protocol.Info{Height: 1}, nil
}
