package node

import (
	"context"
	"crypto"
	"fmt"
	"net"
	"path/filepath"
	"strings"

	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/consensus/engine/privval"
)

// openKey returns a validator's consensus key: the one in its home, or the one
// that its remote signer will bring.
func (n *node) openKey() (crypto.Signer, error) {
	c := n.config.Signer
	if c.Listen == "" {
		return n.consensusKey, nil
	}
	n.keyIsPinned.Store(true)
	hosts, err := c.Networks()
	if err != nil {
		return nil, err
	}
	var port net.Listener
	if address, ok := strings.CutPrefix(c.Listen, "tcp://"); ok {
		if port, err = n.listen("signer.listen", address); err != nil {
			return nil, err
		}
	} else {
		socket, err := protocol.Listen(context.Background(), protocol.Endpoint{Address: "unix:" + n.home.Path(strings.TrimPrefix(c.Listen, "unix://"))})
		if err != nil {
			return nil, fmt.Errorf("%w: check signer.listen in config.toml", err)
		}
		port = socket
		n.onClose(func() error { socket.Close(); return nil })
	}
	key := privval.New(privval.Config{
		Genesis: n.genesis, ConsensusKey: n.validator.ConsensusKey, Identity: n.nodeKey, Peers: c.Identities(), Hosts: hosts,
		MaxGuests: descriptors(signerShare), HostsFile: filepath.Join(n.signerDir, "hosts"), Logger: n.log,
	})
	n.add("remote signer", func(ctx context.Context) error { return key.Run(ctx, port) })
	return key, nil
}
