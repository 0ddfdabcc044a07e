package node

import (
	"os"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/scope"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

// hostOf returns a node of a network from before scopes, as far as it decides whom to serve.
func hostOf(t *testing.T) *node {
	g := &genesis.Genesis{Applications: []genesis.Application{{Name: "exchange"}, {Name: "lending"}, {Name: "bonds"}}}
	return &node{settings: &settings{home: config.Home(t.TempDir()), book: genesis.NewBook(g)}}
}

// scopeUnder returns the scope of the member bank, and whether there is such a member.
func (n *node) scopeUnder(text string) (_ *scope.Scope, served bool) {
	c, err := config.Parse([]byte(text))
	if err != nil || markMembers(n.home, c.API) != nil {
		return nil, false
	}
	n.inForce.Store(&inForce{config: c})
	member, served := terms{config: c.API, names: n.recallNames()}.audience().Members["bank"]
	return member.Scope, served
}

func readsPools(s *scope.Scope) bool {
	return s.HasRecord("exchange", &schema.Schema{Tables: schema.Entries{{Name: "pool"}}}, format.EncodeCall("pool"), nil)
}

func TestOnlyAnAuditorReadsEverything(t *testing.T) {
	for settings, everything := range map[string]bool{
		"":                          false,
		"auditor = false":           false,
		"auditor = true":            true,
		"accounts = []":             false,
		"applications = ['ledger']": false,
	} {
		if s, served := hostOf(t).scopeUnder("[api.members.bank]\n" + settings); !served || (s == nil) != everything {
			t.Errorf("with %q it is served (%v), with the scope %v", settings, served, s)
		}
	}
}

func TestAConfigurationThatIsCutShortGrantsNothing(t *testing.T) {
	whole := "[api.members.bank]\ntoken_hashes = []\napplications = ['bonds']\naccounts = []\n\n[api.shared]\nlending = ['market']\nexchange = []\n"
	for length := range len(whole) {
		n := hostOf(t)
		meant, _ := n.scopeUnder(whole)
		if s, served := n.scopeUnder(whole[:length]); served && (!meant.Covers(s) || readsPools(s)) {
			t.Errorf("the member reads more under:\n%s", whole[:length])
		}
	}
	n := hostOf(t)
	n.scopeUnder(whole)
	n.scopeUnder("[api.members.bank]")
	if warnings := strings.Join(n.scopeWarnings(), "\n"); !strings.Contains(warnings, "no longer lists exchange") {
		t.Errorf("the status says %q", warnings)
	}
	must.Do(os.WriteFile(n.home.MembersMark(), []byte(membersMark), 0o600))
	if s, _ := n.scopeUnder("[api.members.bank]"); !readsPools(s) {
		t.Error("the operator cannot go back to the defaults")
	}
}

func TestAMisspeltApplicationLeavesNoTableShared(t *testing.T) {
	for name, known := range map[string]bool{"Exchange": false, "exchnage": false, "dex": false, "bonds": true, "oracle": true} {
		n := hostOf(t)
		s, _ := n.scopeUnder("[api.members.bank]\n[api.shared]\n" + name + " = []")
		if named := strings.Contains(strings.Join(n.scopeWarnings(), ""), name); readsPools(s) != known || named == known {
			t.Errorf("beside a list for %s, the member reads pools (%v), and the status names it (%v)", name, readsPools(s), named)
		}
	}
}
