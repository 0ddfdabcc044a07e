package engine

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// writeBytes is what a transaction adds to the net writes of a leap.
const writeBytes = 40

// A costedApp stands for all twelve applications. It takes their time, and its root is a hash of its calls.
type costedApp struct {
	protocol.Application // nil: the rest is never called
	machine              *machine

	mu        sync.Mutex
	versions  []costedState
	committed map[format.Height]costedState
	info      protocol.Info
}

type costedState struct {
	root format.Hash
	txs  int // since the genesis
}

func newCostedApp(m *machine) *costedApp {
	first := costedState{root: format.Hash{1}}
	return &costedApp{
		machine: m, versions: []costedState{{}, first}, committed: map[format.Height]costedState{0: first},
		info: protocol.Info{Name: "a", Bundles: true, Snapshots: true, Leaps: true, Version: 1, Root: first.root},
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
	a.committed[height] = a.versions[version]
	a.info.Version, a.info.Root, a.info.Height, a.info.Durable = version, a.versions[version].root, height, height
	return height, nil
}

// Writes gives the later state on every page, padded to the size of its share of the writes.
func (a *costedApp) Writes(_ context.Context, from, to format.Height, _ int) ([]byte, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	first, hasFirst := a.committed[from]
	last, hasLast := a.committed[to]
	if !hasFirst || !hasLast {
		return nil, protocol.ErrHeightNotKept
	}
	page := binary.BigEndian.AppendUint32(last.root[:], uint32(last.txs))
	return append(page, make([]byte, (last.txs-first.txs)*writeBytes/protocol.WritesPages)...), nil
}

func (a *costedApp) Apply(ctx context.Context, _ protocol.Version, writes []byte) (protocol.Version, error) {
	var state costedState
	if len(writes) < len(state.root)+4 {
		return 0, protocol.ErrBadChunk
	}
	a.machine.spend(ctx, perTx(costWrites, len(writes)/writeBytes), 3)
	state.txs = int(binary.BigEndian.Uint32(writes[copy(state.root[:], writes):]))
	return a.add(state), ctx.Err()
}

// Import fails, so that a leap is tried again.
func (*costedApp) Import(context.Context, format.Height, format.Hash, []byte) (protocol.ImportProgress, error) {
	return protocol.ImportProgress{}, errors.ErrUnsupported
}
