package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A serial is the whole network's state after a height, by the plainest reading
// of the rules: one leg at a time, on one machine. It shares only the formats
// with the product.
type serial struct {
	genesis  *genesis.Genesis
	height   format.Height
	vaults   []vault
	holdings []uint64
	queues   [][]segment
	waiting  map[format.Position]*format.Tx
	fates    map[format.ID]fate // of every transaction ever ordered
}

type segment struct {
	at  visit
	txs []*format.Tx
}

type fate struct {
	ordered, settled format.Height  // settled is zero while it is pending
	outcome          format.Outcome // without the reason
}

func withoutReason(o format.Outcome) format.Outcome {
	o.Reason = ""
	return o
}

func newSerial(g *genesis.Genesis) *serial {
	s := &serial{
		genesis: g, queues: make([][]segment, len(g.Applications)),
		waiting: map[format.Position]*format.Tx{}, fates: map[format.ID]fate{},
	}
	for part, app := range g.Applications {
		s.vaults, s.holdings = append(s.vaults, vault(part)), append(s.holdings, app.Holdings[asset])
	}
	return s
}

// next returns the state after a megablock, or the promise that it would break.
func (s *serial) next(m *format.Manifest, txs []*format.Tx, transcript format.Transcript) (*serial, error) {
	s = &serial{
		s.genesis, s.height + 1, slices.Clone(s.vaults), slices.Clone(s.holdings), slices.Clone(s.queues),
		maps.Clone(s.waiting), maps.Clone(s.fates),
	}
	s.order(m.Time, txs)
	for part, sub := range m.Apps {
		if err := s.runSegments(part, sub); err != nil {
			return nil, fmt.Errorf("promise 3: app%d: %w", part, err)
		}
	}
	for _, entry := range transcript {
		if err := s.runBundle(m.Time, entry); err != nil {
			return nil, fmt.Errorf("promise 2: the bundle at %v: %w", entry.Bundle, err)
		}
	}
	for part, sub := range m.Apps {
		if sub.Root != s.vaults[part].root() {
			return nil, fmt.Errorf("promise 3: the root of app%d is not that of a serial run", part)
		}
	}
	return s, nil
}

func (s *serial) settle(tx *format.Tx, outcome format.Outcome) {
	s.fates[tx.ID] = fate{s.fates[tx.ID].ordered, s.height, outcome}
}

func (s *serial) order(time int64, txs []*format.Tx) {
	singles := make([][]*format.Tx, len(s.queues))
	for index, tx := range txs {
		if _, seen := s.fates[tx.ID]; seen || tx.ID.Expiry() < s.height || tx.ID.Expiry() >= s.height+s.genesis.Window {
			continue
		}
		s.fates[tx.ID] = fate{ordered: s.height}
		if outcome := s.route(tx); outcome.Status != format.Applied {
			s.settle(tx, outcome)
		} else if part, _ := s.genesis.Part(tx.Legs[0].App); len(tx.Legs) == 1 {
			singles[part] = append(singles[part], tx)
		} else {
			s.waiting[format.Position{Ordered: s.height, Index: index}] = tx
		}
	}
	for part, txs := range singles {
		if len(txs) > 0 {
			s.queues[part] = append(slices.Clip(s.queues[part]), segment{visit{s.genesis.Applications[part].Name, s.height, time}, txs})
		}
	}
	for at, tx := range s.waiting {
		if tx.ID.Expiry() < s.height {
			s.settle(tx, format.Outcome{Status: format.Expired, Code: format.CodeExpired})
			delete(s.waiting, at)
		}
	}
}

func (s *serial) route(tx *format.Tx) format.Outcome {
	for i, leg := range tx.Legs {
		if part, known := s.genesis.Part(leg.App); !known {
			return format.Reject(i, format.CodeUnknownApplication, "")
		} else if len(tx.Legs) > 1 && s.genesis.Applications[part].SinglesOnly {
			return format.Reject(i, format.CodeSinglesOnly, "")
		}
	}
	return format.Outcome{}
}

func (s *serial) runSegments(part int, sub format.SubBlock) error {
	if sub.Segments > len(s.queues[part]) {
		return errors.New("it settles more segments than wait")
	}
	var results format.Results
	for _, segment := range s.queues[part][:sub.Segments] {
		if segment.at.height == s.height && s.genesis.Applications[part].SinglesOnly {
			return errors.New("it cannot undo work, and runs a segment whose order is not committed")
		}
		list := make([]format.Result, len(segment.txs))
		for i, tx := range segment.txs {
			after, purse, code := s.vaults[part].run(segment.at, tx.Legs[0].Call, format.Purse{})
			if code == "" {
				code = leftover(purse)
			}
			if list[i].ID = tx.ID; code == "" {
				s.vaults[part] = after
			} else {
				list[i].Outcome = format.Reject(0, code, "")
			}
			s.settle(tx, list[i].Outcome)
		}
		results = append(results, &format.SegmentResults{Ordered: segment.at.height, List: list})
	}
	if s.queues[part] = s.queues[part][sub.Segments:]; results.Root() != sub.Results {
		return errors.New("its results are not those of a serial run")
	}
	return nil
}

func (s *serial) runBundle(time int64, entry format.Entry) error {
	tx := s.waiting[entry.Bundle]
	if delete(s.waiting, entry.Bundle); tx == nil {
		return errors.New("none waits there")
	}
	var (
		vaults, holdings = slices.Clone(s.vaults), slices.Clone(s.holdings)
		purse            format.Purse
		purses           []format.Purse
		outcome          format.Outcome
	)
	for i, leg := range tx.Legs {
		part, _ := s.genesis.Part(leg.App)
		if len(s.queues[part]) > 0 {
			return fmt.Errorf("it runs ahead of a segment of %s", leg.App)
		}
		available, code := holdings[part]+purse.Amount(asset), ""
		if vaults[part], purse, code = vaults[part].run(visit{leg.App, s.height, time}, leg.Call, purse); code == "" {
			purses, holdings[part] = append(purses, purse), available-purse.Amount(asset)
			if part > 0 && purse.Amount(asset) > available {
				code = format.CodeOverdrawn
			} else if i == len(tx.Legs)-1 {
				code = leftover(purse)
			}
		}
		if code != "" {
			outcome = format.Reject(i, code, "")
			break
		}
	}
	if outcome != withoutReason(entry.Outcome) || !slices.EqualFunc(purses, entry.Purses, format.Purse.Equal) {
		return fmt.Errorf("it is %v with %v, and the transcript says %v with %v", outcome, purses, entry.Outcome, entry.Purses)
	}
	if s.settle(tx, outcome); outcome.Status == format.Applied {
		s.vaults, s.holdings = vaults, holdings
	}
	return nil
}

// pending counts the transactions that are ordered and not settled.
func (s *serial) pending() (n int) {
	for _, f := range s.fates {
		if f.settled == 0 {
			n++
		}
	}
	return n
}
