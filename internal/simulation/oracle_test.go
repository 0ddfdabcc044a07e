package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
)

// The oracle hears everything, runs every proposal serially, and is told of each
// vote, decision, commit, receipt and read as it happens. The promises are:
//
//  1. What is saved has the votes of a quorum, and survives the crash of a third.
//  2. A bundle applies in all its applications at one height, or in none.
//  3. Honest nodes have the same roots, and a query reflects exactly the blocks up to its height.
//  4. No result commits but one that a quorum has computed, and only those who are wrong dissent.
//  5. A read is never older than a height that the client has seen.
type oracle struct {
	*world
	batches     map[format.Hash]*format.Batch
	transcripts map[format.Hash][]byte
	judged      map[signer.Block]*proposal
	chain       []*proposal // by height; the first stands for the genesis
	keyed       map[format.ID]*format.Tx
	paid        map[use]bool
}

// A proposal is a manifest, as judged.
type proposal struct {
	*format.Manifest
	batches    []*format.Batch
	transcript format.Transcript
	data       [][]byte // its batches and transcript
	after      *serial
	flaw       error // the promise that deciding it would break
}

func (p *proposal) String() string {
	text := fmt.Sprintf("height %d with %d runs of %d bytes, segments and legs", p.Height, len(p.Cut), weigh(p.batches))
	for _, sub := range p.Apps {
		text += fmt.Sprintf(" %d+%d", sub.Segments, sub.Legs)
	}
	return fmt.Sprintf("%s, root %.8s, flaw %v", text, p.Root, p.flaw)
}

// weight is about what a decided megablock adds to history, beside a fixed part for its certificate.
func (p *proposal) weight() int {
	bytes := 2 << 10
	for _, entry := range p.data {
		bytes += len(entry)
	}
	return bytes
}

func newOracle(w *world) *oracle {
	return &oracle{
		world: w, batches: map[format.Hash]*format.Batch{}, transcripts: map[format.Hash][]byte{},
		judged: map[signer.Block]*proposal{}, chain: []*proposal{{after: newSerial(w.genesis)}},
		keyed: map[format.ID]*format.Tx{}, paid: map[use]bool{},
	}
}

func (o *oracle) now() *serial { return o.chain[len(o.chain)-1].after }

func (o *oracle) overhear(topic mesh.Topic, message []byte) {
	switch topic {
	case lane.TopicBatch:
		if b, err := format.ParseBatch(message); err == nil {
			o.batches[b.Digest] = b
		}
	case lane.TopicTranscript:
		if transcript, err := lane.UnpackTranscript(message); err == nil {
			o.transcripts[format.Sum(transcript)] = transcript
		}
	}
}

// judge runs a block's manifest on its parent, which need not be decided.
func (o *oracle) judge(b *block) *proposal {
	if o.judged[b.id] == nil {
		below := o.chain[0]
		if parent := o.auditor.parentOf(b); parent != nil {
			below = o.judge(parent)
		}
		o.judged[b.id] = o.runSerially(b.manifest(), below)
		o.tell("proposed: %v", o.judged[b.id])
	}
	return o.judged[b.id]
}

// judgeIn is judge for a manifest that an engine has put to its Chain.
func (o *oracle) judgeIn(round engine.Round, manifest []byte) *proposal {
	blocks := o.auditor.at(round.Height).blocks
	return o.judge(blocks[slices.IndexFunc(blocks, func(b *block) bool {
		parent := o.auditor.parentOf(b)
		return slices.Equal(b.manifest(), manifest) && (parent == nil || format.Sum(parent.manifest()) == round.Below)
	})])
}

// walk returns the batches of a cut, in order.
func (o *oracle) walk(cut format.Cut) (batches []*format.Batch, _ error) {
	for _, run := range cut {
		start := len(batches)
		for digest, left := run.Tip, run.Count; left > 0; left-- {
			b := o.batches[digest]
			if b == nil {
				return nil, errors.New("promise 1: it names a batch that does not exist")
			}
			batches, digest = append(batches, b), b.Prev
		}
		slices.Reverse(batches[start:])
	}
	return batches, nil
}

func weigh(batches []*format.Batch) (bytes int) {
	for _, b := range batches {
		bytes += len(b.Bytes)
	}
	return bytes
}

// checkLimits takes the batches of a cut.
func checkLimits(batches []*format.Batch) error {
	if weigh(batches) > format.MaxCutBytes {
		return errors.New("limits: its cut is too large")
	}
	named := map[format.Hash]bool{}
	for _, b := range batches {
		if named[b.Digest] || len(b.Txs) == 0 {
			return errors.New("limits: its cut has an empty batch, or the same one twice")
		}
		named[b.Digest] = true
	}
	return nil
}

func (o *oracle) runSerially(encoded []byte, below *proposal) *proposal {
	p := &proposal{Manifest: must.Get(format.ParseManifest(encoded))}
	if p.flaw = cmp.Or(below.flaw, o.gather(p)); p.flaw == nil {
		p.after, p.flaw = below.after.next(p.Manifest, p.batches, p.transcript)
	}
	return p
}

// gather finds the data of a proposal, and checks what needs no state.
func (o *oracle) gather(p *proposal) (err error) {
	if p.batches, err = o.walk(p.Cut); err != nil {
		return err
	}
	if err := checkLimits(p.batches); err != nil {
		return err
	}
	for _, b := range p.batches {
		if slices.ContainsFunc(b.Txs, func(tx *format.Tx) bool { return !o.clients.genuine[string(tx.Bytes)] }) {
			return errors.New("signatures: it orders a transaction that no client signed for this network")
		}
		p.data = append(p.data, b.Bytes)
	}
	if p.Transcript == (format.Hash{}) {
		return nil
	}
	encoded := o.transcripts[p.Transcript]
	if p.transcript, err = format.ParseTranscript(encoded); err != nil {
		return fmt.Errorf("promise 1: it names no transcript: %w", err)
	}
	p.data = append(p.data, encoded)
	return nil
}

// checkVote is told that an honest validator accepts a proposal.
func (o *oracle) checkVote(n *node, p *proposal) {
	o.count("honest votes")
	if p.flaw != nil && !n.unsound {
		o.fail("%v, and %v votes for it at height %d", p.flaw, n, p.Height)
	}
	// A vote that comes after the decision counts for nothing, and the data may be pruned by then.
	if p.Height > o.now().height && len(p.data) > 0 && len(lostIn(n.logDisk, logDir, p.data)) > 0 {
		o.fail("promise 1: %v votes at height %d for data that a power loss would take from it", n, p.Height)
	}
}

func (o *oracle) decide(p *proposal) {
	if p.flaw != nil {
		o.fail("promise 4: height %d is decided, against %v", p.Height, p.flaw)
		return
	}
	o.countAffairs(o.now().affairs, p.after.affairs)
	o.chain = append(o.chain, p)
	o.checkKeys(p)
	o.count("heights")
	for slot, v := range o.rosterAt(p.Height + 1) {
		if o.turnover {
			o.nodes[slot].power = v.Power
		}
	}
	if weigh(p.batches) > format.MaxCutBytes/2 {
		o.count("heights whose cut has over half the most bytes")
	}
	for _, f := range p.after.fates {
		if f.settled == p.Height {
			o.count("transactions " + f.outcome.Status.String())
		}
	}
	for _, n := range o.nodes {
		o.checkAlarms(n)
	}
}

// checkAlarms sees that adversaries alone make no honest node dissent or dispute.
func (o *oracle) checkAlarms(n *node) {
	if !n.running() || n.adversary != nil || n.unsound {
		return
	}
	for _, app := range n.life.executor.Status().Applications {
		if app.Dissenting || app.Disputed && !slices.ContainsFunc(o.nodes, func(n *node) bool { return n.unsound }) {
			o.fail("promise 4: %v, whose results are right, has %+v", n, app)
		}
	}
}

// checkState is told that a copy of an application takes or gives a state as that of a height.
func (o *oracle) checkState(p *process, how string, height format.Height, state vault) {
	o.note(state.bytes(), int(p.node.peer), int(p.part), int(height))
	if height > o.now().height || state != o.chain[height].after.vaults[p.part] {
		o.fail("promise 3: %v %s a state that is not that of height %d", p, how, height)
	}
}

// checkSettled is told of results that a node would send to its clients now.
func (o *oracle) checkSettled(l *life, s history.Settled) {
	height := s.Certificate.Height
	o.note(nil, int(l.peer), int(s.Part), int(height))
	if height > o.now().height || s.Certificate.Manifest.Root != o.chain[height].Root {
		o.fail("promise 1: %v announces a height %d that was not decided", l.node, height)
	} else if s.Part == format.NodePart {
		o.checkLinks(l, height)
		o.checkHeightProof(l, s.Certificate)
	}
	for _, segment := range s.Results {
		for _, result := range segment.List {
			o.checkOutcome(l.node, result, height)
		}
	}
}

func (o *oracle) checkOutcome(n *node, result format.Result, height format.Height) {
	if want := o.now().fates[result.ID]; want.settled != height || want.outcome != withoutReason(result.Outcome) || !slices.Equal(want.outputs, result.Outputs) {
		o.fail("promise 3: %v says that %v is %v at height %d, and serially it is %+v", n, result.ID, result.Outcome, height, want)
	} else if result.Outputs != nil {
		o.count("receipts with outputs")
	}
}

// checkLookup asks a node about a transaction, and returns how far it says that has come.
func (o *oracle) checkLookup(l *life, id format.ID) history.State {
	got, err := l.store.Lookup(id)
	want, ordered := o.now().fates[id]
	ordered = ordered && want.ordered <= got.AsOf
	switch {
	case err != nil:
		o.fail("recovery: %v: %v", l.node, err)
	case got.State == history.Final:
		receipt := got.Receipt(true)
		if o.checkOutcome(l.node, format.Result{ID: id, Outcome: receipt.Outcome, Outputs: receipt.Outputs}, receipt.Height); receipt.Verify(o.chain[receipt.Height].Manifest) != nil {
			o.fail("promise 3: the receipt of %v from %v does not verify", id, l.node)
		}
	case got.State == history.Unknown && ordered, got.State == history.Pending && !ordered, got.State == history.Pruned && !o.prunes():
		o.fail("promise 1: %v says that %v is %v as of height %d, and serially it is %+v", l.node, id, got.State, got.AsOf, want)
	case got.State == history.Pruned && want.settled != 0 && want.settled <= got.AsOf && want.settled >= l.store.Oldest():
		o.fail("promise 1: %v keeps the heights from %d, and has pruned %v of height %d", l.node, l.store.Oldest(), id, want.settled)
	}
	return got.State
}

// checkRecovery sees that no application has come back ahead of its results. It
// would never run those heights again, and after a blackout nobody would have them.
// Results that it could never have made come from peers, whenever they do.
func (o *oracle) checkRecovery(l *life) {
	for _, p := range l.processes {
		if p.imported || p.overGap || p.durable < l.store.Oldest() {
			continue
		}
		if _, err := l.store.Results(p.durable, p.part); errors.Is(err, history.ErrNotYet) {
			o.fail("promise 1: %v is durable at height %d, whose results the node has lost", p, p.durable)
		}
	}
}

// audit sees that, once all is settled, every honest node has every receipt.
func (o *oracle) audit(deadline time.Time) {
	for _, n := range o.nodes {
		if o.ctx.Err() != nil || n.adversary != nil || !n.isMember() {
			continue
		}
		o.checkAlarms(n)
		for _, tx := range o.clients.sent {
			f := o.now().fates[tx.ID]
			if f.settled != 0 && f.settled <= o.clients.settledAt && !o.hasReceipt(n.life, tx.ID, deadline) {
				o.fail("promise 1: %v has run height %d, and has no receipt for %v", n, f.settled, tx.ID)
			}
		}
	}
}

// backfillTime is what a receipt may take to come from honest peers: twice the
// pause between a node's searches. Much later, pruning would hide that it never came.
const backfillTime = time.Second

// hasReceipt reports whether a node has a settled transaction's receipt, or has
// pruned it. It waits only for one that an import has jumped over.
func (o *oracle) hasReceipt(l *life, id format.ID, deadline time.Time) bool {
	answered := func() bool { return o.checkLookup(l, id) != history.Pending }
	if answered() {
		return true
	}
	if got, _ := l.store.Lookup(id); got.Height == 0 || got.Height > l.store.Skipped(got.Part) {
		return false
	}
	o.count("receipts awaited after an import")
	if !slices.ContainsFunc(o.nodes, func(n *node) bool { return n.adversary != nil }) {
		deadline = time.Now().Add(backfillTime + o.network.allowance())
	}
	return o.await(deadline, answered)
}
