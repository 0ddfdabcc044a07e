package vector

import "unsafe"

// termsInACall keeps a call of the assembly to about 100 µs, since the runtime cannot interrupt it for a collection.
const termsInACall = 256

// A point is eight, in extended coordinates.
type point struct{ x, y, z, t element }

// A bucketRow has one digit's bucket for each of eight windows. A bucket is a point's four coordinates, one after another.
type bucketRow [8][20]uint64

// emptyRow has the identity in each bucket. In either variant the first word of a coordinate begins with its lowest limb.
var emptyRow = func() (row bucketRow) {
	for i := range row {
		row[i][5], row[i][10] = 1, 1
	}
	return row
}()

// A term is a point's lane in a niels, and its scalar in signed digits.
type term struct {
	point  unsafe.Pointer
	digits [64]int8
}

// vanishes reports whether eight times the sum of the terms is the identity. Those from long on have only 128 bits.
// Their digits have that width, and the slice must have room for one more term.
func (w *work) vanishes(terms []term, long, width int) bool {
	_ = terms[:len(terms)+1]
	total, sum, run, next := &w.points[0], &w.points[1], &w.points[2], &w.points[3]
	groups, top := 32/width, 1<<(width-1)
	for g := groups - 1; g >= 0; g-- {
		n := len(terms)
		if g >= groups/2 {
			n = long
		}
		for i := range top + 1 {
			w.buckets[i] = emptyRow
		}
		for at := 0; at < n; at += termsInACall {
			w.accumulate(&w.buckets[0], &terms[at], min(termsInACall, n-at), 8*g, &w.scratch)
		}
		// Each bucket counts as often as its digit says, by a running sum from the top. Bucket 0 is only a sink.
		w.takeBuckets(run, &w.buckets[top])
		*sum = *run
		for i := top - 1; i > 0; i-- {
			w.takeBuckets(next, &w.buckets[i])
			w.addPoints(run, run, next, &w.scratch)
			w.addPoints(sum, sum, run, &w.scratch)
		}
		if g == groups-1 {
			*total = *sum
		} else {
			w.doublePoint(total, 8*width, &w.scratch)
			w.addPoints(total, total, sum, &w.scratch)
		}
	}
	// Lane i now has the windows i, i+8 and so on. Three steps gather them in lane 0, each with its power of two.
	for by := 1; by < 8; by *= 2 {
		w.rotate(&next.x, &total.x, by)
		w.rotate(&next.y, &total.y, by)
		w.rotate(&next.z, &total.z, by)
		w.rotate(&next.t, &total.t, by)
		w.doublePoint(next, by*width, &w.scratch)
		w.addPoints(total, total, next, &w.scratch)
	}
	w.doublePoint(total, 3, &w.scratch)
	xIsZero, _ := w.freeze(&total.x)
	zIsZero, _ := w.freeze(&total.z) // No point has that, so it would be a fault, and must not pass.
	w.freeze(&total.y)
	w.sub(&next.y, &total.y, &total.z, 1)
	yIsZ, _ := w.freeze(&next.y)
	return xIsZero&yIsZ&^zIsZero&1 == 1
}
