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
		s.lines = append(s.lines, &line{app: app, source: newSource(fresh, app, s.ready, newest), most: firstWindow, sieve: true})
		s.lines = append(s.lines, &line{app: app, source: newSource(due, app, s.ready, leftOver), most: firstWindow, sieve: true})
	}
	s.sieved |= apps
}

func (l *line) isSpare() bool { return l.sieve && l.source.read.by == leftOver }

// maySift is [Scheduler.mayGo] for a sieve. A spare one gets no more time than may be wasted.
func (s *Scheduler) maySift(l *line) bool {
	return s.paceLeft() > 0 && l.rank < ofSlowPayer && (!l.isSpare() || l.used < s.limits.Waste && !s.awaitsSieve(l))
}

// awaitsSieve reports whether a line leaves its turn to a sieve of its application, as it does
// unless that has found no chain. It would only waste the sieve's time.
func (s *Scheduler) awaitsSieve(l *line) bool {
	return l.app&s.sieved != 0 && slices.ContainsFunc(s.lines, func(sieve *line) bool {
		return sieve != l && sieve.sieve && sieve.app == l.app && (sieve.used == 0 || sieve.wasted) && s.maySift(sieve)
	})
}

// sieveWindow returns the size of a sieve's window after a turn. It need not shrink for a chain, since
// it is not meant to settle one, but it should take no longer than a line may waste.
func (s *Scheduler) sieveWindow(t turn) int {
	fitting := time.Duration(t.line.most) * s.limits.Waste / max(t.variable(), 1)
	return min(max(int(min(fitting, mostWindow)), firstWindow/2), 2*t.line.most)
}
