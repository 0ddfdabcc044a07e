package protocol

import (
	"fmt"

	"tidewater.example/megablock/genesis"
)

// AdapterRelease is the [Info.Release] of the ABCI adapter. That of 4d36357a, which skips [ExecuteRequest.Format], gives earlierAdapter.
const AdapterRelease, earlierAdapter = "ABCI 2.0, format 5", "ABCI 2.0"

// NewestFormat returns the last charter format under which the program comes to the network's results.
func (i Info) NewestFormat() uint64 {
	if i.Release == earlierAdapter {
		return genesis.Format4
	}
	return genesis.NewestFormat
}

// CheckRules fails with [ErrUnavailable] if some rules are newer than the program's.
func (i Info) CheckRules(rules uint64) error {
	if rules > i.NewestRules {
		return fmt.Errorf("%w: the charter asks for rules %d, and its program has only %d: replace that", ErrUnavailable, rules, i.NewestRules)
	}
	return nil
}

// CheckQuery refuses a named query that the program would compute by other rules than its height had.
// A key reads the same under all rules.
func (i Info) CheckQuery(q QueryRequest) error {
	switch {
	case len(q.Key) > 0 || len(q.Keys) > 0:
		return nil
	case q.Height < i.RulesFrom || q.Rules < i.OldestRules:
		return ErrRulesNotKept
	}
	return i.CheckRules(q.Rules)
}
