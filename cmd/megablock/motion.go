package main

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// motionNotes says what a motion does beyond its changes to the charter, and what its voters should see to.
func motionNotes(old, next *genesis.Charter, motion []format.Leg) (notes []string) {
	for _, leg := range motion {
		method, rest, _ := format.CutMethod(leg.Call)
		if args, _ := format.ParseValues(rest); method == "grant" { // A preview has checked the arguments.
			notes = append(notes, fmt.Sprintf("%s gets %d new credit, a rate of %d a height, and %d ranges of references",
				args[0].Address().Checksummed(), args[2].Uint, args[1].Uint, args[3].Uint))
		}
	}
	for part, was := range old.Applications {
		if next.Applications[part].Rules != was.Rules && !next.Quarantine {
			notes = append(notes, fmt.Sprintf("if the new programs of %s disagree, the whole chain stops: add 'set quarantine on' to confine that", was.Name))
		}
	}
	for _, added := range next.Applications[len(old.Applications):] {
		if app, builtIn := apps.Lookup(added.Name); builtIn && added.Rules < app.Rules {
			notes = append(notes, fmt.Sprintf("rules %d of %s have bugs that can lose money: install it with rules %d", added.Rules, added.Name, app.Rules))
		}
		if added.Schema == (format.Hash{}) && !added.SinglesOnly {
			notes = append(notes, fmt.Sprintf("the charter will have no schema of %s, so no statement can prove the decimals of its assets: "+
				"add 'application %[1]s schema %s'", added.Name, schemaHint(added)))
		}
	}
	return notes
}

// schemaHint returns the hash of a built-in application's schema, and for any other where to find it.
func schemaHint(added genesis.Tenant) string {
	if app, builtIn := apps.Lookup(added.Name); builtIn && app.Rules == added.Rules {
		if encoded, err := app.Describe().Encode(); err == nil {
			return "0x" + format.Sum(encoded).String()
		}
	}
	return "0xHASH', with the hash from the last line of 'megablock conform"
}

// expectReopening notes whether a motion corrects a config, after which the nodes' silence is no reason to give up.
func (s *session) expectReopening(old, next *genesis.Charter) {
	for part, was := range old.Applications {
		if next.Applications[part].ConfigHash != was.ConfigHash {
			s.reopens.Store(true)
		}
	}
}

// checkPassed fails unless the newest charter has a motion's changes to an older one. Its votes also end when any other passes.
func checkPassed(changes []string, old, newest *genesis.Charter) error {
	made := genesis.Changes(old, newest)
	for _, change := range changes {
		if !slices.Contains(made, change) {
			return errors.New("the motion has not passed, and its votes have lapsed, as they do when another passes: see 'megablock charter', and vote again")
		}
	}
	return nil
}
