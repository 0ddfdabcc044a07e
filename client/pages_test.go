package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/slowtest"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestAMegablockOfSeveralPagesIsReadAndFollowed(t *testing.T) {
	slowtest.SkipIfShort(t)
	n := newNetwork(t, 1)
	height, singles := n.SettleBacklog()
	n.Offer(n.Sign(0, height+1, sink))
	n.Commit(apitest.Plan{})
	check := func(block *client.Megablock, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		for part, list := range block.Singles {
			if block.Height == height && (len(list) != singles || list[0].Tx == nil || list[0].Time != 1000*int64(height-1)) {
				t.Errorf("application %d ran %d singles of %d, or they lack their bytes or times", part, len(list), singles)
			}
		}
		if len(block.Singles) != len(n.Genesis.Applications) {
			t.Errorf("height %d has %d applications", block.Height, len(block.Singles))
		}
	}
	c, route := n.client(), client.Route{Retry: client.Retry{After: time.Minute, Tries: 100}}
	check(c.Megablock(t.Context(), true, client.ReadOptions{Height: height, Route: route}))
	next := height - 1
	for block, err := range c.Megablocks(t.Context(), true, client.ReadOptions{Height: next, Route: route}) {
		if check(block, err); block.Height != next {
			t.Fatalf("got height %d, want %d", block.Height, next)
		}
		if next++; next > height+1 {
			break
		}
	}
}

func TestTypeScriptKeepsThePagesBeforeOneThatFails(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newNetwork(t, 1)
	height, singles := n.SettleBacklog()
	var firsts, others atomic.Int64
	n.corrupt(t, lie(func(r *apiv1.GetMegablockRequest) {
		if r.FirstPart == 0 {
			firsts.Add(1)
		} else if others.Add(1) == 1 {
			r.Height += 1000
		}
	}))
	ts.Concludes(t, fmt.Sprintf("^%d$", singles*len(n.Genesis.Applications)), n.Genesis, 0, ts.Question{"settled", height})
	if firsts.Load() > 1 {
		t.Errorf("it asked %d times for the first page", firsts.Load())
	}
}
