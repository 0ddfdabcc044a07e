package privval

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	p2p "github.com/cometbft/cometbft/p2p/conn"
	cmtprivval "github.com/cometbft/cometbft/privval"
	pb "github.com/cometbft/cometbft/proto/tendermint/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
)

// A cosigner behaves as Horcrux 3.3.2 does when another cosigner is restarted during a signature.
// The first attempt fails. The same bytes of a vote then fail for ever, and any later
// proposal gets the signature of the first.
type cosigner struct {
	cmttypes.MockPV
	cutOff bool // from the other cosigners
	first  []byte
}

func newCosigner() *cosigner {
	return &cosigner{MockPV: cmttypes.NewMockPVWithParams(consensusKey, false, false)}
}

func (c *cosigner) SignVote(chainID string, vote *cmtproto.Vote) error {
	asked := cmttypes.VoteSignBytes(chainID, vote)
	switch {
	case c.cutOff:
		return errors.New("timed out waiting for raft leader")
	case c.first == nil:
		c.first = asked
		return errors.New("error from cosigner(s): no cosigners available to sign")
	case bytes.Equal(asked, c.first):
		return errors.New("error combining signatures: ephemeral public keys do not match")
	}
	return c.MockPV.SignVote(chainID, vote)
}

func (c *cosigner) SignProposal(chainID string, proposal *cmtproto.Proposal) (err error) {
	if c.first == nil {
		c.first = cmttypes.ProposalSignBytes(chainID, proposal)
		return errors.New("rpc error: code = Unavailable")
	}
	proposal.Signature, err = consensusKey.Sign(c.first)
	return err
}

func (c *cosigner) serve(conn net.Conn, chainID string) {
	for {
		var request pb.Message
		if _, err := protoio.NewDelimitedReader(conn, maxReplyBytes).ReadMsg(&request); err != nil {
			return
		}
		reply, _ := cmtprivval.DefaultValidationRequestHandler(c, request, chainID) // the reply holds the error
		_, _ = protoio.NewDelimitedWriter(conn).WriteMsg(&reply)
	}
}

func TestAnInterruptedThresholdSignatureIsMadeOnceItsBytesAreKnownToBeSpoilt(t *testing.T) {
	for _, step := range []signer.Step{signer.Propose, signer.Prevote, signer.Precommit} {
		synctest.Test(t, func(t *testing.T) {
			k, connect := inPipes(t)
			go newCosigner().serve(connect(), k.chainID)
			dir := t.TempDir()
			check(t, signer.Create(nil, dir))
			s := must.Get(signer.Open(nil, dir, k, nil))
			defer s.Close()
			want := signer.Statement{Position: signer.Position{Height: 1, Step: step}, Block: signer.Block{Parts: 1, Hash: format.Hash{'a'}}, Time: 1000}
			if _, err := s.Sign(want, false); !errors.Is(err, errRefused) {
				t.Fatalf("the first %v: %v", step, err)
			}
			other := want
			other.Block.Hash = format.Hash{'b'}
			said, err := s.Sign(other, false)
			if step != signer.Propose && err != nil && saysSpoilt(err.Error()) {
				said, err = s.Sign(other, false) // only that refusal changes the time
			}
			if err != nil || said.Block != want.Block || !consensusKey.PubKey().VerifySignature(wire.SignBytes(k.chainID, said), said.Signature[:]) {
				t.Errorf("the second %v is %+v: %v", step, said, err)
			}
		})
	}
}

func TestAnOpeningKeepsItsTimeAndGivesUpASpoiltRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, connect := inPipes(t)
		go newCosigner().serve(connect(), k.chainID)
		opening := signer.Statement{Position: signer.Position{Height: 7, Round: 3, Step: signer.Precommit}}
		for _, want := range []bool{false, true} {
			if _, err := k.SignStatement(opening); err == nil || errors.Is(err, signer.ErrRoundUsed) != want {
				t.Errorf("got %v; want the round used: %v", err, want)
			}
		}
		for words, want := range map[string]bool{"[c] Progress already started on block 7.9.2, skipping 7.3.3": true, "[c] Progress already started on block 70.0.2, skipping 7.3.3": false} {
			if saysRoundUsed(words, opening) != want {
				t.Errorf("%q: want the round used: %v", words, want)
			}
		}
	})
}

func TestACosignerThatIsCutOffGivesWayToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, connect := inPipes(t)
		lonely := newCosigner()
		lonely.cutOff = true
		go lonely.serve(connect(), k.chainID)
		go answerAll(connect(), k.chainID)
		_, err := k.SignStatement(prevote(0))
		check(t, err)
	})
}

func TestASignerMayShakeHandsOnAUnixSocket(t *testing.T) {
	k, connect := awaitSigners(t)
	go answerAll(must.Get(p2p.MakeSecretConnection(connect(), cmted25519.GenPrivKey())), k.chainID)
	select {
	case <-k.joined:
	case <-time.After(patience):
	}
	_, err := k.SignStatement(prevote(0))
	check(t, err)
}

func TestASignerIsPinnedByAnyOfItsKeysOrByItsHost(t *testing.T) {
	k := newKey()
	for _, key := range []cmted25519.PrivKey{identity, standby} {
		listener := listen(t)
		dial(t, listener, k.chainID, key, consensusKey)
		conn := must.Get(listener.Accept())
		_, err := k.greet(conn)
		conn.Close()
		check(t, err)
	}
	for hosts, want := range map[string]bool{"127.0.0.0/8": true, "192.0.2.1/32": false} {
		k, listener := newKey(), listen(t)
		k.config.Peers, k.config.Hosts = nil, []netip.Prefix{netip.MustParsePrefix(hosts)}
		go func() { _ = k.Run(t.Context(), listener) }()
		conn := must.Get(net.Dial("tcp", listener.Addr().String()))
		if _, err := p2p.MakeSecretConnection(conn, stranger); (err == nil) != want {
			t.Errorf("with the hosts %s: %v", hosts, err)
		}
		conn.Close()
	}
}

// One honest precommit with other digits there, and a faulty third that copies them, would fence a validator that has not asked.
func TestARetryKeepsTheRequestThatAPrecommitCarries(t *testing.T) {
	s := signer.Statement{Position: signer.Position{Height: 5, Step: signer.Precommit}, Block: signer.Block{Parts: 1}, Time: 7_000_000}
	times := map[int64]bool{}
	for failures := range retryTimes {
		at := retimed(s, failures).Time
		if times[at] = true; at%1e6 != 0 || len(times) != failures+1 {
			t.Errorf("after %d failures its time is %d", failures, at)
		}
	}
}
