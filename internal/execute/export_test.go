package execute

import (
	"context"
	"runtime"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/contract"
	"tidewater.example/megablock/internal/rules/order"
)

// SendNotice lets a test play a faulty proposer.
func (x *Executor) SendNotice(round int, m format.Manifest) { x.sendNotice(round, m) }

// HeldMegablocks counts those that are in memory for applications that lag.
func (x *Executor) HeldMegablocks() int {
	x.decided.mu.Lock()
	defer x.decided.mu.Unlock()
	return len(x.decided.held)
}

// HeldWeight returns what a megablock that is in memory counts for against the bound, in bytes.
func (x *Executor) HeldWeight(height format.Height) int {
	x.decided.mu.Lock()
	defer x.decided.mu.Unlock()
	return x.decided.find(height).items() * itemBytes
}

// ReadDecided reads a megablock as for an application that lags, and returns it with what it counts for.
func (x *Executor) ReadDecided(height format.Height) (block any, weight int) {
	read := must.Get(x.readDecided(height))
	return read, read.items() * itemBytes
}

// ObjectionTo returns why this node refuses a megablock with a transcript and no cut, whose node's sub-block is right.
func (x *Executor) ObjectionTo(ctx context.Context, round contract.Round, transcript []byte) error {
	m := format.Manifest{Height: round.Height, Time: round.Time, Transcript: format.Sum(transcript), Apps: make([]format.SubBlock, len(x.apps()))}
	m.Node = must.Get(x.current().plan(&m, nil, transcript)).settlement.Node
	m.Root = m.CombinedRoot()
	return x.verify(ctx, round, m.Encode())
}

// NodeBy returns the node's sub-block that a release gives a megablock without a transcript.
func (x *Executor) NodeBy(release order.Release, m *format.Manifest, batches []*format.Batch) format.SubBlock {
	return must.Get(x.current().planBy(release, m, batches, func() (format.Transcript, error) { return nil, nil })).settlement.Node
}

// WhileOpening has a height decided, and calls a function once the state has advanced, but before the next height opens.
// Fake time stands still meanwhile, so neither function may wait for it.
func (x *Executor) WhileOpening(decide, meanwhile func()) {
	x.spending.mu.Lock() // It is the first lock that openAfter takes.
	defer x.spending.mu.Unlock()
	decide()
	for advanced := false; !advanced; runtime.Gosched() {
		x.stateMu.RLock()
		advanced = x.state.Height() > x.Height()
		x.stateMu.RUnlock()
	}
	meanwhile()
}
