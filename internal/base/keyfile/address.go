package keyfile

import (
	"bytes"
	"errors"
	"fmt"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/usertext"
	"tidewater.example/megablock/internal/base/wholefile"
)

// LoadAddress reads the address of a key that may be elsewhere.
func LoadAddress(path string) (address format.Address, _ error) {
	text, err := usertext.ReadFile(path)
	if err != nil {
		return address, err
	}
	text = bytes.TrimPrefix(bytes.TrimSpace(text), []byte("@"))
	switch err = address.UnmarshalText(text); {
	case err != nil:
	case address == format.Address{}:
		err = errors.New("nobody has the key of the zero address")
	case bytes.EqualFold(text, []byte(address.String())):
		err = errors.New("hexadecimal has no checksum, and only the council could undo a slip: write it as 'megablock keys' shows it")
	}
	if err != nil {
		return address, fmt.Errorf("%s must hold one address: %w", path, err)
	}
	return address, nil
}

// SaveAddress is [Save] for an address.
func SaveAddress(path string, address format.Address) error {
	return wholefile.Create(path, []byte(address.Checksummed()+"\n"), 0o644)
}
