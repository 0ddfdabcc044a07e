package engine

import (
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/engine/wire"
)

const (
	// A round that fails after costlyRound puts its proposer on probation, for about
	// so many of its turns.
	costlyRound    = 600 * time.Millisecond
	probationTurns = 32
)

// probation remembers the proposers whose rounds have lately wasted time. Their next
// rounds get brief waits, which one that is healthy meets by proposing little.
//
// It is each node's own guess. They mostly agree, since they leave a round together.
type probation struct {
	roster *roster
	blamed []sentence // oldest first
}

type sentence struct {
	validator int
	until     format.Height
}

// failed notes a round that ended without a decision.
func (p *probation) failed(turn wire.Turn, took time.Duration) {
	if took < costlyRound || p.covers(turn) {
		return
	}
	term := format.Height(probationTurns * p.roster.size())
	p.blamed = append(p.blamed, sentence{p.roster.proposer(turn), turn.Height + term})
	p.blamed = slices.DeleteFunc(p.blamed, func(b sentence) bool { return b.until <= turn.Height })
	// The faulty third can make as many honest rounds fail. Beyond that the cause is the
	// load or the network, and haste would only fail more rounds.
	var power int64
	for i, b := range slices.Backward(p.blamed) {
		if power += p.roster.power(b.validator); power >= p.roster.quorum {
			p.blamed = p.blamed[i+1:]
			break
		}
	}
}

// decided halves what is left of the term of a proposer whose round has succeeded. One
// blamed by accident is soon free, and one that fails by design must mostly deliver.
func (p *probation) decided(turn wire.Turn) {
	proposer := p.roster.proposer(turn)
	for i, b := range p.blamed {
		if b.validator == proposer && turn.Height < b.until {
			p.blamed[i].until -= (b.until - turn.Height) / 2
		}
	}
}

// covers reports whether a turn's proposer is on probation.
func (p *probation) covers(turn wire.Turn) bool {
	proposer := p.roster.proposer(turn)
	return slices.ContainsFunc(p.blamed, func(b sentence) bool { return b.validator == proposer && turn.Height < b.until })
}
