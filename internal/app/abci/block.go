package abci

import (
	"math"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/codec"
)

// maxAppHashBytes is far above any real hash.
const maxAppHashBytes = 1 << 10

// A block is a segment as the application ran it.
type block struct {
	number int64
	time   int64    // Unix milliseconds
	part   int      // how many blocks of the same segment come before it
	txs    [][]byte // those that passed screening

	appHash []byte
	// segment identifies the request that made the block, and results answer it.
	// Both are missing from a block that did not come from this node.
	segment format.Hash
	results []protocol.Result
	// rejected holds the digests of the Cosmos transactions that it has ended, one after another. Only a block that has just run has them.
	rejected []byte
}

func (b *block) root() format.Hash { return rootOf(b.appHash) }

// rootOf returns an app hash as it is if it can be a root, and otherwise its hash.
func rootOf(appHash []byte) format.Hash {
	if len(appHash) == len(format.Hash{}) && format.Hash(appHash) != (format.Hash{}) {
		return format.Hash(appHash)
	}
	return format.Sum(appHash)
}

// appendContent appends what the application is given, which is the same on
// every validator. A part of 0 is left out, as in the journals from before there were parts.
func (b *block) appendContent(out []byte) []byte {
	out = codec.AppendUint(codec.AppendUint(out, uint64(b.number)), uint64(b.time))
	out = codec.AppendList(out, b.txs, func(tx, out []byte) []byte { return codec.AppendBytes(out, tx) })
	if b.part == 0 {
		return out
	}
	return codec.AppendUint(out, b.part)
}

func readContent(r *codec.Reader) *block {
	b := &block{
		number: int64(r.Int(math.MaxInt, "block number")),
		time:   int64(r.Int(math.MaxInt, "time")),
		txs:    codec.List(r, protocol.MaxItems, 1, "transactions", func(r *codec.Reader) []byte { return r.Bytes(format.MaxTxBytes, "transaction") }),
	}
	if r.Len() > 0 {
		b.part = r.Int(protocol.MaxItems, "part")
	}
	return b
}

// appendAnswer appends the request that made the block, and its results.
func (b *block) appendAnswer(out []byte) []byte {
	return codec.AppendList(append(out, b.segment[:]...), b.results, func(result protocol.Result, out []byte) []byte {
		return codec.AppendUint(codec.AppendBytes(codec.AppendBytes(out, result.Code), result.Reason), result.Effects)
	})
}

func (b *block) readAnswer(r *codec.Reader) *block {
	r.Fill(b.segment[:])
	b.results = codec.List(r, protocol.MaxItems, 3, "results", func(r *codec.Reader) protocol.Result {
		return protocol.Result{Code: r.View(format.MaxNameBytes, "code"), Reason: r.View(format.MaxReasonBytes, "reason"), Effects: uint32(r.Uint())}
	})
	return b
}

// A head is what a plan needs of a block.
type head struct {
	appHash      []byte
	contentBytes int
}

func (h head) encode() []byte {
	return codec.AppendUint(codec.AppendBytes(nil, h.appHash), h.contentBytes)
}

func readHead(r *codec.Reader) head {
	return head{r.Bytes(maxAppHashBytes, "app hash"), r.Int(math.MaxInt32, "size")}
}
