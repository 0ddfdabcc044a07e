package node

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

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

func TestASlipResemblesAnApplicationsName(t *testing.T) {
	for name, want := range map[string]bool{"Ledger": true, "legder": true, "leger": true, "ledgers": true, "elder": false, "bonds": false, "ledger-eur": false, "": false} {
		if got := resembles(name, "ledger"); got != want {
			t.Errorf("%q: got %v", name, got)
		}
	}
}
