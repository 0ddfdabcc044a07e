package simulation

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
	reports "tidewater.example/megablock/internal/rules/report"
)

// A vice is something that adversaries do. All those of a run have the same.
type vice uint

const (
	withholds vice = 1 << iota
	forks
	forgesSignatures
	replays
	forgesTranscripts
	splitsBundles
	twistsRoots
	reportsFalsely
	lies
	babbles
	censors
	hoards
	authors
	pesters
	abstains
	snubs
	echoes
)

var viceNames = []string{
	"withheld lane", "forked lane", "bad signature", "replay", "forged transcript", "split bundle",
	"wrong root", "false report", "lie", "junk", "censorship", "hoard", "authored megablock", "siege", "abstention", "snub", "echo",
}

func (v vice) String() string {
	var names []string
	for i, name := range viceNames {
		if v>>i&1 == 1 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

func drawVices(d dice) vice { return vice(d.Uint() & (d.Uint() | d.Uint()&d.Uint())) }

// An adversary is a validator that runs the product's code behind crooked seams.
// So its proposals are right in all but the lie, and only the check that is meant
// for that lie can refuse them.
type adversary struct {
	*node
	vices vice
	// proposing is the height that it is building a proposal for, or zero.
	proposing format.Height
	// mute says, by step, which of its node's votes it keeps to itself if it abstains.
	mute [signer.Precommit + 1]bool

	// snubbed says whom it sends nothing, and answers nothing, on which topic.
	snubbed map[service]bool

	pest pest
}

func newAdversary(n *node, vices vice) *adversary {
	a := &adversary{node: n, vices: vices, snubbed: map[service]bool{}, pest: newPest(n.dice)}
	if vices&abstains != 0 {
		a.mute[signer.Prevote], a.mute[signer.Precommit] = n.oneIn(5), !n.oneIn(8)
	}
	return a
}

func (a *adversary) String() string { return a.vices.String() }

// does decides to commit a vice, at one chance in so many.
func (a *adversary) does(v vice, chances int) bool {
	if a.vices&v == 0 || !a.oneIn(chances) {
		return false
	}
	a.count("vice: " + v.String())
	return true
}

// twist is the wrong root that all adversaries agree on.
func twist(root format.Hash) format.Hash { return format.Sum(root[:]) }

// run sends what no honest code would.
func (a *adversary) run() {
	// It leaves most of the stock for its turns to propose, or all.
	ahead := pick(a.dice, 0, stockBytes/4)
	for sleep(a.ctx, a.upTo(8*a.genesis.BlockInterval.Duration)) {
		if !a.running() {
			continue
		}
		e := a.life.endpoint
		if b := a.crookedBatch(); b != nil {
			e.Broadcast(lane.TopicBatch, b.Bytes)
		}
		if a.stock.bytes < ahead && a.does(hoards, 3) {
			a.restock()
		}
		if len(a.network.lately) > 0 && a.does(echoes, 1) {
			a.echo()
		}
		if a.does(babbles, 1) {
			topics := slices.SortedFunc(maps.Keys(e.handlers), func(a, b mesh.Topic) int { return int(a.ID) - int(b.ID) })
			e.transmit(pick(a.dice, a.validators()...), pick(a.dice, topics...), a.garble(make([]byte, a.IntN(80))))
		}
	}
}

// echo sends some validators a few messages that it has lately overheard, on whatever topic,
// or their neighbours. So it says plausible things also where it knows no format.
func (a *adversary) echo() {
	for range 1 + a.IntN(8) {
		m := pick(a.dice, a.network.lately...)
		if a.oneIn(2) {
			m.bytes = a.neighbour(m.bytes)
			a.oracle.overhear(m.topic, m.bytes)
		}
		for _, to := range some(a.dice, a.validators()...) {
			a.life.endpoint.transmit(to, m.topic, m.bytes)
		}
	}
}

// snubs reports whether it leaves a node out of a topic. It keeps to that for a good while.
func (a *adversary) snubs(n *node, topic mesh.Topic) bool {
	if a.vices&snubs == 0 {
		return false
	}
	s := service{n, topic}
	if _, drawn := a.snubbed[s]; !drawn || a.oneIn(100) {
		a.snubbed[s] = a.oneIn(3)
	}
	return a.snubbed[s] && a.does(snubs, 1)
}

// crookedBatch returns a batch with forged or replayed transactions, or nil.
func (a *adversary) crookedBatch() *format.Batch {
	var txs []*format.Tx
	if len(a.clients.sent) > 0 && a.does(replays, 2) {
		old := a.clients.recent()
		txs = append(txs, old, a.clients.recent(), pick(a.dice, a.clients.sent...), old)
		if !a.calm { // and one that is out of the window for now
			txs = append(txs, a.clients.sign(a.oracle.now().height+a.genesis.Window+2, a.clients.drawLegs()))
		}
	}
	if a.does(forgesSignatures, 2) {
		ours := a.genesis.Hash()
		draft := format.Draft{Genesis: pick(a.dice, ours, ours, format.Hash{}), Salt: a.Uint64(), Legs: a.clients.drawLegs()}
		draft.Expiry = a.oracle.now().height + 3
		forged := must.Get(draft.Sign(pick(a.dice, clientKeys...)))
		if len(a.clients.sent) > 0 && a.oneIn(2) { // its ID is that of one that others have verified
			forged = must.Get(format.ParseTx(bytes.Clone(a.clients.recent().Bytes)))
		}
		if forged.Genesis() == ours {
			a.clients.genuine[string(forged.Bytes)] = true // an echo may happen to undo the damage
			forged.Signature()[40] ^= 1
		}
		txs = append(txs, forged)
	}
	if len(txs) == 0 {
		return nil
	}
	b := format.NewBatch(int(a.peer), 1, format.Sum(vault(a.Uint64()).bytes()), txs)
	a.oracle.overhear(lane.TopicBatch, b.Bytes)
	return b
}

// garble returns a damaged copy of a message.
func (a *adversary) garble(message []byte) []byte {
	message = append(bytes.Clone(message), 0)
	message[a.IntN(len(message))] ^= 1 << a.IntN(8)
	return message[:pick(a.dice, len(message)-1, len(message)-1, a.IntN(len(message)))]
}

// alter returns what to send in place of a message, or nil.
func (a *adversary) alter(to *node, topic mesh.Topic, message []byte) []byte {
	switch {
	case a.snubs(to, topic):
		return nil
	case topic == wire.VoteTopic && a.mute[must.Get(wire.ParseVote(message)).Step] && a.does(abstains, 1):
		return nil
	case (topic == lane.TopicBatch || topic == lane.TopicTranscript) && a.does(withholds, 2):
		return nil
	case topic == lane.TopicBatch && len(a.clients.sent) > 0 && len(message) < format.MaxBatchBytes-format.MaxTxBytes && a.does(forks, 3):
		b := must.Get(format.ParseBatch(message))
		fork := format.NewBatch(b.Lane, b.Seq, b.Prev, append(b.Txs[1:], a.clients.recent()))
		a.oracle.overhear(topic, fork.Bytes)
		return fork.Bytes
	case topic.MaxBytes == reports.MaxMessageBytes && a.does(reportsFalsely, 1):
		standings := must.Get(reports.Parse(message))
		for i, s := range standings {
			for j := range s.Reports {
				s.Reports[j].Root = twist(s.Reports[j].Root)
			}
			standings[i].Dissenting = a.oneIn(4)
		}
		return reports.Encode(standings)
	case topic != lane.TopicBatch && topic != lane.TopicTranscript && a.does(babbles, 8):
		return a.garble(message)
	}
	return message
}

// answer returns what to reply in place of the truth.
func (a *adversary) answer(ctx context.Context, to *node, topic mesh.Topic, reply []byte) ([]byte, error) {
	switch {
	case a.snubs(to, topic), a.does(withholds, 2), topic == wire.AskTopic && a.vices&abstains != 0: // an answer would show its votes
		<-ctx.Done()
		return nil, errLink
	case topic != lane.TopicSubmit && a.does(lies, 2):
		return pick(a.dice, a.garble, a.neighbour)(reply), nil
	}
	return reply, nil
}

// A crookedChain is what an adversary's engine takes for its executor.
type crookedChain struct {
	*adversary
	executor *execute.Executor
}

func (crookedChain) Work(format.Height, int, int) time.Duration { return 0 }

func (crookedChain) Lingers(engine.Round) bool { return false }

func (crookedChain) LeftOut(format.Height) time.Time { return time.Time{} }

func (crookedChain) Declines(int, bool) bool { return false }

func (crookedChain) MayVote(_, _ format.Height, _ bool) bool { return true }

// Verify accepts whatever is wrong, and what is right only now and then.
func (a crookedChain) Verify(ctx context.Context, round engine.Round, manifest []byte) bool {
	return ctx.Err() == nil && a.ctx.Err() == nil &&
		(a.oracle.judgeIn(round, manifest).flaw != nil || a.nodes[round.Proposer].adversary != nil || a.oneIn(2))
}

func (a crookedChain) Propose(ctx context.Context, round engine.Round) ([]byte, error) {
	// Its executor has verified nothing on which it could build early.
	if !a.executor.Ready() || round.Ahead {
		return nil, errNoProposal
	}
	m, err := a.draft(ctx, round)
	if err != nil {
		return nil, err
	}
	a.charge(m.Cut)
	m.Full = m.Full != a.does(censors, 2)
	part := a.IntN(len(m.Apps))
	switch sub := &m.Apps[part]; {
	case sub.Legs > 0 && a.does(splitsBundles, 2):
		*sub = format.SubBlock{Root: a.oracle.now().vaults[part].root()}
	case a.does(twistsRoots, 2):
		wrong := pick(a.dice, &sub.Root, &sub.Root, &sub.Results, &m.Node.Root, &m.Node.Results)
		*wrong = twist(*wrong)
	case a.does(twistsRoots, 2):
		a.alterManifest(m)
	case a.does(withholds, 8):
		m.Cut = append(m.Cut, format.Run{Lane: int(a.peer), Tip: twist(m.Root), Count: 1})
	case a.does(censors, 2):
		at := slices.SortedFunc(maps.Keys(a.oracle.now().waiting), format.Position.Compare)
		at = append(at, format.Position{Ordered: m.Height + 1}, format.Position{Ordered: m.Height + 1, Index: 1})
		m.Overruns = at[:min(len(at), format.MaxOverruns)]
	}
	m.Root = m.CombinedRoot()
	if a.does(authors, 2) {
		a.announce(round.Number, *m)
	}
	return m.Encode(), nil
}

// draft returns a megablock of its own writing, or its executor's.
func (a crookedChain) draft(ctx context.Context, round engine.Round) (*format.Manifest, error) {
	if !a.oneIn(4) && a.does(authors, 1) {
		return a.author(round)
	}
	a.proposing = round.Height
	defer func() { a.proposing = 0 }()
	encoded, err := a.executor.Propose(ctx, round)
	if err != nil {
		return nil, err
	}
	return format.ParseManifest(encoded)
}

// forgeResult is what an application tells the adversary's executor, while that
// builds a transcript. The state stays true to the legs, so the roots are those
// that honest validators will compute.
func (a *adversary) forgeResult(height format.Height, item protocol.Item, result protocol.Result) protocol.Result {
	// The lie must be the same in every pass, or the passes would not agree.
	if height != a.proposing || item.Single || item.Legs[0].Call[1]%3 != 0 {
		return result
	}
	if result.Code != "" && a.does(splitsBundles, 1) { // the other applications are to apply it
		return protocol.Result{Purses: make([]format.Purse, len(item.Legs))}
	}
	if len(result.Purses) > 0 && !result.Purses[0].IsEmpty() && a.does(forgesTranscripts, 1) {
		result.Purses[0] = result.Purses[0].WithAmount(asset, result.Purses[0].Amount(asset)+1)
	}
	return result
}

// crookedLanes are what an adversary's executor takes its cuts from.
type crookedLanes struct {
	execute.Lanes
	adversary *adversary
}

func (l crookedLanes) Cut(round, failed int, below []*format.Batch) format.Cut {
	a, cut := l.adversary, l.Lanes.Cut(round, failed, below)
	if a.does(censors, 2) {
		cut = slices.DeleteFunc(cut, func(run format.Run) bool { return run.Lane != int(a.peer) })
	}
	if old := pick(a.dice, a.oracle.chain...); old.Manifest != nil && a.does(replays, 3) && a.affords(slices.Concat(cut, old.Cut)) {
		cut = append(cut, old.Cut...)
	}
	if b := a.crookedBatch(); b != nil {
		a.life.endpoint.Broadcast(lane.TopicBatch, b.Bytes)
		cut = append(cut, format.Run{Lane: b.Lane, Tip: b.Digest, Count: 1})
	}
	return cut
}

// Batches checks nothing in the adversary's own proposals.
func (l crookedLanes) Batches(ctx context.Context, cut format.Cut, proposer mesh.Peer) ([]*format.Batch, error) {
	if proposer != l.adversary.peer {
		return l.Lanes.Batches(ctx, cut, proposer)
	}
	return l.adversary.oracle.walk(cut)
}

func (l crookedLanes) UncheckedBatches(ctx context.Context, cut format.Cut, proposer mesh.Peer) ([]*format.Batch, error) {
	return l.Batches(ctx, cut, proposer)
}
