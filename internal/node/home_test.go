package node

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/node/config"
)

// An earlier build refuses a directory with the mark of any other genesis, before it opens a store.
// Further on it would fail to read the history, and advise emptying the directory.
func TestTheDataStopsAnEarlierBuildAndNotThisOne(t *testing.T) {
	home := config.Home(t.TempDir())
	s := &settings{home: home, data: home.Data(config.Default()), genesis: historytest.Genesis(1, 1, 10)}
	for range 2 {
		if err := os.MkdirAll(string(s.data), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := s.claimData(); err != nil {
			t.Fatal(err)
		}
	}
	foreign := func(mark string) bool { return filepath.Base(mark) != "genesis-"+s.genesis.Hash().String() }
	if marks := must.Get(filepath.Glob(filepath.Join(string(s.data), "genesis-*"))); !slices.ContainsFunc(marks, foreign) {
		t.Errorf("an earlier build would accept the marks %q", marks)
	}
	s.genesis = historytest.Genesis(2, 1, 10)
	if err := s.claimData(); err == nil || strings.Contains(err.Error(), "newer-format") {
		t.Errorf("under another genesis: %v", err)
	}
}

// The inventory lists each file that has been made durable.
func TestAStartSyncsEachSecretOfARestoredBackup(t *testing.T) {
	t.Parallel()
	home := config.Home(t.TempDir())
	s := &settings{home: home, config: config.Default(), data: home.Data(config.Default()), genesis: historytest.Genesis(1, 1, 10)}
	s.config.API.TLSCertificate, s.config.API.TLSKey = "api.pem", "api.key"
	must.Do(os.MkdirAll(string(s.data), 0o700))
	listed := func() int64 {
		must.Do(s.syncHome())
		return must.Get(os.Stat(filepath.Join(string(s.data), durable.InventoryName))).Size()
	}
	for _, name := range []string{"keys/node.key", "next/keys/node.key", "succession.pem", "pass", "pass.json", "api.pem", "api.key"} {
		must.Do(os.MkdirAll(filepath.Dir(home.Path(name)), 0o700))
		before := listed()
		if must.Do(os.WriteFile(home.Path(name), []byte(name), 0o600)); listed() <= before {
			t.Errorf("%s has not been synced", name)
		}
	}
}

func TestASlipResemblesAnApplicationsName(t *testing.T) {
	for name, want := range map[string]bool{"Ledger": true, "legder": true, "leger": true, "ledgers": true, "elder": false, "bonds": false, "ledger-eur": false, "": false} {
		if got := resembles(name, "ledger"); got != want {
			t.Errorf("%q: got %v", name, got)
		}
	}
}
