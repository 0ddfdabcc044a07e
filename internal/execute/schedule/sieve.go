package schedule

import (
	"math/bits"
	"slices"
	"time"

	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

// openSieves gives two more lines to each application of a bundle that has held up a turn.
//
// Only running tells the links of a chain from the bundles among them, and the other lines close
// after a few windows of links, at every height the same. A sieve gives each bundle of the newest cut
// one turn, after which the links stand back and the others settle. A proposer may have left that
// undone, so a spare sieve takes the cuts whose age is a power of two, from their other end.
func (s *Scheduler) openSieves(apps bundle.Set) {
	if apps.Within(s.sieved) {
		return
	}
	var fresh, due []*order.Page
	for _, page := range s.ordering.Waiting.Pages() {
		switch age := s.ordering.Height - page.Bundles[0].Position.Ordered; bits.OnesCount64(uint64(age)) {
		case 0:
			fresh = append(fresh, page)
		case 1:
			due = append(due, page)
		}
	}
	for part := range (apps &^ s.sieved).All() {
		app := bundle.Set(0).With(part)
		s.lines = append(s.lines, &line{app: app, source: newSource(fresh, app, s.ready, newest), sieve: true})
		s.lines = append(s.lines, &line{app: app, source: newSource(due, app, s.ready, leftOver), sieve: true})
	}
	s.sieved |= apps
}

func (l *line) isSpare() bool { return l.sieve && l.source.read.by == leftOver }

// maySift is [Scheduler.mayGo] for a sieve. The spare ones together get no more time than may be wasted. Each
// wastes one turn at most, in place of the line with the lightest first, so a chain has no more turns to waste for them.
func (s *Scheduler) maySift(l *line) bool {
	if s.paceLeft() <= 0 || l.rank >= ofSlowPayer {
		return false
	}
	return !l.isSpare() || !l.wasted && s.lightestOf(l.app).used == 0 && s.spareTime < s.limits.Waste && !s.awaitsSieve(l)
}

// lightestOf returns the line with the lightest first of an application that has bundles.
func (s *Scheduler) lightestOf(app bundle.Set) *line {
	return s.lines[slices.IndexFunc(s.lines, func(l *line) bool { return l.app == app && l.source.read.by == lightest })]
}

// awaitsSieve reports whether a line leaves its turn to a sieve of its application, as it does
// unless that has found no chain. It would only waste the sieve's time.
func (s *Scheduler) awaitsSieve(l *line) bool {
	return l.app&s.sieved != 0 && slices.ContainsFunc(s.lines, func(sieve *line) bool {
		return sieve != l && sieve.sieve && sieve.app == l.app && (sieve.used == 0 || sieve.wasted) && s.maySift(sieve)
	})
}

// sieveWindow returns the size of a window that would take as long as may be wasted, at the speed of a turn.
// A sieve's does not shrink for a chain, as a line's does, since it is not meant to settle one.
func (s *Scheduler) sieveWindow(t turn) int {
	size := 0
	for _, a := range t.window {
		size += a.Cost
	}
	fitting := time.Duration(size) * s.limits.Waste / max(t.took, 1)
	return int(min(max(fitting, firstWindow/2), mostWindow))
}
