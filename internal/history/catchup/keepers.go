package catchup

import (
	"slices"
	"time"

	"tidewater.example/megablock/internal/mesh"
)

// archivePatience is how long a peer may be out of reach, and how long in all it may fail, before an archive goes on without its word.
const archivePatience = 10 * time.Minute

// keepers follows who may have the next height of an archive, which will never have the states that it skips.
//
// A peer may have the height until it has declined it, or has used up one of its own allowances, each for one
// kind of trouble. They are limited, since the validators prune on while a liar holds the archive, and it then loses receipts too.
type keepers struct {
	heard time.Time // when the last search gave up; zero before the first
	peers map[mesh.Peer]keeper
}

type keeper struct {
	declined bool
	away     time.Duration // since it was last in reach
	failed   time.Duration // in reach, in searches that ended soon
	slow     time.Duration // in reach, in searches that waited for a reply
}

// hear notes a search that has given up, and which of all the peers did not decline.
func (k *keepers) hear(now time.Time, all, silent, absent []mesh.Peer) {
	first, took := k.heard.IsZero(), now.Sub(k.heard)
	if k.heard = now; first { // That search may have been made ahead, long ago.
		k.peers = map[mesh.Peer]keeper{}
		return
	}
	// A long search counts only in part, since the archive itself may have been cut off or paused.
	// For the absent it counts for more if a peer that did not answer explains its length.
	slow, away := min(took, archivePatience/2), min(took, attemptTimeout)
	if len(silent) > 0 {
		away = slow
	}
	for _, peer := range all {
		p := k.peers[peer]
		switch {
		case slices.Contains(silent, peer):
			if took > lastChance {
				p.slow += slow
			} else {
				p.failed += took
			}
			p.failed += min(p.away, attemptTimeout) // A return has its price, or a liar could come and go for ever.
			p.declined, p.away = false, 0
		case slices.Contains(absent, peer):
			p.away += away
		default:
			p.declined = true
		}
		k.peers[peer] = p
	}
}

// left returns those of all the peers that may have the height.
func (k *keepers) left(all []mesh.Peer) (left []mesh.Peer) {
	for _, peer := range all {
		if p := k.peers[peer]; !p.declined && max(p.away, p.failed, p.slow) < archivePatience {
			left = append(left, peer)
		}
	}
	return left
}
