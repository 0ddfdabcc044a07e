package mesh

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"sync/atomic"
)

var (
	errOtherNetwork = errors.New("the peer has another genesis or protocol version")
	errUnknownKey   = errors.New("the peer's key is not the expected one")
)

// An identity authenticates connections. Certificates are mere envelopes for
// node keys: TLS proves possession of the key, and the key alone is checked.
// The negotiated protocol name binds a connection to one network, one class and one [Version].
type identity struct {
	certificate atomic.Pointer[tls.Certificate]
	door        Door // or nil
	protocols   protocols
	port        string // of this validator's address: see [Mesh.Callers]
	directory   atomic.Pointer[directory]
}

func newIdentity(key ed25519.PrivateKey, genesis [32]byte, port string) (*identity, error) {
	id := &identity{port: port, protocols: protocolsOf(genesis, OldestVersion, NewestVersion)}
	id.directory.Store(new(directory))
	return id, id.certify(key, nil)
}

func (id *identity) certify(key ed25519.PrivateKey, credential []byte) error {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), SubjectKeyId: credential, Subject: pkix.Name{CommonName: id.port}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return fmt.Errorf("certify the node key: %w", err)
	}
	id.certificate.Store(&tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key})
	return nil
}

// identify returns the link to which a connection belongs.
func (id *identity) identify(state tls.ConnectionState) (*link, error) {
	agreed, known := id.protocols.find(state.NegotiatedProtocol)
	if !known {
		return nil, errOtherNetwork
	}
	if len(state.PeerCertificates) == 0 {
		return nil, errUnknownKey
	}
	p := id.directory.Load().admitted[keyOf(state)].peer
	if p == nil {
		return nil, errUnknownKey
	}
	return p.links[agreed.class], nil
}

// establish notes what a finished handshake has proven and agreed.
func (id *identity) establish(c *conn, state tls.ConnectionState) {
	agreed, _ := id.protocols.find(state.NegotiatedProtocol)
	c.key = keyOf(state)
	c.link.peer.version.Store(uint32(agreed.version))
}

// keyOf returns the node key that a connection has proven.
func keyOf(state tls.ConnectionState) string {
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return string(key)
}

func (id *identity) baseConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{*id.certificate.Load()},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true, // small records would each cost a system call
	}
}

func (id *identity) dialConfig(l *link) *tls.Config {
	config := id.baseConfig()
	config.NextProtos = id.protocols.names(l.class)
	config.InsecureSkipVerify = true //nolint:gosec // There is no authority to ask; VerifyConnection pins the key.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		found, err := id.identify(state)
		if m := l.peer.mesh; l.peer.id == anybody {
			if id.directory.Load().names(m.self, keyOf(state)) {
				return errOwnAddress
			}
			if listed := !m.isValidator(m.self) && id.door == nil; listed && err == nil && found.peer.connected.Load() {
				return errConnected // before this node has shown its key
			}
			return nil
		}
		if err == nil && (found.class != l.class || !id.directory.Load().names(l.peer.id, keyOf(state))) {
			return errUnknownKey
		}
		return err
	}
	return config
}

// acceptConfig calls awaitTurn before it spends any cryptography on a dialler, and
// spends none on one that cannot even name the network. It calls refused with the port that an unknown key names.
func (id *identity) acceptConfig(awaitTurn func() error, refused func(port string)) *tls.Config {
	config := id.baseConfig()
	config.NextProtos = id.protocols.names()
	config.ClientAuth = tls.RequireAnyClientCert
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := id.protocols.check(hello.SupportedProtos); err != nil {
			return nil, err
		}
		return nil, awaitTurn()
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := id.identify(state)
		if errors.Is(err, errUnknownKey) && id.credentialOf(state) != nil {
			return nil
		}
		if errors.Is(err, errUnknownKey) && len(state.PeerCertificates) > 0 {
			refused(state.PeerCertificates[0].Subject.CommonName)
		}
		return err
	}
	return config
}
