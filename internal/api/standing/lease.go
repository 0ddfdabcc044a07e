package standing

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/mesh"
)

// A lease is how long a node may go by what it has heard of the network. It is made of
// answers to the node's own questions, and each counts from when it was asked for.
// Whatever else arrives, a certificate or the greeting, may have been on its way for any
// length of time: on a slow link, or in the sockets of a paused process.
type lease struct {
	term time.Duration
	// needed is the power that the other validators must add to the node's own for a quorum.
	needed    int64
	follower  bool
	witnesses []witness // by validator
	self      mesh.Peer
	// newest is the last height that was sighted, and since is when, unless that was at the start.
	newest format.Height
	since  time.Time
	// grants are those that have not run out, oldest first.
	grants []grant

	verdict
}

// A grant says until when a node that has reached a height may call it the newest.
type grant struct {
	height format.Height
	until  time.Time
}

// A verdict is all of a lease that a request is judged by.
type verdict struct {
	greeted  bool
	isolated bool
	until    time.Time
	// goal is the network's height when the lease was last granted or brought back.
	// It never falls.
	goal format.Height
	// floor is the lowest height whose grant still holds. A count of heights cannot
	// bound a node's lag, since the few that it lacks may be of any age.
	floor format.Height
	// delay is how long the newest height may have been on its way here.
	delay time.Duration
}

// A witness is what one validator has answered.
type witness struct {
	power int64
	key   format.Address
	// confirmed is when the latest answer was asked for whose height this node knows of.
	confirmed time.Time
	// ahead has the answers whose heights are still on their way here.
	ahead []answer
	last  answer
}

// An answer says that a validator knew of no later height when it was asked.
type answer struct {
	asked  time.Time
	took   time.Duration
	newest format.Height
	// since is about when it had learnt of that height, or zero if it did not say.
	since time.Time
}

// A sighting is what the engine, history and the mesh say at one moment.
type sighting struct {
	greeted  bool
	greeting format.Height // the height that the greeting showed
	newest   format.Height
	header   time.Time // of the newest megablock that the node serves
	reached  int64     // the power of the other validators whose links are up
	// handover says that the height above the newest is the last of its validators, keys or powers.
	handover bool
}

// weigh counts by a roster from now on. What a key that has left has answered counts no more.
func (l *lease) weigh(roster genesis.Roster) {
	l.needed, l.follower = roster.Quorum(), int(l.self) >= len(roster)
	if !l.follower {
		l.needed -= roster.Power(int(l.self))
	}
	for i, v := range roster {
		if l.witnesses[i].key != v.NodeKey {
			l.witnesses[i] = witness{key: v.NodeKey}
		}
		l.witnesses[i].power = v.Power
	}
}

// hear notes an answer, which counts from the next sighting on.
func (l *lease) hear(from mesh.Peer, a answer) {
	w := &l.witnesses[from]
	w.ahead = append(w.ahead, a)
	w.last = a
}

// due reports whether it is time to ask a validator again.
func (l *lease) due(now time.Time, peer mesh.Peer) bool {
	return l.greeted && !l.isolated && l.needed > 0 && now.Sub(l.witnesses[peer].confirmed) >= l.term/5
}

func (l *lease) observe(now time.Time, s sighting) {
	for i := range l.witnesses {
		w := &l.witnesses[i]
		for _, a := range w.ahead {
			if a.newest <= s.newest && a.asked.After(w.confirmed) {
				w.confirmed = a.asked
			}
		}
		w.ahead = slices.DeleteFunc(w.ahead, func(a answer) bool { return a.newest <= s.newest || now.Sub(a.asked) >= l.term })
	}
	if s.newest != l.newest && l.greeted {
		l.since = now
	}
	l.newest = s.newest
	held, granted := l.holds(now), l.until
	l.greeted = s.greeted
	l.isolated = s.reached < l.needed && (!l.follower || s.reached == 0)
	l.until = time.Time{}
	if s.greeted {
		l.goal = max(l.goal, s.greeting)
	}
	if !s.greeted || l.isolated {
		for i := range l.witnesses {
			l.witnesses[i].confirmed = time.Time{}
		}
		return
	}
	l.delay = l.roundTripToQuorum(now) / 2
	if lead, known := l.lead(); known {
		l.delay = min(l.delay, lead)
	}
	l.until = l.freshAsOf(now, s.header).Add(l.term)
	// One hidden height would then hide all that their successors have decided, so their word renews nothing.
	// Nor does any from before the charter was known, if the node has found the network here.
	if s.handover && l.since.IsZero() {
		l.until = time.Time{}
	} else if s.handover && granted.Before(l.until) {
		l.until = granted
	}
	if !held && l.holds(now) {
		l.goal = max(l.goal, s.newest)
	}
	l.grants = slices.DeleteFunc(l.grants, func(g grant) bool { return !now.Before(g.until) })
	if l.until.After(granted) {
		l.grants = append(l.grants, grant{s.newest, l.until})
	}
	if len(l.grants) > 0 {
		l.floor = l.grants[0].height
	}
}

// freshAsOf returns the latest time at which the network is known to have been at most
// one height further than this node knows it to be.
func (l *lease) freshAsOf(now, header time.Time) time.Time {
	quorum := l.confirmedBy(l.needed, now)
	if !l.follower {
		return quorum
	}
	// A follower may have links to a single validator, which may lie. A megablock is the
	// word of a quorum too, but only the follower's clock can date it, which may be wrong.
	both := slices.MinFunc([]time.Time{l.confirmedBy(1, now), now.Add(-now.Sub(header))}, time.Time.Compare)
	return slices.MaxFunc([]time.Time{quorum, both}, time.Time.Compare)
}

// confirmedBy returns the latest time since which validators with some power have all
// been asked, and have confirmed. It is zero if there is none.
func (l *lease) confirmedBy(power int64, now time.Time) time.Time {
	if power <= 0 {
		return now
	}
	latestFirst := func(a, b witness) int { return b.confirmed.Compare(a.confirmed) }
	for _, w := range slices.SortedFunc(slices.Values(l.witnesses), latestFirst) {
		if power -= w.power; power <= 0 {
			return w.confirmed
		}
	}
	return time.Time{}
}

// roundTripToQuorum returns the time within which a quorum has lately answered, or
// else all that have. While the honest are a quorum, a faulty third cannot lengthen it.
func (l *lease) roundTripToQuorum(now time.Time) (longest time.Duration) {
	power := l.needed
	nearestFirst := func(a, b witness) int { return cmp.Compare(a.last.took, b.last.took) }
	for _, w := range slices.SortedFunc(slices.Values(l.witnesses), nearestFirst) {
		if power > 0 && now.Sub(w.confirmed) < l.term {
			power -= w.power
			longest = w.last.took
		}
	}
	return longest
}

// lead returns how long before this node the first validator had the newest height, once all
// of them have said when they had it. A liar can only make it longer, or leave it unknown.
func (l *lease) lead() (lead time.Duration, known bool) {
	for i, w := range l.witnesses {
		if mesh.Peer(i) == l.self {
			continue
		}
		if w.last.newest != l.newest || w.last.since.IsZero() {
			return 0, false
		}
		lead = max(lead, l.since.Sub(w.last.since))
	}
	return lead, !l.since.IsZero()
}

// holds goes by both clocks. The wall clock may be set back, and the monotonic clock
// stands still while the machine is suspended.
func (v verdict) holds(now time.Time) bool {
	return now.Before(v.until) && now.Round(0).Before(v.until)
}

// check returns why a node that has reached a height is not current, or nil.
func (v verdict) check(now time.Time, height format.Height) error {
	switch {
	case !v.greeted && !v.isolated:
		return ErrStarting
	case !v.holds(now):
		return ErrCutOff
	case height < max(v.goal, v.floor):
		return ErrBehind
	}
	return nil
}
