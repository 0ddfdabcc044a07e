package check

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// recentCommits is how many certificates are remembered, so that the thousands
// of receipts that share one pay for its signatures once.
const recentCommits = 256

// A commit is a manifest that more than two thirds of the power precommitted.
type commit struct {
	certificate []byte
	manifest    *format.Manifest
	header      *types.Header
}

// commits verifies certificates with CometBFT's own code and none of the
// product's, and notices when two for one height differ. It is safe for
// concurrent use.
type commits struct {
	chainID  string
	findings *findings

	mu       sync.Mutex
	eras     []era // newest first
	replayed format.Height
	recent   []*commit // newest first
	decided  map[format.Height]decision
	highest  format.Height
}

// A decision is the first block that was seen committed at a height, and when.
type decision struct {
	block format.Hash
	seen  time.Duration
}

func newCommits(g *genesis.Genesis, f *findings) *commits {
	return &commits{chainID: g.Hash().String()[:types.MaxChainIDLen], findings: f, decided: map[format.Height]decision{}}
}

// verify returns the commit that a certificate proves.
func (cs *commits) verify(certificate []byte) (*commit, error) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, c := range cs.recent {
		if bytes.Equal(c.certificate, certificate) {
			return c, nil
		}
	}
	signed, manifest, err := parseCertificate(certificate)
	if err == nil {
		err = signed.ValidateBasic(cs.chainID) // which ties the commit to the header
	}
	if err == nil {
		err = cs.checkQuorum(signed, manifest.Height)
	}
	if err != nil {
		return nil, err
	}
	c := &commit{certificate, manifest, signed.Header}
	cs.recent = slices.Insert(cs.recent[:min(len(cs.recent), recentCommits-1)], 0, c)
	cs.highest = max(cs.highest, manifest.Height)
	cs.decide(manifest.Height, format.Hash(signed.Hash()))
	if parent := signed.LastBlockID.Hash; len(parent) == len(format.Hash{}) {
		cs.decide(manifest.Height-1, format.Hash(parent))
	}
	return c, nil
}

func (cs *commits) decide(height format.Height, block format.Hash) {
	if first, known := cs.decided[height]; !known {
		cs.decided[height] = decision{block, cs.findings.now()}
	} else if first.block != block {
		cs.findings.forked.Store(true)
		cs.findings.violate(record.RuleFinality, "height %d was committed twice: as block %s, and as %s", height, first.block, block)
	}
}

// seen returns when a height was first known to be committed, or else the present.
func (cs *commits) seen(height format.Height) time.Duration {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if d, known := cs.decided[height]; known {
		return d.seen
	}
	return cs.findings.now()
}

// newest returns the highest height that is known to be committed.
func (cs *commits) newest() format.Height {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.highest
}

// parseCertificate decodes a header with its commit, and the manifest that is
// the only transaction of that block.
func parseCertificate(b []byte) (*types.SignedHeader, *format.Manifest, error) {
	b, tagged := bytes.CutPrefix(b, []byte("C"))
	var fields [2][]byte
	for i := range fields {
		size, n := binary.Uvarint(b)
		if !tagged || n <= 0 || size > uint64(len(b)-n) {
			return nil, nil, errors.New("not a certificate")
		}
		fields[i], b = b[n:][:size], b[n:][size:]
	}
	var message cmtproto.SignedHeader
	if err := message.Unmarshal(fields[0]); err != nil {
		return nil, nil, fmt.Errorf("signed header: %w", err)
	}
	signed, err := types.SignedHeaderFromProto(&message)
	if err != nil {
		return nil, nil, fmt.Errorf("signed header: %w", err)
	}
	if signed.Header == nil || !bytes.Equal(signed.DataHash, types.Txs{fields[1]}.Hash()) {
		return nil, nil, errors.New("the header does not name the manifest")
	}
	manifest, err := format.ParseManifest(fields[1])
	return signed, manifest, err
}
