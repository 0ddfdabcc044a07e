package lane

import (
	"cmp"
	"fmt"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/lane/batchlog"
)

// A quest is a search for data by digest, which peers can help with.
type quest interface {
	// advance gets as far as it can with what this node holds and with what a
	// peer has just offered, which may be lies. It returns what is missing.
	advance(offered [][]byte) ([]want, error)
	// size returns the bytes found so far.
	size() int
}

// A walk is the quest for a cut's batches. It follows each run back from its tip. What it
// has found is pinned in the pool until it ends, where other walks find it too.
type walk struct {
	lanes *Lanes
	source
	runs  []trail
	found map[*held]bool

	bytes, maxBytes int

	defers bool // it does not have what it finds verified
}

type trail struct {
	format.Run         // what is left: Tip is the next batch to find
	batches    []*held // newest first
	notInLog   bool    // the log was asked for Tip
}

func (l *Lanes) newWalk(runs []format.Run, maxBytes int, from source) *walk {
	w := &walk{lanes: l, source: from, runs: make([]trail, len(runs)), found: make(map[*held]bool), maxBytes: maxBytes}
	for i, run := range runs {
		w.runs[i].Run = run
	}
	return w
}

// checkRuns is what can be checked of a cut without its batches.
func checkRuns(cut format.Cut, validators int) error {
	runs := make([]int, validators) // by lane
	for _, run := range cut {
		if run.Lane >= validators {
			return fmt.Errorf("%w: there is no lane %d", ErrInvalid, run.Lane)
		}
		// Each run can leave a hole in its lane, and a cut mends only maxRuns of them.
		if runs[run.Lane]++; runs[run.Lane] > maxRuns {
			return fmt.Errorf("%w: lane %d has over %d runs", ErrInvalid, run.Lane, maxRuns)
		}
	}
	return nil
}

func (w *walk) advance(offered [][]byte) (wants []want, err error) {
	had := w.bytes
	defer func() {
		if w.bytes > had {
			w.lanes.checkable.Ring()
		}
	}()
	offers := w.lanes.parseBatches(offered)
	for i := range w.runs {
		t := &w.runs[i]
		for t.Count > 0 {
			offer := offers[t.Tip]
			h := w.pin(t.Tip, offer, !t.notInLog)
			if t.notInLog = h == nil; t.notInLog {
				wants = append(wants, want{digest: t.Tip, count: t.Count})
				break
			}
			t.batches = append(t.batches, h)
			if err := w.add(h, t.Lane); err != nil {
				return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
			}
			t.Tip, t.Count = h.Prev, t.Count-1
		}
	}
	return wants, nil
}

// parseBatches returns by digest those offers that are batches.
func (l *Lanes) parseBatches(offered [][]byte) map[format.Hash]*format.Batch {
	batches := make(map[format.Hash]*format.Batch, len(offered))
	for _, encoded := range offered {
		if b, err := l.parseBatch(encoded); err == nil {
			batches[b.Digest] = b
		}
	}
	return batches
}

// add counts the next batch of a run, and fails if the cut cannot have it.
func (w *walk) add(h *held, lane int) error {
	twice := w.found[h]
	w.found[h] = true
	w.bytes += len(h.Bytes)
	switch {
	case h.Lane != lane:
		return fmt.Errorf("batch %v is not of lane %d", h.Digest, lane)
	case twice:
		return fmt.Errorf("batch %v is named twice", h.Digest)
	case len(h.Txs) == 0:
		return fmt.Errorf("batch %v is empty", h.Digest)
	case w.bytes > w.maxBytes:
		return fmt.Errorf("the cut is over %d bytes", w.maxBytes)
	}
	return nil
}

func (w *walk) size() int { return w.bytes }

// batches returns what a walk has found, in the cut's order.
func (w *walk) batches() (batches []*held) {
	for _, t := range w.runs {
		for _, h := range slices.Backward(t.batches) {
			batches = append(batches, h)
		}
	}
	return batches
}

// pin returns a batch that is in memory, or offered, or else perhaps in the log, or nil.
// The caller must unpin the batch.
func (w *walk) pin(digest format.Hash, offer *format.Batch, inLog bool) *held {
	l := w.lanes
	b, until := l.find(digest, inLog && offer == nil)
	arrives := b == nil || until > 0
	if b = cmp.Or(b, offer); b == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	pin := l.pool.pin
	if w.defers {
		pin = l.pool.pinUnchecked
	}
	h := pin(b, w.source)
	// What is in the log was verified or decided before it got there.
	if until > 0 {
		h.status, h.until = valid, max(h.until, until)
	}
	if arrives {
		l.changed.Fire()
	}
	return h
}

func (l *Lanes) unpin(batches []*held) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pool.unpin(batches)
}

// find looks for a batch in memory, and then perhaps in the log. If it came from there,
// until says how long the log keeps it.
func (l *Lanes) find(digest format.Hash, inLog bool) (_ *format.Batch, until format.Height) {
	l.mu.Lock()
	h := l.pool.all[digest]
	l.mu.Unlock()
	if h != nil {
		return h.Batch, 0
	}
	if inLog {
		// An older copy would be put again at every height that names it.
		if entry, err := l.log.GetLatest(digest); err == nil {
			if b, err := format.ParseBatch(entry.Bytes); err == nil && b.Digest == digest {
				return b, entry.Until
			}
		}
	}
	return nil, 0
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
		for _, entry := range published {
			if entry.Digest == digest {
				return entry, true
			}
		}
	}
	return batchlog.Entry{}, false
}
