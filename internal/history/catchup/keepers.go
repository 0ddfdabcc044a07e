package catchup

import (
	"slices"
	"time"

	"tidewater.example/megablock/internal/mesh"
)

// archivePatience is how long a peer must have been out of reach before an archive goes on without its word.
const archivePatience = 10 * time.Minute

// keepers follows who may have the next height of an archive, which will never have the states that it skips.
//
// There is one rule: a peer may have the height until it has declined it, or has been out of reach for [archivePatience].
// No failure and no timeout counts against it. A liar can therefore hold the archive, but only while it is let in.
type keepers struct {
	heard    time.Time               // when the last search gave up; zero before the first
	seen     map[mesh.Peer]time.Time // when each was last in reach without declining
	declined map[mesh.Peer]bool
}

// hear notes a search that has given up, and which of all the peers did not decline.
func (k *keepers) hear(now time.Time, all, silent, absent []mesh.Peer) {
	first := k.heard.IsZero()
	if first {
		k.seen, k.declined = map[mesh.Peer]time.Time{}, map[mesh.Peer]bool{}
	}
	// If no search has ended for long, the archive itself may have been cut off or paused, and a keeper be about to connect.
	interrupted := now.Sub(k.heard) > attemptTimeout
	k.heard = now
	for _, peer := range all {
		switch {
		case first, slices.Contains(silent, peer): // The first search may have been made ahead, long ago.
			k.seen[peer], k.declined[peer] = now, false
		case !slices.Contains(absent, peer):
			k.declined[peer] = true
		case interrupted:
			k.seen[peer] = now
		}
	}
}

// left returns those of all the peers that may have the height.
func (k *keepers) left(all []mesh.Peer) (left []mesh.Peer) {
	for _, peer := range all {
		if !k.declined[peer] && k.heard.Sub(k.seen[peer]) <= archivePatience {
			left = append(left, peer)
		}
	}
	return left
}
