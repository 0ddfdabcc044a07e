package lane

import (
	"fmt"
	"math"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh/blame"
)

// A quest is a search for data by digest, which peers can help with.
type quest interface {
	// advance gets as far as it can with what this node holds and with what a
	// peer has just offered, which may be lies. It returns what is missing.
	advance(offered [][]byte) ([]want, error)
	// size returns the bytes found so far.
	size() int
}

// A walk is the quest for a cut's batches. It follows each run back from its tip.
type walk struct {
	lanes *Lanes
	runs  []trail
	bytes int
}

type trail struct {
	format.Run        // what is left: Tip is the next batch to find
	steps      []step // newest first
	notInLog   bool   // the log was asked for Tip
}

type step struct {
	batch   *format.Batch
	until   format.Height // nonzero if it came from the log
	fetched bool
}

func (l *Lanes) newWalk(cut format.Cut) (*walk, error) {
	w := &walk{lanes: l, runs: make([]trail, len(cut))}
	runs := make([]int, len(l.genesis.Validators)) // by lane
	for i, run := range cut {
		if run.Lane >= len(l.genesis.Validators) {
			return nil, fmt.Errorf("%w: there is no lane %d", ErrInvalid, run.Lane)
		}
		// Each run can leave a hole in its lane, and a cut mends only maxRuns of them.
		if runs[run.Lane]++; runs[run.Lane] > maxRuns {
			return nil, fmt.Errorf("%w: lane %d has over %d runs", ErrInvalid, run.Lane, maxRuns)
		}
		w.runs[i].Run = run
	}
	return w, nil
}

func (w *walk) advance(offered [][]byte) (wants []want, err error) {
	offers := make(map[format.Hash]*format.Batch, len(offered))
	for _, encoded := range offered {
		if b, err := format.ParseBatch(encoded); err == nil {
			offers[b.Digest] = b
		}
	}
	for i := range w.runs {
		t := &w.runs[i]
		for t.Count > 0 {
			offer := offers[t.Tip]
			s := w.lanes.find(t.Tip, offer == nil && !t.notInLog)
			if s.batch == nil {
				s = step{batch: offer, fetched: true}
			}
			if t.notInLog = s.batch == nil; t.notInLog {
				wants = append(wants, w.want(t))
				break
			}
			if s.batch.Lane != t.Lane {
				return nil, fmt.Errorf("%w: batch %v is not of lane %d", ErrInvalid, t.Tip, t.Lane)
			}
			if w.bytes += len(s.batch.Bytes); w.bytes > format.MaxCutBytes {
				return nil, fmt.Errorf("%w: the cut is over %d bytes", ErrInvalid, format.MaxCutBytes)
			}
			if s.fetched {
				w.lanes.share(s.batch)
			}
			t.steps, t.Tip, t.Count = append(t.steps, s), s.batch.Prev, t.Count-1
		}
	}
	return wants, nil
}

func (w *walk) size() int { return w.bytes }

// share shows a fetched batch to other walks at once, and saves it for the next
// round if this one runs out of time.
func (l *Lanes) share(b *format.Batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pool.keep(b)
	l.changed.Fire()
}

func (w *walk) want(t *trail) want {
	seq := uint64(math.MaxUint64)
	if len(t.steps) > 0 {
		seq = t.steps[len(t.steps)-1].batch.Seq
	}
	w.lanes.mu.Lock()
	defer w.lanes.mu.Unlock()
	return want{lane: t.Lane, digest: t.Tip, count: t.Count, stop: w.lanes.pool.stopBefore(t.Lane, seq)}
}

// steps yields a finished walk's steps in the cut's order.
func (w *walk) steps(yield func(step) bool) {
	for _, t := range w.runs {
		for _, s := range slices.Backward(t.steps) {
			if !yield(s) {
				return
			}
		}
	}
}

func (w *walk) batches() (batches []*format.Batch) {
	for s := range w.steps {
		batches = append(batches, s.batch)
	}
	return batches
}

// find looks for a batch in memory, and then perhaps in the log.
func (l *Lanes) find(digest format.Hash, inLog bool) step {
	l.mu.Lock()
	h := l.pool.all[digest]
	l.mu.Unlock()
	if h != nil {
		return step{batch: h.Batch}
	}
	if inLog {
		if entry, err := l.log.Get(digest); err == nil {
			if b, err := format.ParseBatch(entry.Bytes); err == nil && b.Digest == digest {
				return step{batch: b, until: entry.Until}
			}
		}
	}
	return step{}
}

// adopt takes a finished walk's batches into the pool. Those from the log were
// verified or decided before they got there.
func (l *Lanes) adopt(w *walk) (batches []*held) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for s := range w.steps {
		h := l.pool.keep(s.batch)
		if h.until = max(h.until, s.until); h.until > 0 {
			h.status = valid
		}
		batches = append(batches, h)
	}
	l.changed.Fire()
	return batches
}

// complain blames the lanes whose batches a walk lacked and still lacks from their
// owners, whether or not it could fetch them. If that is most lanes, the fault is the
// proposer's or this node's own.
func (l *Lanes) complain(w *walk) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	undelivered := func(s step) bool { return s.fetched && l.pool.isNew(s.batch.Digest) }
	missing := make([]bool, len(l.pool.lanes))
	for _, t := range w.runs {
		if t.Lane != l.self && (t.notInLog || slices.ContainsFunc(t.steps, undelivered)) {
			missing[t.Lane] = true
		}
	}
	if !l.reports.isMinority(missing) {
		return
	}
	for lane := range missing {
		if missing[lane] {
			l.reports.missed[lane] = now
			l.blame.Charge(lane, blame.MissingBatch)
		}
	}
}

// A search is the quest for a transcript.
type search struct {
	lanes    *Lanes
	digest   format.Hash
	found    batchlog.Entry
	notInLog bool
}

// advance looks in the log last, and once, since a miss there asks every file.
func (s *search) advance(offered [][]byte) ([]want, error) {
	var ok bool
	if s.found, ok = s.lanes.recentTranscript(s.digest); ok {
		return nil, nil
	}
	if len(offered) == 1 && format.Sum(offered[0]) == s.digest {
		s.found = batchlog.Entry{Digest: s.digest, Bytes: offered[0]}
		return nil, nil
	}
	if !s.notInLog {
		var err error
		if s.found, err = s.lanes.log.Get(s.digest); err == nil {
			return nil, nil
		}
		s.notInLog = true
	}
	return []want{{digest: s.digest}}, nil
}

func (s *search) size() int { return len(s.found.Bytes) }

func (l *Lanes) recentTranscript(digest format.Hash) (batchlog.Entry, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.logged.Digest == digest {
		return l.logged, true
	}
	for _, published := range l.transcripts {
		if published.Digest == digest {
			return published, true
		}
	}
	return batchlog.Entry{}, false
}
