package heights

import (
	"testing"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
)

func TestSetsAgreeWithTheirMembers(t *testing.T) {
	const most = 40
	end := rapid.Map(rapid.IntRange(0, most), func(i int) format.Height { return format.Height(i) })
	ranges := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Range { return Range{end.Draw(t, "base"), end.Draw(t, "last")} }), 0, 6)
	rapid.Check(t, func(t *rapid.T) {
		drawn := ranges.Draw(t, "a")
		a, b := Of(drawn...), Of(ranges.Draw(t, "b")...)
		for _, c := range []struct {
			set  Set
			want func(format.Height) bool
		}{
			{a, Set(drawn).Has},
			{a.Plus(b), func(h format.Height) bool { return a.Has(h) || b.Has(h) }},
			{a.Minus(b), func(h format.Height) bool { return a.Has(h) && !b.Has(h) }},
			{a.Within(b), func(h format.Height) bool { return a.Has(h) && b.Has(h) }},
		} {
			var count format.Height
			for h := range format.Height(most + 2) {
				if c.set.Has(h) != c.want(h) {
					t.Fatalf("%v is wrong about %d", c.set, h)
				} else if c.want(h) {
					count++
				}
			}
			for i, r := range c.set {
				if r.Base >= r.Last || i > 0 && c.set[i-1].Last >= r.Base || c.set.Count() != count {
					t.Fatalf("%v is not in order, or does not count %d", c.set, count)
				}
			}
		}
	})
}
