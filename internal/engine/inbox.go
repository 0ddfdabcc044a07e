package engine

import (
	"maps"
	"strconv"
	"sync"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/engine/wire"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/signer"
	"tidewater.example/megablock/internal/wait"
)

const (
	// roundReach is how many rounds to either side of the current one a pushed
	// message may lie. A node that is further out catches up by asking.
	roundReach = 8
	// pushesPerRound is each validator's allowance: a proposal and two votes, twice.
	pushesPerRound = 6
	// maxQueued bounds the deliveries that may wait before answers are dropped.
	// Pushed messages are bounded by their senders' allowances instead.
	maxQueued = 4096
	// A validator that has voted at none of the last idleHeights heights is absent.
	idleHeights = 2
)

// A delivery is a vote or a proposal on its way into the state machine.
type delivery struct {
	from     p2p.ID
	vote     *types.Vote
	proposal *proposal
}

// A proposal has its proposer's signature, and the block that the signature names.
type proposal struct {
	*wire.Proposal
	parts *types.PartSet
}

// A view is where the state machine stands. Its votes are safe for concurrent
// use, and are nil until the first session begins.
type view struct {
	wire.Turn
	votes *cstypes.HeightVoteSet
}

// set returns the votes for a step of a round. The methods of a nil set are safe to read with.
func (v view) set(round int, step signer.Step) *types.VoteSet {
	switch {
	case v.votes == nil:
		return nil
	case step == signer.Prevote:
		return v.votes.Prevotes(int32(round))
	}
	return v.votes.Precommits(int32(round))
}

// A shelf holds what has arrived for one height.
type shelf struct {
	pushes     map[int]int // by validator
	early      []delivery  // votes, until the height begins
	proposals  map[int]*proposal
	passed     map[int]bool
	proposedAt time.Time
}

// The inbox stands between the mesh and the state machine. The state machine drops
// whatever comes early and blocks its callers while it waits for the Chain, so the
// inbox keeps early messages until their turn, and never blocks.
type inbox struct {
	roster   *roster
	network  mesh.Network
	evidence *evidence
	queued   wait.Bell // for whoever feeds the state machine
	news     wait.Bell // for the pacer

	mu      sync.Mutex
	now     view
	shelves map[format.Height]*shelf // the current height and its two neighbours
	queue   []delivery
	latest  []signer.Statement // by validator: the furthest that it pushed, unchecked
	claimed []format.Height    // by validator: the height of its last push, which may have fallen
	active  []format.Height    // by validator: the last height at which it took part
	quiet   time.Time          // from when the lack of progress is suspicious
}

func newInbox(roster *roster, network mesh.Network, evidence *evidence, height format.Height) *inbox {
	return &inbox{
		roster: roster, network: network, evidence: evidence,
		queued: wait.NewBell(), news: wait.NewBell(),
		now:     view{Turn: wire.Turn{Height: height}},
		shelves: map[format.Height]*shelf{},
		latest:  make([]signer.Statement, roster.size()),
		claimed: make([]format.Height, roster.size()),
		active:  make([]format.Height, roster.size()),
	}
}

// listen registers the topics on which validators push their own messages.
func (in *inbox) listen() {
	in.network.Handle(wire.VoteTopic, func(from mesh.Peer, message []byte) {
		if vote, err := wire.ParseVote(message); err == nil && in.admit(int(from), vote) {
			in.addVote(int(from), vote)
		}
	})
	in.network.Handle(wire.ProposalTopic, func(from mesh.Peer, message []byte) {
		if p, err := wire.ParseProposal(message); err == nil && in.admit(int(from), p.Statement) {
			in.addProposal(p)
		}
	})
	in.network.Handle(wire.PassTopic, func(from mesh.Peer, message []byte) {
		if turn, err := wire.ParseTurn(message); err == nil && in.roster.proposer(turn) == int(from) {
			in.addPass(turn)
		}
	})
}

func turnOf(s signer.Statement) wire.Turn { return wire.Turn{Height: s.Height, Round: s.Round} }

// peerID is never empty, which the state machine would take for one of its own messages.
func peerID(validator int) p2p.ID { return p2p.ID(strconv.Itoa(validator)) }

// admit notes that a validator has spoken, and charges its allowance.
func (in *inbox) admit(from int, s signer.Statement) bool {
	if from >= in.roster.size() {
		return false
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if s.After(in.latest[from].Position) {
		in.latest[from] = s
	}
	in.claimed[from], in.active[from] = s.Height, max(in.active[from], s.Height)
	shelf := in.shelfFor(turnOf(s))
	if shelf == nil || shelf.pushes[from] >= pushesPerRound*(in.roundAt(s.Height)+roundReach) {
		return false
	}
	shelf.pushes[from]++
	return true
}

func (in *inbox) roundAt(height format.Height) int {
	if height == in.now.Height {
		return in.now.Round
	}
	return 0
}

// shelfFor returns nil for a turn that is out of reach.
func (in *inbox) shelfFor(turn wire.Turn) *shelf {
	if turn.Height+1 < in.now.Height || turn.Height > in.now.Height+1 || turn.Round > in.roundAt(turn.Height)+roundReach {
		return nil
	}
	if in.shelves[turn.Height] == nil {
		in.shelves[turn.Height] = &shelf{pushes: map[int]int{}, proposals: map[int]*proposal{}, passed: map[int]bool{}}
	}
	return in.shelves[turn.Height]
}

func (in *inbox) enqueue(deliveries ...delivery) {
	in.queue = append(in.queue, deliveries...)
	in.queued.Ring()
}

// take empties the queue.
func (in *inbox) take() []delivery {
	in.mu.Lock()
	defer in.mu.Unlock()
	queue := in.queue
	in.queue = nil
	return queue
}

// addVote takes a vote from its author. It checks the signature on the caller's
// goroutine, so that the state machine will not have to: see [key].
func (in *inbox) addVote(validator int, s signer.Statement) {
	if s.Step == signer.Prevote && s.Height < in.view().Height || !in.roster.signed(validator, s) {
		return
	}
	d := delivery{from: peerID(validator), vote: in.roster.cometVote(validator, s)}
	in.mu.Lock()
	defer in.mu.Unlock()
	// A late precommit still has a use: the next block records it, and its time.
	if s.Height == in.now.Height || s.Height+1 == in.now.Height && s.Step == signer.Precommit {
		in.enqueue(d)
	} else if shelf := in.shelfFor(turnOf(s)); shelf != nil && s.Height > in.now.Height {
		shelf.early = append(shelf.early, d)
	}
}

// addTally takes verified votes that a peer has passed on.
func (in *inbox) addTally(peer int, tally wire.Tally) {
	in.mu.Lock()
	defer in.mu.Unlock()
	first := tally.Votes[0]
	if in.now.votes == nil || first.Height != in.now.Height || len(in.queue) > maxQueued {
		return
	}
	if set := in.now.set(first.Round, first.Step); set != nil && tally.Quorum {
		// It fails only if this peer has made another claim before, which then stands.
		_ = set.SetPeerMaj23(types.P2PID(peerID(peer)), wire.ToBlockID(tally.Block))
	}
	// The state machine lets each source show it two rounds that it has not reached.
	// A new name for every round that it does reach renews that allowance.
	from := peerID(peer) + "/" + p2p.ID(strconv.Itoa(in.now.Round))
	for _, vote := range tally.Votes {
		in.enqueue(delivery{from: from, vote: in.roster.cometVote(vote.Validator, vote.Statement)})
	}
}

// addProposal takes a proposal from anyone.
func (in *inbox) addProposal(message *wire.Proposal) {
	turn := turnOf(message.Statement)
	proposer := in.roster.proposer(turn)
	if !in.roster.signed(proposer, message.Statement) {
		return
	}
	p := &proposal{message, types.NewPartSetFromData(message.Content, types.BlockPartSizeBytes)}
	if !p.parts.HasHeader(wire.ToBlockID(p.Block).PartSetHeader) || in.roster.checkBlock(message) != nil {
		return
	}
	if first := in.shelve(turn, p); first != nil && first.Block != p.Block {
		in.evidence.report(proposer, first.Statement, p.Statement)
	}
}

// shelve returns the proposal that the turn had before. A second is delivered too,
// because it may be the one that the others vote for, and is kept if they have.
func (in *inbox) shelve(turn wire.Turn, p *proposal) (first *proposal) {
	in.mu.Lock()
	defer in.mu.Unlock()
	shelf := in.shelfFor(turn)
	if shelf == nil || turn.Height < in.now.Height {
		return nil
	}
	first = shelf.proposals[turn.Round]
	polka, _ := in.now.set(turn.Round, signer.Prevote).TwoThirdsMajority()
	if first == nil {
		shelf.proposedAt, in.quiet = time.Now(), time.Now()
	}
	if first == nil || wire.FromBlockID(polka) == p.Block {
		shelf.proposals[turn.Round] = p
		in.news.Ring()
	}
	if turn.Height == in.now.Height && turn.Round <= in.now.Round && (first == nil || len(in.queue) <= maxQueued) {
		in.enqueue(delivery{from: peerID(in.roster.proposer(turn)), proposal: p})
	}
	return first
}

// addPass notes that a turn's proposer will not propose.
func (in *inbox) addPass(turn wire.Turn) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if shelf := in.shelfFor(turn); shelf != nil {
		shelf.passed[turn.Round] = true
		in.news.Ring()
	}
}

// advance follows the state machine to a turn, and delivers what was waiting for it.
func (in *inbox) advance(now view) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if now == in.now {
		return
	}
	in.now = now
	maps.DeleteFunc(in.shelves, func(height format.Height, _ *shelf) bool { return height+1 < now.Height })
	shelf := in.shelfFor(now.Turn)
	maps.DeleteFunc(shelf.proposals, func(round int, _ *proposal) bool { return round+roundReach < now.Round })
	if p := shelf.proposals[now.Round]; p != nil {
		in.enqueue(delivery{from: peerID(in.roster.proposer(now.Turn)), proposal: p})
	}
	in.enqueue(shelf.early...)
	shelf.early = nil
}

func (in *inbox) view() view {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.now
}

// proposal returns a turn's proposal if it has come, and whether its proposer has passed.
func (in *inbox) proposal(turn wire.Turn) (p *proposal, passed bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if shelf := in.shelves[turn.Height]; shelf != nil {
		return shelf.proposals[turn.Round], shelf.passed[turn.Round]
	}
	return nil, false
}

// proposedAt returns when a height's last proposal arrived, or the zero time.
func (in *inbox) proposedAt(height format.Height) time.Time {
	in.mu.Lock()
	defer in.mu.Unlock()
	if shelf := in.shelves[height]; shelf != nil {
		return shelf.proposedAt
	}
	return time.Time{}
}

// lastFrom returns the latest statement that a validator has pushed.
func (in *inbox) lastFrom(validator int) signer.Statement {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.latest[validator]
}

// claimsAbove reports whether a validator's last push was for a height above the given one.
func (in *inbox) claimsAbove(validator int, height format.Height) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.claimed[validator] > height
}

// presume counts validators as having taken part at a height whose votes this node missed.
func (in *inbox) presume(height format.Height, validators []int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, validator := range validators {
		in.active[validator] = max(in.active[validator], height)
	}
}

// present guesses whether a validator is worth waiting for. One that is paused,
// catching up or dissenting shows it by not voting, so it needs no message to say so.
func (in *inbox) present(validator int) bool {
	if mesh.Peer(validator) == in.network.Self() {
		return true
	}
	in.mu.Lock()
	active := in.active[validator]+idleHeights >= in.now.Height
	in.mu.Unlock()
	return active && in.network.Up(mesh.Peer(validator))
}

// lags reports whether another validator has pushed neither a precommit for the height
// before this one, nor anything later. It is then unlikely to propose soon.
func (in *inbox) lags(validator int, height format.Height) bool {
	finished := signer.Position{Height: height - 1, Step: signer.Precommit}
	return mesh.Peer(validator) != in.network.Self() && finished.After(in.lastFrom(validator).Position)
}

// expect says that nothing need happen until a moment.
func (in *inbox) expect(moment time.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.quiet = moment
}

// overdue returns how long ago something was expected.
func (in *inbox) overdue(now time.Time) time.Duration {
	in.mu.Lock()
	defer in.mu.Unlock()
	return now.Sub(in.quiet)
}
