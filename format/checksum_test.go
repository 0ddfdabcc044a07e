package format_test

import (
	"strings"
	"testing"

	"tidewater.example/megablock/format"
)

func TestAChecksummedAddressShowsEveryTypingError(t *testing.T) {
	address := format.Address(format.Sum([]byte("payee")))
	text := address.Checksummed()
	var read format.Address
	for _, sound := range []string{text, strings.ToUpper(text), address.String()} {
		if err := read.UnmarshalText([]byte(sound)); err != nil || read != address {
			t.Errorf("%s reads as %s, %v", sound, read, err)
		}
	}
	for i := range text {
		for _, typed := range append(strings.Split("abcdefghijklmnopqrstuvwxyz0123456789", ""), "", "qq") {
			if wrong := text[:i] + typed + text[i+1:]; wrong != text && read.UnmarshalText([]byte(wrong)) == nil {
				t.Errorf("%s is accepted", wrong)
			}
		}
	}
}
