// Package keyfile keeps a private key in a file, in the same form for nodes,
// accounts and applications.
package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/usertext"
	"tidewater.example/megablock/internal/base/wholefile"
)

// Load reads a private key: its 32-byte seed, in hexadecimal. It refuses a
// file that other users can read.
func Load(path string) (ed25519.PrivateKey, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Mode().Perm()&0o077 != 0 {
		return nil, fmt.Errorf("other users can read or change a private key: run chmod 600 %s", path)
	}
	text, err := usertext.ReadFile(path)
	if err != nil {
		return nil, err
	}
	seed, err := hex.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("%s is not a key of 64 hexadecimal digits: restore it from a backup", path)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// Save writes a private key durably. It never replaces a file, and after a failure leaves none.
func Save(path string, key ed25519.PrivateKey) error {
	if err := durable.MakeDir(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	return wholefile.Create(path, fmt.Appendf(nil, "%x\n", key.Seed()), 0o600)
}
