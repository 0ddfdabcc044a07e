package activity

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history"
)

const (
	// resultsPatience is how long the index waits for an application's results before it goes on without them.
	resultsPatience = time.Second
	// maxDebts bounds the heights that are indexed in part, and so the runs that stay in memory for them.
	// An application that fails leaves only those that were in flight. The filling of gaps may take half.
	maxDebts = 32
)

// A debt is a height that is indexed without the results of some applications. Its run stays in
// memory until they come, so a file is always complete. The index's lock guards it.
type debt struct {
	run    *run
	height format.Height
	parts  []format.Part
	names  []string // of those parts
	// payments has the hashes of the references and keys that their transactions carry.
	payments map[uint64]bool
}

// hides reports whether the results that are owed may put a transaction in a subject's history. An output can name any account.
func (d *debt) hides(s format.Subject) bool {
	switch {
	case s.Application != "":
		return slices.Contains(d.names, s.Application)
	case s.IsPayment():
		return d.payments[hashOf(s)]
	}
	return true
}

func (d *debt) Error() string {
	return fmt.Sprintf("height %d: this node has yet to get the results of %s", d.height, strings.Join(d.names, " and "))
}

func (d *debt) Unwrap() error { return ErrLacking }

// Owed returns an [ErrLacking] that names the applications without whose results the index has a height, or nil.
func (x *Index) Owed(height format.Height) error {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if i := slices.IndexFunc(x.debts, func(d *debt) bool { return d.height == height }); i >= 0 {
		return x.debts[i]
	}
	return nil
}

// nearestDebt returns the first debt that hides anything from a query among the heights from low to high, in the query's
// direction, or nil. The lock is held.
func (x *Index) nearestDebt(q Query, low, high format.Height) (nearest *debt) {
	for _, d := range x.debts {
		if low <= d.height && d.height <= high && d.hides(q.Subject) && (nearest == nil || d.height > nearest.height == q.Backward) {
			nearest = d
		}
	}
	return nearest
}

// owes reports whether a run has a debt. The lock is held.
func (x *Index) owes(r *run) bool {
	return slices.ContainsFunc(x.debts, func(d *debt) bool { return d.run == r })
}

func (x *Index) openDebts() []*debt {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return slices.Clone(x.debts)
}

// postingsSoFar is [Index.postingsOf] for a height of a run that may lack results. The debt is nil if it lacks none.
func (x *Index) postingsSoFar(r *run, height format.Height, scratch []posting) ([]posting, *debt, error) {
	postings, d := scratch[:0], &debt{run: r, height: height, payments: map[uint64]bool{}}
	s := scan{index: x, height: height, add: func(tx *format.Tx, result *format.Result, at place, batch int) {
		if !slices.Contains(d.parts, at.part()) {
			postings = appendPostings(postings, tx, result, at, batch)
		} else if payment, ok := tx.Payment(); ok {
			d.payments[hashOf(payment)] = true
		}
	}}
	s.lacks = func(part format.Part) {
		d.parts, d.names = append(d.parts, part), append(d.names, x.history.Book().At(height).Applications[part].Name)
	}
	if err := s.run(); err != nil || len(d.parts) == 0 {
		return postings, nil, err
	}
	return postings, d, nil
}

// collect indexes the results that have come since their heights were, and reports whether there were any.
// A run whose results can no longer come is dropped, and [Index.tend] makes the rest of it again.
func (x *Index) collect() (some bool) {
	for _, d := range x.openDebts() {
		if !slices.ContainsFunc(d.parts, func(part format.Part) bool {
			_, err := x.history.Results(d.height, part)
			return !errors.Is(err, history.ErrNotYet)
		}) {
			continue
		}
		postings, rest, err := x.postingsSoFar(d.run, d.height, nil)
		postings = slices.DeleteFunc(postings, func(p posting) bool { return !slices.Contains(d.parts, p.place.part()) })
		x.mu.Lock()
		if slices.Contains(x.debts, d) {
			x.settle(d, postings, rest, err)
		}
		x.mu.Unlock()
		some = true
	}
	return some
}

// settle replaces a debt by the postings that have come, and by what is still owed. The lock is held.
func (x *Index) settle(d *debt, postings []posting, rest *debt, err error) {
	defer x.announce()
	r, isTip := d.run, d.run == x.runs[len(x.runs)-1]
	x.debts = slices.DeleteFunc(x.debts, func(other *debt) bool { return other == d || err != nil && other.run == r })
	if err != nil {
		if x.runs = slices.DeleteFunc(slices.Clone(x.runs), func(other *run) bool { return other == r }); isTip {
			x.runs = append(x.runs, newRun(r.last+1))
		}
		return
	}
	r.insert(d.height, postings)
	if rest != nil {
		x.debts = append(x.debts, rest)
	}
	if !isTip {
		x.retire(r)
	}
}
