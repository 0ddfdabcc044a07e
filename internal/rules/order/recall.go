package order

import (
	"errors"
	"fmt"
	"math"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/rules/bundle"
)

// A Slot names one leftover of a height: an application's segment, or the bundle at
// an index of the cut.
type Slot struct {
	Part  format.Part // [format.NodePart] for a bundle
	Index int         // zero for a segment
}

// A Leftover is a segment or a bundle that its height ordered and did not settle.
//
// Each is kept apart from its cut. One megablock may settle a little of a thousand full
// cuts, and must not cost its readers more than that little.
type Leftover struct {
	Time       int64 // of the megablock that ordered it
	Txs        []*format.Tx
	RowCharges RowCharges
}

func (l Leftover) encode() []byte {
	size := 16
	for _, tx := range l.Txs {
		size += len(tx.Bytes) + 3
	}
	b := codec.AppendUint(make([]byte, 0, size), uint64(l.Time))
	b = codec.AppendList(b, l.Txs, func(tx *format.Tx, b []byte) []byte { return codec.AppendBytes(b, tx.Bytes) })
	return l.RowCharges.append(b)
}

// ReadLeftover returns a leftover of a height. It has at least one transaction.
func ReadLeftover(archive Archive, height format.Height, slot Slot) (Leftover, error) {
	encoded, err := archive.Leftover(height, slot)
	if err != nil {
		return Leftover{}, err
	}
	return codec.Parse(encoded, func(r *codec.Reader) Leftover {
		l := Leftover{Time: int64(r.Uint())}
		l.Txs = codec.List(r, math.MaxInt32, 1, "transactions", func(r *codec.Reader) *format.Tx {
			tx, err := format.ParseTx(r.Bytes(format.MaxTxBytes, "transaction"))
			if err != nil {
				r.Fail("%v", err)
			}
			return tx
		})
		if len(l.Txs) == 0 {
			r.Fail("an empty leftover")
		}
		if r.Len() > 0 {
			l.RowCharges = readRowCharges(r)
		}
		return l
	})
}

// Leftovers returns the encodings of all that the record's height ordered and left
// waiting. It calls batches, for those of the height's cut, only if there is any.
func (r *Record) Leftovers(g *genesis.Genesis, batches func() ([]*format.Batch, error)) (map[Slot][]byte, error) {
	head, err := readHeadFrom(g, r, r.Manifest.Height)
	if err != nil {
		return nil, err
	}
	parts, indexes := head.parts[r.Manifest.Height], head.indexes[r.Manifest.Height]
	if len(parts)+len(indexes) == 0 {
		return nil, nil
	}
	cut, err := loadCut(g, r, batches)
	if err != nil {
		return nil, err
	}
	left := make(map[Slot][]byte, len(parts)+len(indexes))
	for _, part := range parts {
		left[Slot{Part: part}] = cut.leftover(cut.singles[part]).encode()
	}
	for _, index := range indexes {
		if index >= len(cut.txs) {
			return nil, errNoBundle
		}
		left[Slot{format.NodePart, index}] = cut.leftover(cut.txs[index : index+1]).encode()
	}
	return left, nil
}

// Recall returns what a past height settled: each application's work, and the
// bundles of its transcript. The archive is trusted. It is asked for no record
// and no batches but that height's own.
func Recall(g *genesis.Genesis, archive Archive, height format.Height, transcript format.Transcript) ([]Work, []*bundle.Bundle, error) {
	r, err := Recollect(g, archive, height)
	if err != nil {
		return nil, nil, err
	}
	bundles := make([]*bundle.Bundle, len(transcript))
	for i, entry := range transcript {
		if bundles[i], err = r.Bundle(entry.Bundle); err != nil {
			return nil, nil, err
		}
	}
	work := make([]Work, len(g.Applications))
	for part, share := range bundle.Split(len(work), bundles, transcript) {
		work[part].Legs, work[part].Rules = share, r.earlier.rules(height, format.Part(part))
		if part >= len(r.settled) { // It had yet to be added.
			continue
		}
		for _, ordered := range r.settled[part] {
			segment, err := r.Segment(ordered, format.Part(part))
			if err != nil {
				return nil, nil, err
			}
			work[part].Segments = append(work[part].Segments, segment)
		}
	}
	return work, bundles, nil
}

// leftovers finds work that had to wait.
type leftovers struct {
	genesis *genesis.Genesis
	archive Archive
}

func (l leftovers) rules(height format.Height, part format.Part) uint64 {
	return l.archive.Book().At(height).Tenant(part).Rules
}

func (l leftovers) segment(ordered format.Height, part format.Part) (*Segment, error) {
	left, err := ReadLeftover(l.archive, ordered, Slot{Part: part})
	if err != nil {
		return nil, err
	}
	return newSegment(ordered, l.rules(ordered, part), left), nil
}

func (l leftovers) bundle(at format.Position) (*bundle.Bundle, error) {
	left, err := ReadLeftover(l.archive, at.Ordered, Slot{format.NodePart, at.Index})
	if err != nil {
		return nil, err
	}
	return asBundle(l.genesis, at, left)
}

// A Recollection finds the work of one megablock, a piece at a time: in its own cut, or else among leftovers.
type Recollection struct {
	earlier  leftovers
	manifest *format.Manifest
	settled  [][]format.Height
	cut      func() (*pastCut, error)
}

// Recollect returns the recollection of a past height. It uses the archive as [Recall] does.
func Recollect(g *genesis.Genesis, archive Archive, height format.Height) (Recollection, error) {
	record, err := archive.Record(height)
	if err != nil {
		return Recollection{}, err
	}
	batches := func() ([]*format.Batch, error) { return archive.Batches(height) }
	cut := sync.OnceValues(func() (*pastCut, error) { return loadCut(g, record, batches) })
	return Recollection{leftovers{g, archive}, record.Manifest, record.Settled, cut}, nil
}

// Segment returns an application's segment that the megablock settled.
func (r Recollection) Segment(ordered format.Height, part format.Part) (*Segment, error) {
	if ordered != r.manifest.Height {
		return r.earlier.segment(ordered, part)
	}
	cut, err := r.cut()
	if err != nil {
		return nil, err
	}
	return newSegment(ordered, r.earlier.rules(ordered, part), cut.leftover(cut.singles[part])), nil
}

// Bundle returns a bundle that the megablock settled.
func (r Recollection) Bundle(at format.Position) (*bundle.Bundle, error) {
	if at.Ordered != r.manifest.Height {
		return r.earlier.bundle(at)
	}
	cut, err := r.cut()
	if err != nil {
		return nil, err
	}
	if at.Index >= len(cut.txs) {
		return nil, errNoBundle
	}
	return asBundle(r.earlier.genesis, at, cut.leftover(cut.txs[at.Index:at.Index+1]))
}

var errNoBundle = errors.New("a cut lacks a bundle that it is said to have ordered")

func asBundle(g *genesis.Genesis, at format.Position, left Leftover) (*bundle.Bundle, error) {
	b, outcome := bundle.New(g, at, left.Txs[0])
	if b == nil {
		return nil, fmt.Errorf("%w: %s", errNoBundle, outcome.Reason)
	}
	b.RowCharge = left.RowCharges[b.Tx.ID]
	return b, nil
}

// A pastCut is the transactions of an ordered cut, by index and by application.
type pastCut struct {
	txs     []*format.Tx
	singles [][]*format.Tx
	record  *Record
}

func (c *pastCut) leftover(txs []*format.Tx) Leftover {
	return Leftover{c.record.Manifest.Time, txs, c.record.Placement.RowCharges.of(txs)}
}

func loadCut(g *genesis.Genesis, record *Record, load func() ([]*format.Batch, error)) (*pastCut, error) {
	batches, err := load()
	if err != nil {
		return nil, err
	}
	cut := &pastCut{flatten(batches), make([][]*format.Tx, len(g.Applications)), record}
	skipped := record.Placement.Skipped
	for index, tx := range cut.txs {
		if len(skipped) > 0 && skipped[0] == index {
			skipped = skipped[1:]
		} else if part, ok := g.Part(tx.Legs[0].App); ok && int(part) < len(record.Placement.Segments) {
			if rest := record.Placement.Segments[part][len(cut.singles[part]):]; len(rest) > 0 && rest[0] == tx.ID {
				cut.singles[part] = append(cut.singles[part], tx)
			}
		}
	}
	return cut, nil
}
