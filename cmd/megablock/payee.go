package main

import (
	"errors"
	"fmt"
	"strings"

	"tidewater.example/megablock/format"
)

var errZeroAddress = errors.New("the zero address is nobody's, so what it gets is lost")

// maxSlips is in how many bytes a mistyped address may differ from the one that was meant.
// No two real addresses are that close.
const maxSlips = 8

// checkPayees refuses an address among a transaction's words that cannot be what was meant.
// Hexadecimal has no checksum, so only the home's own keys can show a slip in it.
func (as accounts) checkPayees(words []string) error {
	for _, word := range words {
		var typed format.Address
		if text, ok := strings.CutPrefix(word, "@"); !ok || typed.UnmarshalText([]byte(text)) != nil {
			continue
		}
		if typed == (format.Address{}) {
			return errZeroAddress
		}
		for _, a := range as {
			if slips := differences(typed, a.Address); slips > 0 && slips <= maxSlips {
				return fmt.Errorf("%s is nearly the address of @%s, so it is mistyped", word, a.Name)
			}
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
