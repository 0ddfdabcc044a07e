package wire

import (
	"crypto/ed25519"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// A Stint says that a validator's key is in use on some machine, from one boot. The zero one is none.
type Stint struct {
	// Number rises from each stint of a validator to the next.
	Number    uint64
	Signature [ed25519.SignatureSize]byte // by its node key
}

// KeptStints is how many of each validator a peer remembers and shows.
const KeptStints = 4

// stintMark begins the optional end of an ask or an answer, after what [machineMark] begins.
const stintMark = 'S'

// Append appends the encoding of s.
func (s Stint) Append(b []byte) []byte {
	return append(codec.AppendUint(b, s.Number), s.Signature[:]...)
}

// SignBytes returns what the node key signs.
func (s Stint) SignBytes(chainID string) []byte {
	return codec.AppendUint([]byte("megablock stint\x00"+chainID), s.Number)
}

func readStint(r *codec.Reader) (s Stint) {
	if s.Number = r.Uint(); s.Number == 0 {
		r.Fail("not a stint")
	}
	r.Fill(s.Signature[:])
	return s
}

// AppendStints appends those of one validator.
func AppendStints(stints []Stint, b []byte) []byte { return codec.AppendList(b, stints, Stint.Append) }

// ReadStints decodes what [AppendStints] wrote.
func ReadStints(r *codec.Reader) []Stint {
	return codec.List(r, KeptStints, ed25519.SignatureSize, "stints", readStint)
}

func readOwnStint(r *codec.Reader) Stint {
	if !r.Skip(stintMark) {
		return Stint{}
	}
	return readStint(r)
}

func readShownStints(r *codec.Reader) (stints []Stint) {
	if !r.Skip(stintMark) {
		return nil
	}
	if stints = ReadStints(r); len(stints) == 0 {
		r.Fail("no stints")
	}
	return stints
}

// fenceMark begins the optional end of an answer, after what [stintMark] begins.
const fenceMark = 'F'

func readFence(r *codec.Reader) (fence format.Height) {
	if !r.Skip(fenceMark) {
		return 0
	}
	if fence = format.Height(r.Uint()); fence == 0 {
		r.Fail("not a fence")
	}
	return fence
}

// Hearsay is a stint that a peer passes on.
type Hearsay struct {
	Validator int
	Stint
}

// hearsayMark begins the optional end of an answer, after what [fenceMark] begins.
const hearsayMark = 'H'

func (h Hearsay) append(b []byte) []byte { return h.Append(codec.AppendUint(b, h.Validator)) }

func readHearsay(r *codec.Reader) (all []Hearsay) {
	if !r.Skip(hearsayMark) {
		return nil
	}
	all = codec.List(r, format.MaxValidators, ed25519.SignatureSize, "stints", func(r *codec.Reader) Hearsay {
		return Hearsay{readValidator(r), readStint(r)}
	})
	if len(all) == 0 {
		r.Fail("no stints")
	}
	return all
}
