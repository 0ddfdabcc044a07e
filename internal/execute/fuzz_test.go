package execute_test

import (
	"context"
	"testing"
	"testing/synctest"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/mesh"
)

// No message of one validator, on any of the executor's topics, keeps the next
// megablocks from being decided or changes a result. It comes while one is voted on,
// so a notice may be for that height or for the tentative one above it.
func FuzzMessages(f *testing.F) {
	g := vaultGenesis(4)
	for height := range format.Height(3) {
		m := format.Manifest{Height: height + 1, Time: g.Time.UnixMilli() + 1000*int64(height)}
		for _, m.Apps = range [][]format.SubBlock{nil, make([]format.SubBlock, len(vaults))} {
			m.Root = m.CombinedRoot()
			f.Add(append(make([]byte, 4), m.Encode()...))
		}
	}
	f.Add(make([]byte, 1+len(format.Hash{})))
	f.Fuzz(func(t *testing.T, message []byte) {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, g)
			ids := c.submit(touching("a"), touching("a", "b"))
			m := c.propose(0)
			c.votes(0, m)
			for _, n := range c.nodes[:3] {
				for _, handle := range n.handlers.Range {
					handle.(func(mesh.Peer, []byte))(3, message)
				}
				for _, answer := range n.services.Range {
					_, _ = answer.(func(context.Context, mesh.Peer, []byte) ([]byte, error))(t.Context(), 3, message)
				}
			}
			synctest.Wait()
			c.commit(m)
			ids = append(ids, c.submit(touching("b", "a"))...)
			c.decide(1)
			c.expect(c.nodes[2], ids, "applied", "applied", "applied")
			c.auditAll()
		})
	})
}
