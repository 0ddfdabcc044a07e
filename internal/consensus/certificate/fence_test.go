package certificate_test

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/comet"
)

var fences = certificate.Fences{{Validator: 1, Height: 5}, {Validator: 200, Height: 3, Mark: 1}}

func TestFencesFollowTheRootInAHeader(t *testing.T) {
	root := bytes.Repeat([]byte{7}, 32)
	encoded := fences.AppHash(root)
	if tail, _ := bytes.CutPrefix(encoded, root); !bytes.Equal(tail, []byte{2, 1, 5, 0, 200, 1, 3, 1}) {
		t.Errorf("they are encoded as %v", tail)
	}
	if read := certificate.FencesIn(encoded); !slices.Equal(read, fences) {
		t.Errorf("they are read back as %v", read)
	}
	for name, tail := range map[string][]byte{"none": nil, "empty": {0}, "unsorted": {2, 2, 5, 0, 1, 5, 0}, "twice": {2, 1, 5, 0, 1, 6, 0}, "at height zero": {1, 1, 0, 0}} {
		if again := certificate.FencesIn(slices.Concat(root, tail)).AppHash(root); !bytes.Equal(again, root) {
			t.Errorf("%s: it is read as %v", name, again)
		}
	}
}

func TestANewFenceLeavesTheOldListAsItWas(t *testing.T) {
	next := fences.With(certificate.Fence{Validator: 1, Height: 9}).With(certificate.Fence{Validator: 7, Height: 9})
	if want := (certificate.Fences{{Validator: 1, Height: 9}, {Validator: 7, Height: 9}, fences[1]}); !slices.Equal(next, want) || fences.Of(1).Height != 5 || fences.Of(7).Height != 0 {
		t.Errorf("%v has become %v", fences, next)
	}
}

// Clients of earlier releases have the same bound.
func TestACertificateHasRoomForEveryValidatorsFence(t *testing.T) {
	for _, size := range []int{1, 5, 500} {
		d, g := must.Get(comet.Decode(newJury().signed(func(*comet.Decision) {}))), network(slices.Repeat([]int64{1}, size)...)
		longest := d.Commit.Signatures[0]
		longest.Timestamp = time.Unix(-1, 999_999_999)
		d.Time, d.Commit.Round, d.Commit.Signatures = longest.Timestamp, math.MaxInt32, slices.Repeat([]types.CommitSig{longest}, size)
		var all certificate.Fences
		for slot := range size {
			all = append(all, certificate.Fence{Validator: format.MaxValidators - size + slot, Height: math.MaxInt64, Mark: certificate.MaxFenceMark})
		}
		d.AppHash = all.AppHash(d.AppHash)
		if err := certificate.NewVerifier(g).Fits(d.Encode()); err != nil {
			t.Errorf("with %d validators: %v", size, err)
		}
	}
}
