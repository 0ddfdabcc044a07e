package node

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/node/config"
)

// HandOver takes one step of a hand-over in the home of a stopped validator, and keeps the node from starting meanwhile.
func HandOver(ctx context.Context, home config.Home, step func(engine.Site) error) error {
	s, err := loadSettings(home)
	if err := s.mayBeValidator(err); err != nil {
		return err
	}
	unlock, err := s.lock(ctx)
	if err != nil {
		return err
	}
	site := engine.Site{FS: vfs.Default, Dir: s.data.Engine(), SignerDir: s.signerDir, Memo: engine.MemoFor(s.signerDir), Genesis: s.genesisHash, NodeKey: s.nodeKey}
	return errors.Join(step(site), unlock())
}
