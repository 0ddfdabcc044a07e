package standing

import (
	"time"

	"tidewater.example/megablock/format"
)

// A lease is how long a node may go by what it last heard of the network. The
// zero value, with a term, is that of a node that has just started.
//
// The greeting grants it, and each new certificate extends it while it lasts. Once
// it has run out, only a confirmation brings it back: the certificates that a node
// makes after a pause are of votes that have lain in its sockets all that time.
type lease struct {
	term time.Duration

	greeted  bool
	isolated bool
	until    time.Time
	newest   format.Height
	// goal is the network's height when the lease was last granted or brought back.
	// It never falls.
	goal format.Height
}

// A sighting is what the engine and the mesh say at one moment.
type sighting struct {
	greeted  bool
	greeting format.Height // the height that the greeting showed
	newest   format.Height
	// isolated means that too few links are up for a confirmation.
	isolated bool
}

func (l *lease) holds(now time.Time) bool { return now.Before(l.until) }

// due reports whether it is time to ask for a confirmation.
func (l *lease) due(now time.Time) bool {
	return l.greeted && !l.isolated && l.until.Sub(now) < l.term*3/5
}

func (l *lease) observe(now time.Time, s sighting) {
	if s.greeted && !l.greeted {
		l.goal = max(l.goal, s.greeting)
		l.until = now.Add(l.term)
	}
	if s.newest > l.newest && l.holds(now) {
		l.until = now.Add(l.term)
	}
	if s.isolated || !s.greeted {
		l.until = time.Time{}
	}
	l.greeted = s.greeted
	l.isolated = s.isolated
	l.newest = s.newest
}

// confirm notes that the network had gone no further than newest when it was asked.
func (l *lease) confirm(now, asked time.Time, newest format.Height) {
	if !l.holds(now) {
		l.goal = max(l.goal, newest)
	}
	if until := asked.Add(l.term); l.greeted && until.After(l.until) {
		l.until = until
	}
}

// check returns why a node that has reached a height is not current, or nil.
func (l *lease) check(now time.Time, height format.Height) error {
	switch {
	case !l.greeted && !l.isolated:
		return ErrStarting
	case !l.holds(now):
		return ErrCutOff
	case height < l.goal:
		return ErrBehind
	}
	return nil
}
