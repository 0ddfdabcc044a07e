package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"tidewater.example/megablock/evm/internal/machine"
)

const (
	maxLogs          = 10_000 // in one answer, unless one block has more
	maxAlternatives  = 1000   // addresses, or topics at one position
	maxFilters       = 4096   // the one that was polled longest ago makes room
	maxSubscriptions = 4096
)

// oneOrMany reads null, a value, or a list of them. If it is empty it allows anything.
type oneOrMany[T interface {
	comparable
	Bytes() []byte
}] []T

func (o *oneOrMany[T]) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		text = slices.Concat([]byte("["), text, []byte("]"))
	}
	var list []*T
	if err := json.Unmarshal(text, &list); err != nil || len(list) > maxAlternatives {
		return cmp.Or(err, fmt.Errorf("a filter lists at most %d alternatives", maxAlternatives))
	}
	if !slices.Contains(list, nil) {
		for _, v := range list {
			*o = append(*o, *v)
		}
	}
	return nil
}

func (o oneOrMany[T]) allows(v T) bool { return len(o) == 0 || slices.Contains(o, v) }

func (o oneOrMany[T]) mayBeIn(bloom *types.Bloom) bool {
	return len(o) == 0 || slices.ContainsFunc(o, func(v T) bool { return bloom.Test(v.Bytes()) })
}

// criteria say which logs are wanted.
type criteria struct {
	FromBlock, ToBlock, BlockHash when
	Address                       oneOrMany[common.Address]
	Topics                        []oneOrMany[common.Hash]
}

func (c *criteria) check() error {
	if len(c.Topics) > 4 {
		return errors.New("a log has at most 4 topics")
	}
	return nil
}

func (c *criteria) allows(l *types.Log) bool {
	for i, topics := range c.Topics {
		if i >= len(l.Topics) || !topics.allows(l.Topics[i]) {
			return false
		}
	}
	return c.Address.allows(l.Address)
}

// logsIn yields the wanted logs of each of a block's transactions, from one on. It yields nothing if the block has none.
func (g *Gateway) logsIn(b *block, c *criteria, index uint64) iter.Seq2[[]*types.Log, error] {
	return func(yield func([]*types.Log, error) bool) {
		bloom := types.BytesToBloom(b.Bloom)
		if len(b.Bloom) == 0 || !c.Address.mayBeIn(&bloom) || slices.ContainsFunc(c.Topics, func(t oneOrMany[common.Hash]) bool { return !t.mayBeIn(&bloom) }) {
			return
		}
		for ; index < b.Count; index++ { // An iterator would keep the index's old files for as long as a subscriber stalls.
			var logs []*types.Log
			t, err := load[included](g.index, place{b.Number, index}.key())
			if t == nil {
				err = cmp.Or(err, errNoBlock)
			} else if err == nil {
				logs, err = g.logsOf(t, b, index)
			}
			if !yield(slices.DeleteFunc(logs, func(l *types.Log) bool { return !c.allows(l) }), err) {
				return
			}
		}
	}
}

// search returns the logs from a transaction through a block. It stops before one that would
// take it past its bounds, and returns the place of the first that it has not searched.
func (g *Gateway) search(ctx context.Context, c *criteria, from place, through uint64) (logs []*types.Log, next place, err error) {
	logs, next = []*types.Log{}, from
	if from.Number > through {
		return logs, next, nil
	}
	size := g.newAnswer(ctx)
	_, err = working(ctx, g, func(ctx context.Context) (nothing struct{}, _ error) {
		for b, err := range scan[block](g.index, blockKey(from.Number), blockKey(through+1)) {
			if err != nil || next != from && ctx.Err() != nil {
				return nothing, err
			}
			for found, err := range g.logsIn(b, c, next.Index) {
				if err == nil {
					err = size.grow(sizeOf(found))
				}
				if errors.Is(err, errTooLarge) || len(logs) > 0 && logs[0].BlockNumber < b.Number && len(logs)+len(found) > maxLogs {
					return nothing, nil
				} else if err != nil {
					return nothing, err
				}
				logs, next.Index = append(logs, found...), next.Index+1
			}
			next = place{b.Number + 1, 0}
		}
		return nothing, nil
	})
	return logs, next, err
}

// numberOf returns the block that one end of a range names, which need not exist yet.
func (g *Gateway) numberOf(at when) (uint64, error) {
	if at != nil && at.BlockNumber != nil && *at.BlockNumber >= 0 {
		return uint64(*at.BlockNumber), nil
	}
	b, err := g.blockAt(at)
	if b == nil || err != nil {
		return 0, cmp.Or(err, errNoBlock)
	}
	return b.Number, nil
}

func (e eth) GetLogs(ctx context.Context, c criteria) ([]*types.Log, error) {
	from, fromErr := e.g.numberOf(cmp.Or(c.BlockHash, c.FromBlock))
	through, err := e.g.numberOf(cmp.Or(c.BlockHash, c.ToBlock))
	t := e.g.newest()
	switch err = cmp.Or(fromErr, err, c.check()); {
	case err != nil:
		return nil, err
	case from < t.First:
		return nil, errPruned(t.First)
	case through > t.Latest: // An empty answer would pass for the truth about those blocks.
		return nil, fmt.Errorf("block range extends beyond current head block %d", t.Latest)
	}
	logs, next, err := e.g.search(ctx, &c, place{from, 0}, through)
	switch {
	case err != nil, next.Number > through:
	case next.Number == from:
		err = fmt.Errorf("%w for block %#x alone: name fewer addresses or topics, or ask for each transaction's receipt", errTooLarge, from)
	default:
		err = fmt.Errorf("query returned more than %d results or %d MiB, or took too long: try the blocks from %#x to %#x", maxLogs, maxAnswerBytes>>20, from, next.Number-1)
	}
	return logs, err
}

// filters serves the methods by which a client polls for news. A filter is only a place in the index, so it needs no expiry.
type filters struct {
	g    *Gateway
	byID *lru.Cache[rpc.ID, *filter]
}

type filter struct {
	criteria *criteria // nil for blocks

	mu      sync.Mutex
	next    place
	through uint64
}

var errNoFilter = errors.New("filter not found")

func (f filters) add(c *criteria) (rpc.ID, error) {
	t, err := f.g.latest()
	id, added := rpc.NewID(), &filter{criteria: c, next: place{t.Latest + 1, 0}, through: 1 << 62}
	if c != nil {
		if err = cmp.Or(err, c.check()); c.FromBlock != nil && c.FromBlock.BlockNumber != nil {
			added.next.Number = max(added.next.Number, uint64(max(*c.FromBlock.BlockNumber, 0)))
		}
		if c.ToBlock != nil && c.ToBlock.BlockNumber != nil && *c.ToBlock.BlockNumber >= 0 {
			added.through = uint64(*c.ToBlock.BlockNumber)
		}
	}
	if err == nil {
		f.byID.Add(id, added)
	}
	return id, err
}

func (f filters) NewFilter(c criteria) (rpc.ID, error) { return f.add(&c) }
func (f filters) NewBlockFilter() (rpc.ID, error)      { return f.add(nil) }
func (f filters) UninstallFilter(id rpc.ID) bool       { return f.byID.Remove(id) }

func (f filters) GetFilterLogs(ctx context.Context, id rpc.ID) ([]*types.Log, error) {
	if found, ok := f.byID.Get(id); ok && found.criteria != nil {
		return eth{f.g}.GetLogs(ctx, *found.criteria)
	}
	return nil, errNoFilter
}

func (f filters) GetFilterChanges(ctx context.Context, id rpc.ID) (any, error) {
	found, ok := f.byID.Get(id)
	t, err := f.g.latest()
	if !ok || err != nil {
		return nil, cmp.Or(err, errNoFilter)
	}
	found.mu.Lock()
	defer found.mu.Unlock()
	if found.criteria == nil {
		hashes := []common.Hash{}
		for ; found.next.Number <= t.Latest && len(hashes) < maxLogs; found.next.Number++ {
			hashes = append(hashes, machine.BlockHash(f.g.chain, found.next.Number))
		}
		return hashes, nil
	}
	logs, next, err := f.g.search(ctx, found.criteria, found.next, min(found.through, t.Latest))
	if err == nil {
		found.next = next
	}
	return logs, err
}

// NewHeads and Logs are the subscriptions of eth_subscribe. Each reads the index at its client's pace, so a slow one holds nothing up.

func (e eth) NewHeads(ctx context.Context) (*rpc.Subscription, error) {
	return subscribe(ctx, e.g, true, func(b *block, tell func(any) error) error { return tell(e.g.showHeader(b)) })
}

func (e eth) Logs(ctx context.Context, c *criteria) (*rpc.Subscription, error) {
	c = cmp.Or(c, new(criteria))
	if err := c.check(); err != nil {
		return nil, err
	}
	return subscribe(ctx, e.g, false, func(b *block, tell func(any) error) error {
		for logs, err := range e.g.logsIn(b, c, 0) {
			for i := 0; i < len(logs) && err == nil; i++ {
				err = tell(logs[i])
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// subscribe closes the connection if it cannot go on, since nothing else tells the client that news are missing.
func subscribe(ctx context.Context, g *Gateway, wantsBlocks bool, report func(b *block, tell func(any) error) error) (*rpc.Subscription, error) {
	notifier, ok := rpc.NotifierFromContext(ctx)
	connection, connected := rpc.ClientFromContext(ctx)
	if !ok || !connected {
		return nil, rpc.ErrNotificationsUnsupported
	}
	if g.subscriptions.Add(1) > maxSubscriptions {
		g.subscriptions.Add(-1)
		return nil, fmt.Errorf("the gateway has %d subscriptions already", maxSubscriptions)
	}
	s, next := notifier.CreateSubscription(), g.newest().Latest+1
	notify := func(number uint64) error {
		b, err := g.index.block(number)
		if b == nil {
			return cmp.Or(err, errNoBlock)
		}
		return report(b, func(news any) error { return notifier.Notify(s.ID, news) })
	}
	g.subscribers.Go(func() {
		defer g.subscriptions.Add(-1)
		for {
			t := g.newest()
			for ; next <= t.Latest; next++ {
				if notify(next) != nil {
					connection.Close()
					return
				}
			}
			if wantsBlocks {
				g.asked.Store(time.Now().UnixMilli())
			}
			select {
			case <-t.grown:
			case <-s.Err():
				return
			}
		}
	})
	return s, nil
}
