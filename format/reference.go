package format

import "slices"

// A Use is what a row knows of a reference.
type Use uint8

// A reference that is Unused can still run. The other two never can, but only
// the history of the account tells whether a transaction with it applied.
const (
	Unused    Use = iota
	Used          // a transaction with it has had its turn, or waits for that
	Forgotten     // it is below the row's floor, whether or not it was used
)

func (u Use) String() string { return [...]string{"unused", "used", "forgotten"}[u] }

// seek returns the first range that does not end at or below a reference, or the number of ranges
// if there is none, and how far the reference lies beyond the end of the range before.
func (r Row) seek(reference uint64) (i int, offset uint64) {
	offset = reference - r.Floor
	for ; i < len(r.Used) && offset >= r.Used[i].Gap && offset-r.Used[i].Gap >= r.Used[i].Length; i++ {
		offset -= r.Used[i].Gap + r.Used[i].Length
	}
	return i, offset
}

// Use returns what the row knows of a reference.
func (r Row) Use(reference uint64) Use {
	if reference < r.Floor {
		return Forgotten
	}
	if i, offset := r.seek(reference); i < len(r.Used) && offset >= r.Used[i].Gap {
		return Used
	}
	return Unused
}

// Highest returns a number that no reference of the row has passed.
func (r Row) Highest() uint64 {
	end := r.Floor
	for _, u := range r.Used {
		end += u.Gap + u.Length
	}
	if len(r.Used) == 0 {
		return max(end, 1) - 1
	}
	return end - 1 // which is right even if the end is 2^64
}

// With returns the row with an [Unused] reference used. It may have too many ranges: see [Row.Within].
func (r Row) With(reference uint64) Row {
	i, offset := r.seek(reference)
	r.Used = slices.Concat(r.Used[:i], []Range{{offset, 1}}, r.Used[i:])
	if i+1 < len(r.Used) {
		r.Used[i+1].Gap -= offset + 1
	}
	for _, upper := range [...]int{i + 1, i} {
		if upper > 0 && upper < len(r.Used) && r.Used[upper].Gap == 0 {
			r.Used[upper-1].Length += r.Used[upper].Length
			r.Used = slices.Delete(r.Used, upper, upper+1)
		}
	}
	return r
}

// Without returns the row with a [Used] reference unused again. It may have too many ranges: see [Row.Within].
func (r Row) Without(reference uint64) Row {
	i, offset := r.seek(reference)
	whole := r.Used[i]
	below := offset - whole.Gap
	halves := []Range{{whole.Gap, below}, {1, whole.Length - below - 1}}
	r.Used = slices.Concat(r.Used[:i], halves, r.Used[i+1:])
	for _, half := range [...]int{i + 1, i} {
		if r.Used[half].Length > 0 {
			continue
		}
		if half+1 < len(r.Used) {
			r.Used[half+1].Gap += r.Used[half].Gap
		}
		r.Used = slices.Delete(r.Used, half, half+1)
	}
	return r
}

// Within returns the row with at most so many ranges. It forgets the lowest, and the floor rises to their end.
func (r Row) Within(ranges int) Row {
	if len(r.Used) <= ranges {
		return r
	}
	forgotten := r.Used[:len(r.Used)-ranges]
	for _, u := range forgotten {
		r.Floor += u.Gap + u.Length
	}
	r.Used = slices.Clone(r.Used[len(forgotten):])
	return r
}
