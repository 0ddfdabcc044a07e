package consensus

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/apps"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/mesh/meshtest"
	"tidewater.example/megablock/internal/node/config"
)

// farNetwork starts validators whose every message takes one delay. It returns the ways by which each dials the others.
func farNetwork(t *testing.T, validators int, delay time.Duration) (n *Network, ways [][]*meshtest.FarWay) {
	n = NewNetworkOf(t, apps.Genesis(1)[:1], slices.Repeat([]int64{1}, validators)...)
	ways = make([][]*meshtest.FarWay, validators)
	for i, v := range n.Nodes {
		v.Configure(func(c *config.Config) {
			c.Mesh.Dial = map[string]string{}
			for j, other := range n.Genesis.Validators {
				if j != i {
					way := meshtest.NewFarWay(t, other.Mesh, delay)
					ways[i], c.Mesh.Dial[other.Name] = append(ways[i], way), way.Addr().String()
				}
			}
		})
	}
	Start(n.Nodes...)
	return n, ways
}

//gate:race never
func TestAChainStartsWithDelaysUnderThePromisedBound(t *testing.T) {
	n, _ := farNetwork(t, 4, 1300*time.Millisecond)
	n.Nodes[0].AwaitHeight(2)
}
