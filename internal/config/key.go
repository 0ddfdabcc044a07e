package config

import (
	"crypto/ed25519"
	"errors"
	"os"

	"tidewater.example/megablock/format"
)

// SyncDir makes a directory's entries durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// AddressOf returns the public half of a key.
func AddressOf(key ed25519.PrivateKey) format.Address {
	return format.Address(key.Public().(ed25519.PublicKey))
}
