package order

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// From [genesis.Format4] on, the head has named parts beside its body. A part is carried from one height to the next
// until a rule replaces it. The record holds all of them, so [Restore] brings them back with no further code.

// headHash returns the hash of a head, given that of the newest charter. While there is none, a node
// shows that to clients with the head itself, so the hash is that of its encoding, and no part has a proof.
func headHash(head format.Head, charter format.Hash) format.Hash {
	if charter == (format.Hash{}) {
		return format.Sum(head.Encode())
	}
	return head.Hash()
}

// HeadPart returns the value of a part after the last height applied, or nil.
func (s *State) HeadPart(name string) []byte { return s.headParts.Get(name) }

// HeadPart returns the value that a part will have after the ordering's height, or nil.
func (o *Ordering) HeadPart(name string) []byte { return o.allHeadParts().Get(name) }

// allHeadParts waits for that of the rows.
func (o *Ordering) allHeadParts() format.HeadParts {
	return o.WithHeadPart(format.RowsPart, o.rows.await().part).headParts
}

// WithHeadPart returns a copy of the ordering in which a part has that value.
// A height before format 4 has no parts, and keeps its root.
func (o *Ordering) WithHeadPart(name string, value []byte) *Ordering {
	changed := *o
	changed.setHeadPart(name, value)
	return &changed
}

// setHeadPart is [Ordering.WithHeadPart] for an ordering that is being made, once it has its affairs.
func (o *Ordering) setHeadPart(name string, value []byte) {
	if o.Charter().Format >= genesis.Format4 {
		o.headParts = o.headParts.With(name, value)
	}
}

// HeadPart returns the value of a part after the record's height, or nil.
func (r *Record) HeadPart(name string) []byte { return r.head.Parts.Get(name) }

// ProveHeadPart returns the proof of a part under the node's root of the record's height, if the head has that part.
func (r *Record) ProveHeadPart(name string) (format.HeadProof, bool) {
	return r.head.Prove(name, r.charter)
}
