package owned

import (
	"encoding/binary"
	"slices"

	"tidewater.example/megablock/appkit"
)

const (
	// rememberingRules are the first under which no ID is ever forgotten. A prepared payment names only the ID, and may
	// come at any time.
	rememberingRules = 3

	fingerprintBytes = 8
)

// gone has the IDs of the objects that were deleted under those, in a tree like [retired] whose entries have no time.
var gone = appkit.NewTable[uint64, []byte]("gone")

// isRemembered heeds no time in [retired], since nothing replaces its entries any more.
func isRemembered(leg *appkit.Leg, fingerprint uint64) bool {
	for range find(leg, retired, entryBytes, fingerprint) {
		return true
	}
	for range find(leg, gone, fingerprintBytes, fingerprint) {
		return true
	}
	return false
}

func remember(leg *appkit.Leg, fingerprint uint64) {
	for number, page := range path(leg, gone, fingerprint) {
		if len(page) < pageBytes {
			gone.Set(leg, number, binary.BigEndian.AppendUint64(slices.Clip(page), fingerprint))
		}
	}
}
