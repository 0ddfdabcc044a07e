package config

import (
	"crypto/ed25519"

	"tidewater.example/megablock/format"
)

// AddressOf returns the public half of a key.
func AddressOf(key ed25519.PrivateKey) format.Address {
	return format.Address(key.Public().(ed25519.PublicKey))
}
