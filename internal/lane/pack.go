package lane

import (
	"fmt"

	"github.com/klauspost/compress/snappy"
	"golang.org/x/time/rate"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

const (
	// mostShrinkage bounds what a byte from a peer can cost. A transcript usually shrinks to a quarter.
	mostShrinkage = 8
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
func PackTranscript(transcript []byte) []byte {
	message := codec.AppendBytes(nil, snappy.Encode(nil, transcript))
	padding := max(len(transcript)/mostShrinkage+1-len(message), 0)
	return append(message, make([]byte, padding)...)
}

// UnpackTranscript returns the bytes that were given to [PackTranscript]. It does not parse them.
func UnpackTranscript(message []byte) ([]byte, error) {
	// A message that is cut short gives an empty block, which does not decode.
	block := codec.NewReader(message).Bytes(len(message), "block")
	size, err := snappy.DecodedLen(block)
	if err != nil {
		return nil, err
	}
	if size > min(mostShrinkage*len(message), format.MaxTranscriptBytes) {
		return nil, fmt.Errorf("a message of %d bytes claims a transcript of %d", len(message), size)
	}
	return snappy.Decode(nil, block)
}
