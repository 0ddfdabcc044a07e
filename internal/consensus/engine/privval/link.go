package privval

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	p2p "github.com/cometbft/cometbft/p2p/conn"
	pb "github.com/cometbft/cometbft/proto/tendermint/privval"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/signer"
)

// firstWord is how long a caller on a Unix socket has to begin a handshake. Horcrux makes one
// there, at once, and dials again if it was too slow. Other signers wait to be asked.
const firstWord = 250 * time.Millisecond

// A link is a caller that has named the consensus key. It carries one request at a time.
type link struct {
	trust func()      // ends its time as a guest, who may have to make room for others
	asked atomic.Bool // it owes the answer to a request for a signature
	// used is the last opening whose round it has said to have used, or nil.
	used atomic.Pointer[signer.Position]

	mu   sync.Mutex
	conn net.Conn
}

func (k *Key) greet(conn net.Conn) (_ *link, err error) {
	shakes := conn.LocalAddr().Network() == "tcp"
	if !shakes {
		conn, shakes = speaksFirst(conn)
	}
	if shakes {
		if conn, err = k.shakeHands(conn); err != nil {
			return nil, fmt.Errorf("handshake: %w", err)
		}
	}
	l := &link{conn: conn, trust: func() {}}
	reply, err := l.call(&pb.Message{Sum: &pb.Message_PubKeyRequest{PubKeyRequest: &pb.PubKeyRequest{ChainId: k.chainID}}}, greetTimeout)
	if err != nil {
		return nil, err
	}
	offer := reply.GetPubKeyResponse()
	if key := offer.GetPubKey(); !ed25519.PublicKey(key.GetEd25519()).Equal(k.Public()) {
		return nil, errors.Join(fmt.Errorf("it does not hold the key %s for the chain ID %s", k.config.ConsensusKey, k.chainID), refusal(offer.GetError()))
	}
	return l, nil
}

func (k *Key) shakeHands(conn net.Conn) (net.Conn, error) {
	if err := conn.SetDeadline(time.Now().Add(greetTimeout)); err != nil {
		return nil, err
	}
	secret, err := p2p.MakeSecretConnection(conn, cmted25519.PrivKey(k.config.Identity))
	if err != nil {
		return nil, err
	}
	peer := secret.RemotePubKey()
	pinned := func(key format.Address) bool { return peer.Equals(cmted25519.PubKey(key[:])) }
	if len(k.config.Peers) > 0 && !slices.ContainsFunc(k.config.Peers, pinned) {
		return nil, fmt.Errorf("the caller's key is %x, not one of %v (Horcrux has a new one at each start: pin it by signer.hosts)", peer.Bytes(), k.config.Peers)
	}
	return secret, nil
}

// speaksFirst reports whether a caller sends something unasked, and returns a connection that still yields it.
func speaksFirst(conn net.Conn) (net.Conn, bool) {
	var first [1]byte
	_ = conn.SetReadDeadline(time.Now().Add(firstWord)) // a broken connection fails its next use too
	n, _ := conn.Read(first[:])
	return peeked{conn, io.MultiReader(bytes.NewReader(first[:n]), conn)}, n > 0
}

type peeked struct {
	net.Conn
	all io.Reader
}

func (p peeked) Read(b []byte) (int, error) { return p.all.Read(b) }

// call closes the connection if it fails, since a late reply would be taken for the next.
func (l *link) call(request *pb.Message, within time.Duration) (reply *pb.Message, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err = l.conn.SetDeadline(time.Now().Add(within)); err == nil {
		_, err = protoio.NewDelimitedWriter(l.conn).WriteMsg(request)
	}
	if reply = new(pb.Message); err == nil {
		_, err = protoio.NewDelimitedReader(l.conn, maxReplyBytes).ReadMsg(reply)
	}
	if err != nil {
		l.conn.Close()
	}
	return reply, err
}
