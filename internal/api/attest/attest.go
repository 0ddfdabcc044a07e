// Package attest gets validators' signatures in place of a proof. A proof's hashes let its reader test guesses at
// the records beside its own, so a member with a scope must not have it. The member's node shows the proof to
// validators with over a third of the power instead, of which one is honest, and gives the member their signatures.
// See journal/decisions/scopes.md.
package attest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/mesh"
)

// The request of either topic is a [Question], and the reply signatures, each after its key. A validator signs for another.
// A follower cannot reach enough of them, and has one gather for it.
var (
	topicSign = mesh.Topic{ID: 0x52, Class: mesh.Sync, MaxBytes: maxQuestionBytes}
	// TopicGather is what a follower that feeds others passes on.
	TopicGather = mesh.Topic{ID: 0x53, Class: mesh.Sync, MaxBytes: maxQuestionBytes, Followers: true}
)

const (
	// maxQuestionBytes is room for [MaxFacts] proofs of absence, each of two paths of 80 steps, which nobody can grind.
	maxQuestionBytes = 256 << 10

	// Timeout bounds a gathering. A client gives an attempt three seconds.
	Timeout = 2 * time.Second
	// Those who have been asked are waited for twice as long as the slowest of them last took, and leastPatience.
	leastPatience = 50 * time.Millisecond
	// forgetEvery gives a peer that was slow once another turn.
	forgetEvery = time.Minute

	// What it costs to make or check a signature with its messages, and each byte of a question.
	signatureCost, byteCost = 100 * time.Microsecond, 20 * time.Nanosecond
	// Peers together may take one part in coresShare of a validator's cores.
	coresShare = 16
)

// ErrTooFew means that over a third of the power has not signed in time.
var ErrTooFew = errors.New("too few validators have attested the answer")

// A Notary signs what its peers prove to it, and gathers such signatures for its own node. It is safe for concurrent use.
type Notary struct {
	genesis format.Hash
	book    *genesis.Book
	network mesh.Network
	key     func() ed25519.PrivateKey // nil on a follower
	rate    *fair.Rate[mesh.Peer]

	mu    sync.Mutex
	took  map[mesh.Peer]time.Duration // by the last call to each
	since time.Time                   // all were forgotten
}

// New returns a notary, before the network runs. The key is a validator's node key in force, or nil on a follower.
func New(book *genesis.Book, network mesh.Network, key func() ed25519.PrivateKey) *Notary {
	perSecond := int(time.Second) * max(runtime.GOMAXPROCS(0), 4) / coresShare
	n := &Notary{
		genesis: book.Genesis().Hash(), book: book, network: network, key: key,
		rate: fair.NewRate[mesh.Peer](perSecond, perSecond/4), took: map[mesh.Peer]time.Duration{},
	}
	if key == nil {
		return n
	}
	network.Serve(topicSign, func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
		q, err := n.admit(ctx, from, request, 1)
		if err != nil {
			return nil, err
		}
		return q.Sign(key()), nil
	})
	network.Serve(TopicGather, func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
		q, err := n.admit(ctx, from, request, n.signers())
		if err != nil {
			return nil, err
		}
		signatures, _, err := n.Gather(ctx, q)
		return signatures, err
	})
	return n
}

// signers returns about how many signatures it takes.
func (n *Notary) signers() int { return n.book.Now().Voters()/3 + 1 }

// Cost returns about how much processor time a gathering takes.
func (n *Notary) Cost(q Question) time.Duration { return cost(len(q.encode()), n.signers()) }

func cost(bytes, signers int) time.Duration {
	return time.Duration(signers) * (signatureCost + time.Duration(bytes)*byteCost)
}

// admit returns a peer's question, once that has paid for it, and only if it is proven.
func (n *Notary) admit(ctx context.Context, from mesh.Peer, request []byte, signers int) (Question, error) {
	if err := n.rate.Take(ctx, from, int(cost(len(request), signers))); err != nil {
		return Question{}, err
	}
	q, err := parseQuestion(n.genesis, request)
	if err != nil {
		return q, err
	}
	return q, q.check()
}

// Gather returns the signatures of over a third of the power, by the roster of the height that it also returns.
// The question must be true. It asks those that last answered soonest, and more whenever one fails or they are late.
func (n *Notary) Gather(ctx context.Context, q Question) (signatures []byte, _ format.Height, _ error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	q.Genesis = n.genesis
	height := n.book.Reached()
	g := gathering{roster: n.book.Era(height).Roster, signed: map[format.Address][]byte{}, counted: map[mesh.Peer]int64{}}
	topic := TopicGather
	if n.key != nil {
		topic, g.oneEach = topicSign, true
		g.add(map[format.Address][]byte{format.AddressOf(n.key()): q.Sign(n.key())})
	}
	type reply struct {
		from   mesh.Peer
		signed map[format.Address][]byte
	}
	request, replies, late := q.encode(), make(chan reply, len(g.roster)), time.NewTimer(Timeout)
	defer late.Stop()
	g.unasked, g.took = n.candidates(g.roster, g.oneEach)
	for open := 0; g.lacking() > 0; {
		if peers, patience := g.next(); len(peers) > 0 {
			open += len(peers)
			late.Reset(patience)
			for _, peer := range peers {
				go func() { replies <- reply{peer, n.ask(ctx, peer, topic, request, q, g.roster)} }()
			}
		}
		if open == 0 {
			return nil, 0, ErrTooFew
		}
		select {
		case r := <-replies:
			open--
			delete(g.counted, r.from)
			g.add(r.signed)
		case <-late.C:
			clear(g.counted)
		}
	}
	return bytes.Join(slices.Collect(maps.Values(g.signed)), nil), height, nil
}

// ask returns the valid signatures of a peer's reply, and notes how long that took.
func (n *Notary) ask(ctx context.Context, peer mesh.Peer, topic mesh.Topic, request []byte, q Question, roster genesis.Roster) map[format.Address][]byte {
	began := time.Now()
	reply, err := n.network.Call(ctx, peer, topic, request)
	took := time.Since(began)
	signed := roster.Attestors(q.Attestation, reply)
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case errors.Is(err, context.Canceled): // It would have taken at least so long.
		took = max(took, n.took[peer])
	case len(signed) == 0:
		took = Timeout
	}
	n.took[peer] = took
	return signed
}

// candidates returns the peers that can be asked, the quickest first, and what each last took.
func (n *Notary) candidates(roster genesis.Roster, voters bool) (peers []mesh.Peer, took map[mesh.Peer]time.Duration) {
	for slot := range roster {
		if peer := mesh.Peer(slot); peer != n.network.Self() && n.network.Up(peer) && (!voters || roster.Power(slot) > 0) {
			peers = append(peers, peer)
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Since(n.since) > forgetEvery {
		clear(n.took)
		n.since = time.Now()
	}
	slices.SortFunc(peers, func(a, b mesh.Peer) int { return cmp.Compare(n.took[a], n.took[b]) })
	return peers, maps.Clone(n.took)
}

// A gathering decides whom to ask.
type gathering struct {
	roster  genesis.Roster
	oneEach bool // a peer gives its own signature, and not all
	unasked []mesh.Peer
	took    map[mesh.Peer]time.Duration
	counted map[mesh.Peer]int64 // the power that is expected of those who are neither late nor done
	signed  map[format.Address][]byte
}

func (g *gathering) add(signed map[format.Address][]byte) { maps.Copy(g.signed, signed) }

func (g *gathering) lacking() int64 { return g.roster.Credible() - g.roster.PowerOf(g.signed) }

// next returns whom to ask now, so that enough power is expected, and how long to count on them.
func (g *gathering) next() (peers []mesh.Peer, patience time.Duration) {
	lacking := g.lacking()
	for _, power := range g.counted {
		lacking -= power
	}
	for ; lacking > 0 && len(g.unasked) > 0; g.unasked = g.unasked[1:] {
		peer := g.unasked[0]
		if g.counted[peer] = lacking; g.oneEach {
			g.counted[peer] = g.roster.Power(int(peer))
		}
		peers, lacking, patience = append(peers, peer), lacking-g.counted[peer], max(patience, g.took[peer])
	}
	return peers, min(leastPatience+2*patience, Timeout/4)
}
