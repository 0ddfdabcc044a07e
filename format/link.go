package format

import "tidewater.example/megablock/internal/base/codec"

const (
	tagNodeRoot = 'N'
	tagMotion   = 'V'
)

// NodeRoot returns the root of [NodePart], from the hashes of the node's head and of the newest
// charter. The second is zero while the network has none.
func NodeRoot(head, charter Hash) Hash {
	if charter == (Hash{}) {
		return head
	}
	return Sum(append(append([]byte{tagNodeRoot}, head[:]...), charter[:]...))
}

// A Link shows a charter to whoever knows the one before it, or the genesis.
type Link struct {
	Certificate []byte // of the height that announced the charter
	Head        Hash   // of the node's head after that height
	Charter     []byte // encoded
}

// Encode returns the link's encoding.
func (l Link) Encode() []byte {
	return append(append(codec.AppendBytes(nil, l.Certificate), l.Head[:]...), l.Charter...)
}

// ParseLink takes a link apart. It looks into neither the certificate nor the charter.
func ParseLink(b []byte) (Link, error) {
	return codec.Parse(b, func(r *codec.Reader) Link {
		l := Link{Certificate: r.Bytes(len(b), "certificate"), Head: readHash(r)}
		l.Charter = r.Take(r.Len())
		return l
	})
}

// Motion returns the hash by which the operators' votes for some node legs are counted together.
func Motion(legs []Leg) Hash { return Sum(codec.AppendList([]byte{tagMotion}, legs, Leg.append)) }
