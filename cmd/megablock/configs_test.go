package main

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/genesis"
)

func risksOfInstalling(section genesis.Application) string {
	next := &genesis.Charter{Applications: []genesis.Tenant{genesis.NewTenant(section)}}
	next.Applications[0].Config = section.Config
	return strings.Join(risks(new(genesis.Charter), next, nil, nil), "; ")
}

func TestASlipInAConfigIsRefusedWhereItIsGiven(t *testing.T) {
	section := func(config string) map[string]string {
		return map[string]string{"kv.json": `{"name": "kv", "singles_only": true, "config": ` + config + `}`}
	}
	flags := []string{"--fund", treasurer.Checksummed(), "--application", "kv.json"}
	for config, want := range map[string]string{
		`{"commited_reads": true}`:                "commited_reads",
		`{"snapshots": "yes"}`:                    "snapshots",
		`{"max_block_bytes": 4}`:                  "at least",
		`{"snapshots": true, "Snapshots": false}`: "both",
		`{"snapshots": true, "snapshots": false}`: "duplicate",
		`[]`: "array",
	} {
		wantError(t, found(t, section(config), flags...), want)
		if got := risksOfInstalling(genesis.Application{Name: "kv", SinglesOnly: true, Config: json.RawMessage(config)}); !strings.Contains(got, want) {
			t.Errorf("amend says %q of %s", got, config)
		}
		succeed(t, os.WriteFile("config.json", []byte(config), 0o600))
		_, _, err := devApplications(devFlags{abci: []string{"kv=sh"}, configs: []string{"kv=config.json"}})
		wantError(t, err, want)
	}
	succeed(t, found(t, section(`{"committed_reads": true}`), flags...))
	succeed(t, found(t, section(`{"its_own": 1}`), append(flags, "--not-abci", "kv")...))
}

func TestAmendChecksTheConfigOfABuiltInApplication(t *testing.T) {
	for _, name := range apps.Names() {
		if got := risksOfInstalling(genesis.Application{Name: name}); got != "" {
			t.Errorf("without a config: %s", got)
		}
	}
	if got := risksOfInstalling(genesis.Application{Name: "ledger", Config: json.RawMessage(`{"isuers": {}}`)}); !strings.Contains(got, "isuers") {
		t.Errorf("amend says %q", got)
	}
}

func TestTheKeysOfAnotherProgramsConfigMayDifferOnlyInCase(t *testing.T) {
	files := map[string]string{"units.json": `{"name": "units", "config": {"m": 1, "M": 2}}`}
	succeed(t, found(t, files, "--fund", treasurer.Checksummed(), "--application", "units.json"))
}

func TestAmendTakesTheRightConfigOfALedgerWithAssets(t *testing.T) {
	ledger := genesis.Application{Name: "ledger", Issues: []string{"USD"}, Config: json.RawMessage(`{"assets": [{"name": "USD", "issuer": "` + treasurer.String() + `"}]}`)}
	if got := risksOfInstalling(ledger); got != "" {
		t.Errorf("amend says %q", got)
	}
}
