package rig

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/privval"

	"tidewater.example/megablock/internal/consensus/certificate/comet"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet/stocksigner"
)

// startSigner gives the consensus key to a remote signer, if the workload has those. No fault strikes it.
func (k *Keeper) startSigner(c *config.Config) error {
	if k.plan.Workload.Signer == 0 || k.follows() {
		return nil
	}
	dir, err := os.MkdirTemp("", "signer") // short enough for a socket
	if err != nil {
		return err
	}
	socket := filepath.Join(dir, "socket")
	c.Signer.Listen = "unix://" + socket
	signer := stocksigner.New(comet.ChainID(k.plan.Network.Genesis), k.plan.Network.Nodes[k.index].ConsensusKey, dir)
	signer.Takes = k.plan.Workload.Signer.Duration()
	stop, err := signer.Serve(privval.DialUnixFn(socket))
	k.stopSigner = func() error { return errors.Join(stop(), os.RemoveAll(dir)) }
	return err
}
