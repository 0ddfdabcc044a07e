package simulation

import (
	"encoding/binary"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A formats is which charter formats a world of whole nodes runs under. Here 3 stands for the [laterFormatOf] its seed.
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

// laterFormatOf returns the format, 3 or above, that a world is born with or changes to. Most get the newest.
func laterFormatOf(seed uint64) uint64 {
	if format.Sum(binary.AppendUvarint(nil, seed))[1]%4 == 0 {
		return genesis.Format3
	}
	if formatOf(seed) == changesTo3 {
		return genesis.NextFormat(genesis.Format)
	}
	return genesis.NewestFormat
}

// foundWithFormat names all operators but the last, which is left to its node key.
func foundWithFormat(g *genesis.Genesis, version uint64) {
	g.Format = version
	for slot := range len(g.Validators) - 1 {
		g.Validators[slot].Operator = format.AddressOf(operatorKey(slot))
	}
}

func (w *world) setFormat() format.Leg {
	return nodeLeg("set", format.Text("format"), format.Uint(laterFormatOf(w.seed)))
}

// owesFormat3 reports whether the council is yet to pass [world.setFormat].
func (w *world) owesFormat3() bool {
	return formatOf(w.seed) == changesTo3 && w.oracle.now().affairs.format3 == 0
}

// proven adds the proof of a validator's new key to a call, if the newest charter takes one.
func (w *world) proven(call format.Leg, name string, k key, operator format.Address) format.Leg {
	if w.oracle.now().hasFormat3(forever) {
		call.Call = genesis.ProveKeys(w.genesis.Hash(), name, k.PrivateKey, k.node, operator).Append(call.Call)
	}
	return call
}

func (s *serial) hasFormat3(height format.Height) bool {
	return s.genesis.Format >= genesis.Format3 || s.affairs.format3 != 0 && s.affairs.format3 <= height
}

// hasProof reports whether a call is one that only format 3 takes.
func hasProof(call format.Call) bool { return call.Args[len(call.Args)-1].Kind == format.KindBytes }
