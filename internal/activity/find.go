package activity

import (
	"slices"

	"tidewater.example/megablock/format"
)

// TransactionOf returns the transaction of a receipt, or nil for one that waited and never ran.
// It reads only the history, so it works whatever the index lacks.
func (x *Index) TransactionOf(r format.Receipt) (*format.Tx, error) {
	if r.Ordered != r.Height {
		txs, err := x.lateSegment(r)
		return withID(txs, r.ID), err
	}
	batches, err := x.history.Batches(r.Height)
	if err != nil {
		return nil, err
	}
	for _, batch := range batches {
		if tx := withID(batch.Txs, r.ID); tx != nil {
			return tx, nil
		}
	}
	if r.Part != format.NodePart {
		return nil, errDamaged
	}
	results, err := x.history.Results(r.Height, r.Part)
	if err != nil {
		return nil, err
	}
	late, err := x.lateBundles(r.Height, len(results[0].List))
	if err != nil {
		return nil, err
	}
	return late(r.Index)
}

func withID(txs []*format.Tx, id format.ID) *format.Tx {
	if i := slices.IndexFunc(txs, func(tx *format.Tx) bool { return tx.ID == id }); i >= 0 {
		return txs[i]
	}
	return nil
}

// OrderedAt returns the height that ordered a receipt's transaction. For a bundle that ran, that is not in the receipt.
func (x *Index) OrderedAt(r format.Receipt) (format.Height, error) {
	if r.Part != format.NodePart {
		return r.Ordered, nil
	}
	results, err := x.history.Results(r.Height, r.Part)
	if err != nil {
		return 0, err
	}
	transcript, err := x.bundlesRunAt(r.Height)
	if entry := r.Index - (len(results[0].List) - len(transcript)); entry >= 0 && err == nil {
		return transcript[entry].Ordered, nil
	}
	return r.Ordered, err
}
