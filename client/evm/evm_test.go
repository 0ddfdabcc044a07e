package evm

import (
	"bytes"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

func TestPaddingReachesItsSizeAndComesOffAgain(t *testing.T) {
	bare := Call("bank", Port, format.Text("..x"), format.Uint(5)).Call
	for _, size := range []int{0, len(bare), len(bare) + 1, len(bare) + 129, len(bare) + 130, 16_500, 100_000} {
		padded := Padded(Padded(bare, size/2), size)
		if _, err := format.ParseCall(padded); err != nil || len(padded) < size || len(padded) > max(size+2, len(bare)) || !bytes.Equal(format.Unpadded(padded), bare) {
			t.Errorf("for %d bytes it has %d (%v)", size, len(padded), err)
		}
	}
	// These dots lie inside a value.
	if call := Call("bank", Port, format.Bytes(format.Text("...").Append(nil))).Call; !bytes.Equal(format.Unpadded(call), call) {
		t.Error("calldata is taken for padding")
	}
	for _, gas := range []uint64{0, BaseGas + 1, MaxBundleGas, MaxGas} {
		if size := BytesFor(gas); Allowance(size) < gas || size > 0 && Allowance(size-1) >= gas {
			t.Errorf("%d gas take %d bytes", gas, size)
		}
	}
}

func TestAConfigWithASlipNamesIt(t *testing.T) {
	const admin = `"admin":"0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266"`
	for fields, want := range map[string]string{
		admin:                                  "",
		strings.ToLower(admin):                 "",
		`"chain_id":1`:                         "it needs an admin",
		`"admin":"0xf39f"`:                     "is no Ethereum address",
		strings.Replace(admin, "66", "67", 1):  "fails its checksum",
		admin + `,"chain":1`:                   "chain",
		admin + `,"chain_id":9007199254740992`: "chain_id is at most",
		admin + `,"coin":"bank-X"`:             "another application",
		admin + `,"coin":"USD","balances":{` + admin[8:] + `:1}`: "nothing backs",
	} {
		_, err := ParseConfig(genesis.Application{Name: "bank", Config: []byte(`{"program":"evm",` + fields + `}`)})
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", fields, err, want)
		}
	}
}
