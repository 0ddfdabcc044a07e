package certificate

import (
	"cmp"
	"math"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// A Fence is the height at which the chain last recorded that a validator's key had started
// on a machine with no proof of its own past: a spare, or one that was wiped or rebooted.
type Fence struct {
	Validator int // its slot
	Height    format.Height
	// Mark lets the machine that asked for the fence tell it from another machine's.
	Mark int
}

// WasOwed reports whether the key was already signing when it asked, as after a recovery. Otherwise it has waited for the fence.
func (f Fence) WasOwed() bool { return f.Mark%2 == 1 }

// MarkOf returns the [Fence.Mark] of a machine's stint.
func MarkOf(stint uint64, owed bool) int {
	mark := int(stint%((MaxFenceMark+1)/2)) * 2
	if owed {
		mark++
	}
	return mark
}

// MaxFenceMark bounds [Fence.Mark], so that there are under a million pairs of a slot and a mark.
const MaxFenceMark = 243

// Fences has the [Fence] of each validator that has one, by rising slot.
type Fences []Fence

func (f Fences) find(validator int) (int, bool) {
	return slices.BinarySearchFunc(f, validator, func(fence Fence, validator int) int { return cmp.Compare(fence.Validator, validator) })
}

// Of returns a validator's fence, or the zero one.
func (f Fences) Of(validator int) Fence {
	if i, found := f.find(validator); found {
		return f[i]
	}
	return Fence{}
}

// With returns a copy in which a fence replaces the one that its validator had.
func (f Fences) With(fence Fence) Fences {
	i, found := f.find(fence.Validator)
	if f = slices.Clone(f); found {
		f[i] = fence
		return f
	}
	return slices.Insert(f, i, fence)
}

// AppHash returns that field of a header: the combined root of the height below, and then the fences, if there are any.
// Clients of every release take a field of any length there, and the room that they allow for each precommit holds a fence too.
func (f Fences) AppHash(root []byte) []byte {
	if len(f) == 0 {
		return root
	}
	return codec.AppendList(slices.Clip(root), f, func(fence Fence, b []byte) []byte {
		return codec.AppendUint(codec.AppendUint(codec.AppendUint(b, fence.Validator), fence.Height), fence.Mark)
	})
}

// FencesIn undoes [Fences.AppHash]. It returns none for a list that is malformed, for which no honest validator votes.
func FencesIn(appHash []byte) Fences {
	if len(appHash) <= len(format.Hash{}) {
		return nil
	}
	fences, err := codec.Parse(appHash[len(format.Hash{}):], readFences)
	if err != nil {
		return nil
	}
	return fences
}

func readFences(r *codec.Reader) Fences {
	previous := -1
	return codec.List(r, format.MaxValidators, 3, "fences", func(r *codec.Reader) Fence {
		fence := Fence{r.Int(format.MaxValidators-1, "validator"), format.Height(r.Int(math.MaxInt, "height")), r.Int(MaxFenceMark, "mark")}
		if fence.Validator <= previous || fence.Height == 0 {
			r.Fail("fences out of order, or at height zero")
		}
		previous = fence.Validator
		return fence
	})
}
