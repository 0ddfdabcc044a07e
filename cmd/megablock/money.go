package main

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/usertext"
	"tidewater.example/megablock/internal/node/testnet"
)

// maxOpeningBalances keeps the genesis, which every client reads, within about 30 MB.
const maxOpeningBalances = 100_000

// moneyFlags say what money a new network starts with.
type moneyFlags struct {
	operator, balances string
	assets, fund       []string
	maxTip             uint64
	demo               bool
}

func (f *moneyFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.operator, "operator", "", "the `address` that operates the twelve applications (default the first of --fund)")
	flags.StringSliceVar(&f.assets, "asset", nil, "an asset of the ledger, as `NAME=ISSUER`, or just NAME if the operator issues it (default USD,EUR,GBP,CHF)")
	flags.StringVar(&f.balances, "balances", "", "a CSV `file` of opening balances, with the columns account,asset,millionths")
	flags.StringSliceVar(&f.fund, "fund", nil, "the `addresses` that start with 100,000 of each asset")
	// Both are off by default, since each gives money to any key that asks: out of the fees in a till, or out
	// of nothing. Set them for a promotion or a demonstration. See journal/decisions/safe-defaults.md.
	flags.Uint64Var(&f.maxTip, "max-tip", 0, "the `millionths` of USD that any leg may draw from an application's till")
	flags.BoolVar(&f.demo, "demo", false, "fill tills, pools and markets with demonstration money, on which anyone can draw")
	cmd.MarkFlagsOneRequired("operator", "fund")
	for _, other := range []string{"operator", "asset", "balances", "max-tip"} {
		cmd.MarkFlagsMutuallyExclusive("demo", other)
	}
}

// found gives a spec the twelve's sections of the genesis, its accounts and its founders.
func (f moneyFlags) found(spec *testnet.Spec, known accounts) error {
	var funded []format.Address
	for _, text := range f.fund {
		address, err := readPayee(text)
		if err != nil {
			return fmt.Errorf("--fund: %w", err)
		}
		if slices.Contains(funded, address) {
			return fmt.Errorf("--fund lists %s twice", text)
		}
		funded = append(funded, address)
	}
	if f.operator == "" && len(funded) > 0 {
		f.operator = f.fund[0]
	}
	operator, err := readPayee(f.operator)
	if err == nil && !f.demo {
		err = known.checkChecksummed(f.operator)
	}
	if err != nil {
		return fmt.Errorf("--operator: %w", err)
	}
	if f.demo {
		spec.Applications, spec.Accounts, spec.Founders = apps.Genesis(len(funded)), funded, funded
		return nil
	}
	assets, err := f.readAssets(known, operator, funded)
	if err != nil {
		return err
	}
	spec.Accounts, spec.Founders = []format.Address{operator}, founders(operator, assets)
	spec.Applications, err = apps.Found(assets, f.maxTip)
	return err
}

// founders lists the operator, the issuers and then the holders, each once. The first are surest of a row.
func founders(operator format.Address, assets []ledger.Asset) []format.Address {
	all := []format.Address{operator}
	for _, a := range assets {
		all = append(all, a.Issuer)
	}
	for _, a := range assets {
		for _, b := range a.Balances {
			all = append(all, b.Account)
		}
	}
	listed := map[format.Address]bool{}
	return slices.DeleteFunc(all, func(account format.Address) bool {
		again := listed[account]
		listed[account] = true
		return again
	})
}

func (f moneyFlags) readAssets(known accounts, operator format.Address, funded []format.Address) (assets []ledger.Asset, err error) {
	if len(f.assets) == 0 {
		f.assets = apps.Assets()
	}
	for _, text := range f.assets {
		name, issuer, named := strings.Cut(text, "=")
		a := ledger.Asset{Name: strings.TrimSpace(name), Issuer: operator}
		if upper := strings.ToUpper(a.Name); upper != a.Name && slices.Contains(apps.Assets(), upper) {
			return nil, fmt.Errorf("--asset %s would be another asset than %s, which the exchange and lending take: write it in capitals", a.Name, upper)
		}
		if named {
			a.Issuer, err = readPayee(issuer)
			if err = cmp.Or(err, known.checkChecksummed(issuer)); err != nil {
				return nil, fmt.Errorf("--asset %s: %w", name, err)
			}
		}
		for _, account := range funded {
			a.Balances = append(a.Balances, ledger.Balance{Account: account, Amount: apps.Funding})
		}
		assets = append(assets, a)
	}
	if f.balances == "" {
		return assets, nil
	}
	text, err := usertext.ReadFile(f.balances)
	if err != nil {
		return nil, err
	}
	if err := readBalances(text, assets); err != nil {
		return nil, fmt.Errorf("%s: %w", f.balances, err)
	}
	return assets, nil
}

var balanceColumns = []string{"account", "asset", "millionths"}

// readBalances adds the rows of a CSV file to the assets' balances.
func readBalances(text []byte, assets []ledger.Asset) error {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.FieldsPerRecord = -1
	if i := bytes.IndexAny(text, ",;\t"); i >= 0 { // the one after the first column's name
		reader.Comma = rune(text[i])
	}
	var header []string
	for rows := 0; ; {
		row, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF) && rows == 0:
			return errors.New("it lists no balance")
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case strings.TrimSpace(strings.Join(row, "")) == "":
		case header == nil:
			header, err = readHeader(row)
		case rows == maxOpeningBalances:
			err = fmt.Errorf("a genesis has at most %d balances: issue the others once the network runs", maxOpeningBalances)
		default:
			rows, err = rows+1, addBalance(assets, header, row)
		}
		if err != nil {
			line, _ := reader.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func readHeader(row []string) (header []string, err error) {
	for _, name := range row {
		header = append(header, strings.ToLower(strings.TrimSpace(name)))
	}
	for _, name := range balanceColumns {
		if i := slices.Index(header, name); i < 0 || slices.Contains(header[i+1:], name) {
			return nil, fmt.Errorf("the first row must name each of the columns %s once, and is %.80q",
				strings.Join(balanceColumns, ","), strings.Join(row, ","))
		}
	}
	return header, nil
}

func addBalance(assets []ledger.Asset, header, row []string) error {
	if len(row) != len(header) {
		return fmt.Errorf("it has %d fields, and the header has %d", len(row), len(header))
	}
	field := func(name string) string { return strings.TrimSpace(row[slices.Index(header, name)]) }
	account, err := readPayee(field("account"))
	if err != nil {
		return err
	}
	i := slices.IndexFunc(assets, func(a ledger.Asset) bool { return a.Name == field("asset") })
	if i < 0 {
		return fmt.Errorf("there is no asset %q: list it with --asset", field("asset"))
	}
	amount, err := strconv.ParseUint(field("millionths"), 10, 64)
	if err != nil {
		return fmt.Errorf("%q is not a whole number of millionths below 2^64: write digits alone, as in 12500000 for 12.50", field("millionths"))
	}
	assets[i].Balances = append(assets[i].Balances, ledger.Balance{Account: account, Amount: amount})
	return nil
}

// readPayee reads an address that is to own something.
func readPayee(text string) (address format.Address, err error) {
	if err := address.UnmarshalText([]byte(strings.TrimPrefix(strings.TrimSpace(text), "@"))); err != nil {
		return address, fmt.Errorf("%.80q is not an address: %w", text, err)
	}
	if address == (format.Address{}) {
		return address, errZeroAddress
	}
	return address, nil
}
