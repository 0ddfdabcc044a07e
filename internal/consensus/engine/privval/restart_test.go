package privval

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/libs/protoio"
	cmtprivval "github.com/cometbft/cometbft/privval"
	pb "github.com/cometbft/cometbft/proto/tendermint/privval"
	cmttypes "github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/signer"
)

// awaitSigners runs a key, and returns a function that dials it once, as a signer that never dials again.
func awaitSigners(t *testing.T) (*Key, func() net.Conn) {
	k := newKey()
	k.patience.Store(int64(patience))
	dir, err := os.MkdirTemp("", "signer") // A test's own has too long a name for a socket.
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	path := filepath.Join(dir, "s")
	listener, err := net.Listen("unix", path)
	check(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = k.Run(ctx, listener) })
	t.Cleanup(func() { cancel(); running.Wait() })
	return k, func() net.Conn {
		conn, err := net.Dial("unix", path)
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		check(t, conn.SetDeadline(time.Now().Add(patience)))
		return conn
	}
}

// answerNext waits for a request, and answers it with the consensus key.
func answerNext(conn net.Conn, chainID string) error {
	var request pb.Message
	if _, err := protoio.NewDelimitedReader(conn, maxReplyBytes).ReadMsg(&request); err != nil {
		return err
	}
	reply, err := cmtprivval.DefaultValidationRequestHandler(cmttypes.NewMockPVWithParams(consensusKey, false, false), request, chainID)
	if err == nil {
		_, err = protoio.NewDelimitedWriter(conn).WriteMsg(&reply)
	}
	return err
}

func TestASignerThatIsRestartedBetweenTwoPingsIsServed(t *testing.T) {
	slowtest.SkipIfShort(t)
	k, connect := awaitSigners(t)
	old := connect()
	check(t, answerNext(old, k.chainID)) // the request for the key
	check(t, answerNext(old, k.chainID)) // a ping
	old.Close()

	restarted := connect()
	check(t, answerNext(restarted, k.chainID))
	if err := answerNext(restarted, k.chainID); err != nil || !k.Connected() {
		t.Fatalf("the restarted signer is turned away: %v", err)
	}
}

func TestANewcomerNeitherDisplacesNorHoldsUpASignerThatWorks(t *testing.T) {
	slowtest.SkipIfShort(t)
	k, connect := awaitSigners(t)
	working := connect()
	check(t, answerNext(working, k.chainID))
	check(t, answerNext(working, k.chainID))
	current := k.current.Load()

	newcomer := connect()
	check(t, answerNext(newcomer, k.chainID))
	go func() {
		for err := error(nil); err == nil; {
			err = answerNext(working, k.chainID)
		}
	}()
	_, err := k.SignStatement(signer.Statement{Position: signer.Position{Height: 1, Step: signer.Prevote}, Time: 1})
	check(t, err)
	k.patience.Store(int64(patience))
	if err := answerNext(newcomer, k.chainID); !errors.Is(err, io.EOF) || k.current.Load() != current {
		t.Fatalf("the newcomer is not turned away: %v", err)
	}
}

// The strangers need only the public half of the consensus key. Each names it, and then says no more.
func TestSilentStrangersAtAnOpenPortKeepNoSignerOut(t *testing.T) {
	bug := knownbug.Expect(t, "without signer.key, silent strangers at the port keep a restarted signer out")
	synctest.Test(t, func(t *testing.T) {
		const strangers = 8
		k := newKey()
		k.config.Peer = format.Address{}
		var callers sync.WaitGroup
		defer callers.Wait()
		connect := func() net.Conn {
			near, far := net.Pipe()
			callers.Go(func() {
				if l, err := k.greet(near); err == nil && k.admit(t.Context(), l) == nil {
					_ = k.serve(t.Context(), l)
				}
				near.Close()
			})
			check(t, answerNext(far, k.chainID))
			time.Sleep(time.Millisecond) // so that they look for their turn in this order
			return far
		}
		for range strangers {
			defer connect().Close()
		}
		restarted, began := connect(), time.Now()
		defer restarted.Close()
		check(t, answerNext(restarted, k.chainID)) // its first ping
		if took := time.Since(began); took > time.Minute {
			bug.Errorf("%d strangers have kept it out for %v", strangers, took.Round(time.Second))
		}
	})
}
