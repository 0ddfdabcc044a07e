package engine

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/fair"
)

// writeBytes is what a transaction adds to the net writes of a leap.
const writeBytes = 40

// A costedApp stands for all twelve applications. It takes their time, and its root is a hash of its calls.
type costedApp struct {
	protocol.Application // nil: the rest is never called
	machine              *machine
	importing            fair.Turns[int] // The kit applies the writes of one range at a time.

	mu        sync.Mutex
	versions  []costedState
	committed map[format.Height]costedState
	info      protocol.Info
	fetched   costedState
	held      ranges.Map[format.Height]
}

type costedState struct {
	root format.Hash
	txs  int // since the genesis
}

func newCostedApp(m *machine) *costedApp {
	first := costedState{root: format.Hash{1}}
	return &costedApp{
		machine: m, held: ranges.Uniform[format.Height](0), versions: []costedState{{}, first}, committed: map[format.Height]costedState{0: first},
		info: protocol.Info{Name: "a", Bundles: true, Ranges: true, Version: 1, Root: first.root},
	}
}

func (a *costedApp) Info(context.Context) (protocol.Info, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.info, nil
}

func (a *costedApp) state(version protocol.Version) costedState {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.versions[version]
}

func (a *costedApp) add(state costedState) protocol.Version {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.versions = append(a.versions, state)
	return protocol.Version(len(a.versions) - 1)
}

func (a *costedApp) Execute(ctx context.Context, request protocol.ExecuteRequest) (protocol.ExecuteResponse, error) {
	a.machine.spend(ctx, perTx(costSegment, len(request.Items)), 3)
	parent := a.state(request.Parent)
	calls := slices.Clone(parent.root[:])
	for _, item := range request.Items {
		calls = append(calls, item.Legs[0].Call...)
	}
	state := costedState{format.Sum(calls), parent.txs + len(request.Items)}
	return protocol.ExecuteResponse{Version: a.add(state), Results: make([]protocol.Result, len(request.Items)), Root: state.root}, ctx.Err()
}

func (a *costedApp) Seal(_ context.Context, version protocol.Version) (format.Hash, error) {
	return a.state(version).root, nil
}

func (a *costedApp) Commit(_ context.Context, version protocol.Version, height format.Height) (format.Height, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.committed[height], a.held = a.versions[version], ranges.Uniform(height)
	a.info.Version, a.info.Root, a.info.Height, a.info.Durable = version, a.versions[version].root, height, height
	return height, nil
}

// ExportRange gives the later state in every range, padded to the size of its share of the writes.
func (a *costedApp) ExportRange(_ context.Context, w ranges.Want) (protocol.RangeData, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	first, hasFirst := a.committed[w.Since]
	last, hasLast := a.committed[w.Height]
	if !hasFirst || !hasLast {
		return protocol.RangeData{}, protocol.ErrHeightNotKept
	}
	data := binary.BigEndian.AppendUint32(last.root[:], uint32(last.txs))
	return protocol.RangeData{Data: append(data, make([]byte, (last.txs-first.txs)*writeBytes>>w.Bits)...)}, nil
}

func (a *costedApp) HeldRanges(context.Context) (protocol.Held, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return protocol.Held{Height: a.info.Height, Root: a.info.Root, Ranges: slices.Clone(a.held)}, nil
}

func (a *costedApp) ImportRange(ctx context.Context, w ranges.Want, root format.Hash, data []byte) (bool, error) {
	if len(data) < len(root)+4 || format.Hash(data) != root {
		return false, protocol.ErrBadChunk
	}
	done, err := a.importing.Take(ctx, 0, 1)
	if err != nil {
		return false, err
	}
	defer done()
	a.machine.spend(ctx, perTx(costWrites, len(data)/writeBytes), 3)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.fetched = costedState{root, int(binary.BigEndian.Uint32(data[len(root):]))}
	a.held.Set(w.Range, w.Height)
	return false, ctx.Err()
}

func (a *costedApp) CommitRanges(ctx context.Context, height format.Height, root format.Hash) error {
	a.mu.Lock()
	fetched := a.fetched
	a.mu.Unlock()
	if fetched.root != root {
		return protocol.ErrUnknownVersion
	}
	_, err := a.Commit(ctx, a.add(fetched), height)
	return err
}
