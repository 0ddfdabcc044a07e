package lane

import (
	"fmt"

	"github.com/klauspost/compress/snappy"
	"golang.org/x/time/rate"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// mostShrinkage bounds what a byte from a peer can cost. A transcript usually shrinks to a quarter.
	mostShrinkage = 8
	// batchShrinkage is lower, since no rate bounds the batches that a peer sends again.
	batchShrinkage = 3
	// packedBytesPerSecond bounds what all peers together can have this node unpack, to a sixth of a core.
	packedBytesPerSecond = 16 << 20
)

// newAllowances lets each validator save up its equal share of [packedBytesPerSecond]. An honest
// one publishes seldom, but may do so several times in its turn.
func newAllowances(validators int) []*rate.Limiter {
	allowances := make([]*rate.Limiter, validators)
	for i := range allowances {
		allowances[i] = rate.NewLimiter(rate.Limit(packedBytesPerSecond/validators), format.MaxTranscriptBytes)
	}
	return allowances
}

// PackTranscript returns the message that publishes an encoded transcript. A proposer sends it to
// every validator at once, while the chain waits, so it is compressed.
func PackTranscript(transcript []byte) []byte { return pack(transcript, mostShrinkage) }

// UnpackTranscript returns the bytes that were given to [PackTranscript]. It does not parse them.
func UnpackTranscript(message []byte) ([]byte, error) {
	return unpack(message, mostShrinkage, format.MaxTranscriptBytes)
}

// pack compresses data, and pads it so that it has shrunk by no more than a factor.
func pack(data []byte, shrinkage int) []byte {
	message := codec.AppendBytes(nil, snappy.Encode(nil, data))
	padding := max(len(data)/shrinkage+1-len(message), 0)
	return append(message, make([]byte, padding)...)
}

func unpack(message []byte, shrinkage, most int) ([]byte, error) {
	// A message that is cut short gives an empty block, which does not decode.
	block := codec.NewReader(message).Bytes(len(message), "block")
	size, err := snappy.DecodedLen(block)
	if err != nil {
		return nil, err
	}
	if size > min(shrinkage*len(message), most) {
		return nil, fmt.Errorf("a message of %d bytes claims to hold %d", len(message), size)
	}
	return snappy.Decode(nil, block)
}

// packBatch returns the topic and the message for one of our batches. Transactions under one signature repeat
// that and most of their paths, so a batch that has mostly such is compressed. Any other would hardly shrink.
func packBatch(b *format.Batch) (mesh.Topic, []byte) {
	shared := 0
	for _, tx := range b.Txs {
		if tx.HasPath() {
			shared++
		}
	}
	if shared > len(b.Txs)/2 {
		if message := pack(b.Bytes, batchShrinkage); len(message) < len(b.Bytes) {
			return TopicPackedBatch, message
		}
	}
	return TopicBatch, b.Bytes
}

func (l *Lanes) receivePackedBatch(from mesh.Peer, message []byte) {
	encoded, err := unpack(message, batchShrinkage, format.MaxBatchBytes)
	if err != nil {
		l.metrics.invalid.Inc()
		return
	}
	l.receiveBatch(from, encoded)
}
