package e2e

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cometbft/cometbft/libs/protoio"
	cryptopb "github.com/cometbft/cometbft/proto/tendermint/crypto"
	pb "github.com/cometbft/cometbft/proto/tendermint/privval"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/keyfile"
)

// A carelessSigner is a remote signer with no guard of its own. It fails the test if it is asked
// for two different signatures at one position, whether or not it answered the first time.
type carelessSigner struct {
	v   *node
	key ed25519.PrivateKey
	// flaky makes it lose, refuse or delay some of its answers.
	flaky bool
	// onRequest is sprung by any request, and onVote by one to vote for a block. The node waits meanwhile.
	onRequest, onVote trap

	mu       sync.Mutex
	asked    map[signerPosition][]byte
	last     signerPosition
	repeated int
}

type signerPosition struct {
	height int64
	round  int32
	step   typespb.SignedMsgType
}

func (v *node) useCarelessSigner(flaky bool) *carelessSigner {
	s := &carelessSigner{v: v, key: must.Get(keyfile.Load(v.home.ConsensusKeyFile())), flaky: flaky, asked: map[signerPosition][]byte{}}
	check(v.t, os.Remove(v.home.ConsensusKeyFile()))
	dir := must.Get(os.MkdirTemp("", "signer")) // short enough for a socket
	socket := filepath.Join(dir, "socket")
	v.configure(func(c *config.Config) { c.Signer.Listen = "unix://" + socket })
	var serving sync.WaitGroup
	serving.Go(func() {
		for wait.Sleep(v.t.Context(), 10*time.Millisecond) {
			if conn, err := net.Dial("unix", socket); err == nil {
				s.serve(conn)
			}
		}
	})
	v.t.Cleanup(func() {
		serving.Wait()
		os.RemoveAll(dir)
		v.t.Logf("the signer of %s was asked at %d positions, and %d times again", v.name, len(s.asked), s.repeated)
	})
	return s
}

func (s *carelessSigner) serve(conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(s.v.t.Context(), func() { conn.Close() })()
	for {
		var request pb.Message
		if _, err := protoio.NewDelimitedReader(conn, 1<<20).ReadMsg(&request); err != nil {
			return
		}
		reply, signed := s.answer(&request)
		if signed && s.flaky {
			switch rand.N(40) {
			case 0:
				return
			case 1:
				refusal := &pb.SignedVoteResponse{Error: &pb.RemoteSignerError{Description: "not now"}}
				reply = &pb.Message{Sum: &pb.Message_SignedVoteResponse{SignedVoteResponse: refusal}}
			case 2:
				time.Sleep(rand.N(600 * time.Millisecond))
			}
		}
		if _, err := protoio.NewDelimitedWriter(conn).WriteMsg(reply); err != nil {
			return
		}
	}
}

func (s *carelessSigner) answer(request *pb.Message) (reply *pb.Message, signed bool) {
	switch r := request.Sum.(type) {
	case *pb.Message_PubKeyRequest:
		key := cryptopb.PublicKey{Sum: &cryptopb.PublicKey_Ed25519{Ed25519: s.key.Public().(ed25519.PublicKey)}}
		return &pb.Message{Sum: &pb.Message_PubKeyResponse{PubKeyResponse: &pb.PubKeyResponse{PubKey: key}}}, false
	case *pb.Message_SignVoteRequest:
		vote := r.SignVoteRequest.Vote
		vote.Signature = s.sign(signerPosition{vote.Height, vote.Round, vote.Type}, types.VoteSignBytes(r.SignVoteRequest.ChainId, vote))
		if len(vote.BlockID.Hash) > 0 {
			s.onVote.spring()
		}
		return &pb.Message{Sum: &pb.Message_SignedVoteResponse{SignedVoteResponse: &pb.SignedVoteResponse{Vote: *vote}}}, true
	case *pb.Message_SignProposalRequest:
		p := r.SignProposalRequest.Proposal
		p.Signature = s.sign(signerPosition{p.Height, p.Round, p.Type}, types.ProposalSignBytes(r.SignProposalRequest.ChainId, p))
		return &pb.Message{Sum: &pb.Message_SignedProposalResponse{SignedProposalResponse: &pb.SignedProposalResponse{Proposal: *p}}}, true
	}
	return &pb.Message{Sum: &pb.Message_PingResponse{PingResponse: &pb.PingResponse{}}}, false
}

func (s *carelessSigner) sign(at signerPosition, text []byte) []byte {
	defer s.onRequest.spring()
	s.mu.Lock()
	defer s.mu.Unlock()
	if before, again := s.asked[at]; again {
		if s.repeated++; !bytes.Equal(before, text) {
			s.v.t.Errorf("the signer of %s is asked twice at %+v:\n%x\n%x", s.v.name, at, before, text)
		}
	}
	s.asked[at], s.last = text, at
	return ed25519.Sign(s.key, text)
}

// strike kills nodes without waiting, so it may be called on any goroutine.
func strike(nodes ...*node) (now func()) {
	var pids []int
	for _, v := range nodes {
		v.process.doomed.Store(true)
		pids = append(pids, awaitPID(v.t, v.process.pidFile))
	}
	return func() {
		for _, pid := range pids {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	}
}

func awaitExits(nodes ...*node) {
	for _, v := range nodes {
		v.process.awaitExit(v.t)
	}
}

// shuffled returns the nodes in a random order.
func (n *network) shuffled() (nodes []*node) {
	for _, i := range rand.Perm(len(n.nodes)) {
		nodes = append(nodes, n.nodes[i])
	}
	return nodes
}

// Each fault strikes while a signer has been asked and has not answered, so that only it knows of the question.
func TestARemoteSignerIsNeverAskedTwiceThroughKillsWipesAndRestores(t *testing.T) {
	n := newNetworkOf(t, builtIn("ledger", "exchange"), 1, 1, 1, 1)
	signers := map[*node]*carelessSigner{}
	for _, v := range n.nodes {
		signers[v] = v.useCarelessSigner(true)
	}
	d := startDiary(n)
	killAmidARequest := func(nodes ...*node) {
		time.Sleep(rand.N(blockInterval))
		signers[nodes[0]].onRequest.await(n, func() {}, strike(nodes...))
		awaitExits(nodes...)
	}
	remove := func(dirs ...string) {
		for _, dir := range dirs {
			check(t, os.RemoveAll(dir))
		}
	}
	restore := func(v *node, prepare func()) {
		backup := t.TempDir()
		killAmidARequest(v)
		check(t, exec.Command("cp", "-a", v.signerDir(), v.dataDir(), backup).Run())
		start(v)
		awaitReady(v)
		d.goOn()
		killAmidARequest(v)
		remove(v.dataDir())
		prepare()
		check(t, exec.Command("cp", "-a", backup+"/.", string(v.home)).Run())
		start(v)
	}
	faults := []func(nodes []*node){
		func(nodes []*node) { killAmidARequest(nodes[:2]...); start(nodes[:2]...) },
		func(nodes []*node) { killAmidARequest(nodes...); start(nodes...) },
		func(nodes []*node) { // The rest are no quorum, so the height is still open when it is back without its data.
			killAmidARequest(nodes[:2]...)
			remove(nodes[0].dataDir())
			start(nodes[:2]...)
		},
		func(nodes []*node) { // Likewise, without its record too.
			killAmidARequest(nodes[:2]...)
			remove(nodes[0].dataDir(), nodes[0].signerDir())
			start(nodes[:2]...)
		},
		func(nodes []*node) { restore(nodes[0], func() { remove(nodes[0].signerDir()) }) },
		func(nodes []*node) { restore(nodes[0], func() {}) }, // The record is written back in place.
		func(nodes []*node) {
			killAmidARequest(nodes[:2]...)
			for _, v := range nodes[:2] {
				remove(v.signerDir())
				v.recoverSigner()
			}
		},
	}
	for range *faultRounds {
		for _, fault := range faults {
			fault(n.shuffled())
			d.goOn()
			awaitReady(n.nodes...)
		}
	}
	d.close(n.nodes...)
}
