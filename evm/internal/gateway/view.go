package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/evm/internal/state"
	"tidewater.example/megablock/format"
)

const (
	// maxWorking bounds the requests that read state, run a call or search logs at once, and workTime each of them with its wait.
	maxWorking = 128
	workTime   = 10 * time.Second
	keptReads  = 1 << 17
	// The first run of a call waits for firstWaits reads, one after another. It guesses up to maxGuesses more, which are then read together.
	// After a run with fewer than leastGuesses, each read seems to depend on the one before, so the next run waits for three times as many.
	firstWaits, leastGuesses, maxGuesses = 4, 8, 4096
)

// A when names a block. Nil is the latest.
type when = *rpc.BlockNumberOrHash

func numbered(number uint64) when {
	return new(rpc.BlockNumberOrHashWithNumber(rpc.BlockNumber(number)))
}

var errNoBlock = errors.New("header not found")

// blockAt returns nil if there is no such block yet. A block is final at once, so all names but earliest mean the latest.
func (g *Gateway) blockAt(at when) (*block, error) {
	t := g.newest()
	var number uint64
	switch {
	case at != nil && at.BlockHash != nil:
		found, err := load[uint64](g.index, keyOf(keyBlockNumber, at.BlockHash[:]))
		if found == nil {
			return nil, err
		}
		number = *found
	case at != nil && at.BlockNumber != nil && *at.BlockNumber == rpc.EarliestBlockNumber:
		number = t.First
	case at != nil && at.BlockNumber != nil && *at.BlockNumber >= 0:
		number = uint64(*at.BlockNumber)
	default:
		t, err := g.latest()
		return t.block, err
	}
	switch {
	case number > t.Latest:
		return nil, nil
	case number < t.First:
		return nil, errPruned(t.First)
	}
	return g.index.block(number)
}

func errPruned(first uint64) error {
	return fmt.Errorf("pruned history unavailable: this gateway's index begins at block %d", first)
}

// A view is the state after a block, which it reads key by key with proofs. After an error all reads as zero, and counts for nothing.
type view struct {
	*Gateway
	ctx    context.Context
	after  uint64        // the block
	height format.Height // at which the instance had that state
	head   machine.Head  // that a call sees
	err    error

	// While a call runs, waits is for how many more reads it waits, and guessed has the keys that it took for absent.
	waits   int
	guessed map[string]bool
}

type readKey struct {
	after uint64
	key   string
}

// working runs something costly, within the bounds on that.
func working[T any](ctx context.Context, g *Gateway, do func(context.Context) (T, error)) (result T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, workTime)
	defer cancel()
	select {
	case g.work <- struct{}{}:
		defer func() { <-g.work }()
		return do(ctx)
	case <-ctx.Done():
		return result, errBusy
	}
}

// inView calls use with the state after a block. It fails if any read has.
func inView[T any](ctx context.Context, g *Gateway, at when, use func(*view) (T, error)) (T, error) {
	return working(ctx, g, func(ctx context.Context) (nothing T, _ error) {
		v, err := g.viewAt(ctx, at)
		if err != nil {
			return nothing, err
		}
		result, err := use(v)
		if v.err != nil {
			return nothing, fmt.Errorf("the state after block %d cannot be read: %w", v.after, v.err)
		}
		return result, err
	})
}

func (g *Gateway) viewAt(ctx context.Context, at when) (*view, error) {
	b, err := g.blockAt(at)
	if b == nil || err != nil {
		return nil, cmp.Or(err, errNoBlock)
	}
	v, t := &view{Gateway: g, ctx: ctx, after: b.Number, head: machine.Head{Chain: g.chain, Number: b.Number, Time: b.Time}}, g.newest()
	if at != nil && at.BlockNumber != nil && *at.BlockNumber == rpc.PendingBlockNumber {
		// The call stands for a transaction, which would run in a new block.
		v.head.Number, v.head.Time = b.Number+1, max(b.Time, uint64(time.Now().Unix()))
	}
	// Nodes keep recent heights readable, so it reads at the last height that had this state.
	if v.height = t.Next - 1; b.Number < t.Latest {
		next, err := g.index.block(b.Number + 1)
		if next == nil {
			return nil, cmp.Or(err, errNoBlock)
		}
		if v.height = next.Height - 1; v.height < max(b.Height, 1) {
			return nil, fmt.Errorf("block %d was settled together with the next, so no height has its state", b.Number)
		}
	}
	return v, nil
}

func read[K, R any](v *view, table *appkit.Table[K, R], key K, keep bool) (record R) {
	k := readKey{v.after, string(table.Key(key))}
	value, cached := v.reads.Get(k)
	if v.err != nil {
		return record
	}
	if !cached && keep && v.guessed != nil {
		if v.waits--; v.waits < 0 {
			if len(v.guessed) < maxGuesses {
				v.guessed[k.key] = true
			}
			return record
		}
	}
	if !cached {
		var answer *client.Answer
		if answer, v.err = v.nodes.Query(v.ctx, client.Query{Application: v.Instance, Key: []byte(k.key)}, client.ReadOptions{Height: v.height}); v.err != nil {
			return record
		}
		if value = bytes.Clone(answer.Value); keep { // The answer's memory has its proof too.
			v.reads.Add(k, value)
		}
	}
	if value != nil {
		record, v.err = table.Parse(value)
	}
	return record
}

// withoutGuesses repeats a run until that has had all its reads from the state. So a
// call that reads many slots takes few round trips, unless each depends on the one before.
func (v *view) withoutGuesses(run func()) {
	defer func() { v.guessed = nil }()
	for waits := firstWaits; v.err == nil; {
		v.waits, v.guessed = waits, map[string]bool{}
		if run(); len(v.guessed) == 0 || v.err != nil {
			return
		} else if len(v.guessed) < leastGuesses {
			waits *= 3
		}
		var keys [][]byte
		for key := range v.guessed {
			keys = append(keys, []byte(key))
		}
		var answers []client.Answer
		answers, v.err = v.nodes.ReadKeys(v.ctx, v.Instance, keys, client.ReadOptions{Height: v.height})
		for i, a := range answers {
			if v.err == nil {
				v.reads.Add(readKey{v.after, string(keys[i])}, bytes.Clone(a.Value))
			}
		}
	}
}

func (v *view) Account(a common.Address) state.Account { return read(v, state.Accounts, a, true) }
func (v *view) Slot(s state.Slot) []byte               { return read(v, state.Slots, s, true) }
func (v *view) Code(h common.Hash) []byte              { return read(v, state.Codes, h, false) } // The journal keeps it.
