package simulation

import (
	"encoding/binary"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A formats is which charter formats a world of whole nodes runs under.
type formats int

const (
	staysAt2 formats = iota
	changesTo3
	bornWith3
)

// formatOf hashes the seed, so that each theme meets each of them.
func formatOf(seed uint64) formats {
	return formats(format.Sum(binary.AppendUvarint(nil, seed))[0] % 3)
}

// foundWithFormat3 names all operators but the last, which is left to its node key.
func foundWithFormat3(g *genesis.Genesis) {
	g.Format = genesis.Format3
	for slot := range len(g.Validators) - 1 {
		g.Validators[slot].Operator = format.AddressOf(operatorKey(slot))
	}
}

var setFormat3 = nodeLeg("set", format.Text("format"), format.Uint(genesis.Format3))

// owesFormat3 reports whether the council is yet to pass [setFormat3].
func (w *world) owesFormat3() bool {
	return formatOf(w.seed) == changesTo3 && w.oracle.now().affairs.format3 == 0
}

// proven adds the proof of a validator's new key to a call, if the newest charter takes one.
func (w *world) proven(call format.Leg, name string, k key, operator format.Address) format.Leg {
	if w.oracle.now().hasFormat3(forever) {
		call.Call = genesis.ProveKeys(w.genesis.Hash(), name, k.PrivateKey, k.PrivateKey, operator).Append(call.Call)
	}
	return call
}

func (s *serial) hasFormat3(height format.Height) bool {
	return s.genesis.Format == genesis.Format3 || s.affairs.format3 != 0 && s.affairs.format3 <= height
}

// hasProof reports whether a call is one that only format 3 takes.
func hasProof(call format.Call) bool { return call.Args[len(call.Args)-1].Kind == format.KindBytes }
