package abci

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/abci/cosmos"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/codec"
)

// This file makes a Cosmos transaction's timeout and its rejection final, from charter format 5 on. Its bytes are public, so anyone
// can send them again. The application would take them: it counts its own, lower blocks, and remembers no rejection that has spent no sequence.
//
// The rejections are not under the root, which stays the app hash. Validators compare the results that follow from them, and the chunks of an export.

const (
	digestBytes = len(format.Hash{})
	// rejectionsInChunk, with the rest of their last block, stay well within [protocol.MaxChunkBytes].
	rejectionsInChunk = 1 << 16
	// maxRejectionChunks hold more than any disk does.
	maxRejectionChunks = 1 << 20
)

// screenEnded gives the candidates that must not run their results in b, and returns the rest. It also returns the digests of those that a rejection would end, by item.
func (a *Adapter) screenEnded(b *block, request protocol.ExecuteRequest, candidates []candidate) (rest []candidate, digests map[int]format.Hash, _ error) {
	if request.Format < genesis.Format5 {
		return candidates, nil, nil
	}
	digests, seen := map[int]format.Hash{}, map[format.Hash]bool{}
	for _, c := range candidates {
		tx, ok := cosmos.Parse(c.tx)
		if !ok || !tx.IsWhole() {
			rest = append(rest, c)
			continue
		}
		digest := tx.Digest()
		switch rejectedIn, err := a.journal.rejectedIn(digest[:]); {
		case err != nil:
			return nil, nil, err
		case tx.Timeout() != 0 && tx.Timeout() < request.Height:
			b.results[c.item].Reason = fmt.Sprintf("it was ordered after its timeout height, %d", tx.Timeout())
		case rejectedIn < b.number: // A later block is from before a restart, and counts for nothing.
			b.results[c.item].Reason = "a copy of it has been rejected before, so it cannot run: sign it anew, with another memo"
		case seen[digest]:
			b.results[c.item].Reason = "a copy of it comes earlier in the same block"
		default:
			rest, digests[c.item], seen[digest] = append(rest, c), digest, true
		}
	}
	return rest, digests, nil
}

// noteRejected comes once b has its results.
func (b *block) noteRejected(digests map[int]format.Hash) {
	for item, result := range b.results {
		if digest, ends := digests[item]; ends && result.Code != "" {
			b.rejected = append(b.rejected, digest[:]...)
		}
	}
}

// rejections are what the journal keeps of a block that has ended some transactions.
type rejections struct {
	block   int64
	before  int    // how many the earlier blocks have ended
	digests []byte // one after another
}

func (r rejections) append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(codec.AppendUint(b, uint64(r.block)), r.before), r.digests)
}

func readRejections(r *codec.Reader) rejections {
	return rejections{int64(r.Int(math.MaxInt, "block number")), r.Int(math.MaxInt, "count"), r.Bytes(protocol.MaxItems*digestBytes, "digests")}
}

func (r rejections) setIn(batch *pebble.Batch) (err error) {
	for digest := range slices.Chunk(r.digests, digestBytes) {
		err = errors.Join(err, batch.Set(rejectedKey(digest), binary.BigEndian.AppendUint64(nil, uint64(r.block)), nil))
	}
	return errors.Join(err, batch.Set(rejectionsTable.key(r.block), r.append(nil), nil))
}

func rejectedKey(digest []byte) []byte { return append([]byte{byte(rejectedTable)}, digest...) }

// rejectedIn returns the block that has rejected a transaction, or a number above all.
func (j *journal) rejectedIn(digest []byte) (int64, error) {
	value, err := j.get(rejectedKey(digest))
	if len(value) != 8 {
		return math.MaxInt64, err
	}
	return int64(binary.BigEndian.Uint64(value)), nil
}

// lastRejections returns those of the last block that has any, up to the given one. They are zero if there is none.
func (j *journal) lastRejections(through int64) (r rejections, err error) {
	it, err := j.db.NewIter(&pebble.IterOptions{LowerBound: rejectionsTable.key(0), UpperBound: rejectionsTable.key(through + 1)})
	if err != nil {
		return r, err
	}
	if it.Last() {
		r, err = codec.Parse(bytes.Clone(it.Value()), readRejections)
	}
	return r, errors.Join(err, it.Close())
}

// rejectedThrough returns how many transactions the blocks up to one have ended.
func (j *journal) rejectedThrough(block int64) (int, error) {
	r, err := j.lastRejections(block)
	return r.before + len(r.digests)/digestBytes, err
}

// replaceRejectionsIn also takes back those of an earlier run of the block, which another program may have made.
func (j *journal) replaceRejectionsIn(batch *pebble.Batch, b *block) error {
	old, err := j.lastRejections(b.number)
	if err == nil && old.block == b.number {
		for digest := range slices.Chunk(old.digests, digestBytes) {
			if in, readErr := j.rejectedIn(digest); readErr != nil || in == b.number {
				err = errors.Join(err, readErr, batch.Delete(rejectedKey(digest), nil))
			}
		}
		err = errors.Join(err, batch.Delete(rejectionsTable.key(b.number), nil))
	}
	if err != nil || len(b.rejected) == 0 {
		return err
	}
	before, err := j.rejectedThrough(b.number - 1)
	return errors.Join(err, rejections{b.number, before, b.rejected}.setIn(batch))
}

// rejectionsChunk returns one chunk of the rejections up to a block. Each block is in the chunk of its first.
func (j *journal) rejectionsChunk(index int, through int64) (chunk []byte, err error) {
	scanErr := j.scanBetween(rejectionsTable.key(0), rejectionsTable.key(through+1), func(_ int64, value []byte) {
		r, parseErr := codec.Parse(value, readRejections)
		if err = errors.Join(err, parseErr); r.before/rejectionsInChunk == index {
			chunk = append(chunk, value...)
		}
	})
	return chunk, errors.Join(scanErr, err)
}

// addCollectedRejections takes such a chunk from an import.
func (j *journal) addCollectedRejections(index int) error {
	chunk, err := j.chunk(index)
	if err != nil {
		return err
	}
	return j.write(func(batch *pebble.Batch) (err error) {
		r := codec.NewReader(chunk)
		for r.Len() > 0 && r.Err() == nil {
			err = errors.Join(err, readRejections(r).setIn(batch))
		}
		return errors.Join(err, r.Err())
	})
}
