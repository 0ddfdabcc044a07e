package activity

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history"
)

// A page ends once it has looked into maxPageRuns runs, which hold about 300 million transactions,
// or has maxPageBytes of them.
const (
	maxPageRuns  = 512
	maxPageBytes = 1 << 20
)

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
	// Newest is the last height in the index, and Oldest the first that history keeps.
	Newest, Oldest format.Height

	bytes int
}

// Newest returns the last height in the index, and a channel that is closed when that next rises.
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

// Page answers a query. It fails with a [*history.PrunedError] if the cursor lies below what history keeps, and
// with [history.ErrNotYet] if it lies beyond the newest height. It may stop short of the limit before it is done.
func (x *Index) Page(ctx context.Context, q Query) (*Page, error) {
	p := &Page{Next: q.Cursor, Oldest: max(x.history.Oldest(), 1)}
	p.Newest, _ = x.Newest()
	start, end := format.Cursor{Height: p.Oldest}, format.Cursor{Height: p.Newest + 1}
	if q.Backward {
		start, end = end, start
	}
	if q.Cursor == (format.Cursor{}) {
		p.Next = start
	}
	switch {
	case p.Next.Compare(format.Cursor{Height: p.Newest + 1}) > 0:
		return nil, history.ErrNotYet
	case p.Next.Height < p.Oldest:
		return nil, &history.PrunedError{Height: p.Next.Height, Oldest: p.Oldest}
	}
	for runs := 0; p.Next != end && runs < maxPageRuns && len(p.Entries) < q.Limit && p.bytes < maxPageBytes; runs++ {
		err := x.extend(ctx, q, p)
		if err != nil && runs+len(p.Entries) == 0 {
			return nil, err
		} else if err != nil {
			break // The next page meets it again.
		}
	}
	p.Done = p.Next == end
	return p, nil
}

// extend adds to a page from the run in which that goes on, and moves its cursor.
func (x *Index) extend(ctx context.Context, q Query, p *Page) error {
	at, err := x.placeAt(p.Next)
	if err != nil {
		return err
	}
	height := p.Next.Height
	if q.Backward && at == 0 {
		height--
	}
	if height < p.Oldest || height > p.Newest { // Only the cursor's spelling was short of the end.
		p.Next = format.Cursor{Height: p.Next.Height}
		return nil
	}
	s, hash := span{backward: q.Backward, most: q.Limit - len(p.Entries)}, hashOf(q.Subject)
	x.mu.RLock()
	r := x.runs[max(sort.Search(len(x.runs), func(i int) bool { return x.runs[i].first > height })-1, 0)]
	if height < r.first || height > r.last {
		x.mu.RUnlock()
		return fmt.Errorf("height %d: %w", height, ErrLacking)
	}
	here, far := posting{key: keyOf(hash, p.Next.Height-r.first), place: at}, min(r.last, p.Newest)+1
	if q.Backward {
		far = max(r.first, p.Oldest)
	}
	if s.low, s.high = here, (posting{key: keyOf(hash, far-r.first)}); q.Backward {
		s.low, s.high = s.high, s.low
	}
	var found []posting
	inMemory := r.buckets != nil
	if inMemory {
		found = s.inBucket(r.bucket(hash))
	}
	x.mu.RUnlock()
	if !inMemory {
		found, err = s.inFile(x.dir, r)
	}
	whole := len(found) < s.most
	if err == nil {
		err = x.addEntries(ctx, q, p, r.first, slices.Compact(found))
	}
	if errors.Is(err, errDamaged) {
		x.log.Warn("a file of the index of accounts' histories is damaged, and will be made again", "file", r.path(x.dir))
		x.drop(r)
		return fmt.Errorf("height %d: %w", height, ErrLacking)
	}
	if err == nil && whole && p.bytes < maxPageBytes {
		p.Next = format.Cursor{Height: far}
	}
	return err
}

func (x *Index) addEntries(ctx context.Context, q Query, p *Page, first format.Height, found []posting) error {
	for _, posting := range found {
		if p.bytes >= maxPageBytes || ctx.Err() != nil {
			return ctx.Err()
		}
		e, err := x.load(first+posting.offset(), posting)
		if err != nil {
			return err
		}
		if p.Next = e.Receipt.After(); q.Backward {
			p.Next = e.Receipt.Before()
		}
		if e.Tx.Concerns(q.Subject, e.Receipt) {
			p.Entries, p.bytes = append(p.Entries, e), p.bytes+len(e.Tx.Bytes)+e.Receipt.Outputs.Size()
		}
	}
	return nil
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
