package pull

import (
	"maps"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// AttemptTimeout bounds how long a piece's holders keep it from being overdue, and how
	// long a search goes from peer to peer after one has said that the piece is gone.
	AttemptTimeout = time.Minute
	// ReplyTimeout is when the caller should end a call. A reply that is given up on still fills
	// the link, so this must outlast all that can be on their way at once over a thin one.
	ReplyTimeout = 8 * time.Minute
	// LastChance is how long a peer that has not declined may take, when enough others have pruned
	// a piece. It is also how long a peer's failed reads are taken for a fault that will pass.
	LastChance = 10 * time.Second
	// On a quick link, so many further holders of a piece do not double its patience. With a third silent, 1 piece in 27 has three such in a row.
	quickCopies = 2
	// againEvery separates the turns of a peer that fails, while another's call keeps a search going.
	againEvery = time.Second
)

// A Piece is something that any one peer can serve.
type Piece struct {
	Height format.Height
	// Bytes is about its size. If that is zero, it is taken to be like the last of its Kind.
	Bytes, Kind int
	Excluded    []mesh.Peer // are never asked
	// Among, unless it is nil, are the only peers that are asked. The search ends once all in reach have answered.
	Among []mesh.Peer
	// Patient awaits the calls that are open when others have said that the piece is gone, and not only for [LastChance].
	Patient bool
	// Grace, unless it is zero, is after how long it may end as [Passed].
	Grace time.Duration
	// Bulk marks one of very many, which should fill the link and waste none of it. It is overdue only after twice the usual time
	// for its Kind, and a peer that is sending one in good time may be asked for the next.
	Bulk bool
	// Starved says that the node is short of CPU and a vote may wait for the piece. Slow replies are then not taken for a full link.
	Starved bool

	search
}

// An End is why a piece is given up.
type End uint8

// A piece that is served or dropped stays Sought.
const (
	Sought End = iota
	// Hopeless means that peers which cannot all be faulty no longer have it, and that all in reach have had a last chance.
	Hopeless
	// Passed means that all in reach have just declined it, one of them as gone. No reply is then on its way.
	Passed
)

// A search asks for one piece in rounds, each peer once in each.
type search struct {
	End End

	open     []*Call
	winner   *Call
	patience time.Duration // with its first holders
	usual    time.Duration // for a reply, if it is Bulk
	most     int           // the bytes that it may have, by the largest of late

	began    time.Time
	roundAt  time.Time // when the present round began, or will
	lastCall time.Time // when it turned to everybody at once, if it has

	asked  map[mesh.Peer]bool      // who has answered in this round
	lacks  map[mesh.Peer]bool      // who has ever answered, and whether its last word was that it lacks the piece
	gone   map[mesh.Peer]bool      // who counts as saying so: see [search.hear]
	unread map[mesh.Peer]time.Time // since when each of its answers has been a failed read
}

func newSearch(now time.Time) search {
	return search{began: now, patience: patience, asked: map[mesh.Peer]bool{}, lacks: map[mesh.Peer]bool{}, gone: map[mesh.Peer]bool{}, unread: map[mesh.Peer]time.Time{}}
}

// Heard reports whether a peer was ever asked, and whether it has declined.
func (s *search) Heard(peer mesh.Peer) (asked, declined bool) {
	declined, asked = s.lacks[peer]
	return asked || s.isAt(peer), declined
}

func (s *search) isAt(peer mesh.Peer) bool {
	return slices.ContainsFunc(s.open, func(c *Call) bool { return c.Peer == peer })
}

func (p *Piece) mayAsk(peer mesh.Peer) bool {
	return !p.asked[peer] && !p.isAt(peer) && !slices.Contains(p.Excluded, peer) && (p.Among == nil || slices.Contains(p.Among, peer))
}

// isNewTo reports whether a peer may be asked, and has never answered.
func (p *Piece) isNewTo(peer mesh.Peer) bool {
	_, answered := p.lacks[peer]
	return !answered && p.mayAsk(peer)
}

// overdue reports whether all its holders, if it has any, are so for a peer that is a round trip away.
func (s *search) overdue(now time.Time, trip time.Duration) bool {
	if len(s.open) == 0 {
		return true
	}
	last := len(s.open) - 1
	doublings := min(last, 8)
	if s.patience < patience { // The link is quick, so its holders are probably silent.
		doublings = max(doublings-quickCopies, 0)
	}
	return now.Sub(s.open[last].sent) >= min(max(s.patience+trip, 2*s.usual)<<doublings, AttemptTimeout)
}

// hear notes that a peer has not served the piece. One that goes on failing to read its batch log counts
// as saying "gone", since there may be nobody else to say so. It does not count as lacking the piece.
func (s *search) hear(now time.Time, peer mesh.Peer, outcome Outcome) {
	if outcome != Unreadable {
		delete(s.unread, peer)
	} else if s.unread[peer].IsZero() {
		s.unread[peer] = now
	}
	s.asked[peer], s.lacks[peer] = true, outcome == Gone || outcome == NotYet
	if delete(s.gone, peer); outcome == Gone || outcome == Unreadable && now.Sub(s.unread[peer]) >= LastChance {
		s.gone[peer] = true
	}
}

// judge ends a round or the search, if that is due. Before it gives up it has everybody asked at once,
// and gives them all the same last chance. If each had its own, two peers could take turns at it for ever.
func (p *Piece) judge(now time.Time, reach []*peer, credible func(map[mesh.Peer]bool) bool) {
	if p.Among != nil {
		p.judgeAmong(now, reach, credible)
		return
	} else if len(p.lacks) == 0 {
		return
	}
	if p.lastCall.IsZero() && len(p.gone) > 0 && (now.Sub(p.began) > AttemptTimeout || credible(p.gone)) {
		p.lastCall, p.roundAt = now, now
	}
	unasked := func(other *peer) bool { return p.mayAsk(other.Peer) }
	undeclined := func(other *peer) bool { return !p.lacks[other.Peer] && unasked(other) }
	switch {
	case !p.lastCall.IsZero():
		if p.Patient && credible(p.gone) && len(p.open) > 0 && p.open[0].sent.Sub(p.lastCall) < ReplyTimeout {
			p.askAgain(now)
			return
		}
		if len(p.open) > 0 && now.Sub(p.lastCall) < LastChance || now.Equal(p.lastCall) && slices.ContainsFunc(reach, unasked) {
			return
		}
		if p.began, p.lastCall = now, (time.Time{}); credible(p.gone) {
			p.End = Hopeless
		}
	case p.Grace > 0 && now.Sub(p.began) >= p.Grace && len(p.open) == 0 && len(p.gone) > 0 && !slices.ContainsFunc(reach, undeclined):
		p.End = Passed
	case len(p.asked) > 0 && p.overdue(now, 0) && !slices.ContainsFunc(reach, func(other *peer) bool { return !other.stuck && unasked(other) }):
		clear(p.asked)
		p.roundAt = now.Add(prompt)
	}
}

// judgeAmong is judge for a piece that only some peers list. No number of declines ends it, since one keeper is enough.
func (p *Piece) judgeAmong(now time.Time, reach []*peer, credible func(map[mesh.Peer]bool) bool) {
	if p.lastCall.IsZero() && len(p.lacks) > 0 && (now.Sub(p.began) > AttemptTimeout || credible(p.gone)) {
		p.lastCall = now
	}
	switch {
	case slices.ContainsFunc(reach, func(other *peer) bool { return p.mayAsk(other.Peer) }):
	case len(p.open) == 0, !p.Patient && len(p.gone) > 0 && now.Sub(p.open[len(p.open)-1].sent) >= LastChance:
		p.End = Hopeless
	case now.Sub(p.began) < ReplyTimeout:
		p.askAgain(now)
	}
}

// askAgain gives a further turn to the peers that have failed without a verdict, since the call that is open may hang.
// Its callers end that after a [ReplyTimeout], or two peers could take turns for ever.
func (p *Piece) askAgain(now time.Time) {
	if now.Sub(p.roundAt) >= againEvery {
		p.roundAt = now
		maps.DeleteFunc(p.asked, func(peer mesh.Peer, _ bool) bool { return !p.lacks[peer] })
	}
}
