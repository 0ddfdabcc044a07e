package client

// This file alone decides whom to believe where there is no proof. The TypeScript client has the same rule, and both run testdata/belief.txt.

import (
	"slices"
	"time"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/usertext"
)

// A hearing is who has said what about one claim.
type hearing struct {
	// These are voting power: of all validators, of those among the endpoints, of those that have had their say, and of those that back the claim.
	total, reach, heard, backing int64
	// backed says that some endpoint backs it, and archived that a named archive does.
	backed, archived bool
	// lacking says that some endpoint has pruned what would tell, and opposed that one says otherwise.
	lacking, opposed bool
	// awaited says that an endpoint which can be reached has yet to have its say, and archiveAwaited that a named archive has.
	awaited, archiveAwaited bool
}

// A basis is the ground on which a claim is believed.
type basis int

// The bases, from the weakest.
const (
	// unconfirmed is no ground at all. No caller gets such a claim.
	unconfirmed basis = iota
	// allEndpoints is every one that has answered, where they hold too little power to be sure of more.
	allEndpoints
	// namedArchive is an archive that the user has named, for what the validators among the endpoints cannot confirm.
	namedArchive
	// overAThird includes an honest validator.
	overAThird
)

// A persistence is how much longer it is worth asking.
type persistence int

const (
	askOn      persistence = iota // more answers are sure to come, or may be an archive's
	askBriefly                    // those that are left may be faulty, and never answer
	askNoMore
)

func (h hearing) includesHonest(power int64) bool { return power > h.total/3 }

// isSureOfAThird reports whether over a third of the power is sure to answer among so much, since less than a third is faulty.
func (h hearing) isSureOfAThird(power int64) bool { return power > h.total*2/3 }

// mayDoWithFewer reports whether a third has been heard, or cannot be counted on.
func (h hearing) mayDoWithFewer() bool {
	return h.includesHonest(h.heard) || !h.isSureOfAThird(h.reach)
}

// basis returns the ground for the claim if no more is heard.
func (h hearing) basis() basis {
	switch {
	case h.includesHonest(h.backing):
		return overAThird
	case !h.backed || h.opposed || !h.mayDoWithFewer():
		return unconfirmed
	case h.archived:
		return namedArchive
	case !h.lacking && !h.isSureOfAThird(h.reach):
		return allEndpoints
	}
	return unconfirmed
}

func (h hearing) persistence() persistence {
	switch {
	case h.includesHonest(h.backing), !h.awaited && h.mayDoWithFewer():
		return askNoMore
	case !h.isSureOfAThird(h.reach) && (h.backed || h.lacking || h.opposed), h.isSureOfAThird(h.heard) && !h.archiveAwaited:
		return askBriefly
	}
	return askOn
}

// agreement returns what callers are told of a basis that is not unconfirmed.
func (b basis) agreement() Agreement {
	if b == overAThird {
		return OfAThird
	}
	return OfEndpoints
}

// hearingOf weighs the endpoints that back a claim, and all that have had their say. It takes the others among those for lacking.
func (c *Client) hearingOf(backing, heard *testimony) hearing {
	h := hearing{
		total: c.router.total(), reach: c.router.reach(), heard: heard.weight(c.router), backing: backing.weight(c.router),
		backed: len(backing.witnesses) > 0, lacking: len(heard.witnesses) > len(backing.witnesses),
	}
	if !h.includesHonest(h.backing) { // Otherwise nothing else counts.
		awaited := c.router.reachable(time.Now(), func(endpoint int) bool { return !heard.includes(endpoint) })
		h.archived = slices.ContainsFunc(backing.witnesses, c.isArchive)
		h.awaited, h.archiveAwaited = len(awaited) > 0, slices.ContainsFunc(awaited, c.isArchive)
	}
	return h
}

// isOwedAThird reports whether over a third of the power is sure to answer.
func (c *Client) isOwedAThird() bool {
	return hearing{total: c.router.total()}.isSureOfAThird(c.router.reach())
}

// isArchive reports whether the client's user has named an endpoint that no known charter has given a validator.
func (c *Client) isArchive(endpoint int) bool {
	named := c.seating.config.Endpoints
	if len(named) == 0 || named[endpoint].Validator != "" {
		return false
	}
	return !slices.ContainsFunc(append(c.Charters(), c.verifier.book.At(0)), func(charter *genesis.Charter) bool {
		return slices.ContainsFunc(c.Roster(charter.Start), func(v genesis.Validator) bool { return usertext.SameURL(v.API, named[endpoint].URL) })
	})
}
