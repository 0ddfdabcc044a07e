package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

var errZeroAddress = errors.New("the zero address is nobody's, so what it gets is lost")

// maxSlips is in how many bytes a mistyped address may differ from the one that was meant.
// No two real addresses are that close.
const maxSlips = 8

// checkPayees refuses an address among a transaction's words that cannot be what was meant.
func (as accounts) checkPayees(words []string) error {
	for _, word := range words {
		if value, err := as.readValue(word); err == nil && value.Kind == format.KindAddress && value.Address() == (format.Address{}) {
			return errZeroAddress
		}
	}
	return as.checkSlips(words)
}

// checkSlips is [accounts.checkPayees] where the zero address has a meaning.
// Hexadecimal has no checksum, so only the home's own keys can show a slip in it.
func (as accounts) checkSlips(words []string) error {
	for _, word := range words {
		value, err := as.readValue(word)
		if err != nil || value.Kind != format.KindAddress {
			continue
		}
		for _, a := range as {
			if slips := differences(value.Address(), a.Address); slips > 0 && slips <= maxSlips {
				return fmt.Errorf("%s is nearly the address of @%s, so it is mistyped", word, a.Name)
			}
		}
		if err := as.checkSpendable(value.Address()); err != nil {
			return err
		}
	}
	return nil
}

func differences(a, b format.Address) (n int) {
	for i := range a {
		if a[i] != b[i] {
			n++
		}
	}
	return n
}

// checkSpendable refuses an account of this home for which too few keys can sign. Earlier releases made such policies.
// One of one only names an address, whose keys may be elsewhere.
func (as accounts) checkSpendable(address format.Address) error {
	for _, a := range as {
		if a.Address == address && a.Policy != nil && len(a.Policy.Keys) > 1 && !a.Policy.CanSign() {
			return fmt.Errorf("nobody can sign for @%s, since some of its members are no keys, so what it gets is lost", a.Name)
		}
	}
	return nil
}

func (as accounts) has(address format.Address) bool {
	return slices.ContainsFunc(as, func(a account) bool { return a.Address == address })
}

// foreignHex returns the address that a word writes in hexadecimal, unless the home knows that.
func (as accounts) foreignHex(word string) (address format.Address, ok bool) {
	text := strings.TrimPrefix(strings.TrimSpace(word), "@")
	ok = address.UnmarshalText([]byte(text)) == nil && strings.EqualFold(text, address.String()) && !as.has(address)
	return address, ok
}

// checkChecksummed refuses a word in which no slip would show.
func (as accounts) checkChecksummed(word string) error {
	if _, ok := as.foreignHex(word); ok {
		return fmt.Errorf("%s has no checksum, and a slip here cannot be undone: write the address as 'megablock keys' shows it to its owner", word)
	}
	return nil
}

// checkOffices refuses hexadecimal that is no key, among words that give an address power. Fifteen slips in
// sixteen make that of a key. An account of several keys needs its checksum, or its policy in the home.
func (as accounts) checkOffices(words ...string) error {
	for _, word := range words {
		if address, ok := as.foreignHex(word); ok && address != (format.Address{}) && !address.IsKey() {
			return fmt.Errorf("%s is no key, so it is mistyped or stands for several: write the address as 'megablock keys' shows it to its owner", word)
		}
	}
	return nil
}

// checkBeneficiaries demands a checksum of each address that a motion gives an office or a grant, unless the account has a row, as no slip has.
func (s *session) checkBeneficiaries(ctx context.Context, words []string, motion []format.Leg) error {
	var named []format.Address
	for _, leg := range motion {
		call, _ := format.ParseCall(leg.Call) // The review refuses what is none.
		for i, arg := range call.Args {
			ofNode := call.Method == "rotate" || call.Method == "add" && i <= 2
			if arg.Kind == format.KindAddress && !ofNode && arg.Address() != (format.Address{}) {
				named = append(named, arg.Address())
			}
		}
	}
	for _, word := range words {
		address, ok := s.accounts.foreignHex(word)
		if !ok || !slices.Contains(named, address) {
			continue
		}
		if row, _, err := s.Row(ctx, address, client.ReadOptions{}); row == nil || err != nil {
			return cmp.Or(err, s.accounts.checkChecksummed(word))
		}
	}
	return nil
}
