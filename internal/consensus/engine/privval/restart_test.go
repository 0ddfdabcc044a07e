package privval

import (
	"context"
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

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/signer"
)

// awaitSigners runs a key, and returns a function that dials it once, as a signer that never dials again.
func awaitSigners(t *testing.T) (*Key, func() net.Conn) {
	k := newKey()
	k.config.Peers = nil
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

// inPipes returns a key without pins, and a function that connects a caller who has named the consensus key.
func inPipes(t *testing.T) (*Key, func() net.Conn) {
	k := newKey()
	k.config.Peers = nil
	var callers sync.WaitGroup
	t.Cleanup(callers.Wait)
	return k, func() net.Conn {
		near, far := net.Pipe()
		t.Cleanup(func() { far.Close() })
		callers.Go(func() {
			if l, err := k.greet(near); err == nil {
				k.join(l)
			}
		})
		check(t, answerNext(far, k.chainID))
		synctest.Wait()
		return far
	}
}

func answerAll(conn net.Conn, chainID string) {
	for err := error(nil); err == nil; {
		err = answerNext(conn, chainID)
	}
}

func prevote(round int) signer.Statement {
	return signer.Statement{Position: signer.Position{Height: 1, Round: round, Step: signer.Prevote}, Time: 1}
}

func TestANewcomerNeitherDisplacesNorHoldsUpASignerThatWorks(t *testing.T) {
	slowtest.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		k, connect := inPipes(t)
		go answerAll(connect(), k.chainID)
		must.Get(k.SignStatement(prevote(0)))
		newcomer, began := connect(), time.Now()
		go func() {
			if answerNext(newcomer, k.chainID) == nil {
				t.Error("the newcomer is asked to sign")
			}
		}()
		must.Get(k.SignStatement(prevote(1)))
		if synctest.Wait(); time.Since(began) > 0 {
			t.Errorf("the signature took %v", time.Since(began))
		}
	})
}

// The strangers need only the public half of the consensus key. Each names it, and then says no more.
func TestSilentStrangersAtAnOpenPortKeepNoSignerOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, connect := inPipes(t)
		k.patience.Store(int64(time.Hour)) // as they can make it
		for range 8 {
			connect()
		}
		signed := make(chan error)
		go func() {
			_, err := k.SignStatement(prevote(0))
			signed <- err
		}()
		time.Sleep(time.Minute)
		go answerAll(connect(), k.chainID)
		began := time.Now()
		if err := <-signed; err != nil || time.Since(began) > 0 {
			t.Errorf("%v after the signer's return: %v", time.Since(began), err)
		}
	})
}
