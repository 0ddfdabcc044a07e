package wire

import (
	"crypto/ed25519"
	"math"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/consensus/certificate"
)

// A Stint says that a validator's key is in use on some machine, from one boot.
type Stint struct {
	// Number rises from each stint of a validator to the next.
	Number    uint64
	Signature [ed25519.SignatureSize]byte // by its node key
}

// KeptStints is how many of each validator a peer remembers and shows.
const KeptStints = 4

// Append appends the encoding of s.
func (s Stint) Append(b []byte) []byte {
	return append(codec.AppendUint(b, s.Number), s.Signature[:]...)
}

// SignBytes returns what the node key signs.
func (s Stint) SignBytes(chainID string) []byte {
	return codec.AppendUint([]byte("megablock stint\x00"+chainID), s.Number)
}

func readStint(r *codec.Reader) (s Stint) {
	s.Number = r.Uint()
	r.Fill(s.Signature[:])
	return s
}

// AppendStints appends those of one validator.
func AppendStints(stints []Stint, b []byte) []byte { return codec.AppendList(b, stints, Stint.Append) }

// ReadStints decodes what [AppendStints] wrote.
func ReadStints(r *codec.Reader) []Stint {
	return codec.List(r, KeptStints, ed25519.SignatureSize, "stints", readStint)
}

// A FenceRequest asks that the chain give its sender a new [certificate.Fence].
type FenceRequest struct {
	Above format.Height // the height above which the fence must lie
	Mark  int           // see [certificate.Fence]
}

// Append appends the encoding of f.
func (f FenceRequest) Append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(b, f.Above), f.Mark)
}

// ParseFenceRequest decodes what [FenceRequest.Append] wrote.
func ParseFenceRequest(b []byte) (FenceRequest, error) {
	return codec.Parse(b, func(r *codec.Reader) FenceRequest {
		return FenceRequest{Above: format.Height(r.Int(math.MaxInt, "height")), Mark: r.Int(certificate.MaxFenceMark, "mark")}
	})
}
