// Package stocksigner runs CometBFT's own remote signer behind tmkms's stricter guard, for tests and trials.
package stocksigner

import (
	"crypto/ed25519"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	pb "github.com/cometbft/cometbft/proto/tendermint/privval"
	"github.com/cometbft/cometbft/types"
)

// A Signer is a key and the record of its last signature, which outlast its servers.
type Signer struct {
	chainID string
	vault   *oneBlock
	// Lenient leaves out all but CometBFT's own guard, as the nodes of 4d36357a need.
	Lenient atomic.Bool
	// Takes is the least time that a request takes, including the signer's own sync.
	Takes time.Duration
}

// New returns a signer that keeps its record in a directory.
func New(chainID string, key ed25519.PrivateKey, dir string) *Signer {
	vault := privval.NewFilePV(cmted25519.PrivKey(key), filepath.Join(dir, "key"), filepath.Join(dir, "state"))
	return &Signer{chainID: chainID, vault: &oneBlock{PrivValidator: vault}}
}

// Serve dials a node, again and again, until it is stopped.
func (s *Signer) Serve(dial privval.SocketDialer) (stop func() error, err error) {
	redial := func() (net.Conn, error) {
		conn, err := dial()
		return Impatient{conn}, err
	}
	endpoint := privval.NewSignerDialerEndpoint(log.NewNopLogger(), redial, privval.SignerDialerEndpointConnRetries(math.MaxInt))
	server := privval.NewSignerServer(endpoint, s.chainID, s.vault)
	server.SetRequestHandler(func(key types.PrivValidator, request pb.Message, chainID string) (pb.Message, error) {
		due := time.Now().Add(s.Takes)
		defer func() { time.Sleep(time.Until(due)) }()
		if s.Lenient.Load() {
			key = s.vault.PrivValidator
		}
		return privval.DefaultValidationRequestHandler(key, request, chainID)
	})
	return server.Stop, server.Start()
}

// Impatient makes CometBFT's signer dial again when the node hangs up. By itself
// it does so only after a timeout, and reads a closed connection for ever.
type Impatient struct{ net.Conn }

func (c Impatient) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if err != nil {
		err = os.ErrDeadlineExceeded
	}
	return n, err
}
