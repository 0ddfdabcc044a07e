package certificate_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/certificate/comet"
)

// A jury has this package and CometBFT judge certificates.
type jury struct {
	*comet.Network
	genesis  *genesis.Genesis
	verifier *certificate.Verifier
}

func newJury() jury {
	g := network(1, 9, 3, 3, 1)
	return jury{comet.NewNetwork(g), g, certificate.NewVerifier(g)}
}

// signed returns a certificate with every field of a header, an absent precommit and one for nil. It is signed after the change.
func (j jury) signed(change func(*comet.Decision)) []byte {
	m := manifest(1)
	m.Height += genesis.Notice // so that the hash of the validators counts
	m.Root = m.CombinedRoot()
	d := must.Get(comet.Decode(certificatetest.Sign(j.genesis, m, 2001, 0, 1, 2, 3)))
	hash := func(b byte) []byte { return slices.Repeat([]byte{b}, len(format.Hash{})) }
	d.LastBlockID, d.LastCommitHash, d.NextValidatorsHash, d.ConsensusHash = d.Commit.BlockID, hash(1), hash(2), hash(3)
	d.AppHash, d.LastResultsHash, d.EvidenceHash, d.Version.App = hash(4), hash(5), hash(6), 1
	d.Commit.Round, d.Commit.Signatures[j.Seat[0]].BlockIDFlag = 300, types.BlockIDFlagNil
	change(&d)
	d.Commit.BlockID.Hash = d.Hash()
	for slot, seat := range j.Seat[:4] {
		d.Commit.Signatures[seat].Signature = ed25519.Sign(certificatetest.Key(slot), d.Commit.VoteSignBytes(d.ChainID, seat))
	}
	return d.Encode()
}

func (j jury) verdict(t testing.TB, b []byte) (valid bool) {
	d, theirs := comet.Decode(b)
	if theirs == nil {
		theirs = j.Validators.VerifyCommit(j.ChainID, d.Commit.BlockID, d.Height, d.Commit)
	}
	c, ours := j.verifier.Verify(b)
	if (ours == nil) != (theirs == nil) || ours == nil && (c.Time != d.Time.UnixMilli() || c.Round != int(d.Commit.Round)) {
		t.Fatalf("CometBFT says %v, and this package %+v, %v, of %x", theirs, c, ours, b)
	}
	return ours == nil
}

func TestAgreesWithCometBFT(t *testing.T) {
	j := newJury()
	for i, change := range []func(*comet.Decision){
		func(d *comet.Decision) { d.Commit.Round, d.AppHash = 0, make([]byte, 200) },
		func(d *comet.Decision) { d.Time, d.Commit.Signatures[0].Timestamp = time.Unix(0, 0), time.Unix(0, 0) },
		func(d *comet.Decision) { d.Time, d.Commit.Signatures[0].Timestamp = time.Unix(-1, 5), time.Time{} },
		func(d *comet.Decision) { d.Version.Block++ },
		func(d *comet.Decision) { d.EvidenceHash = []byte{1} },
		func(d *comet.Decision) { d.LastBlockID.Hash = []byte{1} },
		func(d *comet.Decision) { d.ProposerAddress = nil },
	} {
		if j.verdict(t, j.signed(change)) != (i < 3) {
			t.Errorf("both are wrong about change %d", i)
		}
	}
	b := j.signed(func(*comet.Decision) {})
	if !j.verdict(t, b) {
		t.Fatal("both refuse a valid certificate")
	}
	header, manifest, _ := certificate.Split(b)
	for i := range header {
		j.verdict(t, certificate.Join(header[:i], manifest))
		for bit := range 8 {
			header[i] ^= 1 << bit
			j.verdict(t, b)
			header[i] ^= 1 << bit
		}
	}
}

func FuzzAgreesWithCometBFT(f *testing.F) {
	j := newJury()
	header, manifest, _ := certificate.Split(j.signed(func(*comet.Decision) {}))
	f.Add(header)
	f.Fuzz(func(t *testing.T, header []byte) { j.verdict(t, certificate.Join(header, manifest)) })
}
