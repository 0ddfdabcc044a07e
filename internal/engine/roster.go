package engine

import (
	"math/bits"
	"slices"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/certificate/comet"
	"tidewater.example/megablock/internal/engine/wire"
	"tidewater.example/megablock/internal/signer"
)

// A roster is the validators, numbered as in the genesis. It never changes.
type roster struct {
	*comet.Network
	genesis *genesis.Genesis
	quorum  int64 // the least power above two thirds
	// blocking is the least power without which there is no quorum. It is at least a
	// third, so some of it is honest.
	blocking int64
	ends     []int64 // the power of each validator and all before it
	// checking is Validators with keys that remember: see [key].
	checking *types.ValidatorSet
}

func newRoster(g *genesis.Genesis) *roster {
	r := &roster{Network: comet.NewNetwork(g), genesis: g, quorum: g.Quorum()}
	r.checking = remembering(r.Validators)
	var total int64
	for _, v := range g.Validators {
		total += v.Power
		r.ends = append(r.ends, total)
	}
	r.blocking = total - r.quorum + 1
	return r
}

func (r *roster) size() int { return len(r.ends) }

func (r *roster) power(validator int) int64 { return r.genesis.Validators[validator].Power }

// The strides of the proposer order, in 2⁻⁶⁴ths of a circle.
const (
	heightStride = 0x61c8864680b583eb // 2 − φ = 0.382
	roundStride  = 0x6a09e667f3bcc909 // √2 − 1 = 0.414
)

// proposer returns whose turn it is.
//
// The validators lie around a circle, each on an arc as long as its power, and every
// height and round steps around it. Irrational strides give each validator its share
// of turns over any stretch of heights. Both are longer than a third of the circle,
// so neighbours in the genesis that fail together never hold two turns in a row.
//
// CometBFT's own order depends on priorities that no certificate covers, and that a
// node which jumps would have to take on trust. Its safety does not depend on the order.
func (r *roster) proposer(turn wire.Turn) int {
	angle := uint64(turn.Height)*heightStride + uint64(turn.Round)*roundStride
	point, _ := bits.Mul64(angle, uint64(r.ends[len(r.ends)-1]))
	validator, _ := slices.BinarySearch(r.ends, int64(point)+1)
	return validator
}

func (r *roster) signBytes(s signer.Statement) []byte { return wire.SignBytes(r.ChainID, s) }

// weigh returns the power of the validators that meet a condition.
func (r *roster) weigh(condition func(validator int) bool) (power int64) {
	for validator := range r.size() {
		if condition(validator) {
			power += r.power(validator)
		}
	}
	return power
}

// signed reports whether a statement bears a validator's signature.
func (r *roster) signed(validator int, s signer.Statement) bool {
	return r.checking.Validators[r.Seat[validator]].PubKey.VerifySignature(r.signBytes(s), s.Signature[:])
}

// cometVote translates a validator's vote for CometBFT.
func (r *roster) cometVote(validator int, s signer.Statement) *types.Vote {
	vote := wire.ToVote(s)
	vote.ValidatorIndex = r.Seat[validator]
	vote.ValidatorAddress = r.Validators.Validators[vote.ValidatorIndex].Address
	return vote
}
