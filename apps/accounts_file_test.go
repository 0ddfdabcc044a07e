package apps_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
)

func TestALedgerNamesABadAccountsFileAndGoesOnOnceItIsBack(t *testing.T) {
	t.Parallel()
	accounts := []format.Address{{1}, {2}, {1}} // With a repeat, the root depends on the count.
	for name, spoil := range map[string]func(string) error{
		"missing": os.Remove,
		"damaged": func(path string) error { return os.WriteFile(path, make([]byte, 96), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := withAccountsFile(t, accounts)
			path := g.AccountsPath()
			pay := func(host *appkit.Host, rules uint64) (protocol.ExecuteResponse, error) {
				call := format.EncodeCall("transfer", accounts[1].Value(), format.Text("USD"), format.Uint(1))
				return host.Execute(t.Context(), protocol.ExecuteRequest{
					Parent: must.Get(host.Info(t.Context())).Version, Height: 1, Rules: rules, Seal: true,
					Items: []protocol.Item{{Sender: accounts[0], Single: true, Legs: []protocol.Leg{{Call: call}}}},
				})
			}
			log := must.Get(os.Create(filepath.Join(t.TempDir(), "log")))
			defer log.Close()
			options := appkit.Options{Genesis: g, Dir: t.TempDir(), Keep: 1, Logger: slog.New(slog.NewTextHandler(log, nil))}
			host := must.Get(appkit.Open(ledger.App, options))
			want := must.Get(pay(host, 2))
			must.Get(0, host.Close())
			if want.Results[0].Code != "" {
				t.Fatalf("the payment is rejected: %+v", want.Results[0])
			}

			must.Get(0, spoil(path))
			host = must.Get(appkit.Open(ledger.App, options))
			defer host.Close()
			if said := string(must.Get(os.ReadFile(log.Name()))); !strings.Contains(said, "accounts.bin") {
				t.Errorf("the log of the start does not name the file: %q", said)
			}
			must.Get(pay(host, 1))
			if got, err := pay(host, 2); err == nil && got.Root != want.Root {
				t.Error("without the file, rules 2 gave another root")
			}
			must.Get(genesis.SaveAccounts(path, accounts))
			if got, err := pay(host, 2); err != nil || got.Root != want.Root {
				t.Errorf("with the file back, the root is %v, not %v: %v", got.Root, want.Root, err)
			}
		})
	}
}

// withoutAccountsFile starts a ledger again that has lost that file.
func withoutAccountsFile(t *testing.T, g *genesis.Genesis) *appkit.Host {
	options := appkit.Options{Genesis: g, Dir: t.TempDir(), Keep: 1}
	must.Get(0, must.Get(appkit.Open(ledger.App, options)).Close())
	must.Get(0, errors.Join(os.Remove(g.AccountsPath()), os.RemoveAll(filepath.Join(options.Dir, "accounts-are-distinct"))))
	host := must.Get(appkit.Open(ledger.App, options))
	t.Cleanup(func() { must.Get(0, host.Close()) })
	return host
}

func TestANewNetworksLedgerRunsRules2WithoutItsAccountsFile(t *testing.T) {
	t.Parallel()
	g := withAccountsFile(t, []format.Address{{1}, {2}})
	g.Format = genesis.Format3
	host := withoutAccountsFile(t, g)
	if _, err := host.Execute(t.Context(), protocol.ExecuteRequest{Parent: must.Get(host.Info(t.Context())).Version, Height: 1, Rules: 2}); err != nil {
		t.Error(err)
	}
}

func TestALedgerOffersRules2OnlyOnceItHasItsAccountsFile(t *testing.T) {
	t.Parallel()
	accounts := []format.Address{{1}, {2}, {1}}
	g := withAccountsFile(t, accounts)
	host := withoutAccountsFile(t, g)
	newest := func() uint64 { return must.Get(host.Info(t.Context())).NewestRules }
	if newest() != 1 {
		t.Errorf("without the file it offers rules %d", newest())
	}
	must.Get(genesis.SaveAccounts(g.AccountsPath(), accounts))
	for newest() < 2 {
		time.Sleep(time.Millisecond)
	}
}

func withAccountsFile(t *testing.T, accounts []format.Address) *genesis.Genesis {
	path := filepath.Join(t.TempDir(), "accounts.bin")
	g := &genesis.Genesis{Applications: apps.Genesis(len(accounts)), Accounts: must.Get(genesis.SaveAccounts(path, accounts))}
	g.Accounts.File = path
	return g
}
