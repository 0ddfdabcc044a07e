// Package evm builds legs for EVM instances, which are applications that run Solidity contracts.
//
// A leg pays for its gas, and for the room that its logs take in the receipt, with the bytes of its call. So a
// call that does much work needs padding. Build legs without any, and send them with [Submit], which adds it:
//
//	receipt, err := evm.Submit(ctx, c, client.Transaction{Key: key, Legs: []format.Leg{
//		client.Leg("ledger", "withdraw", format.Text("USD"), format.Uint(100)),
//		evm.Call("bankB", desk, evm.Selector("swap(bytes32,bytes32)"), format.Text("USD"), format.Text("bankA-TD")),
//		evm.Deposit("bankA", payee, "bankA-TD", evm.All),
//	}})
//
// The package does not link go-ethereum. docs/reference/evm.md has the exact rules.
package evm

import (
	"encoding/hex"
	"fmt"
	"strings"

	"golang.org/x/crypto/sha3"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

// An Address names an account or a contract in an instance.
type Address [20]byte

// Port is the contract through which other contracts reach a bundle's purse. Every instance has it at this address.
var Port = Address{17: 'M', 18: 'B'}

// ParseAddress reads 0x and 40 hexadecimal digits. If their case is mixed, it must be that of EIP-55's checksum.
func ParseAddress(text string) (Address, error) {
	digits, prefixed := strings.CutPrefix(text, "0x")
	b, err := hex.DecodeString(digits)
	if !prefixed || err != nil || len(b) != len(Address{}) {
		return Address{}, fmt.Errorf("%.60q is no Ethereum address: write 0x and 40 hexadecimal digits", text)
	}
	if lower := strings.ToLower(digits); digits != lower && digits != strings.ToUpper(digits) {
		for i, nibble := range hex.EncodeToString(keccak([]byte(lower)))[:len(digits)] {
			if digits[i] > '9' && (digits[i] != lower[i]) != (nibble >= '8') {
				return Address{}, fmt.Errorf("the address %s fails its checksum, so it has a slip", text)
			}
		}
	}
	return Address(b), nil
}

// AddressOf returns the address by which contracts know a Megablock account. It is the same in every instance.
func AddressOf(account format.Address) Address {
	return Address(keccak([]byte("megablock account"), account[:])[12:])
}

func (a Address) String() string { return "0x" + hex.EncodeToString(a[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText is [ParseAddress].
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAddress(string(text))
	return err
}

// Value returns the address as an argument of a leg.
func (a Address) Value() format.Value { return format.Bytes(a[:]) }

// Word returns the address as a piece of calldata.
func (a Address) Word() format.Value { return format.Bytes(append(make([]byte, 12), a[:]...)) }

// Selector returns the first piece of the calldata for a function, such as "transfer(address,uint256)".
func Selector(signature string) format.Value { return format.Bytes(keccak([]byte(signature))[:4]) }

// Call returns a leg that calls a contract for the leg's account. The pieces, one after the other, are the calldata:
// bytes stand for themselves, and a number, a name or a Megablock address is one word. A revert rejects the bundle.
func Call(instance string, to Address, pieces ...format.Value) format.Leg {
	return client.Leg(instance, "call", append(format.Values{to.Value()}, pieces...)...)
}

// Create returns a leg that deploys a contract, and returns its address.
func Create(instance string, code []byte) format.Leg {
	return client.Leg(instance, "call", format.Bytes(nil), format.Bytes(code))
}

// All, as the amount of a [Deposit], is whatever the purse holds.
var All = format.Text("all")

// Deposit returns a leg that takes an asset from the purse, and gives it to an address as tokens. The amount is a [format.Uint] or [All].
func Deposit(instance string, to Address, asset string, amount format.Value) format.Leg {
	return client.Leg(instance, "deposit", to.Value(), format.Text(asset), amount)
}

// Withdraw returns a leg that puts tokens of the leg's account into the purse.
func Withdraw(instance, asset string, amount uint64) format.Leg {
	return client.Leg(instance, "withdraw", format.Text(asset), format.Uint(amount))
}

// Send returns a single that runs signed Ethereum transactions.
func Send(instance string, transactions ...[]byte) format.Leg {
	args := make(format.Values, len(transactions))
	for i, raw := range transactions {
		args[i] = format.Bytes(raw)
	}
	return client.Leg(instance, "send", args...)
}

// Runs reports whether an application of the client's network is an EVM instance, by the charters that it has verified.
func Runs(c *client.Client, application string) bool {
	g := c.GenesisOf(application)
	part, ok := g.Part(application)
	return ok && IsInstance(g.Applications[part])
}

func keccak(parts ...[]byte) []byte {
	h := sha3.NewLegacyKeccak256()
	for _, part := range parts {
		h.Write(part)
	}
	return h.Sum(nil)
}
