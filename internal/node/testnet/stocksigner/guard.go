package stocksigner

import (
	"fmt"
	"sync"

	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// oneBlock adds a rule of tmkms's guard to CometBFT's: two signatures in a row of one round may not name different blocks, whatever
// their steps. Horcrux refuses nothing that CometBFT's signer allows, so the two together are as strict as any signer that the documents name.
type oneBlock struct {
	types.PrivValidator

	mu   sync.Mutex
	last naming
}

// A naming is the block that a statement names in a round. It is empty for a nil vote.
type naming struct {
	height int64
	round  int32
	block  string
}

func (g *oneBlock) SignVote(chainID string, v *typespb.Vote) error {
	return g.guard(naming{v.Height, v.Round, string(v.BlockID.Hash)}, func() error { return g.PrivValidator.SignVote(chainID, v) })
}

func (g *oneBlock) SignProposal(chainID string, p *typespb.Proposal) error {
	return g.guard(naming{p.Height, p.Round, string(p.BlockID.Hash)}, func() error { return g.PrivValidator.SignProposal(chainID, p) })
}

func (g *oneBlock) guard(next naming, sign func() error) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if last := g.last; next.height == last.height && next.round == last.round && next.block != last.block && next.block != "" && last.block != "" {
		return fmt.Errorf("double signing requested at height: %d", next.height)
	}
	err := sign()
	if err == nil {
		g.last = next
	}
	return err
}
