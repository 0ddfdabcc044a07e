package format_test

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
)

func TestRangesOfReferencesAreASetAboveTheFloor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			numbers []uint64
			row     format.Row
			used    = map[uint64]bool{}
		)
		for n := range uint64(20) {
			numbers = append(numbers, n+1, math.MaxUint64-n)
		}
		ranges := rapid.IntRange(1, 20).Draw(t, "ranges")
		for _, n := range rapid.SliceOfN(rapid.SampledFrom(numbers), 1, 200).Draw(t, "toggled") {
			before, kept := row, slices.Clone(row.Used)
			switch row.Use(n) {
			case format.Unused:
				row, used[n] = row.With(n), true
			case format.Used:
				row, used[n] = row.Without(n), false
			}
			if !slices.Equal(before.Used, kept) {
				t.Fatal("a row was changed in place")
			}
			if row = row.Within(ranges); row.Floor < before.Floor || len(row.Used) > ranges {
				t.Fatalf("%+v has become %+v", before, row)
			}
			for i, u := range row.Used {
				if u.Length == 0 || u.Gap == 0 && i > 0 {
					t.Fatalf("%v has an empty range, or two that touch", row.Used)
				}
			}
			for _, n := range numbers {
				if use := row.Use(n); n >= row.Floor && (use == format.Used) != used[n] || used[n] && n > row.Highest() {
					t.Fatalf("%+v has %d as %s, and %d as the highest", row, n, use, row.Highest())
				}
			}
		}
	})
}
