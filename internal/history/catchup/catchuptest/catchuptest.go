// Package catchuptest has what the tests of catching up put around a node.
package catchuptest

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/lane/batchlog"
)

// OpenInMemory returns an empty history and its log, which end with the test.
func OpenInMemory(t *testing.T, g *genesis.Genesis) (*history.Store, *batchlog.Log) {
	disk := vfs.NewMem()
	log := must.Get(batchlog.Open("batches", batchlog.Options{FS: disk}))
	store := must.Get(history.Open(history.Config{Genesis: g, Dir: "history", FS: disk, Log: log}))
	t.Cleanup(func() { _ = errors.Join(store.Close(), log.Close()) })
	return store, log
}
