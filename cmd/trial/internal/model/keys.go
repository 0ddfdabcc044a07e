package model

import (
	"crypto/sha256"
	"maps"

	"tidewater.example/megablock/format"
)

const (
	minute = 60_000
	// maxKeys is how many idempotency keys a network remembers, and maxLongKeys how many of those may have over 15 minutes left.
	maxKeys, maxLongKeys = 1 << 27, 1 << 26
)

// keys has the minute in which each idempotency key ends, as docs/reference/signers.md has that.
type keys struct {
	ends  map[[16]byte]int64
	swept int64 // the minute in which those that had ended were last dropped
}

func tagOf(tx *format.Tx) [16]byte {
	account := holder(tx)
	sum := sha256.Sum256(append(append([]byte{'I'}, account[:]...), tx.Sections().Once.Key...))
	return [16]byte(sum[:])
}

// ownEnd returns the minute until which a payment needs its key.
func ownEnd(tx *format.Tx) int64 {
	return tx.Sections().NotAfter/minute + 11 + int64(tx.Sections().Once.Keep)
}

// keyMinutes returns for how many minutes a payment pays.
func keyMinutes(tx *format.Tx) uint64 {
	if tx.Sections().Once.Key == "" {
		return 0
	}
	return uint64(ownEnd(tx) - tx.Sections().NotBefore/minute)
}

// use remembers a payment's key, and reports whether it was unused.
func (k *keys) use(tx *format.Tx, time int64) bool {
	if now := time / minute; now > k.swept {
		maps.DeleteFunc(k.ends, func(_ [16]byte, end int64) bool { return end < now })
		k.swept = now
	}
	tag, end := tagOf(tx), ownEnd(tx)
	known := k.ends[tag]
	if end > known {
		grain := int64(1)
		for end-time/minute >= 16*grain {
			grain *= 2
		}
		k.ends[tag] = (end + grain - 1) / grain * grain
	}
	return time > known*minute
}

func (k *keys) free(tx *format.Tx, time int64) {
	if time <= ownEnd(tx)*minute {
		delete(k.ends, tagOf(tx))
	}
}

// Keys returns about how many idempotency keys are remembered.
func (s *Signers) Keys() int { return len(s.keys.ends) }

// MayLackRoomForKeys reports whether so many are remembered that a refusal for their room could be right.
func (s *Signers) MayLackRoomForKeys() bool { return s.Keys() >= min(maxKeys, maxLongKeys) }
