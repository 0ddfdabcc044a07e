package catchup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/mesh"
)

// A new disk cannot stop an operator from emptying the next, but the node that has the next can say that it is needed.
// So while some validator fetches older history, each of the others asks all what they hold and what they want. So does
// a validator before it passes a health check that may pace a replacement.

// topicStock has an empty request. An earlier release refuses it.
var topicStock = mesh.Topic{ID: 0x4a, Class: mesh.Sync, MaxBytes: 64 << 10}

const (
	stockEvery = time.Second
	// stockPause separates any two stocktakings, however many health checks come. Each also waits so long for answers that it can do without.
	stockPause = 50 * time.Millisecond
	// stockTimeout is over twice a round trip on the slowest links that a chain advances on.
	stockTimeout = 10 * time.Second
)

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

// dependants has the verdict of the last stocktaking.
type dependants struct {
	mu      sync.Mutex
	scarce  heights.Set // see [needed]
	by      []mesh.Peer
	awaited chan struct{} // closed after the next stocktaking that begins; nil unless somebody waits for that

	asked atomic.Bool // by a validator, for this node's inventory, since the last stocktaking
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

// TakeStock returns once [Status.Needed] rests on what the other validators have said since the call began.
// Calls share their requests. It needs [Source.WatchDependants] to be running.
func (s *Source) TakeStock(ctx context.Context) error {
	d := &s.dependants
	d.mu.Lock()
	if d.awaited == nil {
		d.awaited = make(chan struct{})
	}
	done := d.awaited
	d.mu.Unlock()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// WatchDependants keeps [Status.Needed] current on a validator. It returns nil when ctx ends.
func (s *Source) WatchDependants(ctx context.Context) error {
	var (
		d      = &s.dependants
		wanted = map[mesh.Peer]heights.Set{}
		sought bool
		taken  time.Time
	)
	for wait.Sleep(ctx, stockPause) {
		d.mu.Lock()
		awaited := d.awaited
		d.awaited = nil
		d.mu.Unlock()
		if awaited == nil && (time.Since(taken) < stockEvery || !sought && !d.asked.Load()) {
			continue
		}
		d.asked.Store(false)
		own := s.history.Held()
		stocks := s.gatherStocks(ctx, own, wanted)
		sought = slices.ContainsFunc(slices.Collect(maps.Values(stocks)), func(s stock) bool { return len(s.wanted.Within(own)) > 0 })
		d.mu.Lock()
		d.scarce, d.by = needed(own, stocks, s.book.Now())
		d.mu.Unlock()
		if taken = time.Now(); awaited != nil {
			close(awaited)
		}
	}
	return nil
}

// gatherStocks asks the other validators, and notes in wanted what each says that it fetches.
//
// One that is behind also wants the heights since its last, as a new disk does before it has jumped. One that has yet to
// answer may want any. One that is out of reach, or refuses, holds nothing and wants what it last said.
// One with power that is out of reach may have been emptied, so it also wants what this node would fetch to a new disk.
func (s *Source) gatherStocks(ctx context.Context, own heights.Set, wanted map[mesh.Peer]heights.Set) map[mesh.Peer]stock {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, stockTimeout)
	defer cancel()
	type answer struct {
		from mesh.Peer
		stock
		err error
	}
	validators := slices.DeleteFunc(s.peers.others(), func(peer mesh.Peer) bool { return int(peer) >= s.book.Slots() || s.backfill.writtenOff(peer) })
	maps.DeleteFunc(wanted, func(peer mesh.Peer, _ heights.Set) bool { return !slices.Contains(validators, peer) })
	settled := own.Top().Last - min(own.Top().Last, s.book.Heights(feed.LiveLag)) // The newest heights are on their way to all.
	lasting := sync.OnceValue(func() heights.Set {
		some, err := s.history.Lasting()
		if err != nil { // Pruning meets that fault too.
			some = own
		}
		return some.Within(heights.Above(0, settled))
	})
	stocks, answers := map[mesh.Peer]stock{}, make(chan answer, len(validators))
	for _, peer := range validators {
		stocks[peer] = stock{wanted: heights.Above(0, settled).Plus(wanted[peer])}
		calls.Go(func() {
			told, err := s.askStock(ctx, peer)
			answers <- answer{peer, told, err}
		})
	}
	var down, refusing []mesh.Peer
	for left, grace := len(validators), time.After(stockPause); left > 0; {
		select {
		case a := <-answers:
			if left--; a.err == nil {
				wanted[a.from] = a.wanted
				stocks[a.from] = stock{a.held, a.wanted.Plus(heights.Above(a.held.Top().Last, settled))}
			} else if ctx.Err() == nil {
				stocks[a.from] = stock{wanted: wanted[a.from]}
				if !errors.Is(a.err, mesh.ErrDown) {
					refusing = append(refusing, a.from)
				} else if s.book.Now().Sum(func(slot int) bool { return slot == int(a.from) }) > 0 {
					down = append(down, a.from)
				}
			}
		case <-grace:
			grace = nil
		}
		if grace == nil {
			if scarce, _ := needed(own, presume(stocks, lasting, down, refusing, s.book.Now()), s.book.Now()); len(scarce) == 0 {
				break // No other answer could change that.
			}
		}
	}
	return presume(stocks, lasting, down, refusing, s.book.Now())
}

// presume returns stocks in which those who are down also want the scarce among the lasting heights. Those who refuse
// to answer are taken to hold these, or else one dead validator would stop a rolling upgrade at its first node.
func presume(stocks map[mesh.Peer]stock, lasting func() heights.Set, down, refusing []mesh.Peer, roster genesis.Roster) map[mesh.Peer]stock {
	if len(down) == 0 {
		return stocks
	}
	some, hoped, presumed := lasting(), maps.Clone(stocks), maps.Clone(stocks)
	for _, peer := range refusing {
		hoped[peer] = stock{held: some}
	}
	for _, peer := range down {
		hoped[peer] = stock{wanted: some}
	}
	scarce, _ := needed(some, hoped, roster)
	for _, peer := range down {
		presumed[peer] = stock{wanted: stocks[peer].wanted.Plus(scarce)}
	}
	return presumed
}

func (s *Source) askStock(ctx context.Context, peer mesh.Peer) (stock, error) {
	reply, err := s.config.Network.Call(ctx, peer, topicStock, nil)
	if err != nil {
		return stock{}, err
	}
	return parseStock(reply)
}

// neededBy returns [Status.Needed], and says by whom.
func (s *Source) neededBy() (heights.Set, string) {
	s.dependants.mu.Lock()
	scarce, by := s.dependants.scarce, s.dependants.by
	s.dependants.mu.Unlock()
	if len(by) == 0 {
		return nil, ""
	}
	return scarce, s.peers.names(by) + " may yet have to fetch history that few but this node have, so keep this disk: " + writeOffAdvice
}
