package main

import (
	"strings"
	"testing"
)

func TestTheCommandEncodesASolidityFunction(t *testing.T) {
	address, zeros := strings.Repeat("ab", 20), strings.Repeat("0", 24)
	const right, wrong = "0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266", "0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92267"
	for line, want := range map[string]string{
		"ledger withdraw USD 1, bank deposit " + wrong + " USD all":          "fails its checksum",
		"bank call " + wrong + ", bank tick":                                 "fails its checksum",
		"bank eth_signed 0x00 " + right + " 0 0 0 " + wrong:                  "fails its checksum",
		"bank deposit " + right + " USD 1, notary stamp " + wrong:            "bank deposit " + right + " USD 1, notary stamp " + wrong,
		"bank call 0x01 transfer(address,uint256) 0x" + address + " 5":       "bank call 0x01 0xa9059cbb 0x" + zeros + address + " 5",
		"bank call 0x01 transfer(address,uint256) @bob %0.0, bank tick":      "bank call 0x01 0xa9059cbb @bob %0.0, bank tick",
		"bank call 0x01 transfer(address,uint256) @bob 18446744073709551616": "bank call 0x01 0xa9059cbb @bob 0x" + strings.Repeat("0", 47) + "1" + strings.Repeat("0", 16),
		"bank call 0x01 totalSupply(), bank call 0x01 totalSupply()":         "bank call 0x01 0x18160ddd, bank call 0x01 0x18160ddd",
		"notary call 0x01 totalSupply()":                                     "notary call 0x01 totalSupply()",
		"bank call 0x01 transfer(address,uint256) @bob":                      "takes 2 arguments",
		"bank call 0x01 transfer(address,uint256) @bob, bank tick":           "takes 2 arguments",
		"bank call 0x01 transfer(address,uint256) @bob 5 6":                  "takes 2 arguments",
		"bank call 0x01 transfer(address,uint256) bob 5":                     `"bob" is no address`,
		"bank call 0x01 transfer(address,uint256) @bob 1.5":                  `"1.5" is no uint256`,
		"bank call 0x01 transfer(address,uint256) @bob -1":                   `"-1" is no uint256`,
		"bank call 0x01 greet(string) hello":                                 "give the whole calldata",
		"bank call 0x01 burn(uint) 1":                                        "give the whole calldata",
	} {
		args, err := encodeFunctions(strings.Fields(line), func(name string) bool { return name == "bank" })
		if got := strings.Join(args, " "); err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s\nbecomes %s (%v)\nwant %s", line, got, err, want)
		}
	}
}
