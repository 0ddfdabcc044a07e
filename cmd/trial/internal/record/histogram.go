package record

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"
)

// A Histogram counts latencies in the bins that occur, in ascending order.
//
// Bins end on round decimal numbers and a quantile is its bin's upper end. So
// it never flatters, is at most 1 ms or 2% high, and compares exactly with a
// limit such as 2,000 ms.
type Histogram []Bin

// A Bin counts the latencies that round up to Millis.
type Bin struct{ Millis, Count uint32 }

// roundUp returns the upper end of the bin that holds latency.
func roundUp(latency time.Duration) uint32 {
	millis := uint32(max(1, (latency+time.Millisecond-1)/time.Millisecond))
	for decade := uint32(1); ; decade *= 10 {
		for _, step := range [...]uint32{decade, 2 * decade, 5 * decade} {
			if millis <= 250*step {
				return (millis + step - 1) / step * step
			}
		}
	}
}

// Add counts one latency.
func (h *Histogram) Add(latency time.Duration) { h.add(Bin{roundUp(latency), 1}) }

// Merge adds the counts of other.
func (h *Histogram) Merge(other Histogram) {
	for _, bin := range other {
		h.add(bin)
	}
}

func (h *Histogram) add(bin Bin) {
	i, found := slices.BinarySearchFunc(*h, bin.Millis, func(b Bin, millis uint32) int { return cmp.Compare(b.Millis, millis) })
	if found {
		(*h)[i].Count += bin.Count
	} else {
		*h = slices.Insert(*h, i, bin)
	}
}

// Count returns how many latencies it holds.
func (h Histogram) Count() (count uint64) {
	for _, bin := range h {
		count += uint64(bin.Count)
	}
	return count
}

// Quantile returns, in milliseconds, the least latency that a share q of total
// requests kept to. Those of them that h does not hold took for ever.
func (h Histogram) Quantile(q float64, total uint64) float64 {
	if total == 0 {
		return 0
	}
	rank := uint64(math.Ceil(q*float64(total) - 1e-9))
	var seen uint64
	for _, bin := range h {
		if seen += uint64(bin.Count); seen >= rank {
			return float64(bin.Millis)
		}
	}
	return math.Inf(1)
}

// MarshalBinary writes each bin's distance from the one before, and its count.
// Histograms are most of a record, and these small numbers compress well.
func (h Histogram) MarshalBinary() ([]byte, error) {
	var b []byte
	var last uint32
	for _, bin := range h {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(bin.Millis-last)), uint64(bin.Count))
		last = bin.Millis
	}
	return b, nil
}

// UnmarshalBinary implements [encoding.BinaryUnmarshaler].
func (h *Histogram) UnmarshalBinary(b []byte) error {
	*h = nil
	for last := uint32(0); len(b) > 0; {
		step, n := binary.Uvarint(b)
		count, m := binary.Uvarint(b[max(0, n):])
		if n <= 0 || m <= 0 {
			return errors.New("malformed histogram")
		}
		last += uint32(step)
		*h, b = append(*h, Bin{last, uint32(count)}), b[n+m:]
	}
	return nil
}
