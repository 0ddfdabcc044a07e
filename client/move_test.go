package client_test

import (
	"context"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
)

func (n *network) pass(heights int) {
	for range heights {
		n.Commit(apitest.Plan{})
	}
}

// No node that the client reaches ever shows it a height at which the move holds.
func TestAClientFollowsAValidatorThatMovesOnTime(t *testing.T) {
	n := newNetwork(t, 1)
	n.Adopt(0)
	n.pass(genesis.FirstNotice)
	c := must.Get(client.New(client.Config{Genesis: n.Genesis, Dir: t.TempDir()}))
	defer c.Close()
	moved := n.announceMove(t, c)
	n.pass(2)
	must.Get(c.Sync(t.Context()))
	must.Get(c.Terms(t.Context(), client.ReadOptions{}))
	n.nodes[0].Stop()
	n.pass(genesis.Notice + 1)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	if _, err := c.Sync(ctx); err != nil {
		t.Fatalf("it has not asked %s: %v", moved.URL, err)
	}
}

// announceMove has the only validator vote to move to a node that serves already.
func (n *network) announceMove(t *testing.T, c *client.Client) *apitest.Node {
	must.Get(c.Sync(t.Context()))
	moved := n.Serve(0, nil)
	move := n.Sign(0, n.Height()+1, client.Vote(1, client.NodeLeg("move", format.Text(n.Genesis.Validators[0].Name), format.Text("localhost:1"), format.Text(moved.URL)))...)
	r := begin(t, c, client.Route{}, move.Bytes)
	n.commitOffered(1, apitest.Plan{})
	r.applied(t, 0)
	return moved
}

// No certificate shows a move, and the client is never asked for the terms.
func TestAClientFollowsAValidatorThatOnlyMoves(t *testing.T) {
	n := newNetwork(t, 1)
	n.Adopt(0)
	n.pass(genesis.FirstNotice)
	config := client.Config{Genesis: n.Genesis, Dir: t.TempDir()}
	c := must.Get(client.New(config))
	defer c.Close()
	moved := n.announceMove(t, c)
	n.pass(genesis.Notice + 1)
	apitest.Await(t, "the client has saved the move", func() bool { return config.Roster()[0].API == moved.URL })
	n.nodes[0].Stop()
	must.Get(c.Sync(t.Context()))
}
