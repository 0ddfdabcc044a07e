package genesis

import (
	"cmp"
	"fmt"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/printable"
)

// Changes says in words how one charter differs from an earlier one.
func Changes(old, next *Charter) (lines []string) {
	say := func(text string, args ...any) { lines = append(lines, printable.Line(fmt.Sprintf(text, args...))) }
	number := func(what string, from, to uint64) {
		if from != to {
			say("%s goes from %d to %d", what, from, to)
		}
	}
	if next.Council != old.Council && next.Council == (format.Address{}) {
		say("the operators become the council")
	} else if next.Council != old.Council {
		say("%s becomes the council, and the operators' votes count no more", next.Council.Checksummed())
	}
	if next.Nominee != old.Nominee && next.Nominee != (format.Address{}) {
		say("%s may become the council, by sending 'accept'", next.Nominee.Checksummed())
	} else if next.Nominee != old.Nominee && next.Council != old.Nominee {
		say("%s may no longer become the council", old.Nominee.Checksummed())
	}
	if old.Adopted() && next.Format != old.Format {
		say("the charter's format goes from %d to %d, which cannot be undone, and which earlier releases cannot follow", old.Format, next.Format)
	}
	if next.BlockInterval != old.BlockInterval {
		say("the block interval goes from %v to %v, and a transaction's window lasts as many heights as before", old.BlockInterval, next.BlockInterval)
	}
	for slot, v := range next.Roster {
		was, operator := Validator{}, next.Operators[slot].Key
		if slot < len(old.Roster) {
			was = old.Roster[slot]
		}
		switch {
		case v.IsVacant() && was.IsVacant():
		case v.IsVacant():
			say("%s leaves, with its power of %d", v.Name, was.Power)
		case was.IsVacant():
			say("%s joins at %s %s with a power of %d of %d, consensus key %s, node key %s and operator %s",
				v.Name, v.Mesh, v.API, v.Power, next.Roster.Total(), v.ConsensusKey, v.NodeKey, operator.Checksummed())
		default:
			if v.Power != was.Power {
				say("the power of %s goes from %d of %d to %d of %d", v.Name, was.Power, old.Roster.Total(), v.Power, next.Roster.Total())
			}
			if v.NodeKey != was.NodeKey {
				say("%s gets the consensus key %s and the node key %s", v.Name, v.ConsensusKey, v.NodeKey)
			}
			if v.Mesh != was.Mesh || v.API != was.API {
				say("%s moves to %s %s", v.Name, v.Mesh, v.API)
			}
			if operator != old.Operators[slot].Key {
				say("%s gets the operator %s", v.Name, operator.Checksummed())
			}
		}
	}
	for part, t := range next.Applications {
		was := old.Tenant(format.Part(part))
		if was.Name == "" {
			was = NewTenant(t.Application)
			was.Rules = t.Rules
			say("the application %s is added with rules %d, singles_only %t and the config %s", t.Name, t.Rules, t.SinglesOnly, cmp.Or(string(t.Config), "{}"))
			say("%s settles nothing until over two thirds of the power run its program", t.Name)
		}
		if part < len(old.Applications) && old.Format >= Format3 && t.configHash() != was.ConfigHash {
			say("the config of %s becomes %s", t.Name, cmp.Or(string(t.Config), "{}"))
		}
		if t.Rules != was.Rules {
			say("%s is upgraded from rules %d to %d, which cannot be undone", t.Name, was.Rules, t.Rules)
			if t.SinglesOnly {
				say("%s settles nothing new from then until over two thirds of the power have replaced its program", t.Name)
			}
		}
		if t.Schema != was.Schema {
			say("%s gets the schema %s", t.Name, t.Schema)
		}
		if programs := next.Programs(format.Part(part)); !slices.Equal(programs, old.Programs(format.Part(part))) {
			say("the programs that %s should run become those with the hashes %v", t.Name, programs)
		}
		if t.Suspended && !was.Suspended {
			say("%s is suspended, and takes no transactions", t.Name)
		} else if was.Suspended && !t.Suspended {
			say("%s takes transactions again", t.Name)
		}
		number("the leg_price of "+t.Name, was.LegPrice, t.LegPrice)
		number("the public_rate of "+t.Name, was.PublicRate, t.PublicRate)
		number("the time_share of "+t.Name, was.TimeShare, t.TimeShare)
		number("the byte_share of "+t.Name, was.ByteShare, t.ByteShare)
		number("the max_growth of "+t.Name, was.MaxGrowth, t.MaxGrowth)
		number("the free_growth of "+t.Name, was.FreeGrowth, t.FreeGrowth)
	}
	if old.Quarantine != next.Quarantine {
		lines = append(lines, map[bool]string{true: "a dispute stops only its application", false: "a dispute stops the chain"}[next.Quarantine])
	}
	number("growth_price", old.GrowthPrice, next.GrowthPrice)
	number("byte_price", old.BytePrice, next.BytePrice)
	number("node_price", old.NodePrice, next.NodePrice)
	number("row_price", old.RowPrice, next.RowPrice)
	number("max_rows", old.MaxRows, next.MaxRows)
	for _, tag := range next.Additions.changedFrom(old.Additions) {
		switch root := next.HeightRoot(tag); tag {
		case TagHeights: // Every charter has another.
		case TagPrograms: // Each application has its line.
		case TagJoins:
			for part, tenant := range next.Applications {
				if joins := next.JoinsLegs(part); joins != old.JoinsLegs(part) {
					say("%s runs a payment of several legs as %s", tenant.Name, map[bool]string{true: "a single", false: "a bundle"}[joins])
				}
			}
		case TagEarlierHeights:
			say("clients take heights %d to %d by the root %s", root.First, root.Last, root.Hash)
		default:
			say("%s changes", cmp.Or(knownTags[tag], fmt.Sprintf("addition %d, which this release does not know,", tag)))
		}
	}
	return lines
}
