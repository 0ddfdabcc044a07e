package history

import (
	"context"
	"fmt"
	"math"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/rules/order"
)

// A Megablock is what one height settled.
type Megablock struct {
	Certificate *certificate.Certificate
	Transcript  []byte     // encoded; nil if no bundle ran
	Parts       []SubBlock // the applications in genesis order, then the node's own; or a page of those
}

// A SubBlock is what one part settled.
type SubBlock struct {
	Part    format.Part
	Results format.Results
	// Segments, if transactions were asked for, has one for each of the results'.
	Segments []Segment
}

// A Segment is the transactions behind a segment's results.
type Segment struct {
	Ordered format.Height // the height that they saw
	Time    int64         // and its time, in Unix milliseconds
	Txs     [][]byte      // one for each result; nil for a transaction that never ran
}

// A Page bounds what is read of a megablock, which may settle the backlog of every application.
type Page struct {
	First int // the index of its first part
	// Bytes is the size of results and transactions from which no further part is read.
	Bytes int
	// Grown, unless nil, hears the size as it grows, and may stop the read.
	Grown func(bytes int) error
}

// Megablock returns all that a height settled.
func (s *Store) Megablock(ctx context.Context, height format.Height, withTransactions bool) (*Megablock, error) {
	return s.MegablockPage(ctx, height, withTransactions, Page{Bytes: math.MaxInt})
}

// MegablockPage returns one part or more of what a height settled. It fails with
// [ErrNotYet] until the results of their applications are in.
//
// It reads the height's own data and what that settles of earlier heights, and no
// more. It stops between two reads once ctx has ended.
func (s *Store) MegablockPage(ctx context.Context, height format.Height, withTransactions bool, page Page) (*Megablock, error) {
	if held := s.held(); !held.whole(height) {
		return nil, held.pruned(height)
	}
	c, err := s.Certificate(height)
	if err != nil {
		return nil, err
	}
	m := &Megablock{Certificate: c}
	// The results come first, since a caller that waits for the last of them tries often.
	size := gauge{Page: page}
	for i := page.First; i <= len(c.Manifest.Apps) && !size.full(); i++ {
		sub := SubBlock{Part: format.Part(i)}
		if i == len(c.Manifest.Apps) {
			sub.Part = format.NodePart
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if sub.Results, err = s.Results(height, sub.Part); err != nil {
			return nil, err
		}
		if err := size.add(resultsBytes(sub.Results)); err != nil {
			return nil, err
		}
		m.Parts = append(m.Parts, sub)
	}
	if m.Transcript, err = s.Transcript(height); err != nil {
		return nil, err
	}
	if withTransactions {
		if err := s.addTransactions(ctx, m, &gauge{Page: page}); err != nil {
			return nil, err
		}
	}
	return m, nil
}

// A gauge follows the size of a page.
type gauge struct {
	Page
	size int
}

func (g *gauge) full() bool { return g.size >= g.Bytes }

func (g *gauge) add(bytes int) error {
	if g.size += bytes; g.Grown == nil {
		return nil
	}
	return g.Grown(g.size)
}

// resultsBytes returns a little less than the size of their encoding.
func resultsBytes(results format.Results) (bytes int) {
	for _, segment := range results {
		for i := range segment.List {
			r := &segment.List[i]
			bytes += len(r.ID) + len(r.Outcome.Code) + len(r.Outcome.Reason) + r.Outputs.Size()
		}
	}
	return bytes
}

// attended is an [order.Archive] that fails once its reader has gone.
type attended struct {
	*Store
	gone func() error
}

func (a attended) Batches(height format.Height) ([]*format.Batch, error) {
	if err := a.gone(); err != nil {
		return nil, err
	}
	return a.Store.Batches(height)
}

func (a attended) Leftover(height format.Height, slot order.Slot) ([]byte, error) {
	if err := a.gone(); err != nil {
		return nil, err
	}
	return a.Store.Leftover(height, slot)
}

// addTransactions drops the parts that then no longer fit the page.
func (s *Store) addTransactions(ctx context.Context, m *Megablock, size *gauge) error {
	work, err := order.Recollect(s.network(), attended{s, ctx.Err}, m.Certificate.Height)
	if err != nil {
		return err
	}
	for i := range m.Parts {
		if size.full() {
			m.Parts = m.Parts[:i]
			break
		}
		sub := &m.Parts[i]
		if err := size.add(resultsBytes(sub.Results)); err != nil {
			return err
		}
		if sub.Part == format.NodePart {
			return m.addBundles(sub, work, size)
		}
		if err := sub.addSingles(work, size); err != nil {
			return err
		}
	}
	return nil
}

func (sub *SubBlock) addSingles(work order.Recollection, size *gauge) error {
	for _, results := range sub.Results {
		segment, err := work.Segment(results.Ordered, sub.Part)
		if err != nil {
			return err
		}
		txs, bytes := make([][]byte, len(segment.Txs)), 0
		for i, tx := range segment.Txs {
			txs[i] = tx.Bytes
			bytes += len(tx.Bytes)
		}
		sub.Segments = append(sub.Segments, Segment{segment.Ordered, segment.Time, txs})
		if err := size.add(bytes); err != nil {
			return err
		}
	}
	return nil
}

func (m *Megablock) addBundles(node *SubBlock, work order.Recollection, size *gauge) (err error) {
	if len(node.Results) == 0 {
		return nil
	}
	manifest := m.Certificate.Manifest
	var transcript format.Transcript
	if m.Transcript != nil {
		if transcript, err = format.ParseTranscript(m.Transcript); err != nil {
			return fmt.Errorf("the transcript of height %d: %w", manifest.Height, err)
		}
	}
	// The bundles that ran come last.
	txs := make([][]byte, len(node.Results[0].List)-len(transcript), len(node.Results[0].List))
	for _, entry := range transcript {
		b, err := work.Bundle(entry.Bundle)
		if err != nil {
			return err
		}
		txs = append(txs, b.Tx.Bytes)
		if err := size.add(len(b.Tx.Bytes)); err != nil {
			return err
		}
	}
	node.Segments = []Segment{{manifest.Height, manifest.Time, txs}}
	return nil
}
