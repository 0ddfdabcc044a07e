package ledger

import (
	"fmt"
	"math/bits"
	"slices"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/apps/internal/rule"
	network "tidewater.example/megablock/genesis"
)

// A Config is the ledger's config in a genesis. Without any assets, the ledger starts with demonstration money.
type Config struct {
	Assets []Asset `json:"assets"`
}

// An Asset is something that the ledger issues.
type Asset struct {
	Name     string         `json:"name"`
	Issuer   appkit.Address `json:"issuer"`
	Balances []Balance      `json:"balances,omitempty"`
}

// A Balance is what an account opens with.
type Balance struct {
	Account appkit.Address `json:"account"`
	// Amount is in millionths. It is a JSON string, since many tools round large numbers.
	Amount uint64 `json:"amount,string"`
}

// Supply returns the sum of the opening balances, or what is wrong with the asset.
func (a Asset) Supply() (total uint64, err error) {
	if a.Issuer == (appkit.Address{}) {
		return 0, fmt.Errorf("%s has no issuer", a.Name)
	}
	listed := map[appkit.Address]bool{}
	for _, b := range a.Balances {
		var carry uint64
		switch total, carry = bits.Add64(total, b.Amount, 0); {
		case carry > 0:
			return 0, fmt.Errorf("the balances of %s add up to over 2^64-1 millionths", a.Name)
		case listed[b.Account]:
			return 0, fmt.Errorf("%s is given a balance of %s twice", b.Account.Checksummed(), a.Name)
		}
		listed[b.Account] = true
	}
	return total, nil
}

func genesis(g *appkit.Genesis) error {
	var config Config
	if err := g.Config(&config); err != nil {
		return err
	}
	if len(config.Assets) == 0 {
		if err := demonstrate(g); err != nil {
			return err
		}
	} else if g.Network.Format >= network.Format4 && len(g.Accounts) > 0 {
		registrar.Set(g, g.Accounts[0])
	}
	for _, a := range config.Assets {
		if err := open(g, a); err != nil {
			return fmt.Errorf("config: %w", err)
		}
	}
	for _, name := range g.Section.Issues {
		u, err := find(g, name)
		if err != nil {
			continue // It has no books here.
		}
		for _, section := range g.Network.Applications {
			u.setSupply(g, appkit.Add(u.supply(g), section.Holdings[name]))
		}
	}
	return nil
}

func open(g *appkit.Genesis, a Asset) error {
	total, err := a.Supply()
	if err != nil {
		return err
	}
	if _, taken := issuers.Lookup(g, asset.Name(a.Name)); taken || !slices.Contains(g.Section.Issues, a.Name) {
		return fmt.Errorf("%s is listed twice, or is not among the ledger's issues", a.Name)
	}
	issuers.Set(g, asset.Name(a.Name), a.Issuer)
	u := unitOf(a.Name)
	for _, b := range a.Balances {
		u.open(g, b)
	}
	u.setSupply(g, total)
	return nil
}

// demonstrate funds every account of the genesis, and lets the first issue the four currencies.
func demonstrate(g *appkit.Genesis) error {
	operator, err := rule.Operator(g)
	if err != nil {
		return err
	}
	funding := asset.FundingAmong(len(g.Accounts))
	for _, address := range g.Accounts {
		accounts.Set(g, address, account{balances: asset.Each(funding)})
	}
	issuer.Set(g, operator)
	supply.Set(g, asset.Each(appkit.Mul(uint64(len(g.Accounts)), funding)))
	return nil
}

// recounted is how many repeats of an account have been taken out of the supply.
var recounted = appkit.NewCell[uint64]("recounted")

// recount takes out of the supply what [demonstrate] has counted for accounts that are listed again, which nobody holds.
func recount(w appkit.Writer, listed, repeats uint64) {
	if recounted.Get(w) != 0 || issuer.Get(w) == (appkit.Address{}) {
		return
	}
	all := supply.Get(w)
	for id := range all {
		all[id] -= repeats * asset.FundingAmong(int(listed))
	}
	supply.Set(w, all)
	recounted.Set(w, repeats)
}
