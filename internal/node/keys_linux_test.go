package node

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
)

func TestKeysAreReplacedOnAnotherFileSystem(t *testing.T) {
	for name, inForce := range map[string]ed25519.PrivateKey{"in one go": firstKey, "after a crash": secondKey} {
		s := homeWithKeys(t, map[string]ed25519.PrivateKey{"next/keys/node.key": secondKey, "next/keys/consensus.key": secondKey})
		volume, err := os.MkdirTemp("/dev/shm", "keys") //nolint:usetesting // It must be another file system.
		if err != nil {
			t.Skip(err)
		}
		t.Cleanup(func() { must.Do(os.RemoveAll(volume)) })
		must.Do(os.Symlink(volume, filepath.Dir(s.home.NodeKeyFile())))
		must.Do(keyfile.Save(s.home.NodeKeyFile(), inForce))
		must.Do(keyfile.Save(s.home.ConsensusKeyFile(), firstKey))
		if inForce.Equal(firstKey) {
			err = s.promoteKeys(s.book.Coming()[0])
		} else if err = s.loadKeys(); err == nil {
			err = s.finishPromotion()
		}
		left := must.Get(os.ReadDir(filepath.Dir(s.home.Successor().NodeKeyFile())))
		if err != nil || len(left) > 0 && inForce.Equal(firstKey) || s.loadKeys() != nil || !s.consensusKey.Equal(secondKey) {
			t.Errorf("%s: %v, and %v still wait", name, err, left)
		}
	}
}
