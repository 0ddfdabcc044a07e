package lane

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/lane/batchlog"
)

const (
	// maxOwed bounds the weight whose signatures are owed, and so what the log keeps for that. It is nine minutes of Tidewater's traffic.
	maxOwed = 4 << 30
	// A note is paid once the node has kept up for calmFor, or else when it is dueAfter old. Sooner, the check
	// would take the very time that was saved, wherever a low priority does not help: under a quota, say.
	calmFor  = time.Second
	dueAfter = time.Minute
)

// ErrForgery is wrapped by the error with which [Lanes.Run] ends if others have vouched for a wrong signature.
var ErrForgery = errors.New("over a third of the voting power has vouched for a forged transaction")

// A debt is the batches that this node has taken on others' word, and has yet to check.
//
// It is kept in the batch log, so it costs no sync of its own. Each vouched cut has a [note] there, which
// names the one before. The latest entry under the zero digest, which no cut or manifest can name, has
// the newest note's digest and how many are unpaid, and one more byte once a forgery has been found.
type debt struct {
	log    *batchlog.Log
	weight atomic.Int64
	grown  wait.Bell
	forged atomic.Bool

	mu     sync.Mutex
	unpaid []owed // oldest first
}

// owed is what stays in memory of a note.
type owed struct {
	digest format.Hash
	height format.Height
	weight int
	since  time.Time // zero if an earlier run made it
}

type note struct {
	before  format.Hash
	height  format.Height // the next to be ordered then
	weight  int
	batches []format.Hash
}

func (n note) encode() []byte {
	b := codec.AppendUint(codec.AppendUint(n.before[:], n.height), n.weight)
	return codec.AppendList(b, n.batches, func(digest format.Hash, b []byte) []byte { return append(b, digest[:]...) })
}

func readHash(r *codec.Reader) (digest format.Hash) {
	r.Fill(digest[:])
	return digest
}

func (d *debt) read(digest format.Hash) (note, error) {
	entry, err := d.log.Get(digest)
	if err != nil {
		return note{}, err
	}
	return codec.Parse(entry.Bytes, func(r *codec.Reader) note {
		return note{readHash(r), format.Height(r.Uint()), int(r.Uint()), codec.List(r, format.MaxCutBatches, len(digest), "batches", readHash)}
	})
}

// recall finds what an earlier run has left unpaid. After an error it has the notes above the one that is lost.
func (d *debt) recall() error {
	head, err := d.log.GetLatest(format.Hash{})
	if err != nil && !errors.Is(err, batchlog.ErrUnreadable) {
		return nil
	}
	r := codec.NewReader(head.Bytes)
	digest, count := readHash(r), r.Uint()
	d.forged.Store(r.Len() > 0)
	for ; count > 0; count-- {
		var n note
		if n, err = d.read(digest); err != nil {
			break
		}
		d.unpaid, digest = append(d.unpaid, owed{digest: digest, height: n.height, weight: n.weight}), n.before
		d.weight.Add(int64(n.weight))
	}
	slices.Reverse(d.unpaid)
	d.keep()
	return err
}

func (d *debt) isFull() bool { return d.weight.Load() >= maxOwed }

// add notes that some batches are owed, which the log will keep until some height.
func (d *debt) add(height format.Height, batches []*held, until format.Height, now time.Time) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	n := note{d.newest(), height, weighHeld(batches), digestsOf(batches)}
	entry := batchlog.Entry{Bytes: n.encode(), Until: until}
	entry.Digest = format.Sum(entry.Bytes)
	d.unpaid = append(d.unpaid, owed{entry.Digest, height, n.weight, now})
	d.weight.Add(int64(n.weight))
	d.keep()
	d.grown.Ring()
	return d.log.Put(entry, d.head(until))
}

// strike ends the oldest note.
func (d *debt) strike(until format.Height) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.weight.Add(-int64(d.unpaid[0].weight))
	d.unpaid = d.unpaid[1:]
	d.keep()
	return d.log.Put(d.head(until))
}

func (d *debt) oldest() (owed, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.unpaid) == 0 {
		return owed{}, false
	}
	return d.unpaid[0], true
}

func (d *debt) newest() format.Hash {
	if len(d.unpaid) == 0 {
		return format.Hash{}
	}
	return d.unpaid[len(d.unpaid)-1].digest
}

func (d *debt) head(until format.Height) batchlog.Entry {
	newest := d.newest()
	b := codec.AppendUint(newest[:], len(d.unpaid))
	if d.forged.Load() {
		b = append(b, 1)
	}
	return batchlog.Entry{Bytes: b, Until: until}
}

// condemn notes a forgery, so that the next run accepts no cut while it looks for it again.
func (d *debt) condemn(until format.Height) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forged.Store(true)
	return d.log.Put(d.head(until))
}

func (d *debt) keep() {
	var from format.Height
	if len(d.unpaid) > 0 {
		from = d.unpaid[0].height
	}
	d.log.Keep(from)
}

// payDebt checks in spare time what was taken on others' word. A forgery stays owed, so every start finds it again.
func (l *Lanes) payDebt(ctx context.Context) error {
	checker := sync.OnceValue(l.newChecker) // most nodes never need its memory
	for ctx.Err() == nil {
		o, owes := l.debt.oldest()
		l.mu.Lock()
		calm := !l.pool.wasStarved(time.Now())
		l.mu.Unlock()
		switch {
		case !owes && l.debt.forged.Load():
			return fmt.Errorf("%w, as an earlier run has found", ErrForgery)
		case !owes:
			select {
			case <-ctx.Done():
			case <-l.debt.grown:
			}
		case !calm && time.Since(o.since) < dueAfter:
			wait.Sleep(ctx, calmFor/4)
		default:
			err := l.pay(checker(), o)
			until := l.limits.until(max(o.height, l.height()))
			if err != nil {
				return errors.Join(err, l.debt.condemn(until))
			}
			if err := l.debt.strike(until); err != nil {
				return err
			}
		}
	}
	return nil
}

// pay checks the batches of one note. Any that the disk has lost stay unchecked, as all do that a node gets by catching up.
func (l *Lanes) pay(c *checker, o owed) error {
	c.run = l.inSpareTime
	n, lost := l.debt.read(o.digest)
	var group gathering
	for i, digest := range n.batches {
		if b, _ := l.find(digest, true); b != nil {
			group.claim(&held{Batch: b})
		} else {
			lost = batchlog.ErrNotFound
		}
		if group.txs < 4*groupTxs && i < len(n.batches)-1 {
			continue
		}
		if !l.allValid(c, group.batches...) {
			forged := group.batches[slices.IndexFunc(group.batches, func(h *held) bool { return !l.allValid(c, h) })]
			l.logger.Error("ALARM: "+ErrForgery.Error(), "batch", forged.Digest, "lane", forged.Lane, "height", o.height)
			return fmt.Errorf("%w, in batch %v, proposed at height %d", ErrForgery, forged.Digest, o.height)
		}
		group = gathering{}
	}
	if lost != nil {
		l.logger.Warn("cannot check signatures that were taken on others' word", "height", o.height, "error", lost)
	}
	return nil
}
