package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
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

func (g *Gateway) logsIn(b *block, c *criteria) ([]*types.Log, error) {
	bloom := types.BytesToBloom(b.Bloom)
	if len(b.Bloom) == 0 || !c.Address.mayBeIn(&bloom) || slices.ContainsFunc(c.Topics, func(t oneOrMany[common.Hash]) bool { return !t.mayBeIn(&bloom) }) {
		return nil, nil
	}
	lists, err := eachIn(g, b, func(t *included, index uint64) ([]*types.Log, error) {
		logs, err := g.logsOf(t, b, index)
		return slices.DeleteFunc(logs, func(l *types.Log) bool { return !c.allows(l) }), err
	})
	return slices.Concat(lists...), err
}

// search returns the logs from one block through another. It stops before a block that would
// take it past its bounds, and returns the number of the first that it has not searched.
func (g *Gateway) search(ctx context.Context, c *criteria, from, through uint64) (logs []*types.Log, next uint64, err error) {
	logs, next = []*types.Log{}, from
	if from > through {
		return logs, next, nil
	}
	_, err = working(ctx, g, func(ctx context.Context) (struct{}, error) {
		for b, err := range scan[block](g.index, blockKey(from), blockKey(through+1)) {
			var found []*types.Log
			if err == nil {
				found, err = g.logsIn(b, c)
			}
			if err != nil || next > from && (len(logs) > 0 && len(logs)+len(found) > maxLogs || ctx.Err() != nil) {
				return struct{}{}, err
			}
			logs, next = append(logs, found...), b.Number+1
		}
		return struct{}{}, nil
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
	logs, next, err := e.g.search(ctx, &c, from, through)
	if err == nil && next <= through {
		err = fmt.Errorf("query returned more than %d results, or took too long: try the blocks from %#x to %#x", maxLogs, from, next-1)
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

	mu            sync.Mutex
	next, through uint64
}

var errNoFilter = errors.New("filter not found")

func (f filters) add(c *criteria) (rpc.ID, error) {
	t, err := f.g.latest()
	id, added := rpc.NewID(), &filter{criteria: c, next: t.Latest + 1, through: 1 << 62}
	if c != nil {
		if err = cmp.Or(err, c.check()); c.FromBlock != nil && c.FromBlock.BlockNumber != nil {
			added.next = max(added.next, uint64(max(*c.FromBlock.BlockNumber, 0)))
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
		for ; found.next <= t.Latest && len(hashes) < maxLogs; found.next++ {
			hashes = append(hashes, machine.BlockHash(f.g.chain, found.next))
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
	return subscribe(ctx, e.g, true, func(b *block) ([]object, error) { return []object{e.g.showHeader(b)}, nil })
}

func (e eth) Logs(ctx context.Context, c *criteria) (*rpc.Subscription, error) {
	c = cmp.Or(c, new(criteria))
	if err := c.check(); err != nil {
		return nil, err
	}
	return subscribe(ctx, e.g, false, func(b *block) ([]*types.Log, error) { return e.g.logsIn(b, c) })
}

func subscribe[T any](ctx context.Context, g *Gateway, wantsBlocks bool, newsOf func(*block) ([]T, error)) (*rpc.Subscription, error) {
	notifier, ok := rpc.NotifierFromContext(ctx)
	if !ok {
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
		news, err := newsOf(b)
		for i := 0; i < len(news) && err == nil; i++ {
			err = notifier.Notify(s.ID, news[i])
		}
		return err
	}
	go func() {
		defer g.subscriptions.Add(-1)
		for {
			t := g.newest()
			for ; next <= t.Latest; next++ {
				if notify(next) != nil {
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
	}()
	return s, nil
}
