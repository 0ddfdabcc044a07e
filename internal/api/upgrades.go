package api

import (
	"fmt"
	"slices"
	"strings"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/execute"
)

// upgradesPerMotion fit in one transaction, each with its schema, beside the vote and one more call.
const upgradesPerMotion = (format.MaxLegs - 2) / 2

// upgradeAdvice returns the motions that give applications the newest rules of their programs here, and their schemas.
func upgradeAdvice(newest *genesis.Charter, applications []execute.ApplicationStatus) (warnings []string) {
	if newest.Start <= 1 { // The validators have yet to adopt their programs' rules.
		return nil
	}
	var upgrades, schemas []string
	for part, app := range applications {
		tenant, program := newest.Tenant(format.Part(part)), app.Program
		if program.NewestRules == tenant.Rules && tenant.Schema == (format.Hash{}) && program.Schema != (format.Hash{}) && !tenant.Suspended {
			schemas = append(schemas, fmt.Sprintf("application %s schema 0x%x", app.Name, program.Schema[:]))
		}
		if program.NewestRules <= tenant.Rules || program.OldestRules > tenant.Rules || tenant.Suspended {
			continue
		}
		calls := fmt.Sprintf("application %s rules %d", app.Name, program.NewestRules)
		if program.Schema != tenant.Schema && program.Schema != (format.Hash{}) {
			calls += fmt.Sprintf(", application %s schema 0x%x", app.Name, program.Schema[:])
		}
		upgrades = append(upgrades, calls)
	}
	for motion := range slices.Chunk(upgrades, upgradesPerMotion) {
		warnings = append(warnings, fmt.Sprintf("programs here have newer rules than the charter: once every node has them, have the council pass '%s'", strings.Join(motion, ", ")))
	}
	for motion := range slices.Chunk(schemas, upgradesPerMotion) {
		warnings = append(warnings, fmt.Sprintf("the charter lacks schemas that programs here have, so clients cannot verify their names and decimals: "+
			"have the council pass '%s'", strings.Join(motion, ", ")))
	}
	return warnings
}
