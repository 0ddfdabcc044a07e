package owned

import (
	"encoding/binary"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/genesis"
)

const (
	// rememberingRules are the first under which the ID of an unpaid object is forgotten only for want of room.
	rememberingRules = 3
	// The pages that take this share of the state's limit are filled before anything is forgotten.
	keptShare = 16

	// An entry's term has a count of epochs above a time. Both must have passed before it may be forgotten: a
	// transaction lives for heights, which a halt does not use up, and a prepared file for a time.
	timeBits     = 34
	epochHeights = 1024
	lifeEpochs   = genesis.MaxWindow/epochHeights + 2
)

// unpaid has the IDs of objects that nobody paid into, in a tree like [retired]. Each is taken for as long as it is there.
var unpaid = appkit.NewTable[uint64, []byte]("unpaid")

func isRemembered(leg *appkit.Leg, fingerprint uint64) bool {
	for range find(leg, unpaid, fingerprint) {
		return true
	}
	return false
}

// remember adds an ID that must stay until a time. Beyond the kept share it replaces the oldest on its path that may go.
func remember(leg *appkit.Leg, fingerprint, until uint64) {
	const lastTime = 1<<timeBits - 1
	epoch := uint64(leg.Height) / epochHeights
	var (
		number uint64
		page   []byte
		at     int
		oldest = (epoch + 1) << timeBits
	)
	for n, p := range path(leg, unpaid, fingerprint) {
		for i := 0; i < len(p); i += entryBytes {
			if term := binary.BigEndian.Uint64(p[i+8:]); term < oldest && term&lastTime < leg.Now {
				number, page, at, oldest = n, p, i, term
			}
		}
		if len(p) < pageBytes && (n < leg.Limit/keptShare/pageBytes || number == 0) {
			number, page, at = n, p, len(p)
		}
	}
	store(leg, unpaid, number, page, at, fingerprint, (epoch+lifeEpochs)<<timeBits|min(until, lastTime))
}
