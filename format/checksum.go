package format

import (
	"fmt"
	"strings"

	"github.com/btcsuite/btcd/btcutil/bech32"
)

// The human-readable parts of an address in bech32m. No hexadecimal text begins with them.
const (
	addressPrefix = "mb"
	policyPrefix  = "mbp" // of an address that is known to stand for several keys
	memberPrefix  = "mbk" // of an address that is known to be one key
)

// Checksummed returns the address in bech32m (BIP 350), in which a typing error is noticed.
// [Address.UnmarshalText] reads it.
func (a Address) Checksummed() string { return a.bech32m(addressPrefix) }

// Checksummed is [Address.Checksummed] for the policy's lock, in a form that nobody can take for a key unless it is one.
func (p Policy) Checksummed() string {
	if len(p.Keys) == 1 {
		return p.Lock().Checksummed()
	}
	return p.Lock().bech32m(policyPrefix)
}

// NamesSeveralKeys reports whether an address is written as [Policy.Checksummed] writes that of several keys.
func NamesSeveralKeys(text string) bool {
	return strings.HasPrefix(strings.ToLower(text), policyPrefix+"1")
}

// Member is [Address.Checksummed] for whoever holds the address's private key, in a form that says so. The bytes
// alone cannot tell a key from the lock of a policy, and only a key can be a member of another policy.
func (a Address) Member() string { return a.bech32m(memberPrefix) }

// NamesOneKey reports whether an address is written as by [Address.Member].
func NamesOneKey(text string) bool {
	return strings.HasPrefix(strings.ToLower(text), memberPrefix+"1")
}

func (a Address) bech32m(prefix string) string {
	groups, _ := bech32.ConvertBits(a[:], 8, 5, true) // These two fail only on other sizes of group.
	text, _ := bech32.EncodeM(prefix, groups)
	return text
}

func (a *Address) read(text string) error {
	prefix, _, _ := strings.Cut(strings.ToLower(text), "1")
	if prefix != addressPrefix && prefix != policyPrefix && prefix != memberPrefix {
		return unhex(a[:], []byte(text))
	}
	_, decoded, err := bech32.DecodeToBase256(text)
	if err != nil || len(decoded) != len(a) || !strings.EqualFold(Address(decoded).bech32m(prefix), text) {
		return fmt.Errorf("%w: the address fails its checksum, so it is mistyped or cut short", ErrMalformed)
	}
	*a = Address(decoded)
	return nil
}
