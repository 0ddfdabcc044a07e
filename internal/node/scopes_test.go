package node

import (
	"testing"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

func TestWhoReadsEverything(t *testing.T) {
	for settings, want := range map[string]struct{ onOld, onNew bool }{
		"":                          {true, false},
		"auditor = true":            {true, true},
		"accounts = []":             {false, false},
		"applications = ['ledger']": {false, false},
	} {
		c := must.Get(config.Parse([]byte("[api.members.bank]\n" + settings)))
		for isOld, everything := range map[bool]bool{true: want.onOld, false: want.onNew} {
			if got := (terms{config: c.API, predatesScopes: isOld}).audience().Members["bank"].Scope == nil; got != everything {
				t.Errorf("with %q, on a genesis from before scopes (%v): reads everything is %v", settings, isOld, got)
			}
		}
	}
}
