package order

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// gate rejects a transaction that is not plain, unless its form has a meaning under the charter.
// Whatever ran it would otherwise ignore a part that its signers rely on.
func gate(c *genesis.Charter, tx *format.Tx) format.Outcome {
	if tx.IsPlain() {
		return format.Outcome{}
	}
	switch growth := tx.Growth(); {
	case !c.Adopted() && !isAdoption(tx):
		return format.Reject(0, format.CodeNotAdopted, "this network takes no sections, seals, paths or node legs until its first charter starts")
	case c.CheckKeys(tx).Status != format.Applied:
		return c.CheckKeys(tx)
	case growth > 0 && c.GrowthPrice == 0:
		return format.Reject(0, format.CodeUnsupported, "this network does not sell growth")
	case growth > genesis.MaxLegGrowth:
		return format.Reject(0, format.CodeUnsupported, "a leg can buy 16 MiB of growth at most")
	case c.Format >= genesis.Format4 || tx.IsKeyed():
		return c.CheckTimes(tx)
	}
	return format.Outcome{}
}

func isAdoption(tx *format.Tx) bool {
	method, _, _ := format.CutMethod(tx.Legs[0].Call)
	return tx.IsNode() && len(tx.Legs) == 1 && method == methodAdopt && tx.Sections().Parties == nil && tx.Sections().Reference == 0 && !tx.IsKeyed() && !tx.HasPath()
}
