package signature

import (
	"hash/maphash"

	"tidewater.example/megablock/format"
)

// Forget has a key decoded anew, so that its hint is looked at.
func (v *Verifier) Forget(address format.Address) {
	v.keys[maphash.Comparable(v.seed, address)%cachedKeys].filled = false
}
