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

func FuzzCursorsAndUnsignedDraftsReadBack(f *testing.F) {
	parties := format.Sections{Parties: []format.Party{format.OneKey(format.Address{1}).Party()}, Actors: []uint8{0}, Reference: 1, NotAfter: 2}
	f.Add(format.Draft{Salt: 3, Expiry: 4, Legs: []format.Leg{{App: "a"}}, Memo: []byte("m"), Sections: parties}.Unsigned(format.Address{}))
	for _, text := range []string{"", "7", "7.255.7.1", "7.256.0.0", "7.1", "-1"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var cursor, again format.Cursor
		if cursor.UnmarshalText(b) == nil && (again.UnmarshalText([]byte(cursor.String())) != nil || again != cursor) {
			t.Errorf("%q reads as %v, and then as %v", b, cursor, again)
		}
		if d, err := format.ParseUnsigned(b); err == nil && !slices.Equal(d.Unsigned(format.Address(b[1:])), b) {
			t.Errorf("%x reads as %+v", b, d)
		}
	})
}
