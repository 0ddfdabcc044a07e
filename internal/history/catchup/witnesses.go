package catchup

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history/catchup/pull"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
)

// peers has what the other nodes have said and shown, and whether that is to be believed. Package pull chooses among them.
type peers struct {
	genesis      *genesis.Genesis
	book         *genesis.Book
	verifier     *certificate.Verifier
	network      mesh.Network
	engine       Engine      // may be nil
	order        []mesh.Peer // the other validators, in the order in which this node prefers them
	followerKeys func() []string
	relayed      bool        // see [Config.Relayed]
	busy         func() bool // see [Config.Busy]
	record       *blame.Record
	metrics      *metrics
	strain       strain
	long         fair.Turns[mesh.Peer]
	large        fair.Turns[kind] // of [largeCuts]
	logged       fair.Turns[kind] // see [logTurn]
	// linger awaits calls that outlast their search.
	linger func(await func(context.Context))

	mu       sync.Mutex
	pullers  map[format.Part]*puller
	oldest   map[mesh.Peer]format.Height // by its own word
	signed   map[mesh.Peer]format.Height // the newest that it is known to have precommitted
	noted    format.Height               // the newest whose signers are known
	supplied map[mesh.Peer]time.Time     // when a reply of its last passed the checks
	surveyed map[mesh.Peer]time.Time     // when each last answered a survey
	open     map[*time.Time]mesh.Peer    // each call, by when it was sent
}

func newPeers(config Config, metrics *metrics) *peers {
	validators := config.book().Slots()
	order := scatter(config.Network.Self(), validators)
	if config.Followers == nil {
		config.Followers = func() []string { return nil }
	}
	return &peers{
		genesis: config.Genesis, book: config.book(), verifier: certificate.Following(config.book()),
		network: config.Network, engine: config.Engine, record: config.Blame, metrics: metrics,
		linger: func(call func(context.Context)) { go call(context.Background()) },
		order:  order, followerKeys: config.Followers, pullers: map[format.Part]*puller{},
		oldest: map[mesh.Peer]format.Height{}, signed: map[mesh.Peer]format.Height{}, supplied: map[mesh.Peer]time.Time{}, surveyed: map[mesh.Peer]time.Time{},
		open: map[*time.Time]mesh.Peer{}, relayed: config.Relayed, busy: config.Busy,
	}
}

// scatter returns the validators but self: the next one, and then the rest in an order of
// this node's own. In the order of the genesis, a block of them that was away together would
// all turn to the few that follow it.
func scatter(self mesh.Peer, validators int) (order []mesh.Peer) {
	for step := range validators {
		if peer := mesh.Peer((int(self) + 1 + step) % validators); peer != self {
			order = append(order, peer)
		}
	}
	rest := order[min(1, len(order)):]
	rand.New(rand.NewPCG(uint64(self), 0)).Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	return order
}

// noteSigners notes who precommitted the newest decided height. A validator votes only at
// the tip, so those have the history below it, whoever else is catching up.
func (p *peers) noteSigners() {
	if p.engine == nil {
		return
	}
	c, err := p.engine.Certificate(p.engine.Newest())
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil || c.Height <= p.noted {
		return
	}
	_, signers, _ := p.verifier.Roll(c) // The engine has verified it.
	p.noted = c.Height
	for _, signer := range signers {
		p.signed[mesh.Peer(signer)] = c.Height
	}
}

// candidates returns the peers in reach: the validators, and then the followers.
func (p *peers) candidates() []pull.Candidate {
	p.noteSigners()
	all := append(slices.Clip(p.order), p.followers()...)
	reach := make([]pull.Candidate, 0, len(all))
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, peer := range all {
		if !p.network.Up(peer) {
			continue
		}
		c := pull.Candidate{Peer: peer, Oldest: p.oldest[peer], Newest: p.signed[peer], Answers: time.Since(p.surveyed[peer]) < surveyEvery}
		if i < len(p.order) {
			if c.Distrusted = p.record.Cost(int(peer)).Has(blame.AskedLast); c.Newest == p.noted {
				c.Newest = math.MaxUint64
			}
		}
		reach = append(reach, c)
	}
	return reach
}

// blame charges a validator, if err says that it lied or stalled.
func (p *peers) blame(peer mesh.Peer, err error) {
	switch {
	case int(peer) >= p.book.Slots(): // A follower is here by the operator's choice, and has no record.
	case errors.Is(err, certificate.ErrUnknownRoster): // The links are fetched meanwhile.
	case errors.Is(err, errStalled), errors.Is(err, context.DeadlineExceeded):
		p.record.Charge(int(peer), blame.Silence, "error", err)
	case errors.Is(err, errLied):
		p.record.Charge(int(peer), blame.Forgery, "error", err)
	}
}

// credible reports whether the word of some peers is to be believed. It is if they hold
// over a third of the power, since one of them is then honest. It also is if there is
// nobody else to ask, as for a follower that only a few validators admit.
func (p *peers) credible(some map[mesh.Peer]bool) bool {
	power, rest := p.weigh(some)
	return power >= p.book.Now().Credible() || power > 0 && rest == 0
}

// weigh returns the power of some peers, and that of the other validators. A follower counts only those that it is connected to.
func (p *peers) weigh(some map[mesh.Peer]bool) (power, rest int64) {
	roster, self := p.book.Now(), p.network.Self()
	return roster.Sum(func(slot int) bool { return some[mesh.Peer(slot)] }), roster.Sum(func(slot int) bool {
		peer := mesh.Peer(slot)
		return !some[peer] && peer != self && (int(self) < len(roster) || p.network.Up(peer))
	})
}

// weight returns a peer's claim on this node's serving rate. It goes by power, since the faulty may be most of the heads. The followers
// together count as this node does, which has admitted them. Small claims are raised until each gets half an equal share, whoever else asks.
func (p *peers) weight(peer mesh.Peer) int {
	const whole = 1 << 20
	roster, self, followers := p.book.Now(), p.network.Self(), max(len(p.followers()), 1)
	unit := whole / float64(roster.Total())
	claim := func(peer mesh.Peer) int {
		sharers := 1
		if int(peer) >= len(roster) {
			peer, sharers = self, followers
		}
		if int(peer) >= len(roster) {
			return 0
		}
		return int(unit*float64(roster.Power(int(peer)))) / sharers
	}
	askers, least := slices.DeleteFunc(p.others(), func(other mesh.Peer) bool { return other == self }), whole
	for range 12 { // Each round takes it at least half way down to the lowest that will do.
		sum := 0
		for _, asker := range askers {
			sum += max(claim(asker), least)
		}
		least = sum/(2*max(len(askers), 1)) + 1
	}
	return max(claim(peer), least)
}

// whoHasPruned returns the peers that have said that their history starts above a height.
func (p *peers) whoHasPruned(height format.Height) map[mesh.Peer]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	who := map[mesh.Peer]bool{}
	for peer, oldest := range p.oldest {
		if oldest > height {
			who[peer] = true
		}
	}
	return who
}

// inReach returns the others that are connected, and whether their word would be credible.
func (p *peers) inReach() (reach []mesh.Peer, credible bool) {
	reach = slices.DeleteFunc(p.others(), func(peer mesh.Peer) bool { return !p.network.Up(peer) })
	return reach, p.credibleList(reach)
}

func (p *peers) credibleList(list []mesh.Peer) bool {
	some := map[mesh.Peer]bool{}
	for _, peer := range list {
		some[peer] = true
	}
	return p.credible(some)
}

// unreachable returns the names of the validators that cannot be asked at present.
func (p *peers) unreachable() (names []string) {
	for i, v := range p.book.Now() {
		if !v.IsVacant() && !p.network.Up(mesh.Peer(i)) {
			names = append(names, v.Name)
		}
	}
	return names
}

// others returns the validators and the followers, but for this node.
func (p *peers) others() []mesh.Peer {
	roster := p.book.Now()
	validators := slices.DeleteFunc(slices.Sorted(slices.Values(p.order)), func(peer mesh.Peer) bool { return roster[peer].IsVacant() })
	return append(validators, p.followers()...)
}

// followers returns those that are listed at present.
func (p *peers) followers() (listed []mesh.Peer) {
	for i, key := range p.followerKeys() {
		if key != "" {
			listed = append(listed, mesh.Peer(p.book.Slots()+i))
		}
	}
	return listed
}

// names lists some peers for the operator.
func (p *peers) names(some []mesh.Peer) string {
	var names []string
	for _, peer := range some {
		if validators := p.book.Now(); int(peer) < len(validators) {
			names = append(names, validators[peer].Name)
		} else {
			names = append(names, "follower "+p.followerKeys()[int(peer)-len(validators)])
		}
	}
	return strings.Join(names, ", ")
}
