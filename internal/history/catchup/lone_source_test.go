package catchup

import (
	"errors"
	"testing"

	"tidewater.example/megablock/internal/mesh"
)

func TestAFollowerTakesNoUncheckedChunkOnTheWordOfItsOnlyValidator(t *testing.T) {
	t.Parallel()
	n := startWithApplication(t)
	n.nodes[1].face.behave(forgesConsistently)
	for _, o := range n.nodes[2:validators] {
		o.face.behave(misbehaviours["claims to have pruned"])
	}
	c := n.nodes[0].config
	c.Network = links{Network: c.Network, self: follower, up: []mesh.Peer{1}}
	if digest, err := newPeers(c, n.nodes[0].peers.metrics).confirm(n.ctx, request{height: n.chain.Height()}); !errors.Is(err, errGone) {
		t.Errorf("confirmed %s, %v", digest, err)
	}
}
