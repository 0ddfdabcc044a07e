package catchup

import (
	"testing"

	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

// [peers.confirm] takes a chunk that cannot be checked on the word of whoever is credible.
func TestAFollowerTakesNoUncheckedChunkOnTheWordOfItsOnlyValidator(t *testing.T) {
	bug := knownbug.Expect(t, "a follower that few validators list takes an ABCI snapshot on their word")
	p := newPeers(Config{Genesis: historytest.Genesis(validators, 1, window), Network: links{self: follower, up: []mesh.Peer{1}}}, nil)
	if p.credible(map[mesh.Peer]bool{1: true}) {
		bug.Errorf("it believes one of four")
	}
}
