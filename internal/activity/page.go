package activity

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/cputime"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/heights"
)

// A page ends once it has looked into maxPageRuns runs, which hold about 300 million transactions,
// or has maxPageBytes of them.
const (
	maxPageRuns  = 512
	maxPageBytes = 1 << 20
)

// A page searches up to mostProbes runs at once, and loads up to mostLoads entries. It begins with one run, which is enough for a busy subject.
const mostProbes, mostLoads = 32, 8

// ErrLacking means that history has a height, and the index does not have it yet.
var ErrLacking = errors.New("the node is still indexing it")

// A Query asks for a page of a subject's history.
type Query struct {
	format.Subject
	// Cursor is where the page begins. Zero is the oldest height that is kept, or going backward, the newest.
	Cursor   format.Cursor
	Backward bool
	Limit    int // at least 1
}

// An Entry is a transaction with its receipt, which has its path.
type Entry struct {
	Tx      *format.Tx
	Receipt format.Receipt
}

// A Page is all of a subject's history from a query's cursor to Next.
type Page struct {
	Entries []Entry
	Next    format.Cursor
	// Done means that Next is the end of what the node has.
	Done bool
	// Newest is the last height in the index, and Oldest the first from which on history has no gap.
	Newest, Oldest format.Height
	// Delegated is the CPU time that it took on other goroutines than the caller's.
	Delegated time.Duration

	first, last format.Height // of the stretch that it lies in
	bytes       int
}

// Newest returns the last height in the index, and a channel that is closed when that next rises, or the index gains results that it was [Index.Owed].
func (x *Index) Newest() (format.Height, <-chan struct{}) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.runs[len(x.runs)-1].last, x.grown
}

// Await returns once a subject may have something at a height from the given one on, or ctx has ended. It reads no file.
func (x *Index) Await(ctx context.Context, subject format.Subject, from format.Height) {
	for hash := hashOf(subject); ; {
		x.mu.RLock()
		tip, grown := x.runs[len(x.runs)-1], x.grown
		quiet := from > tip.last || from >= tip.first && tip.buckets != nil &&
			span{low: posting{key: keyOf(hash, from-tip.first)}, high: posting{key: keyOf(hash, runHeights)}, most: 1}.inBucket(tip.bucket(hash)) == nil
		from = max(from, tip.last+1)
		x.mu.RUnlock()
		if !quiet {
			return
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return
		}
	}
}

func (r *run) bucket(hash uint64) []posting { return r.buckets[hash>>(hashBits-bucketBits)] }

// Page answers a query. It fails with a [*history.PrunedError] if the cursor lies outside what history keeps, and
// with [history.ErrNotYet] if it lies beyond the newest height. It may stop short of the limit before it is done.
//
// No page passes over a gap in history, so older stretches take a cursor of their own. Only the search for
// a reference or a key goes on below, until it has found an entry: so none can be left out between two others.
func (x *Index) Page(ctx context.Context, q Query) (*Page, error) {
	stretches := x.history.Complete()
	p := &Page{Next: q.Cursor, Oldest: stretches.Top().Base + 1}
	p.Newest, _ = x.Newest()
	tip := format.Cursor{Height: p.Newest + 1}
	if q.Cursor == (format.Cursor{}) {
		if p.Next.Height = p.Oldest; q.Backward {
			p.Next = tip
		}
	}
	if p.Next.Compare(tip) > 0 {
		return nil, history.ErrNotYet
	}
	i := slices.IndexFunc(stretches, func(s heights.Range) bool {
		return p.Next.Height <= s.Last || q.Backward && p.Next == format.Cursor{Height: s.Last + 1}
	})
	if p.first, p.last = stretches[i].Base+1, min(stretches[i].Last, p.Newest); p.Next.Height < p.first {
		return nil, &history.PrunedError{Height: p.Next.Height, Oldest: p.first}
	}
	end := format.Cursor{Height: p.last + 1}
	if q.Backward {
		end.Height = p.first
	}
	for runs := 0; p.Next != end && runs < maxPageRuns && !p.full(q); {
		before := p.Next
		probes, err := x.plan(q, p, min(1+3*runs, mostProbes, maxPageRuns-runs))
		if err == nil {
			err = x.extend(ctx, q, p, probes)
		}
		if err != nil && runs == 0 && p.Next == before {
			return nil, err
		} else if err != nil {
			break // The next page meets it again.
		}
		runs += max(len(probes), 1)
	}
	if p.Done = p.Next == end && (q.Backward || p.first == p.Oldest); p.Done && q.Backward && q.IsPayment() && len(p.Entries) == 0 && i > 0 {
		p.Next, p.Done = format.Cursor{Height: stretches[i-1].Last + 1}, false
	}
	return p, nil
}

func (p *Page) full(q Query) bool { return len(p.Entries) >= q.Limit || p.bytes >= maxPageBytes }

// together runs so many reads side by side, since each may wait for the disk.
func (p *Page) together(reads int, read func(int)) {
	var others sync.WaitGroup
	took := make([]time.Duration, reads)
	for i := range reads {
		if i == reads-1 {
			read(i)
			break
		}
		others.Go(func() {
			stop := cputime.Start()
			read(i)
			took[i] = stop()
		})
	}
	others.Wait()
	for _, d := range took {
		p.Delegated += d
	}
}

// A probe looks for a subject's postings in one run.
type probe struct {
	run   *run
	span  span
	far   format.Height // where the page goes on after the run
	filed bool          // it has yet to read the run's file
	found []posting
	err   error
}

// plan returns the probes of up to so many runs, from the one in which a page goes on.
func (x *Index) plan(q Query, p *Page, most int) (probes []probe, _ error) {
	at, err := x.placeAt(p.Next)
	if err != nil {
		return nil, err
	}
	x.mu.RLock()
	defer x.mu.RUnlock()
	for from, hash := p.Next.Height, hashOf(q.Subject); len(probes) < most; at = 0 {
		height := from
		if q.Backward && at == 0 {
			height--
		}
		if height < p.first || height > p.last {
			break
		}
		r := x.runs[max(sort.Search(len(x.runs), func(i int) bool { return x.runs[i].first > height })-1, 0)]
		if height < r.first || height > r.last {
			return append(probes, probe{err: fmt.Errorf("height %d: %w", height, ErrLacking)}), nil
		}
		s := span{backward: q.Backward, most: q.Limit - len(p.Entries)}
		here := posting{key: keyOf(hash, from-r.first), place: at}
		if from = min(r.last, p.last) + 1; q.Backward {
			from = max(r.first, p.first)
		}
		low, high := height, from-1
		if q.Backward {
			low, high = from, height
		}
		if d := x.nearestDebt(q, low, high); d != nil && d.height == height {
			return append(probes, probe{err: d}), nil
		} else if d != nil && q.Backward {
			from = d.height + 1
		} else if d != nil {
			from = d.height
		}
		if s.low, s.high = here, (posting{key: keyOf(hash, from-r.first)}); q.Backward {
			s.low, s.high = s.high, s.low
		}
		next := probe{run: r, span: s, far: from, filed: r.buckets == nil}
		if !next.filed {
			next.found = s.inBucket(r.bucket(hash))
		}
		probes = append(probes, next)
	}
	return probes, nil
}

// A hit is a posting that a probe has found, and what loading it gave.
type hit struct {
	run     *run
	posting posting
	entry   Entry
	err     error
}

// extend adds to a page what some probes find, and moves its cursor.
func (x *Index) extend(ctx context.Context, q Query, p *Page, probes []probe) error {
	p.together(len(probes), func(i int) {
		if b := &probes[i]; b.filed {
			b.found, b.err = b.span.inFile(x.dir, b.run)
		}
	})
	var hits []hit
	last := probe{far: p.Next.Height, span: span{most: 1}} // Without probes, only the cursor's spelling was short of the end.
	for _, last = range probes {
		if last.err != nil {
			break
		}
		for _, posting := range slices.Compact(last.found) {
			hits = append(hits, hit{run: last.run, posting: posting})
		}
		if len(last.found) == last.span.most {
			break // The run may have more.
		}
	}
	all, err := x.addEntries(ctx, q, p, hits)
	switch {
	case !all:
		return err
	case last.err != nil:
		return x.failure(last.run, last.err)
	case len(last.found) < last.span.most && !p.full(q):
		p.Next = format.Cursor{Height: last.far}
	}
	return nil
}

// addEntries adds hits until the page is full, and reports whether it has taken all.
func (x *Index) addEntries(ctx context.Context, q Query, p *Page, hits []hit) (all bool, _ error) {
	for len(hits) > 0 {
		if p.full(q) || ctx.Err() != nil {
			return false, ctx.Err()
		}
		some := hits[:min(len(hits), mostLoads, q.Limit-len(p.Entries))]
		p.together(len(some), func(i int) {
			h := &some[i]
			h.entry, h.err = x.load(h.run.first+h.posting.offset(), h.posting)
		})
		for _, h := range some {
			if h.err != nil || p.full(q) {
				return false, x.failure(h.run, h.err)
			}
			e := h.entry
			if p.Next = e.Receipt.After(); q.Backward {
				p.Next = e.Receipt.Before()
			}
			if e.Tx.Concerns(q.Subject, e.Receipt) {
				p.Entries, p.bytes = append(p.Entries, e), p.bytes+len(e.Tx.Bytes)+e.Receipt.Outputs.Size()
			}
		}
		hits = hits[len(some):]
	}
	return true, nil
}

// failure returns what a caller is told of an error in a run, which it drops if that is damage.
func (x *Index) failure(r *run, err error) error {
	if !errors.Is(err, errDamaged) {
		return err
	}
	x.log.Warn("a file of the index of accounts' histories is damaged, and will be made again", "file", r.path(x.dir))
	x.drop(r)
	return fmt.Errorf("the heights from %d: %w", r.first, ErrLacking)
}

// placeAt returns the first place of a cursor's height that does not lie before it.
func (x *Index) placeAt(c format.Cursor) (place, error) {
	if c.Ordered == 0 {
		return placeOf(c.Part, 0), nil
	}
	certificate, err := x.history.Certificate(c.Height)
	if err != nil {
		return 0, err
	}
	if _, ok := certificate.Manifest.SubBlock(c.Part); !ok {
		return placeOf(c.Part, 0), nil
	}
	results, err := x.history.Results(c.Height, c.Part)
	index := 0
	for _, segment := range results {
		if segment.Ordered < c.Ordered {
			index += len(segment.List)
		} else if segment.Ordered == c.Ordered {
			index += min(c.Index, len(segment.List))
		}
	}
	return placeOf(c.Part, index), err
}
