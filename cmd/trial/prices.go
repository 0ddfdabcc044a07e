package main

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"os/exec"
	"path/filepath"

	"tidewater.example/megablock/genesis"
)

// price gives a genesis the prices of a test network, and rows to as many accounts as fit. They are drawn
// without regard to their streams, and the rest pay from the public quotas.
func (p *part) price(g *genesis.Genesis) {
	w, accounts := p.workload, p.accounts.Addresses
	room := int(g.MaxRows())
	if w.HasBanks() { // Theirs are opened later, which the public may do only in the first half of the table.
		room /= 4
	}
	wanted, lots := room-len(g.Validators)-1, rand.New(rand.NewChaCha8(w.Derive("rows")))
	for i, account := range accounts {
		if lots.IntN(len(accounts)-i) < wanted-len(g.Founders) {
			g.Founders = append(g.Founders, account)
		}
	}
	g.Prices = g.TestPrices()
	g.Prices.FounderRows = uint64(len(g.Founders))
	g.Prices.FounderRate = 1 // A quota that refilled at once would hide a wrong charge from the audit.
	g.Prices.PublicRate = cmp.Or(p.overrides.PublicRate, g.Prices.PublicRate)
}

// predatesPrices reports whether a megablock program is of a release that would refuse a genesis with prices.
func predatesPrices(ctx context.Context, program string) bool {
	path, err := filepath.Abs(program)
	if err != nil || program == "" {
		return false
	}
	help, err := exec.CommandContext(ctx, path, "genesis", "--help").Output()
	return err == nil && !bytes.Contains(help, []byte("--public-rate"))
}
