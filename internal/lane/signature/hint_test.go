package signature

import (
	"math/bits"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/curve"

	"tidewater.example/megablock/internal/base/must"
)

// No test can show that each library accepts the limbs that the other leaves unreduced. Read that in both before changing a version here.
func TestTheLibrariesAreThoseWhoseLayoutWasRead(t *testing.T) {
	modules := string(must.Get(os.ReadFile("../../../go.mod")))
	for _, pinned := range []string{"filippo.io/edwards25519 v1.2.0\n", "github.com/oasisprotocol/curve25519-voi v0.0.0-20230904125328-1f23a7beb09a\n"} {
		if !strings.Contains(modules, pinned) {
			t.Errorf("go.mod lacks %s", pinned)
		}
	}
}

func TestBothLibrariesLayOutAPointAlike(t *testing.T) {
	if bits.UintSize != 64 {
		t.Skip("hints are off on this machine")
	}
	if !sameLayout {
		t.Fatal("hints are off")
	}
	random := rand.NewChaCha8([32]byte{})
	for range 2000 {
		var (
			encoded         [32]byte
			decoded, hinted curve.EdwardsPoint
		)
		must.Get(random.Read(encoded[:]))
		want, err := new(edwards25519.Point).SetBytes(encoded[:])
		if decodePoint(&decoded, encoded[:], nil) != (err == nil) {
			t.Fatalf("only one of them decodes %x", encoded)
		}
		if err != nil {
			continue
		}
		x, y, z, xy := want.ExtendedCoordinates()
		for i, coordinate := range []*field.Element{x, y, z, xy} {
			if coordinates(&decoded)[i].Equal(coordinate) != 1 {
				t.Fatalf("coordinate %d of %x differs", i, encoded)
			}
		}
		if fromHint(&hinted, encoded[:], new(field.Element).Negate(x).Bytes()) || !fromHint(&hinted, encoded[:], x.Bytes()) {
			t.Fatalf("the wrong hint is taken for %x", encoded)
		}
		if !hinted.Sub(&hinted, &decoded).IsIdentity() {
			t.Fatalf("its hint makes another point of %x", encoded)
		}
	}
}
