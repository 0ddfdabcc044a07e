package order

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/rules/bundle"
)

// An Archive gives access to past heights.
type Archive interface {
	Record(height format.Height) (*Record, error)
	// Batches returns the batches of that height's cut, in order.
	Batches(height format.Height) ([]*format.Batch, error)
}

// appendHead encodes a state without its window. It names queued work by
// position and pins its content by hash, so it stays small under a backlog.
func appendHead(b []byte, height format.Height, chain format.Hash, backlog Backlog) []byte {
	b = backlog.Holdings.Append(append(codec.AppendUint(b, height), chain[:]...))
	var pinned []byte
	for _, queue := range backlog.Queues {
		b = codec.AppendList(b, queue, func(s *Segment, b []byte) []byte {
			pinned = append(pinned, s.Digest[:]...)
			return codec.AppendUint(b, s.Ordered)
		})
	}
	b = codec.AppendList(b, backlog.Waiting, func(w *bundle.Bundle, b []byte) []byte {
		pinned = append(pinned, w.Tx.ID[:]...)
		return codec.AppendUint(codec.AppendUint(b, w.Position.Ordered), w.Position.Index)
	})
	sum := format.Sum(pinned)
	return append(b, sum[:]...)
}

// Restore rebuilds the state after the height of a certified manifest, and
// checks all of it against that manifest's node root. The archive need not be
// trusted. It is asked for the records of the last Window heights, and for the
// records and batches of heights whose work still waits.
//
// It checks the Placement of each record in the window, and no other field.
func Restore(g *genesis.Genesis, m *format.Manifest, archive Archive) (*State, error) {
	last, err := archive.Record(m.Height)
	if err != nil {
		return nil, err
	}
	if format.Sum(last.head) != m.Node.Root {
		return nil, fmt.Errorf("the record of height %d does not match the node's root", m.Height)
	}
	s := &State{genesis: g, height: m.Height, window: window{}}
	for height := WindowStart(m.Height, g.Window); height <= m.Height; height++ {
		record, err := archive.Record(height)
		if err != nil {
			return nil, err
		}
		if height == WindowStart(m.Height, g.Window) {
			s.chain = record.before
		}
		s.chain = record.Placement.extend(s.chain)
		s.window.add(record.Placement, m.Height)
	}
	if s.backlog, err = readBacklog(g, last.head, archive); err != nil {
		return nil, err
	}
	if !bytes.Equal(appendHead(nil, s.height, s.chain, s.backlog), last.head) {
		return nil, fmt.Errorf("the window or the queues of height %d do not match the node's root", m.Height)
	}
	s.load = measure(s.backlog)
	return s, nil
}

// An outline is a decoded head.
type outline struct {
	chain    format.Hash
	holdings bundle.Holdings
	parts    map[format.Height][]format.Part // the segments that wait, by the height that ordered them
	indexes  map[format.Height][]int         // and the bundles
}

func readHead(g *genesis.Genesis, head []byte) (outline, error) {
	r := codec.NewReader(head)
	o := outline{parts: map[format.Height][]format.Part{}, indexes: map[format.Height][]int{}}
	r.Uint()
	r.Fill(o.chain[:])
	o.holdings = bundle.ReadHoldings(g, r)
	for part := range g.Applications {
		for range r.Count(math.MaxInt32, 1, "segments") {
			ordered := format.Height(r.Uint())
			o.parts[ordered] = append(o.parts[ordered], format.Part(part))
		}
	}
	for range r.Count(math.MaxInt32, 2, "bundles") {
		ordered := format.Height(r.Uint())
		o.indexes[ordered] = append(o.indexes[ordered], r.Int(math.MaxInt32, "index"))
	}
	return o, r.Err()
}

// waiting returns the heights that ordered work which still waits, oldest first.
func (o outline) waiting() []format.Height {
	heights := slices.AppendSeq(slices.Collect(maps.Keys(o.parts)), maps.Keys(o.indexes))
	slices.Sort(heights)
	return slices.Compact(heights)
}

// Waiting returns the heights that ordered work which still waits after the
// record's height, oldest first.
func (r *Record) Waiting(g *genesis.Genesis) ([]format.Height, error) {
	head, err := readHead(g, r.head)
	return head.waiting(), err
}

// Waits reports whether a transaction still waits after a height, given the height
// that ordered it and the part that it was placed in. The archive is trusted.
func Waits(g *genesis.Genesis, archive Archive, height, ordered format.Height, part format.Part, id format.ID) (bool, error) {
	record, err := archive.Record(height)
	if err != nil {
		return false, err
	}
	head, err := readHead(g, record.head)
	if err != nil {
		return false, err
	}
	if part != format.NodePart || len(head.indexes[ordered]) == 0 {
		return slices.Contains(head.parts[ordered], part), nil
	}
	batches, err := archive.Batches(ordered)
	if err != nil {
		return false, err
	}
	txs := flatten(batches)
	return slices.ContainsFunc(head.indexes[ordered], func(index int) bool { return txs[index].ID == id }), nil
}

// Unsettled returns, for each application, the height that ordered its oldest
// segment which still waits after the record's height, or zero if none does.
func (r *Record) Unsettled(g *genesis.Genesis) ([]format.Height, error) {
	head, err := readHead(g, r.head)
	if err != nil {
		return nil, err
	}
	oldest := make([]format.Height, len(g.Applications))
	for _, ordered := range slices.Backward(head.waiting()) {
		for _, part := range head.parts[ordered] {
			oldest[part] = ordered
		}
	}
	return oldest, nil
}

// Verify checks a record from a peer against the certified manifest of its
// height, and returns the heights whose batches the state after it still needs.
// It cannot check Settled, so such a record is no good for a [Recall] of its own
// height.
func (r *Record) Verify(g *genesis.Genesis, m *format.Manifest) (waiting []format.Height, err error) {
	if !bytes.Equal(r.Manifest.Encode(), m.Encode()) || format.Sum(r.head) != m.Node.Root {
		return nil, fmt.Errorf("the record does not match the manifest of height %d", m.Height)
	}
	head, err := readHead(g, r.head)
	if err != nil {
		return nil, err
	}
	waiting, oldest := head.waiting(), WindowStart(m.Height, g.Window)
	if len(waiting) > 0 {
		oldest = min(oldest, waiting[0])
	}
	if r.Placement.extend(r.before) != head.chain || r.Oldest != oldest {
		return nil, fmt.Errorf("the record does not match the node's root at height %d", m.Height)
	}
	return waiting, nil
}

// readBacklog loads the work that a head names, one height at a time.
func readBacklog(g *genesis.Genesis, head []byte, archive Archive) (Backlog, error) {
	o, err := readHead(g, head)
	if err != nil {
		return Backlog{}, err
	}
	backlog := Backlog{Queues: make([][]*Segment, len(g.Applications)), Holdings: o.holdings}
	for _, ordered := range o.waiting() {
		cut, err := loadCut(g, archive, ordered)
		if err != nil {
			return Backlog{}, err
		}
		for _, part := range o.parts[ordered] {
			backlog.Queues[part] = append(backlog.Queues[part], cut.segment(part))
		}
		for _, index := range o.indexes[ordered] {
			b, err := cut.bundle(index)
			if err != nil {
				return Backlog{}, err
			}
			backlog.Waiting = append(backlog.Waiting, b)
		}
		backlog = backlog.detach(ordered)
	}
	return backlog, nil
}

// Recall returns what a past height settled: each application's work, and the
// bundles of its transcript. The archive is trusted.
func Recall(g *genesis.Genesis, archive Archive, height format.Height, transcript format.Transcript) ([]Work, []*bundle.Bundle, error) {
	record, err := archive.Record(height)
	if err != nil {
		return nil, nil, err
	}
	cuts := map[format.Height]*pastCut{}
	load := func(ordered format.Height) (cut *pastCut, err error) {
		if cuts[ordered] == nil {
			cuts[ordered], err = loadCut(g, archive, ordered)
		}
		return cuts[ordered], err
	}

	bundles := make([]*bundle.Bundle, len(transcript))
	for i, entry := range transcript {
		cut, err := load(entry.Bundle.Ordered)
		if err != nil {
			return nil, nil, err
		}
		if bundles[i], err = cut.bundle(entry.Bundle.Index); err != nil {
			return nil, nil, err
		}
	}
	work := make([]Work, len(g.Applications))
	for part, share := range bundle.Split(len(work), bundles, transcript) {
		work[part].Legs = share
		for _, ordered := range record.Settled[part] {
			cut, err := load(ordered)
			if err != nil {
				return nil, nil, err
			}
			work[part].Segments = append(work[part].Segments, cut.segment(format.Part(part)))
		}
	}
	return work, bundles, nil
}

// A pastCut is the transactions of an ordered cut, by index and by application.
type pastCut struct {
	genesis *genesis.Genesis
	height  format.Height
	time    int64
	txs     []*format.Tx
	singles [][]*format.Tx
}

func loadCut(g *genesis.Genesis, archive Archive, height format.Height) (*pastCut, error) {
	record, err := archive.Record(height)
	if err != nil {
		return nil, err
	}
	batches, err := archive.Batches(height)
	if err != nil {
		return nil, err
	}
	cut := &pastCut{g, height, record.Manifest.Time, flatten(batches), make([][]*format.Tx, len(g.Applications))}
	skipped := record.Placement.Skipped
	for index, tx := range cut.txs {
		if len(skipped) > 0 && skipped[0] == index {
			skipped = skipped[1:]
		} else if part, ok := g.Part(tx.Legs[0].App); ok && !tx.IsBundle() {
			cut.singles[part] = append(cut.singles[part], tx)
		}
	}
	return cut, nil
}

func (c *pastCut) segment(part format.Part) *Segment {
	return newSegment(c.height, c.time, c.singles[part])
}

func (c *pastCut) bundle(index int) (*bundle.Bundle, error) {
	if index < len(c.txs) {
		if b, _ := bundle.New(c.genesis, format.Position{Ordered: c.height, Index: index}, c.txs[index]); b != nil {
			return b, nil
		}
	}
	return nil, errors.New("a cut lacks a bundle that it is said to have ordered")
}

// A DamagedError is how an [Archive] says that the disk has lost a batch or the
// transcript of a height that it keeps.
type DamagedError struct {
	Height format.Height
	Cause  error
}

func (e *DamagedError) Error() string {
	return fmt.Sprintf("the data of height %d is damaged: %v", e.Height, e.Cause)
}

func (e *DamagedError) Unwrap() error { return e.Cause }

// A Megablock is a decided manifest with the data that it names.
type Megablock struct {
	Certificate []byte
	// HeaderTime is the time in the certificate's header, in Unix milliseconds,
	// and so the time of the next megablock.
	HeaderTime int64
	Manifest   *format.Manifest
	Batches    []*format.Batch
	Transcript []byte // encoded; nil if the manifest's digest is zero
}
