package signature_test

import (
	"crypto/ed25519"
	"crypto/sha512"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/cputime"
	"tidewater.example/megablock/internal/lane/signature"
)

func sign(t testing.TB, sender, salt int) *format.Tx {
	t.Helper()
	seed := format.Sum(fmt.Append(nil, sender))
	draft := format.Draft{Salt: uint64(salt), Expiry: 1, Legs: []format.Leg{{App: "a", Call: make([]byte, 80)}}}
	tx, err := draft.Sign(ed25519.PrivateKey(voi.NewKeyFromSeed(seed[:])))
	if err != nil {
		t.Fatal(err)
	}
	return tx
}

// rewrite returns tx with another sender and signature.
func rewrite(t testing.TB, tx *format.Tx, sender format.Address, sig []byte) *format.Tx {
	t.Helper()
	b := slices.Concat(tx.Signed(), sig)
	copy(b[1:], sender[:])
	tx, err := format.ParseTx(b)
	if err != nil {
		t.Fatal(err)
	}
	return tx
}

func flip(t testing.TB, tx *format.Tx, bit int) *format.Tx {
	sig := slices.Clone(tx.Signature())
	sig[bit/8] ^= 1 << (bit % 8)
	return rewrite(t, tx, tx.Sender(), sig)
}

func claimsOf(txs []*format.Tx) []format.Claim {
	claims := make([]format.Claim, 0, len(txs))
	for _, tx := range txs {
		claims = slices.AppendSeq(claims, tx.Claims())
	}
	return claims
}

// agree checks both methods against the definition, with no hints, right ones, and others that spoil makes of those.
func agree(t testing.TB, v *signature.Verifier, txs []*format.Tx, spoil ...func(*signature.Hint)) {
	t.Helper()
	all := true
	claims := claimsOf(txs)
	verdicts, hints := v.Each(claims, true)
	for i, got := range verdicts {
		want := claims[i].Verify()
		if all = all && want; got != want {
			t.Fatalf("Each says %v of claim %d of %d: %v", got, i, len(claims), claims[i])
		}
	}
	if plain, _ := v.Each(claims, false); !slices.Equal(plain, verdicts) {
		t.Fatalf("without hints, Each gives other verdicts on %d transactions", len(txs))
	}
	if v.All(claims, nil) != all {
		t.Fatalf("All says %v of %d transactions", !all, len(txs))
	}
	for _, spoil := range append(spoil, func(*signature.Hint) {}, negate) {
		given := pointersTo(slices.Clone(hints))
		for _, hint := range given {
			spoil(hint)
		}
		if v.All(claims, given) != all {
			t.Fatalf("with hints, All says %v of %d transactions", !all, len(txs))
		}
	}
}

// strictVerifier returns one that panics where it would otherwise turn to the library, and so hide a fault.
func strictVerifier(variant signature.Variant) *signature.Verifier {
	return signature.NewVerifier(variant, func(claims []format.Claim) { panic(fmt.Sprintf("the library has overruled %v on %v", variant, claims)) })
}

func withEachVariant(t *testing.T, test func(*testing.T, *signature.Verifier)) {
	for _, variant := range signature.Available() {
		t.Run(variant.String(), func(t *testing.T) {
			t.Parallel()
			test(t, strictVerifier(variant))
		})
	}
}

func pointersTo(hints []signature.Hint) (pointers []*signature.Hint) {
	for i := range hints {
		pointers = append(pointers, &hints[i])
	}
	return pointers
}

// negate names the other points with the same y.
func negate(hint *signature.Hint) {
	for half := range slices.Chunk(hint[:], 32) {
		x, _ := new(field.Element).SetBytes(half)
		copy(half, x.Negate(x).Bytes())
	}
}

func TestAgreesWithVerify(t *testing.T) { withEachVariant(t, agreesWithVerify) }

func agreesWithVerify(t *testing.T, v *signature.Verifier) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, badShare := range []float64{0, 0.002, 0.05, 1, 0} {
		for _, n := range []int{0, 1, 2, 9, 100, signature.MaxGroup + 1} {
			txs := make([]*format.Tx, n)
			for i := range txs {
				if txs[i] = sign(t, random.IntN(50), i); random.Float64() < badShare {
					txs[i] = flip(t, txs[i], random.IntN(512))
				}
			}
			agree(t, v, txs)
		}
	}
}

// smallOrder returns every encoding of a point of small order, canonical or not.
func smallOrder() (points []format.Address) {
	for _, point := range curve.EIGHT_TORSION {
		var compressed curve.CompressedEdwardsY
		points = append(points, format.Address(*compressed.SetEdwardsPoint(point)))
	}
	ones, zeros := strings.Repeat("ff", 30), strings.Repeat("00", 30)
	for _, text := range []string{"01" + zeros + "80", "ec" + ones + "ff", "ed" + ones + "7f", "ed" + ones + "ff", "ee" + ones + "7f", "ee" + ones + "ff"} {
		b, _ := hex.DecodeString(text)
		points = append(points, format.Address(b))
	}
	return points
}

// trueHint is what a faulty validator could send even for a signature that it must refuse.
func trueHint(tx *format.Tx) (hint signature.Hint) {
	sender := tx.Sender()
	for i, encoded := range [][]byte{tx.Signature()[:32], sender[:]} {
		if point, err := new(edwards25519.Point).SetBytes(encoded); err == nil {
			x, _, _, _ := point.ExtendedCoordinates()
			copy(hint[32*i:], x.Bytes())
		}
	}
	return hint
}

// ZIP-215 alone would accept all of these.
func TestNobodySignsForAKeyOfSmallOrder(t *testing.T) {
	withEachVariant(t, nobodySignsForAKeyOfSmallOrder)
}

func nobodySignsForAKeyOfSmallOrder(t *testing.T, v *signature.Verifier) {
	txs := []*format.Tx{rewrite(t, sign(t, 0, 0), format.Address{2}, make([]byte, 64))} // no point at all
	for _, sender := range smallOrder() {
		for _, r := range smallOrder() {
			txs = append(txs, rewrite(t, sign(t, 0, 0), sender, append(r[:], make([]byte, 32)...)))
		}
	}
	verdicts, _ := v.Each(claimsOf(txs), true)
	for i, right := range verdicts {
		agree(t, v, txs[i:i+1], func(hint *signature.Hint) { *hint = trueHint(txs[i]) })
		if right || txs[i].Verify() || v.All(claimsOf(txs[i:i+1]), nil) {
			t.Fatalf("anyone can sign for %s", txs[i].Sender())
		}
	}
}

// The cases of "Taming the many EdDSAs": a part of small order in the key, in R or in
// both is ignored, alone and in groups of any size, and R is hashed as it is written.
func TestMixedOrders(t *testing.T) { withEachVariant(t, mixedOrders) }

func mixedOrders(t *testing.T, v *signature.Verifier) {
	secret := scalar.NewFromUint64(7)
	encode := func(n *scalar.Scalar, torsion *curve.EdwardsPoint) format.Address {
		var point curve.EdwardsPoint
		point.Add(point.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, n), torsion)
		return format.Address(*new(curve.CompressedEdwardsY).SetEdwardsPoint(&point))
	}
	forge := func(sender, written, hashed format.Address, nonce *scalar.Scalar) *format.Tx {
		tx := rewrite(t, sign(t, 0, 0), sender, make([]byte, ed25519.SignatureSize))
		digest := sha512.Sum512(slices.Concat(hashed[:], sender[:], tx.Signed()))
		s, _ := scalar.NewFromBytesModOrderWide(digest[:])
		sig := append(written[:], make([]byte, scalar.ScalarSize)...)
		_ = s.Add(s.Mul(s, secret), nonce).ToBytes(sig[32:])
		return rewrite(t, tx, sender, sig)
	}
	identity, negativeZero := format.Address{1}, format.Address{1, 31: 0x80}
	var right, wrong []*format.Tx
	for _, torsion := range curve.EIGHT_TORSION {
		sender := encode(secret, torsion)
		for _, torsion := range curve.EIGHT_TORSION {
			for n := range uint64(4) {
				nonce := scalar.NewFromUint64(n)
				r := encode(nonce, torsion)
				right = append(right, forge(sender, r, r, nonce))
			}
		}
		for _, r := range smallOrder() {
			right = append(right, forge(sender, r, r, scalar.New()))
		}
		wrong = append(wrong, forge(sender, negativeZero, identity, scalar.New()), addOrder(t, right[len(right)-2], 1), addOrder(t, right[len(right)-2], 8))
	}
	for _, size := range []int{1, 2, 33, len(right)} { // the library changes its method at 190 points
		for group := range slices.Chunk(right, size) {
			if agree(t, v, group); !v.All(claimsOf(group), nil) {
				t.Fatalf("refused a group of %d that ZIP-215 accepts", size)
			}
		}
	}
	for _, tx := range wrong {
		if agree(t, v, append(right[:9:9], tx)); v.All(claimsOf([]*format.Tx{tx}), nil) {
			t.Errorf("accepted %x", tx.Bytes)
		}
	}
}

// addOrder adds a multiple of the group's order to s, which leaves the equation true.
func addOrder(t *testing.T, tx *format.Tx, times int) *format.Tx {
	sig, order := slices.Clone(tx.Signature()), make([]byte, scalar.ScalarSize)
	_ = scalar.BASEPOINT_ORDER.ToBytes(order)
	carry := 0
	for i, b := range order {
		carry += int(sig[32+i]) + times*int(b)
		sig[32+i], carry = byte(carry), carry>>8
	}
	return rewrite(t, tx, tx.Sender(), sig)
}

// Two errors that cancel pass an unweighted sum, most easily under one key.
func TestErrorsDoNotCancel(t *testing.T) { withEachVariant(t, errorsDoNotCancel) }

func errorsDoNotCancel(t *testing.T, v *signature.Verifier) {
	shift := func(tx *format.Tx, by *scalar.Scalar) *format.Tx {
		sig := slices.Clone(tx.Signature())
		s, _ := scalar.NewFromCanonicalBytes(sig[32:])
		_ = s.Add(s, by).ToBytes(sig[32:])
		return rewrite(t, tx, tx.Sender(), sig)
	}
	pair := []*format.Tx{shift(sign(t, 1, 1), scalar.One()), shift(sign(t, 1, 2), scalar.New().Neg(scalar.One()))}
	agree(t, v, pair)
	agree(t, v, append(slices.Repeat([]*format.Tx{sign(t, 1, 3)}, 8), pair...)) // so many that every variant takes them as a group
}

func FuzzAgreesWithVerify(f *testing.F) {
	good := sign(f, 1, 1)
	var verifiers []*signature.Verifier
	for _, variant := range signature.Available() {
		verifiers = append(verifiers, strictVerifier(variant))
	}
	f.Add(good.Bytes, []byte{})
	f.Add(good.Bytes, []byte{31: 0x80, 32: 1})
	for _, point := range smallOrder() {
		f.Add(rewrite(f, good, point, append(point[:], make([]byte, 32)...)).Bytes, []byte{})
	}
	f.Fuzz(func(t *testing.T, b, noise []byte) {
		tx, err := format.ParseTx(b)
		if err != nil {
			return
		}
		spoil := func(hint *signature.Hint) { subtle.XORBytes(hint[:], hint[:], noise) }
		for _, v := range verifiers {
			agree(t, v, []*format.Tx{tx}, func(hint *signature.Hint) { *hint = trueHint(tx); spoil(hint) })
			agree(t, v, append(slices.Repeat([]*format.Tx{good}, 7), tx, good), spoil)
		}
	})
}

// BenchmarkVerify reports the time for one signature. Skewed senders follow
// Zipf's law over a million accounts, as Tidewater's do.
func BenchmarkVerify(b *testing.B) {
	const count = 1 << 15
	random := rand.New(rand.NewPCG(1, 1))
	for _, senders := range []string{"distinct", "skewed"} {
		txs, mixed := make([]*format.Tx, count), make([]*format.Tx, count)
		for i := range txs {
			sender := i
			if senders == "skewed" {
				sender = int(math.Pow(2e6, random.Float64())/2 + 0.5)
			}
			if txs[i] = sign(b, sender, i); random.IntN(20) == 0 {
				mixed[i] = flip(b, txs[i], 256)
			} else {
				mixed[i] = txs[i]
			}
		}
		var at int
		run := func(name string, txs []*format.Tx, size int, verify func([]*format.Tx)) {
			b.Run(fmt.Sprintf("%s/%s/%d", senders, name, size), func(b *testing.B) {
				b.ReportAllocs()
				stop := cputime.Start()
				for at = 0; at < b.N; at += size {
					verify(txs[at%count:][:size])
				}
				b.ReportMetric(float64(stop())/float64(at), "cpu-ns/signature")
			})
		}
		run("alone", txs, 1, func(txs []*format.Tx) { txs[0].Verify() })
		for _, variant := range signature.Available() {
			v := strictVerifier(variant)
			_, made := v.Each(claimsOf(txs), true)
			hints := pointersTo(made)
			for _, size := range []int{2, 4, 16, 64, 256, 1024, 4096} {
				run(variant.String(), txs, size, func(txs []*format.Tx) { v.All(claimsOf(txs), nil) })
				run(variant.String()+"-hinted", txs, size, func(txs []*format.Tx) { v.All(claimsOf(txs), hints[at%count:]) })
			}
			run(variant.String()+"-5%-bad", mixed, 256, func(txs []*format.Tx) { v.Each(claimsOf(txs), false) })
		}
	}
}
