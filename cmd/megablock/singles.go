package main

import (
	"slices"

	"tidewater.example/megablock/genesis"
)

// withCalls returns a network in which [isABCI] is false of an application that has a schema. Such a one takes calls, though it be singles_only.
func withCalls(g *genesis.Genesis, application string, hasSchema func() bool) *genesis.Genesis {
	if !isABCI(g, application) || !hasSchema() {
		return g
	}
	part, _ := g.Part(application)
	calling := *g
	calling.Applications = slices.Clone(g.Applications)
	calling.Applications[part].SinglesOnly = false
	return &calling
}
