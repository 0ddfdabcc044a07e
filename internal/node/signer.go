package node

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/consensus/engine/privval"
)

// A remoteKey is served at its port until it is stopped. It outlives a reopening that keeps the node's keys, since
// that comes on all nodes at once, and CometBFT's own signer does not dial again.
type remoteKey struct {
	*privval.Key
	keys [2]format.Address // the consensus key and the node key
	stop func()
}

// stopSigner closes the remote signer's port, if it is open.
func (cs *children) stopSigner() {
	if cs.signer != nil {
		cs.signer.stop()
		cs.signer = nil
	}
}

// openKey returns a validator's consensus key: the one in its home, or the one
// that its remote signer will bring.
func (n *node) openKey() (_ crypto.Signer, err error) {
	if n.config.Signer.Listen == "" {
		return n.consensusKey, nil
	}
	n.keyIsPinned.Store(true)
	keys := [2]format.Address{n.validator.ConsensusKey, format.AddressOf(n.nodeKey)}
	if n.children.signer == nil || n.children.signer.keys != keys {
		n.children.stopSigner()
		if n.children.signer, err = n.serveSigner(keys); err != nil {
			return nil, err
		}
	}
	key := n.children.signer
	n.add("remote signer", func(ctx context.Context) error {
		if <-ctx.Done(); !reopens(context.Cause(ctx)) {
			key.stop() // The engine may be waiting for it.
		}
		return nil
	})
	return key.Key, nil
}

// Until its handshake ends a signer looks like any stranger, so only its address can keep a flood from taking its place.
var errSignerHosts = errors.New("signer.listen can be reached from other machines, and a flood there could keep the signer out: " +
	`list the addresses that it dials from in config.toml, as in signer.hosts = ["10.0.0.6"]`)

func (n *node) serveSigner(keys [2]format.Address) (*remoteKey, error) {
	c := n.config.Signer
	hosts, err := c.Networks()
	if err != nil {
		return nil, err
	}
	var port net.Listener
	if address, ok := strings.CutPrefix(c.Listen, "tcp://"); ok {
		port, err = listenAt("signer.listen", address)
	} else if port, err = protocol.Listen(context.Background(), protocol.Endpoint{Address: "unix:" + n.home.Path(strings.TrimPrefix(c.Listen, "unix://"))}); err != nil {
		err = fmt.Errorf("%w: check signer.listen in config.toml", err)
	}
	if err != nil {
		return nil, err
	}
	if tcp, ok := port.Addr().(*net.TCPAddr); ok && !tcp.IP.IsLoopback() && len(hosts) == 0 {
		return nil, errors.Join(errSignerHosts, port.Close())
	}
	key := privval.New(privval.Config{
		Genesis: n.genesis, ConsensusKey: n.validator.ConsensusKey, Identity: n.nodeKey, Peers: c.Identities(), Hosts: hosts,
		MaxGuests: descriptors(signerShare), HostsFile: filepath.Join(n.signerDir, "hosts"), Logger: n.log,
	})
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { _ = key.Run(ctx, port) }) // It ends only with ctx.
	return &remoteKey{key, keys, func() {
		cancel()
		serving.Wait()
		port.Close()
	}}, nil
}
