package ranges

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
)

func TestAMapGivesEachKeyTheLastValueThatWasSetOverIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, want := Uniform(0), [256]int{}
		for value := range rapid.IntRange(0, 20).Draw(t, "sets") {
			r := Around([32]byte{rapid.Byte().Draw(t, "prefix")}, rapid.IntRange(0, 8).Draw(t, "bits"))
			m.Set(r, value)
			for first := range want {
				if r.Has([32]byte{byte(first)}) {
					want[first] = value
				}
			}
		}
		for first, value := range want {
			if parts := m.Over(Around([32]byte{byte(first), 1}, MaxBits)); len(parts) != 1 || parts[0].Value != value {
				t.Fatalf("the keys from %d have %v, want %d", first, parts, value)
			}
		}
		at := rapid.IntRange(0, len(m)-1).Draw(t, "part")
		if !m.Valid() || slices.Delete(slices.Clone(m), at, at+1).Valid() || slices.Insert(slices.Clone(m), at, m[at]).Valid() {
			t.Fatalf("%v is not valid, or still is without part %d or with it twice", m, at)
		}
	})
}

func TestTheTargetMovesOnlyWhileARangeIsMissing(t *testing.T) {
	for floor, want := range map[format.Height]format.Height{0: 100, 10: 1000} {
		p := Begin(Uniform[format.Height](10), floor, 100, 5000)
		for !p.Done() {
			w, _ := p.Next(1000)
			p.Served(w)
		}
		if p.Target() != want {
			t.Errorf("with a floor of %d it ends at height %d, want %d", floor, p.Target(), want)
		}
	}
}

func TestOldRangesAreRenewedFirstBesideOneThatIsMissing(t *testing.T) {
	held := Uniform[format.Height](0)
	for i := range 32 {
		held.Set(Around([32]byte{byte(4 * i)}, 6), format.Height(100-i))
	}
	p := Begin(held, 0, 1000, 600)
	var since []format.Height
	for range 8 {
		w, _ := p.Next(1000)
		since = append(since, w.Since)
	}
	if want := []format.Height{0, 69, 70, 71, 72, 73, 74, 75}; !slices.Equal(since, want) {
		t.Errorf("it wants ranges since %v, want %v", since, want)
	}
}

func TestARangeThatIsGoneTakesOnlyThoseAsOldWithIt(t *testing.T) {
	held := Uniform[format.Height](10)
	held.Set(Range{Bits: 2}, 20)
	p := Begin(held, 0, 30, 600)
	first, _ := p.Next(30)
	p.Gone(first, 10)
	wants := map[format.Height]int{}
	for w, ok := p.Next(30); ok; w, ok = p.Next(30) {
		wants[w.Since]++
	}
	if wants[0] != 6 || wants[20] != 2 {
		t.Errorf("it wants so many ranges since each height: %v", wants)
	}
}

// Each round trip takes longer than the peers' logs reach, so ranges can meet only by coming whole from one height.
func TestAFewRangesThatHaveExpiredDoNotAgeTheOthers(t *testing.T) {
	held := Uniform[format.Height](100)
	held.Set(Range{Bits: 1}, 200)
	p := Begin(held, 0, 200, 600)
	for newest := format.Height(300); !p.Done(); newest += 100 {
		var round []Want
		for w, ok := p.Next(newest); ok; w, ok = p.Next(newest) {
			round = append(round, w)
		}
		for _, w := range round {
			if w.Since == 0 {
				p.Served(w)
			} else {
				p.Gone(w, 0)
			}
		}
		if p.Target() != 200 {
			t.Fatalf("the target has moved to %d", p.Target())
		}
	}
}
