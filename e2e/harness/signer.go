package harness

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/privval"
	cryptopb "github.com/cometbft/cometbft/proto/tendermint/crypto"
	pb "github.com/cometbft/cometbft/proto/tendermint/privval"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet/stocksigner"
)

// Wipe kills validators, and deletes all that they have stored.
func Wipe(nodes ...*Node) {
	Kill(nodes...)
	for _, v := range nodes {
		Check(v.T, os.RemoveAll(v.DataDir()))
		Check(v.T, os.RemoveAll(v.SignerDir()))
	}
}

func (v *Node) RecoverSigner(flags ...string) {
	v.T.Helper()
	v.Process.Stop()
	Run(v.T, append([]string{"recover-signer", "--home", string(v.Home), "--confirm", v.Name}, flags...)...)
	Start(v)
}

// FollowAdvice waits until megablock status gives a recover-signer command with a flag, and runs just that.
func (v *Node) FollowAdvice(flag string) {
	v.T.Helper()
	var command []string
	Await(v.T, v.Name+" to ask for "+flag, func() bool {
		status, _, _ := Try(v.T, "status", "--home", string(v.Home))
		command = regexp.MustCompile(`'megablock (recover-signer [^']*` + flag + `[^']*)'`).FindStringSubmatch(status)
		return command != nil
	})
	v.Process.Stop()
	Run(v.T, append(strings.Fields(strings.ReplaceAll(command[1], `"`, "")), "--confirm", v.Name)...)
	Start(v)
}

// Reboot kills nodes, and takes what they have noted in the machine's memory. It does not start them.
func Reboot(nodes ...*Node) {
	Kill(slices.DeleteFunc(slices.Clone(nodes), func(v *Node) bool { return v.Process.Ended() })...)
	for _, v := range nodes {
		Check(v.T, engine.MemoFor(v.SignerDir()).Erase())
	}
}

func (v *Node) AwaitDetail(text string) {
	v.T.Helper()
	Await(v.T, v.Name+" to say: "+text, func() bool { return strings.Contains(v.Status().GetDetail(), text) })
}

// CheckRecovered checks that nodes commit again, have lost nothing, and saw nobody sign twice.
func (b *Books) CheckRecovered(nodes ...*Node) {
	b.T.Helper()
	AwaitReady(nodes...)
	b.CheckNewest(nodes...)
	b.CheckReceipts(nodes...)
	for _, v := range nodes {
		if seen := v.Status().GetEquivocations(); len(seen) > 0 {
			b.T.Errorf("%s saw %v", v.Name, seen)
		}
	}
}

// MoveKeyAway gives a validator's consensus key to a remote signer with the guards of both CometBFT's and tmkms,
// and returns how to start that.
func (v *Node) MoveKeyAway(listen string, dial privval.SocketDialer) (start func() (stop func())) {
	startAs := v.MoveKeyToLenientSigner(listen, dial)
	return func() func() { return startAs(false) }
}

// MoveKeyToLenientSigner is [Node.MoveKeyAway] for a signer that may start with only CometBFT's guard, since tmkms's halts the nodes of 4d36357a.
func (v *Node) MoveKeyToLenientSigner(listen string, dial privval.SocketDialer) (start func(lenient bool) (stop func())) {
	key, err := keyfile.Load(v.Home.ConsensusKeyFile())
	Check(v.T, err)
	Check(v.T, os.Remove(v.Home.ConsensusKeyFile()))
	v.Configure(func(c *config.Config) { c.Signer.Listen = listen })
	signer := stocksigner.New(v.Genesis.Hash().String()[:50], key, v.T.TempDir())
	return func(lenient bool) func() {
		signer.Lenient.Store(lenient)
		end, err := signer.Serve(dial)
		Check(v.T, err)
		stop := sync.OnceFunc(func() { Check(v.T, end()) })
		v.T.Cleanup(stop)
		return stop
	}
}

// A CarelessSigner is a remote signer with no guard of its own. It fails the test if it is asked
// for two different signatures at one position, whether or not it answered the first time.
type CarelessSigner struct {
	v   *Node
	key ed25519.PrivateKey
	// flaky makes it lose, refuse or delay some of its answers.
	flaky bool
	// OnRequest is sprung by any request, and OnVote by one to vote for a block. The node waits meanwhile.
	OnRequest, OnVote Trap

	Mu       sync.Mutex
	asked    map[SignerPosition][]byte
	Last     SignerPosition
	repeated int
}

type SignerPosition struct {
	Height int64
	round  int32
	step   typespb.SignedMsgType
}

func (v *Node) UseCarelessSigner(flaky bool) *CarelessSigner {
	s := &CarelessSigner{v: v, key: must.Get(keyfile.Load(v.Home.ConsensusKeyFile())), flaky: flaky, asked: map[SignerPosition][]byte{}}
	Check(v.T, os.Remove(v.Home.ConsensusKeyFile()))
	dir := must.Get(os.MkdirTemp("", "signer")) // short enough for a socket
	socket := filepath.Join(dir, "socket")
	v.Configure(func(c *config.Config) { c.Signer.Listen = "unix://" + socket })
	var serving sync.WaitGroup
	serving.Go(func() {
		for wait.Sleep(v.T.Context(), 10*time.Millisecond) {
			if conn, err := net.Dial("unix", socket); err == nil {
				s.serve(conn)
			}
		}
	})
	v.T.Cleanup(func() {
		serving.Wait()
		os.RemoveAll(dir)
		v.T.Logf("the signer of %s was asked at %d positions, and %d times again", v.Name, len(s.asked), s.repeated)
	})
	return s
}

func (s *CarelessSigner) serve(conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(s.v.T.Context(), func() { conn.Close() })()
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

func (s *CarelessSigner) answer(request *pb.Message) (reply *pb.Message, signed bool) {
	switch r := request.Sum.(type) {
	case *pb.Message_PubKeyRequest:
		key := cryptopb.PublicKey{Sum: &cryptopb.PublicKey_Ed25519{Ed25519: s.key.Public().(ed25519.PublicKey)}}
		return &pb.Message{Sum: &pb.Message_PubKeyResponse{PubKeyResponse: &pb.PubKeyResponse{PubKey: key}}}, false
	case *pb.Message_SignVoteRequest:
		vote := r.SignVoteRequest.Vote
		vote.Signature = s.sign(SignerPosition{vote.Height, vote.Round, vote.Type}, types.VoteSignBytes(r.SignVoteRequest.ChainId, vote))
		if len(vote.BlockID.Hash) > 0 {
			s.OnVote.spring()
		}
		return &pb.Message{Sum: &pb.Message_SignedVoteResponse{SignedVoteResponse: &pb.SignedVoteResponse{Vote: *vote}}}, true
	case *pb.Message_SignProposalRequest:
		p := r.SignProposalRequest.Proposal
		p.Signature = s.sign(SignerPosition{p.Height, p.Round, p.Type}, types.ProposalSignBytes(r.SignProposalRequest.ChainId, p))
		return &pb.Message{Sum: &pb.Message_SignedProposalResponse{SignedProposalResponse: &pb.SignedProposalResponse{Proposal: *p}}}, true
	}
	return &pb.Message{Sum: &pb.Message_PingResponse{PingResponse: &pb.PingResponse{}}}, false
}

func (s *CarelessSigner) sign(at SignerPosition, text []byte) []byte {
	defer s.OnRequest.spring()
	s.Mu.Lock()
	defer s.Mu.Unlock()
	if before, again := s.asked[at]; again {
		if s.repeated++; !bytes.Equal(before, text) {
			s.v.T.Errorf("the signer of %s is asked twice at %+v:\n%x\n%x", s.v.Name, at, before, text)
		}
	}
	s.asked[at], s.Last = text, at
	return ed25519.Sign(s.key, text)
}

// Strike kills nodes without waiting, so it may be called on any goroutine.
func Strike(nodes ...*Node) (now func()) {
	var pids []int
	for _, v := range nodes {
		v.Process.Doomed.Store(true)
		pids = append(pids, AwaitPID(v.T, v.Process.PIDFile))
	}
	return func() {
		for _, pid := range pids {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	}
}

func AwaitExits(nodes ...*Node) {
	for _, v := range nodes {
		v.Process.AwaitExit(v.T)
	}
}

// Shuffled returns the nodes in a random order.
func (n *Network) Shuffled() (nodes []*Node) {
	for _, i := range rand.Perm(len(n.Nodes)) {
		nodes = append(nodes, n.Nodes[i])
	}
	return nodes
}
