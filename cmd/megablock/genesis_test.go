package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

var treasurer, bank = format.AddressOf(testnet.Key("test", "treasurer")), format.AddressOf(testnet.Key("test", "bank"))

// found runs the genesis command in a new directory that has a validator's home and the files.
func found(t *testing.T, files map[string]string, args ...string) error {
	t.Chdir(t.TempDir())
	succeed(t, quietly(t, ".", "init"))
	for name, text := range files {
		succeed(t, os.WriteFile(name, []byte(text), 0o600))
	}
	return quietly(t, ".", append([]string{"genesis", entryFile, "--network", "n"}, args...)...)
}

func TestNoApplicationStartsWithMoneyUnlessItIsADemonstration(t *testing.T) {
	succeed(t, found(t, nil, "--fund", treasurer.Checksummed()))
	for _, file := range []string{"genesis.json", "genesis/genesis.json"} {
		for _, app := range must.Get(genesis.Load(file)).Applications {
			if len(app.Holdings) > 0 {
				t.Errorf("in %s, %s holds %v", file, app.Name, app.Holdings)
			}
		}
	}
	succeed(t, found(t, nil, "--fund", treasurer.Checksummed(), "--demo"))
	if len(must.Get(genesis.Load("genesis/genesis.json")).Applications[3].Holdings) == 0 {
		t.Error("a demonstration has an empty till")
	}
}

func TestTheMostOpeningBalancesFitInACharter(t *testing.T) {
	sheet := []byte("account,asset,millionths\n")
	for i := range maxOpeningBalances {
		sheet = fmt.Appendf(sheet, "%s,USD,100000000000000\n", format.Sum(fmt.Append(nil, i)))
	}
	succeed(t, found(t, map[string]string{"b.csv": string(sheet)}, "--operator", treasurer.Checksummed(), "--balances", "b.csv"))
	charter := must.Get(genesis.Load("genesis/genesis.json")).Charter()
	charter.Format = genesis.Format
	must.Get(genesis.ParseCharter(charter.Encode()))
}

func TestAGenesisTakesAssetsIssuersAndBalances(t *testing.T) {
	sheet := "\ufeffName,Asset,Account,Millionths\r\n\"Bank, North\",JPY," + bank.Checksummed() + ", 9007199254740993\r\n,,,\r\n"
	succeed(t, found(t, map[string]string{"b.csv": sheet},
		"--operator", treasurer.Checksummed(), "--asset", "USD,JPY="+bank.Checksummed(), "--balances", "b.csv"))
	if got := must.Get(genesis.Load("genesis/genesis.json")).Founders; !cmp.Equal(got, []format.Address{treasurer, bank}) {
		t.Errorf("the founders are %v", got)
	}
	var got ledger.Config
	succeed(t, json.Unmarshal(must.Get(genesis.Load("genesis/genesis.json")).Applications[0].Config, &got))
	want := []ledger.Asset{{Name: "USD", Issuer: treasurer}, {Name: "JPY", Issuer: bank, Balances: []ledger.Balance{{Account: bank, Amount: 9007199254740993}}}}
	if diff := cmp.Diff(want, got.Assets); diff != "" {
		t.Error(diff)
	}
}

func TestADoubtfulBalanceIsRefusedWithItsLine(t *testing.T) {
	const header = "account,asset,millionths\n"
	row := bank.String() + ",USD,"
	for sheet, want := range map[string]string{
		"":                                      "it lists no balance",
		"account;asset;amount\n":                "line 1: the first row must name",
		header + row + "12.50":                  `line 2: "12.50" is not a whole number`,
		header + row + "12,50":                  "line 2: it has 4 fields",
		header + row + "1E+15":                  "line 2",
		header + "\n" + bank.String() + ",X,1":  `line 3: there is no asset "X"`,
		header + bank.Checksummed() + "q,USD,1": "checksum",
		header + row + "1\n" + row + "2":        "twice",
		header + row + "18446744073709551615\n" + treasurer.String() + ",USD,1": "add up to over",
	} {
		wantError(t, found(t, map[string]string{"b.csv": sheet}, "--operator", treasurer.Checksummed(), "--balances", "b.csv"), want)
	}
}

func TestAnEntryThatNobodyCouldUseIsRefusedByItsFile(t *testing.T) {
	for text, want := range map[string]string{
		`{"mesh": "tcp://a:1"}`:          "e.json: mesh must be HOST:PORT",
		`{"mesh": "a:1", "api": "a:2"}`:  "e.json: api must be a URL",
		`{"mseh": "a:1"}`:                `e.json: line 1: unknown field "mseh"`,
		`{"mesh": "a:1", "Mesh": "b:1"}`: "duplicate",
	} {
		wantError(t, found(t, map[string]string{"e.json": text}, "e.json", "--fund", treasurer.Checksummed()), want)
	}
}

func TestAValidatorDeletesHistoryOnlyIfItsOperatorSaysSo(t *testing.T) {
	for args, awaits := range map[string]bool{"init": true, "init --retention 72h": false, "init --archive": false} {
		home := config.Home(t.TempDir())
		succeed(t, quietly(t, home, strings.Fields(args)...))
		if history := must.Get(config.Load(home.ConfigFile())).History; history.AwaitArchive != awaits {
			t.Errorf("%s gives %+v", args, history)
		}
	}
}

func TestInitSetsUpTLSForAnHTTPSAddress(t *testing.T) {
	home := config.Home(t.TempDir())
	succeed(t, quietly(t, home, "init", "--api", "https://north.example:8443/"))
	api, entry := must.Get(config.Load(home.ConfigFile())).API, must.Get(genesis.Load(home.GenesisFile())).Validators[0]
	if entry.API != "https://north.example:8443" || api.Listen != ":8443" || api.TLSKey == "" {
		t.Errorf("got %s, and %+v", entry.API, api)
	}
}

func TestAFlagThatCouldMeanTwoThingsIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	for args, want := range map[string]string{
		"tx --from a --from b ledger burn USD 1": "--from: it is given twice",
		"query --height 1 --height 2 ledger x":   "--height: it is given twice",
		"query --height 010 ledger x":            "octal",
		"testnet --powers 1,010":                 "octal",
		"testnet --out=~/net":                    "--out: ~ is not expanded",
		"status --tokens=$HOME/tokens":           "--tokens: $HOME is not expanded",
	} {
		wantError(t, quietly(t, ".", strings.Fields(args)...), want)
	}
	wantError(t, quietly(t, "~/n1", "init"), "--home: ~ is not expanded")
	if left := filesIn(t, "."); len(left) > 0 {
		t.Errorf("%d files were written", len(left))
	}
}

func TestAMistypedPayeeIsRefused(t *testing.T) {
	home := config.Home(t.TempDir())
	succeed(t, quietly(t, home, "testnet", "--validators", "1", "--out", string(home)))
	bob := must.Get(loadAccounts(home))[1].Address
	slip := bob
	slip[9]++
	for payee, want := range map[string]string{
		slip.String(): "nearly the address of @bob", format.Address{}.String(): "zero address", bob.Checksummed()[:60]: "checksum",
	} {
		wantError(t, quietly(t, home, "tx", "--from", "alice", "ledger transfer @"+payee+" USD 1"), want)
	}
}

func TestAGenesisHasQuarantineOnlyOnRequest(t *testing.T) {
	for _, want := range []bool{false, true} {
		succeed(t, found(t, nil, "--fund", treasurer.Checksummed(), fmt.Sprint("--quarantine=", want)))
		if got := must.Get(genesis.Load("genesis/genesis.json")).Quarantine; got != want {
			t.Errorf("with --quarantine=%t the genesis has %t", want, got)
		}
	}
}
