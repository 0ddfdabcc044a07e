// Package heights has sets of heights, as sorted ranges. They say what a node holds, and what it wants.
package heights

import (
	"cmp"
	"math"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// A Range is the heights above Base, up to Last.
type Range struct{ Base, Last format.Height }

// A Set is ranges that are not empty, in ascending order, of which no two touch. It is never changed in place.
type Set []Range

// Above returns the heights above base, up to last.
func Above(base, last format.Height) Set { return Of(Range{base, last}) }

// From returns all the heights from one on.
func From(height format.Height) Set { return Above(max(height, 1)-1, math.MaxUint64) }

// Only returns the given heights.
func Only(heights ...format.Height) Set {
	ranges := make([]Range, len(heights))
	for i, height := range heights {
		ranges[i] = Range{height - 1, height}
	}
	return Of(ranges...)
}

// Of returns the heights that lie in any of some ranges.
func Of(ranges ...Range) (s Set) {
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b Range) int { return cmp.Compare(a.Base, b.Base) }) {
		if end := len(s) - 1; end >= 0 && r.Base <= s[end].Last {
			s[end].Last = max(s[end].Last, r.Last)
		} else if r.Base < r.Last {
			s = append(s, r)
		}
	}
	return s
}

// Plus returns the union of two sets.
func (s Set) Plus(other Set) Set { return Of(slices.Concat(s, other)...) }

// Minus returns the heights that other lacks.
func (s Set) Minus(other Set) (rest Set) {
	for _, r := range s {
		for ; len(other) > 0 && other[0].Base < r.Last; other = other[1:] {
			if r.Base < other[0].Base {
				rest = append(rest, Range{r.Base, other[0].Base})
			}
			if r.Base = max(r.Base, other[0].Last); r.Base >= r.Last {
				break
			}
		}
		if r.Base < r.Last {
			rest = append(rest, r)
		}
	}
	return rest
}

// Within returns the heights that other has too.
func (s Set) Within(other Set) Set { return s.Minus(s.Minus(other)) }

// Has reports whether the set has a height.
func (s Set) Has(height format.Height) bool {
	return slices.ContainsFunc(s, func(r Range) bool { return r.Base < height && height <= r.Last })
}

// Top returns the highest range, which is zero if the set is empty.
func (s Set) Top() Range {
	if len(s) == 0 {
		return Range{}
	}
	return s[len(s)-1]
}

// Count returns how many heights the set has.
func (s Set) Count() (count format.Height) {
	for _, r := range s {
		count += r.Last - r.Base
	}
	return count
}

// Append adds the range's encoding to b.
func (r Range) Append(b []byte) []byte { return codec.AppendUint(codec.AppendUint(b, r.Base), r.Last) }

// ReadRange decodes a range, which may be empty.
func ReadRange(r *codec.Reader) Range { return Range{format.Height(r.Uint()), format.Height(r.Uint())} }
