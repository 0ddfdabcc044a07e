package privval

import (
	"crypto/ed25519"
	"testing"

	pb "github.com/cometbft/cometbft/proto/tendermint/privval"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
)

// Whatever a remote signer replies, only a statement with the key's signature comes of it.
func FuzzReply(f *testing.F) {
	k := newKey()
	statement := func(step signer.Step) signer.Statement {
		return signer.Statement{Position: signer.Position{Height: 1, Step: step}}
	}
	for _, reply := range []pb.Message{
		{Sum: &pb.Message_SignedVoteResponse{SignedVoteResponse: &pb.SignedVoteResponse{Vote: *wire.ToVote(statement(signer.Prevote)).ToProto()}}},
		{Sum: &pb.Message_SignedProposalResponse{SignedProposalResponse: &pb.SignedProposalResponse{Error: &pb.RemoteSignerError{Description: "no"}}}},
	} {
		f.Add(must.Get(reply.Marshal()))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var reply pb.Message
		if reply.Unmarshal(encoded) != nil {
			return
		}
		for _, step := range []signer.Step{signer.Propose, signer.Prevote} {
			s, err := k.signed(statement(step), &reply)
			if err == nil && !ed25519.Verify(k.config.ConsensusKey[:], wire.SignBytes(k.chainID, s), s.Signature[:]) {
				t.Fatalf("took %+v for signed", s)
			}
		}
	})
}
