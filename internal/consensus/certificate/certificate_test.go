package certificate_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/certificate/comet"
	"tidewater.example/megablock/internal/lane/signature"
)

func network(powers ...int64) *genesis.Genesis {
	return &genesis.Genesis{Network: "test", Time: time.Unix(1, 0), Validators: certificatetest.Validators(powers...)}
}

func manifest(root byte) *format.Manifest {
	m := &format.Manifest{Height: 7, Time: 1000, Apps: []format.SubBlock{{Root: format.Hash{root}}}}
	m.Root = m.CombinedRoot()
	return m
}

func TestQuorumCountsPower(t *testing.T) {
	g := network(1, 5, 1, 1, 1)
	for _, c := range []struct {
		signers []int
		valid   bool
	}{
		{[]int{0, 1, 2, 3, 4}, true},
		{[]int{1, 2, 4}, true},
		{[]int{1, 3}, false},       // exactly two thirds
		{[]int{0, 2, 3, 4}, false}, // four heads of five
	} {
		signed := certificatetest.Sign(g, manifest(1), 2000, c.signers...)
		ts.Believes(t, c.valid, g, ts.Question{"certificate", [][]byte{}, 7, signed})
		got, err := certificate.NewVerifier(g).Verify(signed)
		if (err == nil) != c.valid {
			t.Errorf("signers %v: error %v", c.signers, err)
		}
		if err == nil && (got.Height != 7 || got.Time != 2000 || got.Manifest.Root != manifest(1).Root || !slices.Equal(got.Signers, c.signers)) {
			t.Errorf("signers %v: got %+v", c.signers, got)
		}
	}
}

func TestForgeriesAreRefused(t *testing.T) {
	g, other := network(1, 1, 1, 1), network(1, 1, 1, 1)
	other.Time = other.Time.Add(time.Second)
	forge := func(change func(d *comet.Decision)) []byte {
		d, err := comet.Decode(certificatetest.Sign(g, manifest(1), 2000))
		if err != nil {
			t.Fatal(err)
		}
		change(&d)
		return d.Encode()
	}
	for name, forged := range map[string][]byte{
		"another genesis":  certificatetest.Sign(other, manifest(1), 2000),
		"another manifest": forge(func(d *comet.Decision) { d.Manifest = manifest(2).Encode() }),
		"another time":     forge(func(d *comet.Decision) { d.Time = d.Time.Add(time.Hour) }),
		"another round":    forge(func(d *comet.Decision) { d.Commit.Round++ }),
		"no commit":        forge(func(d *comet.Decision) { d.Commit = nil }),
		"no header":        forge(func(d *comet.Decision) { d.Header = nil }),
		"too few places":   forge(func(d *comet.Decision) { d.Commit.Signatures = d.Commit.Signatures[:3] }),
		"one signer four times": forge(func(d *comet.Decision) {
			d.Commit.Signatures = slices.Repeat(d.Commit.Signatures[:1], 4)
		}),
		"a bad signature beyond the quorum": forge(func(d *comet.Decision) { d.Commit.Signatures[3].Signature[0]++ }),
		"a precommit passed off as nil":     forge(func(d *comet.Decision) { d.Commit.Signatures[3].BlockIDFlag = types.BlockIDFlagNil }),
		"a byte more":                       append(forge(func(*comet.Decision) {}), 0),
	} {
		if _, err := certificate.NewVerifier(g).Verify(forged); !errors.Is(err, certificate.ErrInvalid) {
			t.Errorf("%s: error %v", name, err)
		}
		t.Run(name, func(t *testing.T) { ts.Believes(t, false, g, ts.Question{"certificate", [][]byte{}, 7, forged}) })
	}
}

func FuzzVerify(f *testing.F) {
	g := network(1, 1, 1, 1)
	verifier := certificate.NewVerifier(g)
	f.Add(certificatetest.Sign(g, manifest(1), 2000))
	f.Add(certificatetest.Sign(g, manifest(2), 2000, 0, 1))
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := verifier.Verify(b); err == nil && (c.Time != 2000 || !bytes.Equal(c.Manifest.Encode(), manifest(1).Encode())) {
			t.Fatalf("verified what no quorum signed: %+v", c)
		}
	})
}

func BenchmarkVerify100(b *testing.B) {
	g := network(slices.Repeat([]int64{1}, 100)...)
	verifier, signed := certificate.NewVerifier(g), certificatetest.Sign(g, manifest(1), 2000)
	for _, variant := range signature.Available() {
		verifier.Quick = signature.Shared(variant)
		b.Run(variant.String(), func(b *testing.B) {
			for b.Loop() {
				if _, err := verifier.Verify(signed); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(signed)), "bytes")
		})
	}
}

func TestAQuickCheckChangesNoVerdict(t *testing.T) {
	g := network(slices.Repeat([]int64{1}, 20)...)
	signed, exact, quick := certificatetest.Sign(g, manifest(1), 2000), certificate.NewVerifier(g), certificate.NewVerifier(g)
	for _, variant := range signature.Available() {
		quick.Quick = signature.Shared(variant)
		if _, err := quick.Verify(signed); err != nil {
			t.Errorf("%v: %v", variant, err)
		}
		for i := 0; i < len(signed); i += 53 {
			altered := slices.Clone(signed)
			altered[i] ^= 1
			_, want := exact.Verify(altered)
			if _, got := quick.Verify(altered); (got == nil) != (want == nil) {
				t.Errorf("%v: with byte %d altered it says %v, want %v", variant, i, got, want)
			}
		}
	}
}
