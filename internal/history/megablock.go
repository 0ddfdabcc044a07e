package history

import (
	"context"
	"fmt"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/rules/order"
)

// A Megablock is what one height settled.
type Megablock struct {
	Certificate *certificate.Certificate
	Transcript  []byte     // encoded; nil if no bundle ran
	Parts       []SubBlock // the applications in genesis order, then the node's own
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

// Megablock returns what a height settled. It fails with [ErrNotYet] until the
// results of every application are in.
//
// It reads the height's own data and what that settles of earlier heights, and no
// more. It stops between two reads once ctx has ended.
func (s *Store) Megablock(ctx context.Context, height format.Height, withTransactions bool) (*Megablock, error) {
	if held := s.held(); !held.whole(height) {
		return nil, held.pruned(height)
	}
	c, err := s.Certificate(height)
	if err != nil {
		return nil, err
	}
	m := &Megablock{Certificate: c, Parts: make([]SubBlock, len(c.Manifest.Apps)+1)}
	for i := range m.Parts {
		sub := &m.Parts[i]
		if sub.Part = format.Part(i); i == len(c.Manifest.Apps) {
			sub.Part = format.NodePart
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if sub.Results, err = s.Results(height, sub.Part); err != nil {
			return nil, err
		}
	}
	if m.Transcript, err = s.Transcript(height); err != nil {
		return nil, err
	}
	if withTransactions {
		if err := s.addTransactions(ctx, m); err != nil {
			return nil, err
		}
	}
	return m, nil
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

func (s *Store) addTransactions(ctx context.Context, m *Megablock) (err error) {
	manifest := m.Certificate.Manifest
	var transcript format.Transcript
	if m.Transcript != nil {
		if transcript, err = format.ParseTranscript(m.Transcript); err != nil {
			return fmt.Errorf("the transcript of height %d: %w", manifest.Height, err)
		}
	}
	work, bundles, err := order.Recall(s.genesis, attended{s, ctx.Err}, manifest.Height, transcript)
	if err != nil {
		return err
	}
	for part := range work {
		for _, segment := range work[part].Segments {
			txs := make([][]byte, len(segment.Txs))
			for i, tx := range segment.Txs {
				txs[i] = tx.Bytes
			}
			m.Parts[part].Segments = append(m.Parts[part].Segments, Segment{segment.Ordered, segment.Time, txs})
		}
	}
	if node := &m.Parts[len(work)]; len(node.Results) > 0 {
		// The bundles that ran come last.
		txs := make([][]byte, len(node.Results[0].List)-len(bundles), len(node.Results[0].List))
		for _, b := range bundles {
			txs = append(txs, b.Tx.Bytes)
		}
		node.Segments = []Segment{{manifest.Height, manifest.Time, txs}}
	}
	return nil
}
