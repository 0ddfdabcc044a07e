package protocol

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"tidewater.example/megablock/format"
)

// An Endpoint is one side's description of the link between a node and an application.
type Endpoint struct {
	// Address is where the application listens: unix:PATH, or tls:HOST:PORT.
	Address string
	// Key is this side's own, and Peer the only one that it accepts from the
	// other. A tls: address needs both. A socket is guarded by its permissions.
	Key  ed25519.PrivateKey
	Peer format.Address
	// Succession has the steps from this side's earlier keys to Key, oldest first: see [NameSuccessor].
	// It is then accepted by a peer that still pins one of those.
	Succession [][]byte
}

// parse returns the endpoint in the terms of packages net and grpc.
func (e Endpoint) parse() (network, address string, creds credentials.TransportCredentials, err error) {
	switch scheme, rest, _ := strings.Cut(e.Address, ":"); {
	case scheme == "unix" && rest != "":
		return "unix", rest, insecure.NewCredentials(), nil
	case scheme == "tls" && rest != "":
		creds, err := e.pinnedTLS()
		return "tcp", rest, creds, err
	}
	return "", "", nil, fmt.Errorf("address %q is neither unix:PATH nor tls:HOST:PORT", e.Address)
}

// pinnedTLS suits either side. The certificate only carries the key: the
// handshake proves that the peer holds it.
func (e Endpoint) pinnedTLS() (credentials.TransportCredentials, error) {
	if len(e.Key) != ed25519.PrivateKeySize || e.Peer == (format.Address{}) {
		return nil, fmt.Errorf("%s needs a private key, and the other side's public key", e.Address)
	}
	certificate, err := certify(e.Key, e.Key.Public().(ed25519.PublicKey), "")
	if err != nil {
		return nil, fmt.Errorf("make a certificate: %w", err)
	}
	return credentials.NewTLS(&tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: append([][]byte{certificate}, e.Succession...), PrivateKey: e.Key}},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // There is no authority to ask; VerifyConnection pins the key.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !succeeds(e.Peer[:], state.PeerCertificates) {
				return fmt.Errorf("the other side does not have the key %s", e.Peer)
			}
			return nil
		},
	}), nil
}

// A Listener is where an application awaits its node.
type Listener struct {
	net.Listener
	creds credentials.TransportCredentials
}

// Listen binds an endpoint's address. It replaces a socket that a dead process
// has left behind.
func Listen(ctx context.Context, e Endpoint) (*Listener, error) {
	network, address, creds, err := e.parse()
	if err != nil {
		return nil, err
	}
	if network == "unix" && isAbandoned(ctx, address) {
		if err := os.Remove(address); err != nil {
			return nil, err
		}
	}
	listener, err := new(net.ListenConfig).Listen(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if network == "unix" {
		// Whoever can connect can rewrite the state.
		if err := os.Chmod(address, 0o600); err != nil {
			return nil, errors.Join(err, listener.Close())
		}
	}
	return &Listener{listener, creds}, nil
}

func isAbandoned(ctx context.Context, socket string) bool {
	if info, err := os.Lstat(socket); err != nil || info.Mode().Type() != os.ModeSocket {
		return false
	}
	conn, err := new(net.Dialer).DialContext(context.WithoutCancel(ctx), "unix", socket) // It never waits, and a stop must not make the socket seem in use.
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
