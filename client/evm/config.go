package evm

import (
	"encoding/json"
	"errors"
	"fmt"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/usertext"
)

// Program is what an instance's config calls its program. A node starts megablock-evm for that.
const Program = "evm"

// A Config is an instance's config in the genesis, or in the motion that installs it.
type Config struct {
	Program string `json:"program"`
	// Admin may let the instance's tokens travel to other applications.
	Admin Address `json:"admin"`
	// ChainID must differ from that of every other chain on which the same keys are used. The default does.
	ChainID uint64 `json:"chain_id,omitempty"`
	// Coin names another application's asset that backs the native coin.
	Coin string `json:"coin,omitempty"`
	// Balances, in whole coins, are native money that nothing backs, for tests.
	Balances map[Address]uint64 `json:"balances,omitempty"`
}

// maxChainID is the highest that MetaMask takes.
const maxChainID = 4_503_599_627_370_476

// IsInstance reports whether an application's config says that it is an EVM instance.
func IsInstance(app genesis.Application) bool {
	var config struct{ Program string }
	return json.Unmarshal(app.Config, &config) == nil && config.Program == Program
}

// ParseConfig reads and checks an instance's config.
func ParseConfig(app genesis.Application) (c Config, err error) {
	switch {
	case !IsInstance(app):
		return c, errors.New(`it needs "program": "evm"`)
	case app.SinglesOnly:
		return c, errors.New("an instance takes part in bundles, so it cannot be singles_only")
	}
	switch err := usertext.DecodeJSON(app.Config, &c); {
	case err != nil:
		return c, err
	case c.Admin == Address{}:
		return c, errors.New("it needs an admin, which is an Ethereum address")
	case c.ChainID > maxChainID:
		return c, fmt.Errorf("chain_id is at most %d", maxChainID)
	case c.Coin != "" && (!format.ValidName(c.Coin) || format.IssuerOf(c.Coin) == app.Name):
		return c, errors.New("coin must name an asset of another application")
	case c.Coin != "" && len(c.Balances) > 0:
		return c, errors.New("balances would be coins that nothing backs, so they do not go with coin")
	}
	return c, nil
}
