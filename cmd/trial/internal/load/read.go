package load

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
)

func (r *request) startRead(ctx context.Context) {
	w := r.worker
	if w.reads.Load() >= maxReads {
		w.book.lapse(r.due, fmt.Sprintf("more than %d reads were in flight", maxReads))
		w.pending.Add(-1)
		return
	}
	var repeats *record.Read
	if r.age > 0 {
		if repeats = w.answers.asOf(r.app, r.due-r.age); repeats == nil {
			w.book.lapse(r.due, fmt.Sprintf("no read of %v had been answered %v before", r.app, r.age))
			w.pending.Add(-1)
			return
		}
		r.keys = [][]byte{repeats.Key}
	}
	w.reads.Add(1)
	seen := w.height()
	over := w.Witness.Asking(seen - min(r.back, seen))
	w.following.Go(func() {
		defer over()
		defer w.pending.Add(-1)
		defer w.reads.Add(-1)
		read, values, err := r.ask(ctx, seen, repeats)
		if err != nil {
			w.book.setback(r, "ended without an answer", false)
			return
		}
		w.book.answered(r, answer{}, w.Timeline.Now())
		if values == nil {
			w.Witness.Read(read)
		}
		for i, answer := range values {
			read.Key, read.Height, read.Value = r.keys[i], answer.Height, answer.Value
			w.Witness.Read(read)
		}
		if values != nil && repeats == nil {
			w.answers.add(r.app, read, w.Timeline.Now())
		}
	})
}

// ask makes the read, for a generator that has seen the given height. For a read of keys it returns their values apart.
func (r *request) ask(ctx context.Context, seen format.Height, repeats *record.Read) (read record.Read, values []client.Answer, err error) {
	w := r.worker
	past := seen - min(r.back, seen-1) // the genesis has no certificate
	if seen > w.synced {
		w.first.CompareAndSwap(0, uint64(seen))
	}
	switch first := format.Height(w.first.Load()); {
	case repeats != nil:
		read.AtHeight, read.Repeats = repeats.Height, repeats
	case r.read == workload.ReadRoots:
		read.AtHeight = past
	case r.read == workload.ReadAtHeight && first > 0: // Before the start, an application may still have been writing its genesis.
		read.AtHeight = max(past, first)
	default:
		read.MinHeight = seen
	}
	options := client.ReadOptions{Height: read.AtHeight, MinHeight: read.MinHeight, Route: r.route(), Attempt: r.attempt, Setback: r.setback}
	switch r.read {
	case workload.ReadRoots:
		certificate, err := w.client.Roots(ctx, options)
		if err != nil {
			return read, nil, err
		}
		read.Height, read.Manifest = certificate.Manifest.Height, certificate.Manifest
	case workload.ReadReceipt:
		read.ID = w.earlier.pick(past, r.salt)
		fate, err := w.client.Lookup(ctx, read.ID, options)
		if err != nil {
			return read, nil, err
		}
		read.Height, read.Unsettled = fate.Height, fate.Certain && fate.State < client.Final
		if fate.Receipt != nil {
			read.MinHeight = 0 // a receipt holds at every later height, so it cannot be stale
			w.receive(fate.Receipt)
		}
	default:
		if read.App = w.Genesis.Applications[r.app].Name; len(r.keys) > 1 {
			values, err = w.client.ReadKeys(ctx, read.App, r.keys, options)
			return read, values, err
		}
		answer, err := w.client.Query(ctx, client.Query{Application: read.App, Key: r.keys[0]}, options)
		if err != nil {
			return read, nil, err
		}
		values = append(values, *answer)
	}
	return read, values, nil
}

// samplesPerHeight is how many of the requests sent at one height can be looked up.
const samplesPerHeight = 64

// earlier remembers some of the transactions sent at each of the last heights,
// for reads of receipts. It is safe for concurrent use.
type earlier struct {
	depth format.Height

	mu      sync.Mutex
	heights []sentAt // ascending
}

type sentAt struct {
	height format.Height
	ids    []format.ID
}

func (e *earlier) add(height format.Height, id format.ID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if n := len(e.heights); n == 0 || e.heights[n-1].height < height {
		e.heights = append(e.heights[max(0, n-int(e.depth)):], sentAt{height: height})
	}
	if last := &e.heights[len(e.heights)-1]; len(last.ids) < samplesPerHeight {
		last.ids = append(last.ids, id)
	}
}

// pick returns a transaction that was sent at about the given height, or if
// nothing has been sent yet, an ID that nobody has.
func (e *earlier) pick(height format.Height, chance uint64) (id format.ID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.heights) == 0 {
		binary.BigEndian.PutUint64(id[:], uint64(height))
		binary.BigEndian.PutUint64(id[8:], chance)
		return id
	}
	i := slices.IndexFunc(e.heights, func(s sentAt) bool { return s.height >= height })
	if i < 0 {
		i = len(e.heights) - 1
	}
	ids := e.heights[i].ids
	return ids[chance%uint64(len(ids))]
}
