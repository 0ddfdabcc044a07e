package check

import (
	"hash/maphash"
	"maps"
	"slices"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// An outbox remembers what this share has sent, for as long as the chain may
// settle it, and holds the chain to rule 4.
//
// Every share replays the whole chain, and every transaction's salt names the one
// share that answers for it, so the shares need not compare notes.
//
// A single can settle any time after its expiry if its application is stalled.
// But segments settle in order, so it is forgotten once its application has
// settled one from beyond the expiry. If it appeared after that, it would have
// been ordered too late, which [replay] checks without any memory.
type outbox struct {
	genesis       *genesis.Genesis
	share, shares int
	findings      *findings

	seed    maphash.Seed
	shelves map[shelf]map[format.ID]letter
	races   map[uint64]format.Height // those that have been won, and when
}

// A shelf holds the transactions that can be forgotten together.
type shelf struct {
	part   format.Part // [format.NodePart] for bundles
	expiry format.Height
}

// A letter is what is remembered of one transaction.
type letter struct {
	sum     uint64 // of its bytes, signature included
	race    uint64
	settled format.Height // or zero
	ran     bool          // it was applied or rejected

	invalid, doomed bool // built never to be ordered; built to be rejected
	odd             bool // ordering may reject it
	replaced        bool // its client has signed the same request anew
}

func newOutbox(config Config, f *findings) *outbox {
	return &outbox{
		genesis: config.Genesis, share: config.Share, shares: config.Shares, findings: f,
		seed: maphash.MakeSeed(), shelves: map[shelf]map[format.ID]letter{}, races: map[uint64]format.Height{},
	}
}

func (o *outbox) shelfOf(id format.ID, legs []format.Leg) shelf {
	part, known := o.genesis.Part(legs[0].App)
	if len(legs) > 1 || !known {
		part = format.NodePart
	}
	return shelf{part, id.Expiry()}
}

func (o *outbox) add(sent record.Sent) {
	if sent.ID == (format.ID{}) {
		return // no megablock can hold it, and whatever is made of it counts as unsent
	}
	at := o.shelfOf(sent.ID, sent.Legs)
	if o.shelves[at] == nil {
		o.shelves[at] = map[format.ID]letter{}
	}
	o.shelves[at][sent.ID] = letter{sum: maphash.Bytes(o.seed, sent.Bytes), race: sent.Race, invalid: sent.Invalid, doomed: sent.FailLeg >= 0, odd: sent.Odd}

	earlier := o.shelves[shelf{at.part, sent.Replaces.Expiry()}]
	if l, known := earlier[sent.Replaces]; known {
		l.replaced = true
		o.put(earlier, sent.Replaces, l)
	}
}

func (o *outbox) put(letters map[format.ID]letter, id format.ID, l letter) {
	if letters[id] = l; l.ran && l.replaced {
		o.findings.violate(record.RuleOnce, "%s ran at height %d, and its client was led to sign it anew", id, l.settled)
	}
}

// find returns the shelf that holds a transaction, or nil.
func (o *outbox) find(id format.ID) (letters map[format.ID]letter, bundle bool) {
	for part := range len(o.genesis.Applications) + 1 {
		at := shelf{format.Part(part), id.Expiry()}
		if part == len(o.genesis.Applications) {
			at.part = format.NodePart
		}
		if _, known := o.shelves[at][id]; known {
			return o.shelves[at], at.part == format.NodePart
		}
	}
	return nil, false
}

func (o *outbox) ranAll(block *megablock) {
	for _, s := range slices.Concat(block.segments...) {
		for _, single := range s.singles {
			o.ran(single, block)
		}
	}
	for _, bundle := range block.bundles {
		o.ran(bundle, block)
	}
}

// ran notes that a megablock ran a transaction, which may be any share's.
func (o *outbox) ran(s settled, block *megablock) {
	if record.Owner(s.tx, o.shares) != o.share {
		return
	}
	id, height, letters := s.tx.ID, block.manifest.Height, o.shelves[o.shelfOf(s.tx.ID, s.tx.Legs)]
	l, known := letters[id]
	switch {
	case !known:
		o.findings.violate(record.RuleOnce, "height %d ran %s, which nobody sent", height, id)
		return
	case l.invalid:
		o.findings.violate(record.RuleOnce, "height %d ran %s, which was sent only with a bad signature", height, id)
	case block.trusted && l.sum != maphash.Bytes(o.seed, s.tx.Bytes):
		o.findings.violate(record.RuleOnce, "height %d ran %s with a signature that nobody sent", height, id)
	}
	if s.outcome.Status == format.Applied && l.settled == 0 {
		o.applied(id, l, height)
	}
	l.ran = true
	o.settle(letters, id, l, height)
}

// applied checks what the generator meant, which owes nothing to the model.
func (o *outbox) applied(id format.ID, l letter, height format.Height) {
	if l.doomed {
		o.findings.lapse("%s was built to fail, and applied at height %d", id, height)
	}
	if l.race == 0 {
		return
	}
	if won, known := o.races[l.race]; known {
		o.findings.violate(record.RuleModel, "%s applied at height %d, and a rival that excludes it at %d", id, height, won)
	}
	o.races[l.race] = height
}

// unrun notes a result for a transaction that never ran. It comes without the
// bytes that would name its owner, so only a known one can be checked.
func (o *outbox) unrun(result format.Result, height format.Height) {
	letters, bundle := o.find(result.ID)
	if letters == nil {
		return
	}
	l := letters[result.ID]
	if l.invalid {
		o.findings.violate(record.RuleOnce, "height %d gave a receipt to %s, which was sent only with a bad signature", height, result.ID)
	}
	if result.Outcome.Status == format.Expired && !bundle {
		o.findings.violate(record.RuleModel, "height %d let the single %s expire, which only a bundle can", height, result.ID)
	}
	o.settle(letters, result.ID, l, height)
}

func (o *outbox) settle(letters map[format.ID]letter, id format.ID, l letter, height format.Height) {
	if l.settled != 0 {
		o.findings.violate(record.RuleOnce, "%s was settled twice: at height %d, and at %d", id, l.settled, height)
	} else {
		l.settled = height
	}
	o.put(letters, id, l)
}

// settledAt returns the height that settled a transaction, or zero if none has
// or it is forgotten.
func (o *outbox) settledAt(id format.ID) format.Height {
	letters, _ := o.find(id)
	return letters[id].settled
}

func (o *outbox) isOdd(id format.ID) bool {
	letters, _ := o.find(id)
	return letters[id].odd
}

// forget drops what can no longer be settled, given the height that ordered each
// application's last segment. It waits a quarter of a window more, since clients
// sign anew and look up only after the expiry.
func (o *outbox) forget(height format.Height, ordered []format.Height) {
	maps.DeleteFunc(o.shelves, func(at shelf, _ map[format.ID]letter) bool {
		reached := height
		if at.part != format.NodePart {
			reached = ordered[at.part]
		}
		return at.expiry+o.genesis.Window/4 < reached
	})
	if height%o.genesis.Window == 0 {
		maps.DeleteFunc(o.races, func(_ uint64, won format.Height) bool { return won+o.genesis.Window < height })
	}
}
