package format

import (
	"fmt"
	"slices"

	"tidewater.example/megablock/internal/base/codec"
)

// Limits on a batch and a cut.
const (
	MaxBatchBytes = 1 << 20
	MaxCutRuns    = 2 * MaxValidators
	MaxCutBatches = 1 << 15
	// MaxCutBytes bounds the batches that one megablock orders. It is about
	// 160,000 ordinary transactions.
	MaxCutBytes = 32 << 20
)

// A Batch is one message of a lane. It must not be changed.
type Batch struct {
	Lane int    // the validator that admitted the transactions
	Seq  uint64 // the batch's place in its chain, from 1
	// Prev is the digest of the batch before. In the first batch of a chain it
	// is random.
	Prev Hash
	Txs  []*Tx

	Digest Hash   // the hash of Bytes
	Bytes  []byte // the encoding
}

// NewBatch returns the batch that follows prev in a lane. Each transaction adds
// at most 3 bytes to its own, and the header takes at most 64. It panics if the
// batch would be larger than [MaxBatchBytes].
func NewBatch(lane int, seq uint64, prev Hash, txs []*Tx) *Batch {
	size := 64
	for _, tx := range txs {
		size += len(tx.Bytes) + 3
	}
	b := append(make([]byte, 0, size), tagBatch)
	b = codec.AppendUint(codec.AppendUint(b, lane), seq)
	b = append(b, prev[:]...)
	b = codec.AppendList(b, txs, func(tx *Tx, b []byte) []byte { return codec.AppendBytes(b, tx.Bytes) })
	batch, err := parseBatch(b, txs)
	if err != nil {
		panic(fmt.Sprintf("format: new batch: %v", err))
	}
	return batch
}

// ParseBatch decodes a batch and its transactions. It checks no signature.
func ParseBatch(b []byte) (*Batch, error) { return parseBatch(b, nil) }

// parseBatch takes the IDs from the transactions that the batch was made of, unless those are nil.
func parseBatch(b []byte, known []*Tx) (*Batch, error) {
	if len(b) > MaxBatchBytes {
		return nil, fmt.Errorf("%w: a batch of %d bytes", ErrMalformed, len(b))
	}
	r := codec.NewReader(b)
	batch, count := readBatchHeader(r)
	txs := make([]Tx, count)
	batch.Bytes, batch.Txs = b, make([]*Tx, count)
	for i := range txs {
		if err := txs[i].parseFields(r.Bytes(MaxTxBytes, "transaction")); err != nil {
			return nil, fmt.Errorf("transaction %d: %w", i, err)
		}
		if known != nil {
			txs[i].ID = known[i].ID
		} else {
			txs[i].identify()
		}
		batch.Txs[i] = &txs[i]
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	batch.Digest = Sum(b)
	return batch, nil
}

func readBatchHeader(r *codec.Reader) (_ *Batch, txs int) {
	r.Tag(tagBatch, "a batch")
	batch := &Batch{Lane: r.Int(MaxValidators-1, "lane"), Seq: r.Uint(), Prev: readHash(r)}
	return batch, r.Count(MaxBatchBytes, minTxBytes, "transactions")
}

// TxInBatch returns a copy of one transaction of an encoded batch, or nil if it has none with that ID.
func TxInBatch(b []byte, id ID) *Tx {
	r, tx := codec.NewReader(b), new(Tx)
	_, count := readBatchHeader(r)
	for range count {
		*tx = Tx{}
		if encoded := r.Bytes(MaxTxBytes, "transaction"); tx.parse(encoded) == nil && tx.ID == id {
			tx, _ = ParseTx(slices.Clone(encoded)) // It has just parsed.
			return tx
		}
	}
	return nil
}

// A Cut says how far a megablock reaches into the lanes. It orders the batches
// of its runs: run by run, and oldest first in each.
type Cut []Run

// A Run is the last Count batches of the chain that ends in Tip.
type Run struct {
	Lane  int
	Tip   Hash
	Count int
}

// Append appends the cut's encoding to b.
func (c Cut) Append(b []byte) []byte {
	return codec.AppendList(b, c, func(run Run, b []byte) []byte {
		return codec.AppendUint(append(codec.AppendUint(b, run.Lane), run.Tip[:]...), run.Count)
	})
}

// ParseCut decodes a cut.
func ParseCut(b []byte) (Cut, error) { return codec.Parse(b, readCut) }

func readCut(r *codec.Reader) Cut {
	room := MaxCutBatches
	return codec.List(r, MaxCutRuns, 2+len(Hash{}), "runs", func(r *codec.Reader) Run {
		run := Run{Lane: r.Int(MaxValidators-1, "lane"), Tip: readHash(r), Count: r.Int(room, "batches")}
		if room -= run.Count; run.Count == 0 {
			r.Fail("empty run")
		}
		return run
	})
}
