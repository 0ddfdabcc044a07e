package format

import (
	"cmp"
	"math"
	"slices"

	"tidewater.example/megablock/internal/base/codec"
)

// A Fence is the height at which the chain last recorded that a validator's key had started
// on a machine with no proof of its own past: a spare, or one that was wiped or rebooted.
type Fence struct {
	Validator int // its slot
	Height    Height
	// Mark is zero if the key has waited for this fence. If it was already signing, after
	// a recovery, the mark lets its machine tell the fence from another machine's.
	Mark int
}

// MaxFenceMark bounds [Fence.Mark], so that there are under a million pairs of a slot and a mark.
const MaxFenceMark = 243

// Fences has the [Fence] of each validator that has one, by rising slot. It is empty before format 4.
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

// append appends nothing for no fences, so that a manifest without any has its encoding of before format 4.
func (f Fences) append(b []byte) []byte {
	if len(f) == 0 {
		return b
	}
	return codec.AppendList(b, f, func(fence Fence, b []byte) []byte {
		return codec.AppendUint(codec.AppendUint(codec.AppendUint(b, fence.Validator), fence.Height), fence.Mark)
	})
}

// readFences reads what is left of a manifest.
func readFences(r *codec.Reader) Fences {
	if r.Len() == 0 {
		return nil
	}
	previous := -1
	f := codec.List(r, MaxValidators, 3, "fences", func(r *codec.Reader) Fence {
		fence := Fence{r.Int(MaxValidators-1, "validator"), Height(r.Int(math.MaxInt, "height")), r.Int(MaxFenceMark, "mark")}
		if fence.Validator <= previous || fence.Height == 0 {
			r.Fail("fences out of order, or at height zero")
		}
		previous = fence.Validator
		return fence
	})
	if len(f) == 0 {
		r.Fail("an empty list of fences")
	}
	return f
}
