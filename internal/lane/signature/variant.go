package signature

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/megablock/internal/lane/signature/vector"
)

// A Variant is a way to compute a group's equation. All give the same verdicts.
type Variant uint8

// The variants, the slowest first.
const (
	Library Variant = 0
	AVX2            = Variant(vector.AVX2)
	IFMA            = Variant(vector.IFMA)
)

func (v Variant) String() string { return [...]string{"library", "AVX2", "IFMA"}[v] }

// Available returns the variants that this processor can run, the slowest first.
func Available() []Variant {
	return slices.DeleteFunc([]Variant{Library, AVX2, IFMA}, func(v Variant) bool { return v != Library && !vector.Variant(v).Available() })
}

// Choose returns the fastest variant up to a given one that is available and passes its test, which takes a few milliseconds.
// The result can always be used. The error says which faster ones have failed.
func Choose(most Variant) (_ Variant, failures error) {
	for _, v := range slices.Backward(Available()[1:]) {
		if v > most {
			continue
		}
		err := selfTest(v.newGroup())
		if err == nil {
			return v, failures
		}
		failures = errors.Join(failures, fmt.Errorf("%v: %w", v, err))
	}
	return Library, failures
}

// cheapRoot is the time of a square root below which hints are not worth their bytes. With IFMA, AMD's Zen 5
// takes about half as long, and Intel's Xeons take half as long again.
const cheapRoot = 400 * time.Nanosecond

// GainsByHints reports whether hints save this processor more than their bytes cost. It measures that, in about 20 ms.
func (v Variant) GainsByHints() bool {
	if v != IFMA {
		return true
	}
	g := v.newGroup()
	claims, hints := rightClaims(g)
	quickest := func(hints []*Hint) time.Duration {
		least := time.Hour
		for range 20 { // The quickest leaves out what else is running.
			began := time.Now()
			g.Decode(nil, claims, hints, nil)
			least = min(least, time.Since(began))
		}
		return least
	}
	// Each claim has an R and a key of its own.
	return quickest(nil)-quickest(hints) > 2*selfTestClaims*cheapRoot
}

func (v Variant) newGroup() group {
	if v == Library {
		return newLibraryGroup()
	}
	return vector.NewGroup(vector.Variant(v))
}

// The rest is tuning: see journal/decisions/vector-verifier.md.

// leastGroup returns the smallest group whose equation is quicker than checking its signatures one by one.
func (v Variant) leastGroup() int {
	return [...]int{Library: 1, AVX2: 8, IFMA: 2}[v]
}

// badInAGroup returns how many bad signatures a group should have on average, at most. A failure costs little with IFMA.
func (v Variant) badInAGroup() float64 {
	if v == IFMA {
		return 0.8
	}
	return 0.2
}

// partOf returns the size of the parts into which a group of several is split when it fails.
func (v Variant) partOf(group int) int {
	if v == IFMA {
		return (group + 3) / 4
	}
	if size := (group + 7) / 8; size >= minGroup {
		return size
	}
	return 1
}
