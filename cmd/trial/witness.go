package main

import (
	"time"

	"tidewater.example/megablock/cmd/trial/internal/check"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/rig"
	"tidewater.example/megablock/genesis"
)

// leanRate is where one stream from a far validator could no longer bring each transaction twice.
const leanRate = 50_000

func (p *part) newWitness(g *genesis.Genesis) (record.Witness, error) {
	config := check.Config{
		Genesis: g, Accounts: p.accounts.Addresses, Share: p.share, Shares: p.shares, Honest: rig.Honest(p.workload),
		Now:  func() time.Duration { return p.timeline.Now() }, // there is no timeline yet
		Lean: p.workload.Rate > leanRate || p.lean,
		Log:  p.log, Cuts: p.workload.HasBanks() || p.workload.HasPayments(), Watched: p.workload.Watched(p.accounts.Addresses),
	}
	for index, node := range p.plan.Network.Nodes[:p.workload.Nodes()] {
		if regions := p.workload.Network.Regions; p.overrides.RealDelay && index%regions == p.share%regions {
			config.Near = append(config.Near, index)
		}
		if index >= p.workload.Validators {
			config.Successors = append(config.Successors, genesis.Validator{Name: node.Name, API: "http://" + p.plan.Sites[index].API})
		}
	}
	config.Last = p.workload.Holders(nil, len(p.workload.Phases))
	checker, err := check.New(config)
	if err == nil && p.tamper != nil {
		return p.tamper(checker, config), nil
	}
	return checker, err
}
