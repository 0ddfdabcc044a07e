package execute_test

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/execute/oddity"
)

// newOddCluster returns a cluster on which every oddity is what its name says.
func newOddCluster(t *testing.T, powers ...int64) *cluster {
	c := newCharteredCluster(t, powers...)
	ids := c.submitAs(oddity.ReplacedKey, []format.Leg{{App: format.NodeApp, Call: format.EncodeCall("lock", format.Address{7}.Value())}})
	c.decideAsOne(0)
	c.expectApplied(ids)
	return c
}

// odd returns an unsigned transaction with some oddities, or nil if they have no encoding together.
func (c *cluster) odd(names ...string) *format.Tx {
	s := oddity.Specimen{Draft: c.draft(leg("a", "touch", 0, 0), leg("b", "touch", 0, 0)), Key: founders[0]}
	tx := s.With(names...)
	if tx == nil {
		return nil
	}
	c.txs[tx.ID] = tx
	return tx
}

// knock takes transactions through a dry run and the door. All validators must then agree
// on a receipt for each that was admitted.
func (c *cluster) knock(t *testing.T, txs map[string]*format.Tx) {
	var admitted []*format.Tx
	names := map[format.ID]string{}
	for _, name := range slices.Sorted(maps.Keys(txs)) {
		if tx := txs[name]; tx != nil {
			if _, err := c.nodes[0].DryRun(t.Context(), tx); err != nil {
				t.Errorf("the dry run with %s: %v", name, err)
			}
			if c.nodes[0].Admit([]*format.Tx{tx})[0] == nil {
				admitted, names[tx.ID] = append(admitted, tx), name
			}
		}
	}
	for batch := range slices.Chunk(admitted, 4) {
		c.enqueue(batch)
	}
	for height := range 3 {
		c.decideAsOne(height % len(c.nodes))
	}
	for _, tx := range admitted {
		if c.nodes[0].outcome(tx.ID) == "pending" {
			t.Errorf("a transaction with %s was admitted, and has no receipt", names[tx.ID])
		}
	}
}

func TestTheDoorAnswersEveryPairOfFaults(t *testing.T) {
	for _, powers := range [][]int64{{1, 1, 1, 1}, {4, 3, 2, 1}} {
		synctest.Test(t, func(t *testing.T) {
			c, txs := newOddCluster(t, powers...), map[string]*format.Tx{}
			names := oddity.Names()
			for _, first := range names {
				for _, second := range names {
					txs[first+" and "+second] = c.odd(first, second)
				}
			}
			c.knock(t, txs)
			for pair, want := range map[string]string{
				"too much growth and an unknown application": "0 unsupported",
				"a replaced key and an unknown application":  "0 unauthorized",
				"a replaced key and large calls":             "0 unauthorized",
				"nothing and nothing":                        "applied",
			} {
				c.expect(c.nodes[1], []format.ID{txs[pair].ID}, want)
			}
		})
	}
}

// FuzzAdmission combines any number of oddities, and then changes one byte.
func FuzzAdmission(f *testing.F) {
	names := oddity.Names()
	for seed := range byte(len(names)) {
		f.Add([]byte{seed, 7*seed + 1, 11*seed + 2}, uint16(seed)*9, seed%2)
	}
	f.Fuzz(func(t *testing.T, picks []byte, place uint16, flip byte) {
		synctest.Test(t, func(t *testing.T) {
			var picked []string
			for _, pick := range picks {
				picked = append(picked, names[int(pick)%len(names)])
			}
			c := newOddCluster(t, 1)
			encoded := slices.Clone(must.Get(c.draft(touching("a")...).Sign(clientKey)).Bytes)
			if tx := c.odd(picked...); tx != nil {
				encoded = slices.Clone(tx.Bytes)
			}
			encoded[int(place)%len(encoded)] ^= flip
			if tx, err := format.ParseTx(encoded); err == nil {
				c.knock(t, map[string]*format.Tx{"these oddities": tx})
			}
		})
	})
}

// Without them, a bundle runs at the height that orders it.
func TestHostileBundlesMakeNoOtherWait(t *testing.T) {
	t.Parallel()
	for _, powers := range [][]int64{{1, 1, 1, 1}, {4, 3, 2, 1}} {
		synctest.Test(t, func(t *testing.T) {
			c := newOddCluster(t, powers...)
			c.submit(touching("a"))
			c.decideAsOne(0)
			for step, first := range oddity.Names() {
				// Others' bundles come before the hostile ones, after them, both, or only at later heights.
				beside := func(hostile []*format.Tx) {
					var others []format.ID
					if step&1 != 0 {
						others = c.submitAs(founders[1], touching("a", "c"))
					}
					if c.enqueue(hostile); step&2 != 0 {
						others = append(others, c.submitAs(founders[1], touching("a", "b"))...)
					}
					c.decideAsOne(step / 4 % len(powers))
					c.expectApplied(others)
				}
				var twins, odd []*format.Tx
				for _, twin := range []struct {
					call   string
					growth uint64
				}{{"unknown", 1}, {"touch", 0}, {"unknown", 1}} {
					d := c.draft(leg("a", twin.call, 0, 0), leg("b", "touch", 0, 0))
					d.Growth = twin.growth
					twins = append(twins, c.sign(d, founders[0]))
				}
				beside(twins)
				for _, second := range oddity.Names() {
					if tx := c.odd(first, second); tx != nil && c.nodes[0].Admit([]*format.Tx{tx})[0] == nil {
						odd = append(odd, tx)
					}
				}
				beside(odd)
			}
		})
	}
}
