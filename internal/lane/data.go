package lane

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/batchlog"
	"tidewater.example/megablock/internal/mesh"
)

// ErrInvalid is wrapped by the errors that say that a cut or transcript is wrong
// in itself, so that every honest validator will find it so.
var ErrInvalid = errors.New("invalid data")

// lookAhead is how far past the last ordered height a proposal can be.
const lookAhead = 4

// Batches returns the batches of a proposed cut in order, once every signature
// in them is verified and they are synced to disk. It fetches what is missing,
// from the proposer first, for as long as ctx allows.
func (l *Lanes) Batches(ctx context.Context, cut format.Cut, proposer mesh.Peer) ([]*format.Batch, error) {
	w, err := l.newWalk(cut)
	if err != nil {
		return nil, err
	}
	if err := l.fetch(ctx, w, l.proposed(proposer)); err != nil {
		return nil, err
	}
	batches := l.adopt(w, true)
	if err := l.awaitValid(ctx, batches); err != nil {
		return nil, err
	}
	if err := l.store(batches, l.height()+lookAhead); err != nil {
		return nil, err
	}
	return w.batches(), l.log.Sync()
}

func (l *Lanes) awaitValid(ctx context.Context, batches []*held) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pool.want(batches)
	defer l.pool.unwant(batches)
	signal(l.checkable)
	for rest := batches; len(rest) > 0; {
		switch h := rest[0]; {
		case h.status == valid:
			rest = rest[1:]
		case h.status == invalid:
			return fmt.Errorf("%w: batch %v has a wrong signature or network", ErrInvalid, h.Digest)
		case ctx.Err() != nil:
			return ctx.Err()
		default:
			changed := l.changes()
			l.mu.Unlock()
			select {
			case <-ctx.Done():
			case <-changed:
			}
			l.mu.Lock()
		}
	}
	return nil
}

// Publish sends an encoded transcript to every validator. It does not wait.
func (l *Lanes) Publish(transcript []byte) {
	l.network.Broadcast(TopicTranscript, transcript)
	l.receiveTranscript(mesh.Peer(l.self), transcript)
}

func (l *Lanes) receiveTranscript(from mesh.Peer, transcript []byte) {
	entry := batchlog.Entry{Digest: format.Sum(transcript), Bytes: transcript}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.transcripts[from] = entry
	l.announce()
}

// Transcript returns the encoded transcript with that digest, once it is synced
// to disk. It fetches one that does not arrive. The zero digest stands for nil.
func (l *Lanes) Transcript(ctx context.Context, digest format.Hash, proposer mesh.Peer) ([]byte, error) {
	transcript, err := l.secureTranscript(ctx, digest, l.height()+lookAhead, l.proposed(proposer))
	if err != nil {
		return nil, err
	}
	return transcript, l.log.Sync()
}

// secureTranscript finds a transcript and has the log keep it for height.
func (l *Lanes) secureTranscript(ctx context.Context, digest format.Hash, height format.Height, from source) ([]byte, error) {
	s := &search{lanes: l, digest: digest}
	if err := l.fetch(ctx, s, from); err != nil || s.found.Bytes == nil {
		return nil, err
	}
	if s.found.Until >= height {
		return s.found.Bytes, nil
	}
	// A batch in the log counts as verified, so none may get in under this name.
	if _, err := format.ParseTranscript(s.found.Bytes); err != nil {
		return nil, fmt.Errorf("%w: transcript: %w", ErrInvalid, err)
	}
	s.found.Until = l.until(height)
	return s.found.Bytes, l.log.Put(s.found)
}

// Decided returns the batches and the encoded transcript of a manifest that
// consensus has decided, once they are synced to disk and safe from any pruning
// that spares its height. It checks digests but no signatures.
//
// It fetches what is missing from several peers, for as long as ctx allows. To
// catch up quickly, ask for several heights at once.
func (l *Lanes) Decided(ctx context.Context, m *format.Manifest) ([]*format.Batch, []byte, error) {
	from := source{topic: TopicFetchHistory, first: nobody, hedge: historyHedge}
	if l.isValidator() && m.Height == l.height()+1 {
		from = source{topic: TopicFetch, first: nobody, hedge: urgentHedge}
	}
	w, err := l.newWalk(m.Cut)
	if err != nil {
		return nil, nil, err
	}
	if err := l.fetch(ctx, w, from); err != nil {
		return nil, nil, err
	}
	transcript, err := l.secureTranscript(ctx, m.Transcript, m.Height, from)
	if err != nil {
		return nil, nil, err
	}
	if err := l.store(l.adopt(w, false), m.Height); err != nil {
		return nil, nil, err
	}
	return w.batches(), transcript, l.log.Sync()
}

// Read is [Lanes.Decided] for data that this node has already. It fails with
// [batchlog.ErrNotFound] if any is pruned or damaged.
func (l *Lanes) Read(m *format.Manifest) ([]*format.Batch, []byte, error) {
	batches, err := l.ReadBatches(m.Cut)
	if err != nil {
		return nil, nil, err
	}
	transcript, err := l.ReadTranscript(m.Transcript)
	return batches, transcript, err
}

// ReadBatches is the first half of [Lanes.Read].
func (l *Lanes) ReadBatches(cut format.Cut) ([]*format.Batch, error) {
	w, err := l.newWalk(cut)
	if err != nil {
		return nil, err
	}
	if err := findHere(w); err != nil {
		return nil, err
	}
	return w.batches(), nil
}

// ReadTranscript is the second half of [Lanes.Read].
func (l *Lanes) ReadTranscript(digest format.Hash) ([]byte, error) {
	s := &search{lanes: l, digest: digest}
	err := findHere(s)
	return s.found.Bytes, err
}

func findHere(q quest) error {
	wants, err := q.advance(nil)
	if err == nil && len(wants) > 0 {
		return fmt.Errorf("%v: %w", wants[0].digest, batchlog.ErrNotFound)
	}
	return err
}

func (l *Lanes) height() format.Height {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pool.height
}

// until returns how long the log should keep data that height needs. It is long
// enough that a batch which is ordered before it is stale is written only once.
func (l *Lanes) until(height format.Height) format.Height {
	return max(height, l.height()+l.limits.stale+2*lookAhead)
}

// store has the log keep valid batches for height, or for the usual time if
// that is zero. It writes again those that the log could prune too soon.
func (l *Lanes) store(batches []*held, height format.Height) error {
	until := l.until(height)
	l.mu.Lock()
	batches = slices.DeleteFunc(slices.Clone(batches), func(h *held) bool { return h.until >= max(height, 1) })
	l.mu.Unlock()
	entries := make([]batchlog.Entry, len(batches))
	for i, h := range batches {
		entries[i] = batchlog.Entry{Digest: h.Digest, Bytes: h.Bytes, Until: until}
	}
	if err := l.log.Put(entries...); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, h := range batches {
		h.until = max(h.until, until)
	}
	return nil
}
