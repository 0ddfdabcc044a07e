package format

import (
	"fmt"
	"strings"

	"github.com/btcsuite/btcd/btcutil/bech32"
)

// addressPrefix is the human-readable part of an address in bech32m. No hexadecimal text begins with it.
const addressPrefix = "mb"

// Checksummed returns the address in bech32m (BIP 350), in which a typing error is noticed.
// [Address.UnmarshalText] reads it.
func (a Address) Checksummed() string {
	groups, _ := bech32.ConvertBits(a[:], 8, 5, true) // These two fail only on other sizes of group.
	text, _ := bech32.EncodeM(addressPrefix, groups)
	return text
}

func (a *Address) read(text string) error {
	if !strings.HasPrefix(strings.ToLower(text), addressPrefix+"1") {
		return unhex(a[:], []byte(text))
	}
	_, decoded, err := bech32.DecodeToBase256(text)
	if err != nil || len(decoded) != len(a) || !strings.EqualFold(Address(decoded).Checksummed(), text) {
		return fmt.Errorf("%w: the address fails its checksum, so it is mistyped or cut short", ErrMalformed)
	}
	*a = Address(decoded)
	return nil
}
