package signature

import (
	"slices"

	"tidewater.example/megablock/format"
)

// ECDSA has no equation for a group, so its signatures are taken out and checked one by one. They come last, since each costs as much as ten of Ed25519.

func isOther(c format.Claim) bool { return c.Public != nil }

// All reports whether every signature is right. It takes a hint or nil for each claim, or no hints at all.
func (v *Verifier) All(claims []format.Claim, hints []*Hint) bool {
	if !slices.ContainsFunc(claims, isOther) {
		return v.allEd25519(claims, hints)
	}
	var kept []*Hint
	for i, hint := range hints {
		if !isOther(claims[i]) {
			kept = append(kept, hint)
		}
	}
	return v.allEd25519(slices.DeleteFunc(slices.Clone(claims), isOther), kept) &&
		!slices.ContainsFunc(claims, func(c format.Claim) bool { return isOther(c) && isWrong(c) })
}

// Each reports for each claim whether its signature is right, and if asked gives its hint, which is zero unless it is of Ed25519.
func (v *Verifier) Each(claims []format.Claim, hinted bool) (right []bool, hints []Hint) {
	if !slices.ContainsFunc(claims, isOther) {
		return v.eachEd25519(claims, hinted)
	}
	verdicts, made := v.eachEd25519(slices.DeleteFunc(slices.Clone(claims), isOther), hinted)
	if right = make([]bool, len(claims)); hinted {
		hints = make([]Hint, len(claims))
	}
	next := 0
	for i, c := range claims {
		if isOther(c) {
			right[i] = c.Verify()
			continue
		}
		if right[i] = verdicts[next]; hinted {
			hints[i] = made[next]
		}
		next++
	}
	return right, hints
}
