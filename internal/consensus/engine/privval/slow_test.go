package privval

import (
	"net"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/libs/protoio"
	cmtprivval "github.com/cometbft/cometbft/privval"
	pb "github.com/cometbft/cometbft/proto/tendermint/privval"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/signer"
)

// The signer answers all else at once, and dials again whenever the node has hung up.
func TestASignerThatIsAlwaysSlowSignsInTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const signing = 5 * callTimeout
		k, dir := newKey(), t.TempDir()
		vault := cmtprivval.NewFilePV(consensusKey, filepath.Join(dir, "key"), filepath.Join(dir, "state"))
		answer := func(conn net.Conn) {
			for {
				var request pb.Message
				if _, err := protoio.NewDelimitedReader(conn, maxReplyBytes).ReadMsg(&request); err != nil {
					return
				}
				reply := must.Get(cmtprivval.DefaultValidationRequestHandler(vault, request, k.chainID))
				if request.GetSignVoteRequest() != nil {
					time.Sleep(signing)
				}
				_, _ = protoio.NewDelimitedWriter(conn).WriteMsg(&reply)
			}
		}
		failures := 0
		for round := 0; round < 3 && failures < 10; {
			near, far := net.Pipe()
			var answering sync.WaitGroup
			answering.Go(func() { answer(far) })
			l := must.Get(k.greet(near))
			k.join(l)
			for ; round < 3; round++ {
				must.Get(k.call(l, &pb.Message{Sum: &pb.Message_PingRequest{PingRequest: &pb.PingRequest{}}}))
				vote := signer.Statement{Position: signer.Position{Height: 1, Round: round, Step: signer.Prevote}, Time: 1}
				if _, err := k.SignStatement(vote); err != nil {
					failures++
					break
				}
			}
			near.Close()
			answering.Wait()
		}
		if failures > 3 {
			t.Errorf("%d requests were given up", failures)
		}
	})
}
