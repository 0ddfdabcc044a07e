package adversary

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// equivocate tells some peers one thing and the rest another. Now and then a peer
// gets both.
func (a *adversary) equivocate(topic mesh.Topic, message []byte) bool {
	var (
		other   []byte
		victims = len(a.genesis.Validators) / 2
	)
	if vote, err := wire.ParseVote(message); topic == wire.VoteTopic && err == nil {
		other = a.conflictingVote(vote).Append(nil)
		victims = pick(1, victims, victims, 2*victims)
	} else if p, err := wire.ParseProposal(message); topic == wire.ProposalTopic && err == nil {
		rival := a.conflictingProposal(p, int(a.turns.Add(1)))
		if other = rival.Append(nil); rival.Block.Hash == p.Block.Hash {
			// A lookalike does harm only if the original is decided.
			victims = max(1, len(a.genesis.Validators)/4)
		}
	} else {
		return false
	}
	both := rand.IntN(4) == 0
	for i, peer := range a.peers(a.act()) {
		first, second := message, other
		if i < victims {
			first, second = other, message
		}
		if a.Send(peer, topic, first); both {
			a.Send(peer, topic, second)
		}
		if both || i < victims {
			a.panel.Did(workload.Equivocate)
		}
	}
	return true
}

// conflictingVote backs the round's rival block if there is one, and otherwise nil
// or a block that nobody proposed. Some votes differ only in their time, from which
// the next block takes its own.
func (a *adversary) conflictingVote(vote signer.Statement) signer.Statement {
	a.mu.Lock()
	rival, split := a.rivals[wire.Turn{Height: vote.Height, Round: vote.Round}]
	a.mu.Unlock()
	phantom := signer.Block{Hash: randomHash(), Parts: pick(1, math.MaxInt32), PartsHash: randomHash()}
	switch {
	case split && rival != vote.Block:
		vote.Block = rival
	case vote.Block.IsNil():
		vote.Block = phantom
	case vote.Step == signer.Precommit && rand.IntN(2) == 0:
		vote.Time = pick[int64](math.MinInt64, 0, math.MaxInt64)
	default:
		vote.Block = pick(signer.Block{}, phantom)
	}
	return a.sign(vote)
}

// conflictingProposal returns a second proposal for p's turn. On even turns it is
// another valid block. On odd ones it is a lookalike: other bytes with the same hash.
func (a *adversary) conflictingProposal(p *wire.Proposal, turn int) *wire.Proposal {
	var block cmtproto.Block
	must(block.Unmarshal(p.Content))
	var trailer []byte
	switch turn % 4 {
	case 1:
		block.LastCommit.Round++ // the header's hash does not cover it, and it makes the block invalid
	case 3:
		trailer = []byte{0x78, 0} // a field that decoders skip
	default:
		// A header may name any validator as its proposer.
		for _, v := range a.comet.Validators.Validators {
			if !bytes.Equal(v.Address, block.Header.ProposerAddress) {
				block.Header.ProposerAddress = v.Address
				break
			}
		}
	}
	header, err := types.HeaderFromProto(&block.Header)
	must(err)
	content, err := block.Marshal()
	must(err)
	rival := &wire.Proposal{Statement: p.Statement, Content: append(content, trailer...)}
	parts := types.NewPartSetFromData(rival.Content, types.BlockPartSizeBytes)
	rival.Block = wire.FromBlockID(types.BlockID{Hash: header.Hash(), PartSetHeader: parts.Header()})
	rival.Statement = a.sign(rival.Statement)
	if rival.Block.Hash != p.Block.Hash {
		a.setRival(rival.Statement)
	}
	return rival
}

// noteRival lets accomplices back each other. A block that names another proposer
// than its sender is a rival.
func (a *adversary) noteRival(from mesh.Peer, message []byte) {
	var block cmtproto.Block
	if p, err := wire.ParseProposal(message); err == nil && block.Unmarshal(p.Content) == nil {
		if !bytes.Equal(block.Header.ProposerAddress, a.comet.Validators.Validators[a.comet.Seat[from]].Address) {
			a.setRival(p.Statement)
		}
	}
}

func (a *adversary) setRival(s signer.Statement) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.rivals, func(turn wire.Turn, _ signer.Block) bool { return turn.Height < s.Height })
	a.rivals[wire.Turn{Height: s.Height, Round: s.Round}] = s.Block
}

// must is for errors in handling what the node inside has just made.
func must(err error) {
	if err != nil {
		panic("adversary: " + err.Error())
	}
}
