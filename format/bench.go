package format

import (
	"math"
	"slices"

	"tidewater.example/megablock/internal/base/codec"
)

// A Bench is what a manifest says of proposers whose rounds have failed. It follows from
// the bench of the height below and from Round, and it decides who proposes at the next
// two heights. Validators are numbered as in the genesis, and both lists are in that order.
type Bench struct {
	// Round is the one in which the manifest was built, so all earlier ones have failed.
	// It may be decided in a later one.
	Round int
	// Benched are the validators that lose their turns at the next height.
	Benched []int
	// Failures has an entry for each validator with a failure that is still remembered.
	Failures []Failure
}

// A Failure is the last round that was held against a proposer.
type Failure struct {
	Validator int
	Height    Height
	// Strikes is 1 for a first failure, and more if earlier ones were still remembered.
	Strikes int
}

// Equal reports whether two benches have the same encoding.
func (b Bench) Equal(other Bench) bool {
	return b.Round == other.Round && slices.Equal(b.Benched, other.Benched) && slices.Equal(b.Failures, other.Failures)
}

func (b Bench) append(to []byte) []byte {
	to = codec.AppendUint(to, b.Round)
	to = codec.AppendList(to, b.Benched, func(validator int, to []byte) []byte { return codec.AppendUint(to, validator) })
	return codec.AppendList(to, b.Failures, Failure.append)
}

func (f Failure) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(b, f.Validator), f.Height), f.Strikes)
}

func readBench(r *codec.Reader) Bench {
	return Bench{
		Round:    r.Int(math.MaxInt32, "round"),
		Benched:  codec.List(r, MaxValidators, 1, "benched validators", readValidator),
		Failures: codec.List(r, MaxValidators, 3, "failures", readFailure),
	}
}

func readValidator(r *codec.Reader) int { return r.Int(MaxValidators-1, "validator") }

func readFailure(r *codec.Reader) Failure {
	return Failure{Validator: readValidator(r), Height: Height(r.Uint()), Strikes: r.Int(math.MaxUint8, "strikes")}
}
