package simulation

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/order"
)

// These bound what all adversaries add to a run, and so what a seed costs and how long a
// recovery may take. Otherwise they could add bytes faster than a thin link carries them.
const (
	stockBytes = 4 * format.MaxCutBytes // of batches
	stockTxs   = 400                    // that are signed for the purpose
	// heavyBytes is for all their heavy cuts, which may name the same batches again and again.
	heavyBytes = 4 * format.MaxCutBytes
)

// A stock is the chains of valid batches that the adversaries have made for their lanes.
type stock struct {
	chains            [][]*format.Batch // each oldest first
	bytes, txs, heavy int
}

// affords reports whether the adversary may propose a cut. Now and then it is one that breaks a limit.
func (a *adversary) affords(cut format.Cut) bool {
	batches, _ := a.oracle.walk(cut)
	return weigh(batches) <= heavyBytes-a.stock.heavy && (checkLimits(batches) == nil || a.oneIn(16))
}

// charge is told of each cut that an adversary proposes.
func (a *adversary) charge(cut format.Cut) {
	if batches, _ := a.oracle.walk(cut); weigh(batches) > format.MaxCutBytes/16 {
		a.stock.heavy += weigh(batches)
	}
}

// restock makes a chain of any shape and size, and gives each validator some part of it.
// It returns the cut that names the chain.
func (a *adversary) restock() format.Cut {
	size := min(format.MaxCutBytes>>pick(a.dice, 0, 0, 0, 1, 2, 5), stockBytes-a.stock.bytes)
	chain := a.drawChain(size)
	if len(chain) == 0 {
		return nil
	}
	a.stock.chains = append(a.stock.chains, chain)
	for _, b := range chain {
		a.stock.bytes += len(b.Bytes)
		a.oracle.overhear(lane.TopicBatch, b.Bytes)
		// Its own node serves the batch to whoever asks. The log fails only once the node has stopped.
		_ = a.life.log.Put(batchlog.Entry{Digest: b.Digest, Bytes: b.Bytes, Until: math.MaxInt32})
	}
	favoured := a.drawQuorum()
	for _, to := range a.validators() {
		part := chain
		if !favoured[to] {
			part = a.drawPart(chain)
		}
		for _, b := range part {
			a.life.endpoint.transmit(to, lane.TopicBatch, b.Bytes)
		}
	}
	return format.Cut{{Lane: int(a.peer), Tip: chain[len(chain)-1].Digest, Count: len(chain)}}
}

// drawChain returns a chain of at most so many bytes.
func (a *adversary) drawChain(size int) (chain []*format.Batch) {
	const headerBytes, lengthBytes = 64, 3
	prev := format.Sum(vault(a.Uint64()).bytes())
	if len(a.stock.chains) > 0 && a.oneIn(4) { // a continuation, or a fork
		prev = pick(a.dice, pick(a.dice, a.stock.chains...)...).Digest
	}
	nextTx, nextSeq := a.drawTransactions(), a.drawNumbering()
	emptyAt := -1
	if a.oneIn(16) {
		emptyAt = a.IntN(4)
	}
	batchSizes := some(a.dice, 0, format.MaxBatchBytes/4, format.MaxBatchBytes, format.MaxBatchBytes)
	for tx := nextTx(); size >= headerBytes+lengthBytes+len(tx.Bytes); {
		var txs []*format.Tx
		room := max(min(pick(a.dice, batchSizes...), size)-headerBytes, lengthBytes+len(tx.Bytes))
		for ; room >= lengthBytes+len(tx.Bytes); tx = nextTx() {
			room -= lengthBytes + len(tx.Bytes)
			txs = append(txs, tx)
		}
		if len(chain) == emptyAt {
			txs = nil
		}
		b := format.NewBatch(int(a.peer), nextSeq(len(chain)), prev, txs)
		chain, prev, size = append(chain, b), b.Digest, size-len(b.Bytes)
	}
	return chain
}

// drawTransactions returns a source of them: one over and over, old ones, or new ones.
func (a *adversary) drawTransactions() func() *format.Tx {
	expiry := a.oracle.now().height + a.genesis.Window
	expired := a.clients.sign(0, a.clients.drawLegs())
	alike := a.clients.drawLegs()
	fresh := func(legs []format.Leg) *format.Tx {
		if a.calm || a.stock.txs == stockTxs {
			return expired
		}
		a.stock.txs++
		return a.clients.sign(expiry, legs)
	}
	return pick(a.dice,
		func() *format.Tx { return expired },
		func() *format.Tx { return expired },
		func() *format.Tx { return expired },
		a.clients.recent,
		func() *format.Tx { return fresh(alike) },
		func() *format.Tx { return fresh(a.clients.drawLegs()) },
	)
}

// drawNumbering returns the sequence number for each place in a chain.
func (a *adversary) drawNumbering() func(place int) uint64 {
	return pick(a.dice,
		func(place int) uint64 { return uint64(place + 1) },
		func(place int) uint64 { return math.MaxUint64 - uint64(place) },
		func(int) uint64 { return a.Uint64N(4) },
		func(int) uint64 { return 1 },
	)
}

// drawQuorum returns validators that are just a quorum with the adversaries, or now and then
// any. It prefers those that it can send most to.
func (a *adversary) drawQuorum() map[*node]bool {
	chosen, needed := map[*node]bool{}, a.quorum()
	if a.oneIn(6) {
		needed = a.Int64N(a.genesis.TotalPower() + 1)
	}
	order := a.Perm(len(a.validators()))
	for _, thin := range []bool{false, true} {
		for _, i := range order {
			power := a.world.power(func(n *node) bool { return n.adversary != nil || chosen[n] })
			if a.network.links[a.peer][i].thin == thin && power < needed {
				chosen[a.nodes[i]] = true
			}
		}
	}
	return chosen
}

// drawPart returns none of a chain, or the batches that a repeating pattern picks, in some order.
func (a *adversary) drawPart(chain []*format.Batch) (part []*format.Batch) {
	period, pattern := 1+a.IntN(6), pick(a.dice, 0, a.Uint())
	for i, b := range chain {
		if pattern>>(i%period)&1 == 1 {
			part = append(part, b)
		}
	}
	if a.oneIn(3) {
		a.Shuffle(len(part), func(i, j int) { part[i], part[j] = part[j], part[i] })
	}
	return part
}

// drawCut adds pieces of the stock and of decided cuts to an honest cut, or to a new chain.
func (a *adversary) drawCut() (cut format.Cut) {
	if a.does(hoards, 2) {
		cut = a.restock()
	} else if !a.oneIn(8) {
		cut = a.life.lanes.Cut(0, 0, nil)
	}
	for range pick(a.dice, 0, 0, 1, 2, 4) {
		var more format.Cut
		if old := pick(a.dice, a.oracle.chain...); old.Manifest != nil && a.oneIn(4) {
			more = old.Cut
		} else if len(a.stock.chains) > 0 {
			chain := pick(a.dice, a.stock.chains...)
			end := pick(a.dice, len(chain), len(chain), 1+a.IntN(len(chain)))
			more = format.Cut{{Lane: chain[0].Lane, Tip: chain[end-1].Digest, Count: pick(a.dice, end, end, 1+a.IntN(end))}}
		}
		if longer := slices.Concat(cut, more); a.affords(longer) {
			cut = longer
		}
	}
	return cut
}

// author writes a megablock without the executor. It chooses the cut, how many segments each
// application settles, and which bundles run in what order. The megablock is valid, or else
// has one flaw, with roots that are what a validator which overlooked the flaw would compute.
func (a *adversary) author(round engine.Round) (*format.Manifest, error) {
	if round.Height != a.oracle.now().height+1 {
		return nil, errNoProposal
	}
	m := &format.Manifest{Height: round.Height, Time: round.Time, Cut: a.drawCut()}
	batches, err := a.oracle.walk(m.Cut)
	if err != nil {
		return nil, err
	}
	s := a.oracle.now().begin(m.Time, batches)
	for part := range s.queues {
		runnable := s.runnable(part)
		sub := format.SubBlock{Segments: pick(a.dice, runnable, runnable, 0, a.IntN(runnable+1))}
		sub.Results = s.runSegments(part, sub.Segments)
		sub.Root = s.vaults[part].root()
		m.Apps = append(m.Apps, sub)
	}
	vaults := slices.Clone(s.vaults)
	transcript := a.drawTranscript(s, m.Time)
	if len(transcript) > 0 && a.does(forgesTranscripts, 2) {
		rejected := slices.IndexFunc(transcript, func(e format.Entry) bool { return e.Outcome.Status == format.Rejected })
		a.alterEntry(&transcript[pick(a.dice, max(rejected, 0), a.IntN(len(transcript)))])
	}
	if m.Transcript = transcript.Digest(); len(transcript) > 0 {
		a.life.lanes.Publish(transcript.Encode())
	}
	settlement, err := a.shadow.settle(a.oracle, m, batches, transcript)
	if err != nil {
		return m, nil //nolint:nilerr // The validators must find that too.
	}
	m.Node = settlement.Node
	for part, work := range settlement.Work {
		for _, item := range work.Legs.Items {
			vaults[part], _ = vaults[part].runItem(s.visit(part, m.Time), item, 0)
		}
		m.Apps[part].Legs, m.Apps[part].Root = work.Legs.Legs, vaults[part].root()
	}
	return m, nil
}

// noticeTopic is the executor's, by which a proposer has others work ahead of its proposal.
var noticeTopic = mesh.Topic{ID: 0x30, Class: mesh.Batches, MaxBytes: 4 + format.MaxManifestBytes}

// announce sends some validators a notice of a megablock, or of another cut than the one that it will propose.
func (a *adversary) announce(round int, m format.Manifest) {
	if a.oneIn(3) {
		m.Cut, m.Apps, m.Transcript = a.drawCut(), nil, format.Hash{}
		m.Root = m.CombinedRoot()
		a.charge(m.Cut)
	}
	for _, to := range some(a.dice, a.validators()...) {
		a.life.endpoint.transmit(to, noticeTopic, append(binary.BigEndian.AppendUint32(nil, uint32(round)), m.Encode()...))
	}
}

// drawTranscript runs some of the waiting bundles in any order, and perhaps some too soon.
func (a *adversary) drawTranscript(s *serial, time int64) (transcript format.Transcript) {
	waiting := slices.SortedFunc(maps.Keys(s.waiting), format.Position.Compare)
	jumps := a.does(forgesTranscripts, 3)
	for _, i := range a.Perm(len(waiting))[:pick(a.dice, len(waiting), len(waiting), a.IntN(len(waiting)+1))] {
		if s.behind(s.waiting[waiting[i]]) && !jumps {
			continue
		}
		// Only the product knows the words for a rejection of the node's own.
		if run := s.tryBundle(time, waiting[i]); run.Outcome.Status == format.Applied || int(run.Outcome.Leg) == len(run.Purses) {
			s.commitBundle(run)
			transcript = append(transcript, run.Entry)
		}
	}
	return transcript
}

// alterEntry changes one field to a value next to the true one, or ends the bundle otherwise.
func (a *adversary) alterEntry(e *format.Entry) {
	switch last := len(e.Purses) - 1; a.IntN(7) {
	case 6:
		a.alterOutput(e)
	case 0:
		e.Bundle.Index = nudge(a.dice, e.Bundle.Index)
	case 1:
		e.Purses = e.Purses[:max(last, 0)]
	case 2:
		e.Purses = append(e.Purses, format.Purse{})
	case 3:
		e.Purses = e.Purses[:a.IntN(last+2)]
		e.Outcome = pick(a.dice, format.Outcome{}, format.Reject(a.IntN(last+2), "mood", ""), format.Reject(0, "mood", ""))
	default:
		if e.Outcome.Status == format.Rejected {
			e.Outcome.Leg = nudge(a.dice, e.Outcome.Leg)
		} else {
			purse := &e.Purses[a.IntN(last+1)]
			*purse = purse.WithAmount(asset, nudge(a.dice, purse.Amount(asset)))
		}
	}
	e.Outputs = outputsFor(e).OrNil() // or the transcript would not even parse
}

// alterManifest changes one count to a value next to the true one.
func (a *adversary) alterManifest(m *format.Manifest) {
	sub := &m.Apps[a.IntN(len(m.Apps))]
	switch choice := a.IntN(4); {
	case choice == 0 && len(m.Cut) > 0:
		m.Cut = slices.Clone(m.Cut)
		run := &m.Cut[a.IntN(len(m.Cut))]
		run.Count = max(nudge(a.dice, run.Count), 1)
	case choice == 1:
		m.Transcript = format.Hash{}
		if old := pick(a.dice, a.oracle.chain...); old.Manifest != nil {
			m.Transcript = old.Transcript
		}
	case choice == 2:
		sub.Legs = nudge(a.dice, sub.Legs)
	default:
		sub.Segments = nudge(a.dice, sub.Segments)
	}
}

// nudge returns a neighbour of a number that is not negative.
func nudge[N int | uint8 | uint64](d dice, n N) N {
	if n > 0 && d.oneIn(2) {
		return n - 1
	}
	return n + 1
}

// A shadow is the node's own state, which an author needs for that state's root. Unlike the
// oracle it is the product's code, so an author overlooks whatever the validators would.
type shadow struct {
	mu    sync.Mutex // Ordering waits for goroutines of its own, and another author may run meanwhile.
	state *order.State
}

// settle returns what a megablock of the open height does.
func (s *shadow) settle(o *oracle, m *format.Manifest, batches []*format.Batch, transcript format.Transcript) (*order.Settlement, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := func(m *format.Manifest, batches []*format.Batch, transcript format.Transcript) (*order.Settlement, error) {
		var segments []int
		for _, sub := range m.Apps {
			segments = append(segments, sub.Segments)
		}
		return s.state.Order(m.Time, batches).Settle(segments, transcript)
	}
	if s.state == nil {
		s.state = order.New(o.genesis)
	}
	for _, p := range o.chain[s.state.Height()+1:] {
		s.state.Advance(must.Get(next(p.Manifest, p.batches, p.transcript)))
		s.state.NoteRoots(p.Manifest)
	}
	return next(m, batches, transcript)
}
