package schedule

import (
	"math/bits"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/bundle"
)

// Quotas have the most bundles that a height may run in each of some applications, whose legs are so costly that the users of all
// others would wait for them. They bound every line but the retries. The zero value bounds none.
type Quotas struct {
	apps bundle.Set
	left [format.MaxApps]int
}

// Set gives an application a quota, of one bundle at least.
func (q *Quotas) Set(part format.Part, bundles int) {
	q.apps, q.left[part] = q.apps.With(part), max(bundles, 1)
}

// take counts a bundle against its quotas, unless one is used up.
func (q *Quotas) take(b *bundle.Bundle) bool {
	for part := range (b.Apps & q.apps).All() {
		if q.left[part] == 0 {
			return false
		}
	}
	for part := range (b.Apps & q.apps).All() {
		q.left[part]--
	}
	return true
}

// fits reports whether a line may put a bundle into its window, and counts it against what is left of the quotas.
//
// A quota may be too small to share within a height. So half of the heights give it to the oldest bundles, and half to the lightest payers.
// They alternate so that every second or fourth height has both kinds too, since only those may wait for a busy application.
func (s *Scheduler) fits(l *line, b *bundle.Bundle, quotas *Quotas) bool {
	if l == s.retries || b.Apps&quotas.apps == 0 {
		return true
	}
	forOldest := bits.OnesCount64(uint64(s.ordering.Height))%2 == 1
	return l != s.common && l.isOldestFirst() == forOldest && quotas.take(b)
}
