package wire

import (
	"time"

	"github.com/cometbft/cometbft/libs/protoio"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/signer"
)

// SignBytes returns what a key signs for a statement. They are CometBFT's bytes.
func SignBytes(chainID string, s signer.Statement) []byte {
	if s.Step == signer.Propose {
		return types.ProposalSignBytes(chainID, ToProposal(s).ToProto())
	}
	return types.VoteSignBytes(chainID, ToVote(s).ToProto())
}

// PositionOf returns the position in what [SignBytes] has made. For other bytes it means nothing.
func PositionOf(signed []byte) signer.Position {
	var vote cmtproto.CanonicalVote
	if protoio.UnmarshalDelimited(signed, &vote) != nil || vote.Type == cmtproto.ProposalType {
		var proposal cmtproto.CanonicalProposal
		_ = protoio.UnmarshalDelimited(signed, &proposal)
		return signer.Position{Height: format.Height(proposal.Height), Round: int(proposal.Round), Step: signer.Propose}
	}
	at := signer.Position{Height: format.Height(vote.Height), Round: int(vote.Round), Step: signer.Prevote}
	if vote.Type == cmtproto.PrecommitType {
		at.Step = signer.Precommit
	}
	return at
}

// ToProposal translates a proposal for CometBFT.
func ToProposal(s signer.Statement) *types.Proposal {
	return &types.Proposal{
		Type:      cmtproto.ProposalType,
		Height:    int64(s.Height),
		Round:     int32(s.Round),
		POLRound:  int32(s.ValidRound),
		BlockID:   ToBlockID(s.Block),
		Timestamp: time.Unix(0, s.Time).UTC(),
		Signature: s.Signature[:],
	}
}

// ToVote translates a vote for CometBFT, and leaves its author to be filled in.
func ToVote(s signer.Statement) *types.Vote {
	vote := &types.Vote{
		Type:      cmtproto.PrevoteType,
		Height:    int64(s.Height),
		Round:     int32(s.Round),
		BlockID:   ToBlockID(s.Block),
		Timestamp: time.Unix(0, s.Time).UTC(),
		Signature: s.Signature[:],
	}
	if s.Step == signer.Precommit {
		vote.Type = cmtproto.PrecommitType
	}
	return vote
}

// FromVote is the inverse of [ToVote]. A vote from a commit may have a time that no statement
// can have. It is then not exact: the time is 0, and the signature is left out.
func FromVote(v *cmtproto.Vote) (s signer.Statement, exact bool) {
	s.Position = signer.Position{Height: format.Height(v.Height), Round: int(v.Round), Step: signer.Prevote}
	if v.Type == cmtproto.PrecommitType {
		s.Step = signer.Precommit
	}
	s.Block = fromProtoBlockID(v.BlockID)
	sinceEpoch := v.Timestamp.Sub(time.Unix(0, 0)) // which saturates
	if !time.Unix(0, int64(sinceEpoch)).Equal(v.Timestamp) {
		return s, false
	}
	s.Time = int64(sinceEpoch)
	copy(s.Signature[:], v.Signature)
	return s, true
}

// ToBlockID translates the name of a block for CometBFT.
func ToBlockID(b signer.Block) types.BlockID {
	if b.IsNil() {
		return types.BlockID{}
	}
	return types.BlockID{Hash: b.Hash[:], PartSetHeader: types.PartSetHeader{Total: uint32(b.Parts), Hash: b.PartsHash[:]}}
}

// FromBlockID is the inverse of [ToBlockID].
func FromBlockID(id types.BlockID) signer.Block { return fromProtoBlockID(id.ToProto()) }

func fromProtoBlockID(id cmtproto.BlockID) signer.Block {
	b := signer.Block{Parts: int(id.PartSetHeader.Total)}
	copy(b.Hash[:], id.Hash)
	copy(b.PartsHash[:], id.PartSetHeader.Hash)
	return b
}
