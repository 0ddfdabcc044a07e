package signature

import (
	"crypto/sha512"
	"crypto/subtle"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func TestEveryVariantPassesItsSelfTestAndIsChosen(t *testing.T) {
	t.Log("this processor has", Available())
	for _, v := range Available() {
		if got, err := Choose(v); got != v || err != nil || selfTest(v.newGroup()) != nil {
			t.Errorf("for %v it chooses %v: %v", v, got, err)
		}
	}
}

// A brokenGroup is a library's, but for one fault.
type brokenGroup struct {
	group
	drops bool          // the last claim, as if it did not decode
	hold  map[bool]bool // what it says in place of the truth
}

func (g brokenGroup) Decode(usable []int32, claims []format.Claim, hints []*Hint, made []Hint) []int32 {
	usable = g.group.Decode(usable, claims, hints, made)
	return slices.DeleteFunc(usable, func(i int32) bool { return g.drops && int(i) == len(claims)-1 })
}

func (g brokenGroup) Hold(some []int32) bool { return g.hold[g.group.Hold(some)] }

func brokenGroups() map[string]brokenGroup {
	return map[string]brokenGroup{
		"refuses all":    {group: newLibraryGroup()},
		"cannot decode":  {group: newLibraryGroup(), drops: true, hold: map[bool]bool{true: true}},
		"accepts forged": {group: newLibraryGroup(), hold: map[bool]bool{true: true, false: true}},
	}
}

func TestTheSelfTestFindsABrokenVariant(t *testing.T) {
	for name, g := range brokenGroups() {
		if selfTest(g) == nil {
			t.Errorf("one that %s passes", name)
		}
	}
}

func TestTheLibraryJudgesEveryRejection(t *testing.T) {
	claims := make([]format.Claim, 40)
	for i := range claims {
		claims[i] = signWith(uint64(i+1), 1, curve.EIGHT_TORSION[0], curve.EIGHT_TORSION[0], nil)
	}
	for _, variant := range []Variant{AVX2, IFMA} {
		for _, name := range []string{"refuses all", "cannot decode"} {
			for method, accepts := range map[string]func(*Verifier) bool{
				"All":  func(v *Verifier) bool { return v.All(claims, nil) },
				"Each": func(v *Verifier) bool { right, _ := v.Each(claims, false); return !slices.Contains(right, false) },
			} {
				alarms := 0
				v := &Verifier{variant: variant, group: brokenGroups()[name], overruled: func([]format.Claim) { alarms++ }}
				if first, second := accepts(v), accepts(v); !first || !second || alarms != 1 || v.variant != Library {
					t.Errorf("%s of a %v that %s says %t and %t, with %d alarms", method, variant, name, first, second, alarms)
				}
			}
		}
	}
}

// oddEncodings are the points of small order, every y from p on with either sign, and the smallest ys.
var oddEncodings = func() (all [][32]byte) {
	for _, point := range curve.EIGHT_TORSION {
		all = append(all, *new(curve.CompressedEdwardsY).SetEdwardsPoint(point))
	}
	for i := range byte(20) {
		high := [32]byte(slices.Repeat([]byte{0xff}, 32))
		high[0], high[31] = 0xec+i, 0x7f
		for _, y := range [][32]byte{high, {i}} {
			all = append(all, y)
			y[31] |= 0x80
			all = append(all, y)
		}
	}
	return all
}()

// oddClaim returns a signature at an edge of the rules, which may be right or wrong.
func oddClaim(random *rand.Rand) format.Claim {
	torsion := func() *curve.EdwardsPoint { return curve.EIGHT_TORSION[random.IntN(8)] }
	secret := random.Uint64() >> random.IntN(65)
	c := signWith(secret, random.Uint64()>>random.IntN(65), torsion(), torsion(), make([]byte, random.IntN(700)))
	switch odd := oddEncodings[random.IntN(len(oddEncodings))]; random.IntN(8) {
	case 0:
		c.Key = odd
	case 1, 2: // It is right if that R is of small order.
		digest := sha512.Sum512(slices.Concat(odd[:], c.Key[:], c.Message))
		s := must.Get(scalar.NewFromBytesModOrderWide(digest[:]))
		copy(c.Signature, odd[:])
		must.Do(s.Mul(s, scalar.NewFromUint64(secret)).ToBytes(c.Signature[32:]))
	case 3:
		c.Signature[random.IntN(64)] ^= 1 << random.IntN(8)
	case 4:
		c.Key[random.IntN(32)] ^= 1 << random.IntN(8)
	case 5:
		spoilers[random.IntN(len(spoilers))].spoil(&c)
	}
	return c
}

// A differential compares each variant's own verdicts with the library's single check. It takes those from the groups, since a
// verifier would hide a false rejection.
type differential struct {
	groups map[Variant]group
	honest []format.Claim
}

func newDifferential() differential {
	d, random := differential{groups: map[Variant]group{}}, rand.New(rand.NewPCG(1, 2))
	for _, v := range Available() {
		d.groups[v] = v.newGroup()
	}
	for i := range 512 {
		message := fmt.Appendf(make([]byte, random.IntN(500)), "%d", i)
		d.honest = append(d.honest, signWith(1+random.Uint64N(1<<random.IntN(12)), random.Uint64(), curve.EIGHT_TORSION[0], curve.EIGHT_TORSION[0], message))
	}
	return d
}

// check puts a claim among so many right ones, and spoils its hint with some noise.
func (d differential) check(t *testing.T, random *rand.Rand, c format.Claim, company int, noise []byte) (right bool) {
	right = c.Verify()
	place, first := random.IntN(company+1), random.IntN(len(d.honest)-company+1)
	claims := slices.Insert(slices.Clone(d.honest[first:][:company]), place, c)
	want := make([]Hint, len(claims))
	usable := d.groups[Library].Decode(nil, claims, nil, want)
	hints := make([]*Hint, len(claims))
	for i := range hints {
		hints[i] = new(want[i])
	}
	subtle.XORBytes(hints[place][:], hints[place][:], noise)
	for variant, g := range d.groups {
		if variant == Library && company > 16 { // It is slow, and is the library.
			continue
		}
		for _, given := range [][]*Hint{nil, hints} {
			made := make([]Hint, len(claims))
			got := g.Decode(nil, claims, given, made)
			if !slices.Equal(got, usable) || !slices.Equal(made, want) || (len(got) == len(claims) && g.Hold(got)) != right {
				t.Fatalf("%v with %d hints differs on claim %d of %d, which the library calls %t: %v", variant, len(given), place, len(claims), right, c)
			}
			if others := slices.DeleteFunc(got, func(i int32) bool { return int(i) == place }); !right && !g.Hold(others) {
				t.Fatalf("%v refuses the %d right claims beside %v", variant, len(others), c)
			}
		}
	}
	return right
}

func TestEveryVariantAgreesWithTheLibraryAtTheEdges(t *testing.T) {
	d, random, verdicts := newDifferential(), rand.New(rand.NewPCG(3, 4)), map[bool]int{}
	for range 600 {
		verdicts[d.check(t, random, oddClaim(random), random.IntN(1<<random.IntN(10)), []byte{byte(random.IntN(2))})]++
	}
	if verdicts[true] < 100 || verdicts[false] < 100 {
		t.Errorf("the verdicts are %v", verdicts)
	}
}

// FuzzEveryVariantAgreesWithTheLibrary starts from signatures that are valid or nearly so, since random bytes never are.
func FuzzEveryVariantAgreesWithTheLibrary(f *testing.F) {
	d := newDifferential()
	for seed := range uint64(16) {
		f.Add(seed, uint16(seed*seed*2), []byte{}, []byte{31: byte(seed % 2 << 7)})
	}
	f.Fuzz(func(t *testing.T, seed uint64, company uint16, damage, noise []byte) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := oddClaim(random)
		if seed%2 == 1 {
			b := slices.Concat(c.Signature, c.Key[:], c.Message)
			subtle.XORBytes(b, b, damage)
			c = format.Claim{Signature: b[:64], Key: format.Address(b[64:]), Message: b[96:]}
		}
		d.check(t, random, c, int(company)%len(d.honest)>>random.IntN(8), noise)
	})
}
