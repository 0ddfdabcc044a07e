package catchup

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/mesh"
)

// A new disk cannot stop an operator from emptying the next, but the node that has the next can say that it is needed.
// So while some validator fetches older history, each of the others asks all what they hold and what they want.

// topicStock has an empty request. An earlier release refuses it.
var topicStock = mesh.Topic{ID: 0x4a, Class: mesh.Sync, MaxBytes: 64 << 10}

const stockEvery = time.Second

// A stock is the heights that a validator says it has with all their receipts, and those that it still fetches.
type stock struct{ held, wanted heights.Set }

func (s stock) encode() []byte { return appendRanges(appendRanges(nil, s.held), s.wanted) }

func parseStock(b []byte) (stock, error) {
	return codec.Parse(b, func(r *codec.Reader) stock { return stock{readRanges(r), readRanges(r)} })
}

// needed returns those of a node's own heights that some validators want, and that others with over a third of the power do not hold.
func needed(own heights.Set, stocks map[mesh.Peer]stock, roster genesis.Roster) (scarce heights.Set, by []mesh.Peer) {
	var wanted heights.Set
	for _, s := range stocks {
		wanted = wanted.Plus(s.wanted.Within(own))
	}
	for len(wanted) > 0 {
		run, holders := wanted[0], map[int]bool{} // It ends where its holders change.
		for peer, s := range stocks {
			if i := slices.IndexFunc(s.held, func(r heights.Range) bool { return r.Last > run.Base }); i >= 0 && s.held[i].Base <= run.Base {
				holders[int(peer)], run.Last = true, min(run.Last, s.held[i].Last)
			} else if i >= 0 {
				run.Last = min(run.Last, s.held[i].Base)
			}
		}
		if wanted = wanted.Minus(heights.Of(run)); roster.Sum(func(slot int) bool { return holders[slot] }) < roster.Credible() {
			scarce = append(scarce, run)
		}
	}
	scarce = heights.Of(scarce...)
	return scarce, slices.DeleteFunc(slices.Sorted(maps.Keys(stocks)), func(peer mesh.Peer) bool { return len(stocks[peer].wanted.Within(scarce)) == 0 })
}

// dependants has the other validators' stocks, while any wants what this node has.
type dependants struct {
	mu     sync.Mutex
	stocks map[mesh.Peer]stock
	open   map[mesh.Peer]bool // a request is on its way
	scarce heights.Set        // by those stocks: see [needed]
	by     []mesh.Peer

	asked atomic.Bool // by a validator, for this node's inventory, since the stocks were last due
}

func (s *Source) serveStock(rate *fair.Rate[mesh.Peer]) {
	s.config.Network.Serve(topicStock, func(ctx context.Context, from mesh.Peer, _ []byte) ([]byte, error) {
		if err := rate.Take(ctx, from, requestCost); err != nil {
			return nil, err
		}
		_, w, err := s.backfill.wants()
		open, _ := s.backfill.open(w)
		return stock{s.history.Held().Within(s.history.Complete()).Minus(s.history.Unscrubbed()), open.All()}.encode(), err
	})
}

// WatchDependants keeps [Status.Needed] current on a validator. It returns nil when ctx ends.
func (s *Source) WatchDependants(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	for wait.Sleep(ctx, stockEvery) {
		for _, peer := range s.stocksDue() {
			calls.Go(func() { s.askStock(ctx, peer) })
		}
	}
	return nil
}

// stocksDue judges the stocks that have come, and returns whom to ask next.
// A validator that is out of reach holds nothing, and wants what it did.
func (s *Source) stocksDue() (due []mesh.Peer) {
	d, own := &s.dependants, s.history.Held()
	d.mu.Lock()
	defer d.mu.Unlock()
	wants := func(s stock) bool { return len(s.wanted.Within(own)) > 0 }
	validators := slices.DeleteFunc(s.peers.others(), func(peer mesh.Peer) bool { return int(peer) >= s.book.Slots() || s.backfill.writtenOff(peer) })
	maps.DeleteFunc(d.stocks, func(peer mesh.Peer, _ stock) bool { return !slices.Contains(validators, peer) })
	sought := slices.ContainsFunc(slices.Collect(maps.Values(d.stocks)), wants)
	if d.scarce, d.by = needed(own, d.stocks, s.book.Now()); !sought {
		clear(d.stocks)
	}
	asked := d.asked.Swap(false)
	for _, peer := range validators {
		if !d.open[peer] && (sought || asked) {
			d.open[peer], due = true, append(due, peer)
		}
	}
	return due
}

func (s *Source) askStock(ctx context.Context, peer mesh.Peer) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	var told stock
	reply, err := s.config.Network.Call(ctx, peer, topicStock, nil)
	if err == nil {
		told, err = parseStock(reply)
	}
	d := &s.dependants
	d.mu.Lock()
	defer d.mu.Unlock()
	if delete(d.open, peer); err != nil {
		told = stock{wanted: d.stocks[peer].wanted}
	}
	d.stocks[peer] = told
}

// neededBy returns [Status.Needed], and says by whom.
func (s *Source) neededBy() (heights.Set, string) {
	s.dependants.mu.Lock()
	scarce, by := s.dependants.scarce, s.dependants.by
	s.dependants.mu.Unlock()
	if len(by) == 0 {
		return nil, ""
	}
	return scarce, s.peers.names(by) + " has yet to fetch older history that few but this node have, so keep this disk: " + writeOffAdvice
}
