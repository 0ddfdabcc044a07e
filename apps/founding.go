package apps

import (
	"encoding/json"
	"errors"

	"tidewater.example/megablock/apps/exchange"
	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/apps/internal/till"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/apps/lending"
	"tidewater.example/megablock/genesis"
)

// Funding is what a funded account starts with of each asset, in millionths.
const Funding = asset.Funding

// Found returns the twelve's sections of a genesis whose only money is the assets' opening balances.
// Tills, pools and markets start empty. A leg may draw a tip of up to maxTip from a till that
// somebody has filled. The genesis must list one account, which is the operator.
func Found(assets []ledger.Asset, maxTip uint64) ([]genesis.Application, error) {
	if len(assets) == 0 {
		return nil, errors.New("the ledger needs an asset")
	}
	var issues []string
	for _, a := range assets {
		if _, err := a.Supply(); err != nil {
			return nil, err
		}
		issues = append(issues, a.Name)
	}
	var sections []genesis.Application
	for _, name := range Names() {
		var err error
		section := newSection(name)
		switch {
		case name == ledger.App.Name:
			section.Issues = issues
			section.Config, err = json.Marshal(ledger.Config{Assets: assets})
		case name != exchange.App.Name && name != lending.App.Name:
			section.Config, err = json.Marshal(till.Config{MaxTip: &maxTip})
		}
		if err != nil {
			return nil, err
		}
		sections = append(sections, section)
	}
	return sections, nil
}
