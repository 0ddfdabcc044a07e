package main

import (
	"strings"
	"testing"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

func TestAPreparedTransactionShowsItsAmountsWithTheirDecimals(t *testing.T) {
	g := &genesis.Genesis{Applications: append(apps.Genesis(1), genesis.Application{Name: "bonds"})}
	s := &session{home: config.Home(t.TempDir()), genesis: g, accounts: accounts{{Name: "bob", Address: format.Address{1}}}}
	for line, want := range map[string]string{
		"ledger transfer @bob EUR 92000000":                          "to @bob, amount 92.00 EUR",
		"ledger transfer @bob bonds-XS2 500":                         "amount 500 units of bonds-XS2",
		"ledger withdraw USD 5000000, ledger transfer @bob EUR %0.0": "to @bob, amount %0.0 EUR",
		"bonds transfer 500":                                         "Run 'megablock schema bonds' once",
		"ledger transfer 500":                                        "the application's schema has no such call",
	} {
		tx := client.Transaction{Sections: format.Sections{Reference: 1, NotAfter: 1}}
		legs, feeds, err := s.accounts.readFedLegs(words([]string{line}))
		succeed(t, err)
		tx.Act(format.Party{Account: format.Address{2}, Policy: s.accounts.policy(format.Address{2})}, legs...)
		tx.Feeds = feeds
		var shown strings.Builder
		s.viewProposal(must.Get(client.Propose(format.Hash{}, tx))).writeText(&shown)
		if !strings.Contains(shown.String(), want) {
			t.Errorf("%s is shown without %q:\n%s", line, want, &shown)
		}
	}
}

func TestAPreparerKeepsTheSchemasThatItsHomeSignsBy(t *testing.T) {
	d, file := newestDesk(t), t.TempDir()+"/deal.json"
	d.want(0, "", pay+"--reference 1 --prepare "+file+" notes write a b")
	d.want(0, "by the schema that this home has last fetched", "sign "+file)
}
