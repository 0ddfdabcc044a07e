package order_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

// A laggard is a state that has yet to apply the last few heights of a chain.
type laggard struct {
	*order.State
	settlements []*order.Settlement
	manifests   []*format.Manifest
}

func (l *laggard) top() *order.State {
	state := l.State
	for i, s := range l.settlements {
		state = state.After(s)
		state.NoteRoots(l.manifests[i])
	}
	return state
}

func (l *laggard) applyAllBut(heights int) {
	for ; len(l.settlements) > heights; l.settlements, l.manifests = l.settlements[1:], l.manifests[1:] {
		l.Advance(l.settlements[0])
		l.NoteRoots(l.manifests[0])
	}
}

func loadsOf(o *order.Ordering) (loads []int) {
	for b := range o.Waiting.All() {
		loads = append(loads, b.Load)
	}
	return loads
}

// someTx draws a payment with a key, with a reference or with neither, a motion, or a transaction that was sent before.
func (g *governed) someTx(t *rapid.T, sent []*format.Tx) *format.Tx {
	apps := rapid.SampledFrom([][]string{{"a"}, {"old"}, {"a", "b"}, {"b", "b"}}).Draw(t, "apps")
	d := g.keyed(fmt.Sprint(rapid.IntRange(0, 5).Draw(t, "key")), time.Minute, apps...)
	d.Expiry = g.Height() + window
	switch rapid.IntRange(0, 4).Draw(t, "kind") {
	case 0:
		d.Sections = format.Sections{Reference: rapid.Uint64Range(1, 9).Draw(t, "reference")}
	case 1:
		d.Sections = format.Sections{}
	case 2:
		return g.vote(0, leg("grant", account(1), 3, rapid.IntRange(0, 9).Draw(t, "credit"), 16))
	case 3:
		if len(sent) > 0 {
			return rapid.SampledFrom(sent[max(len(sent)-12, 0):]).Draw(t, "again")
		}
	}
	return must.Get(d.Sign(keyOf(1)))
}

func TestOrderingSeesThroughEveryUndecidedHeight(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := adopted(t, 1)
		g.pass(leg("set", "format", 4), leg("application", "a", "leg_price", 2), leg("application", "a", "public_rate", 1))
		g.skip(genesis.Notice)
		g.wait(1000 * time.Hour)
		g.NoteRoots(g.last)
		l, sent := &laggard{State: must.Get(order.Restore(g.genesis, g.last, g))}, []*format.Tx(nil)
		for range 16 {
			var txs []*format.Tx
			for range rapid.IntRange(0, 6).Draw(t, "transactions") {
				txs = append(txs, g.someTx(t, sent))
			}
			sent = append(sent, txs...)
			g.wait(time.Duration(rapid.IntRange(0, 30).Draw(t, "seconds")) * time.Second)
			batches := batchesOf(txs...)
			must.Get(l.top().Order(g.time, batchesOf(sent...)).Settle(make([]int, 3), nil)) // an orphan
			early, serial := l.top().Order(g.time, batches), g.Order(g.time, batches)
			segments, run := make([]int, 3), []*bundle.Bundle(nil)
			if rapid.Bool().Draw(t, "settles") {
				segments, run = []int{len(serial.Runnable(0)), 0, len(serial.Runnable(2))}, slices.Collect(serial.Waiting.All())
			}
			s := must.Get(early.Settle(segments, succeed(run...)))
			if want := g.commit(serial, batches, segments, succeed(run...)); s.Node != want.Node || !slices.Equal(loadsOf(early), loadsOf(serial)) {
				t.Fatalf("height %d comes out differently on %d undecided ones", g.Height(), len(l.settlements))
			}
			g.NoteRoots(g.last)
			l.settlements, l.manifests = append(l.settlements, s), append(l.manifests, g.last)
			l.applyAllBut(rapid.IntRange(2, 4).Draw(t, "undecided"))
		}
	})
}
