package simulation

import (
	"slices"
	"time"

	"tidewater.example/megablock/internal/codec"
	"tidewater.example/megablock/internal/engine/wire"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/signer"
)

// An envelope is what the scheduler knows of a consensus message.
type envelope struct {
	from, to *node
	turn     wire.Turn
	kind     int // a [signer.Step], or repair
}

const (
	repair = int(signer.Precommit) + 1 + iota // an ask or its answer
	kinds
)

// The scheduler is the adversaries' hold on the network. It decides whether each
// consensus message is delivered, lost, or held for a later burst, and it strikes
// validators just after they sign. It knows no attack. Its rules are drawn anew for
// each phase of a storm, and it has none in a calm.
type scheduler struct {
	*world
	rules    []*rule
	reflexes []reflex
	detained map[*node]bool // all that is sent to them is held
	shunned  map[*node]bool // they reach only each other, and the adversaries
	held     []heldMessage
}

type heldMessage struct {
	to      *node
	deliver func()
}

// A rule sorts messages into classes by some of their aspects, and stops whole
// classes. By receiver and turn it isolates a validator for a round; by sender and
// receiver it cuts links; by all aspects it stops single messages.
type rule struct {
	bySender, byReceiver, byTurn, byKind bool

	kinds   uint    // a bit for each that it applies to
	share   float64 // of the classes, that it stops
	loses   bool    // rather than holds
	stopped map[envelope]bool
}

// A reflex strikes a validator that has just signed a certain kind of statement.
type reflex struct {
	step    signer.Step
	nilToo  bool
	chances int
	strike  func(*node)
}

func newScheduler(w *world) *scheduler { return &scheduler{world: w, detained: map[*node]bool{}} }

// redraw replaces the rules and reflexes. What is held stays so.
func (s *scheduler) redraw(faults []func(*node)) {
	s.rules, s.reflexes = nil, nil
	for range s.IntN(3) {
		s.rules = append(s.rules, &rule{
			bySender: s.oneIn(2), byReceiver: !s.oneIn(4), byTurn: s.oneIn(2), byKind: s.oneIn(2),
			kinds: pick(s.dice, 1<<kinds-1, 1<<s.IntN(kinds), s.UintN(1<<kinds)),
			share: pick(s.dice, 0.15, 0.3, 0.5), loses: s.oneIn(3), stopped: map[envelope]bool{},
		})
	}
	if s.oneIn(3) { // prevotes that are split leave the decision to the adversaries
		s.rules = append(s.rules, &rule{byReceiver: true, byTurn: true, kinds: 1 << signer.Propose, share: 0.4, stopped: map[envelope]bool{}})
	}
	if s.oneIn(2) { // repair would otherwise undo most of what the rules do
		s.rules = append(s.rules, &rule{kinds: 1 << repair, share: 1, loses: true, stopped: map[envelope]bool{}})
	}
	for range s.IntN(3) {
		s.reflexes = append(s.reflexes, reflex{
			step:   pick(s.dice, signer.Propose, signer.Prevote, signer.Precommit, signer.Precommit, signer.Precommit),
			nilToo: s.oneIn(4), chances: pick(s.dice, 1, 2, 6), strike: pick(s.dice, s.detain, pick(s.dice, faults...)),
		})
	}
}

// end gives up the network. What is held arrives now, or never.
func (s *scheduler) end() {
	s.rules, s.reflexes, s.shunned = nil, nil, nil
	for _, i := range s.Perm(len(s.nodes)) {
		if s.oneIn(5) {
			s.take(s.nodes[i])
		}
		s.release(s.nodes[i])
	}
}

func (s *scheduler) stops(r *rule, m envelope) bool {
	if r.kinds>>m.kind&1 == 0 {
		return false
	}
	var class envelope
	if r.bySender {
		class.from = m.from
	}
	if r.byReceiver {
		class.to = m.to
	}
	if r.byTurn {
		class.turn = m.turn
	}
	if r.byKind {
		class.kind = m.kind
	}
	if _, drawn := r.stopped[class]; !drawn {
		r.stopped[class] = s.Float64() < r.share
	}
	return r.stopped[class]
}

// admit is given each message as it arrives. It calls deliver at most once.
func (s *scheduler) admit(from, to *node, topic mesh.Topic, message []byte, deliver func(arrived bool)) {
	m, ours := s.envelope(from, to, topic, message)
	if !ours {
		deliver(true)
		return
	}
	// The adversaries choose for themselves what their messages do.
	subject := from.adversary == nil && to.adversary == nil
	i := slices.IndexFunc(s.rules, func(r *rule) bool { return subject && s.stops(r, m) })
	switch {
	case i >= 0 && s.rules[i].loses, subject && s.shunned[from] != s.shunned[to]:
		deliver(false)
	case i >= 0 || s.detained[to]:
		s.hold(to, func() { deliver(true) })
	default:
		deliver(true)
	}
}

func (s *scheduler) envelope(from, to *node, topic mesh.Topic, message []byte) (m envelope, ours bool) {
	switch topic {
	case wire.VoteTopic, wire.ProposalTopic:
		statement := signer.ReadStatement(codec.NewReader(message))
		return envelope{from, to, turnOf(statement), int(statement.Step)}, true
	case wire.PassTopic:
		return envelope{from, to, s.auditor.frontier, int(signer.Propose)}, true
	}
	return envelope{from, to, s.auditor.frontier, repair}, topic == wire.AskTopic
}

func (s *scheduler) hold(to *node, deliver func()) { s.held = append(s.held, heldMessage{to, deliver}) }

// take removes and returns what is held for a node.
func (s *scheduler) take(n *node) (taken []heldMessage) {
	s.held = slices.DeleteFunc(s.held, func(m heldMessage) bool {
		if m.to == n {
			taken = append(taken, m)
		}
		return m.to == n
	})
	return taken
}

// release delivers all that is held for a node, in one burst.
func (s *scheduler) release(n *node) {
	delete(s.detained, n)
	burst := s.take(n)
	if len(burst) == 0 {
		return
	}
	s.tell("%v is given %d held messages", n, len(burst))
	switch s.IntN(4) {
	case 0:
		slices.Reverse(burst)
	case 1:
		s.Shuffle(len(burst), func(i, j int) { burst[i], burst[j] = burst[j], burst[i] })
	}
	for _, m := range burst {
		m.deliver()
	}
}

// detain holds all that is sent to a node, if the others can go on without it.
func (s *scheduler) detain(n *node) {
	if !s.calm && s.power(func(other *node) bool { return other != n && !s.detained[other] }) >= s.quorum() {
		s.strike("detention", n)
		s.detained[n] = true
	}
}

// shun cuts off as many validators as the rest can do without, if the adversaries
// help. Those who were shunned until now are not among them.
func (s *scheduler) shun() {
	before := s.shunned
	s.shunned = map[*node]bool{}
	for _, i := range s.Perm(len(s.validators())) {
		n := s.nodes[i]
		if n.adversary == nil && !before[n] && s.power(func(other *node) bool { return other != n && !s.shunned[other] }) >= s.quorum() {
			s.strike("shunning", n)
			s.shunned[n] = true
		}
	}
}

// react is told of each honest signature.
func (s *scheduler) react(n *node, signed signer.Statement) {
	for i, r := range s.reflexes {
		if r.step != signed.Step || signed.Block.IsNil() && !r.nilToo || !s.oneIn(r.chances) {
			continue
		}
		// Mostly once, or all who sign alike would be struck alike.
		if !s.oneIn(4) {
			s.reflexes = slices.Delete(s.reflexes, i, i+1)
		}
		time.AfterFunc(s.upTo(pick(s.dice, time.Microsecond, 50*ms)), func() {
			if !s.calm {
				r.strike(n)
			}
		})
		return
	}
}
