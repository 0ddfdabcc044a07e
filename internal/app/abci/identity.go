package abci

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/durable"
)

// chainPrefix and a hash name an empty file, which needs no room and cannot be torn.
const chainPrefix = "chain-"

// claimDir ties the directory to the genesis. With another chain's data the adapter would report a
// height, and a node that has none yet would take that for a sign that its own history is lost, and not vote.
func (a *Adapter) claimDir() error {
	g := a.config.Genesis // An added application's has another hash than the network's, and a correction changes that.
	want := chainPrefix + (&genesis.Genesis{Network: g.Network, Time: g.Time, Validators: g.Validators}).Hash().String()
	if exists(filepath.Join(a.config.Dir, want)) {
		return nil
	}
	if err := durable.MakeDir(vfs.Default, a.config.Dir); err != nil {
		return err
	}
	entries, err := os.ReadDir(a.config.Dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), chainPrefix) && len(entry.Name()) == len(want) {
			return fmt.Errorf("%s belongs to another genesis: give the adapter the right one, or move that directory away. If the data is of this chain after all, remove %s",
				a.config.Dir, entry.Name())
		}
	}
	return durable.ReplaceFile(vfs.Default, filepath.Join(a.config.Dir, want), nil)
}
