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
	fates    map[format.ID]fate   // of every transaction ever ordered
	named    [format.MaxApps]bool // by application: some manifest has given its root
	affairs  serialAffairs
	time     int64
	keys     map[format.Subject]int64 // the minute in which each ends
}

type segment struct {
	at   visit
	time int64
	txs  []*format.Tx
}

type fate struct {
	ordered, settled format.Height  // settled is zero while it is pending
	outcome          format.Outcome // without the reason
	outputs          format.Outputs
}

func withoutReason(o format.Outcome) format.Outcome {
	o.Reason = ""
	return o
}

func newSerial(g *genesis.Genesis) *serial {
	s := &serial{
		genesis: g, queues: make([][]segment, len(g.Applications)),
		waiting: map[format.Position]*format.Tx{}, fates: map[format.ID]fate{}, keys: map[format.Subject]int64{},
	}
	for part, app := range g.Applications {
		s.vaults, s.holdings = append(s.vaults, vault(part)), append(s.holdings, app.Holdings[asset])
	}
	return s
}

// begin returns the state in which the next height has ordered some batches, and run nothing.
func (s *serial) begin(time int64, batches []*format.Batch) *serial {
	s = &serial{
		s.genesis, s.height + 1, slices.Clone(s.vaults), slices.Clone(s.holdings), slices.Clone(s.queues),
		maps.Clone(s.waiting), maps.Clone(s.fates), s.named, s.affairs, s.time, maps.Clone(s.keys),
	}
	var txs []*format.Tx
	for _, b := range batches {
		txs = append(txs, b.Txs...)
	}
	s.order(time, txs)
	s.announce()
	return s
}

// next returns the state after a megablock, or the promise that it would break.
func (s *serial) next(m *format.Manifest, batches []*format.Batch, transcript format.Transcript) (*serial, error) {
	if s = s.begin(m.Time, batches); s.genesis != s.genesis.Founding() && len(m.Apps) != s.parts() {
		return nil, fmt.Errorf("promise 3: it has %d applications", len(m.Apps))
	}
	for part, sub := range m.Apps {
		if sub.Segments > s.runnable(part) {
			return nil, fmt.Errorf("promise 3: app%d settles more segments than it may", part)
		}
		if s.runSegments(part, sub.Segments) != sub.Results {
			return nil, fmt.Errorf("promise 3: the results of app%d are not those of a serial run", part)
		}
	}
	legs := make([]int, len(m.Apps))
	for _, entry := range transcript {
		run, err := s.checkBundle(m.Time, entry)
		if err != nil {
			return nil, fmt.Errorf("promise 2: the bundle at %v: %w", entry.Bundle, err)
		}
		s.commitBundle(run)
		for _, part := range run.visited {
			legs[part]++
		}
	}
	for part, sub := range m.Apps {
		if sub == (format.SubBlock{}) && legs[part] == 0 && !s.named[part] {
			continue
		}
		s.named[part] = true
		if sub.Root != s.vaults[part].root() || sub.Legs != legs[part] {
			return nil, fmt.Errorf("promise 3: the root or the legs of app%d are not those of a serial run", part)
		}
	}
	return s, nil
}

func (s *serial) settle(tx *format.Tx, outcome format.Outcome, outputs ...format.Output) {
	if outcome.Status != format.Applied {
		outputs = nil
	}
	s.fates[tx.ID] = fate{s.fates[tx.ID].ordered, s.height, outcome, outputs}
}

func (s *serial) order(time int64, txs []*format.Tx) {
	singles, earlier := make([][]*format.Tx, len(s.queues)), s.time
	s.time = time
	for index, tx := range txs {
		if _, seen := s.fates[tx.ID]; seen || tx.ID.Expiry() < s.height || tx.ID.Expiry() >= s.height+s.genesis.Window {
			continue
		}
		s.fates[tx.ID] = fate{ordered: s.height}
		if tx.IsNode() {
			s.settle(tx, s.runNodeLegs(tx))
		} else if outcome := s.route(tx); outcome.Status != format.Applied {
			s.settle(tx, outcome)
		} else if outcome := s.claimKey(tx, earlier); outcome.Status != format.Applied {
			s.settle(tx, outcome)
		} else if part, _ := s.genesis.Part(tx.Legs[0].App); s.isSingle(tx) {
			singles[part] = append(singles[part], tx)
		} else {
			s.waiting[format.Position{Ordered: s.height, Index: index}] = tx
		}
	}
	for part, txs := range singles {
		if len(txs) > 0 {
			s.queues[part] = append(slices.Clip(s.queues[part]), segment{s.visit(part, time), time, txs})
		}
	}
	for at, tx := range s.waiting {
		if tx.ID.Expiry() < s.height || tx.IsKeyed() && time > tx.Sections().NotAfter {
			s.freeKey(tx)
			s.settle(tx, format.Outcome{Status: format.Expired, Code: format.CodeExpired})
			delete(s.waiting, at)
		}
	}
}

func (s *serial) route(tx *format.Tx) format.Outcome {
	for i, leg := range tx.Legs {
		if part, known := s.genesis.Part(leg.App); !known || int(part) >= s.parts() {
			return format.Reject(i, format.CodeUnknownApplication, "")
		} else if len(tx.Legs) > 1 && s.genesis.Applications[part].SinglesOnly {
			return format.Reject(i, format.CodeSinglesOnly, "")
		}
	}
	return format.Outcome{}
}

// runnable counts the segments that an application may settle. One that cannot undo work
// runs none whose order is not committed.
func (s *serial) runnable(part int) int {
	queue := s.queues[part]
	if last := len(queue) - 1; last >= 0 && queue[last].at.height == s.height && s.genesis.Applications[part].SinglesOnly {
		return last
	}
	return len(queue)
}

// runSegments settles an application's first segments, and returns the root of their results.
func (s *serial) runSegments(part, count int) format.Hash {
	var results format.Results
	for _, segment := range s.queues[part][:count] {
		list := make([]format.Result, len(segment.txs))
		for i, tx := range segment.txs {
			after, outputs, outcome := s.vaults[part].runSingle(segment.at, tx.Legs)
			if list[i].ID, list[i].Outcome = tx.ID, outcome; outcome.Status == format.Applied {
				s.vaults[part], list[i].Outputs = after, outputs.OrNil()
			}
			s.settle(tx, list[i].Outcome, list[i].Outputs...)
		}
		results = append(results, &format.SegmentResults{Ordered: segment.at.height, List: list})
	}
	s.queues[part] = s.queues[part][count:]
	return results.Root()
}

// A bundleRun is what a bundle would do.
type bundleRun struct {
	format.Entry
	visited  []format.Part // by each leg that runs
	vaults   []vault
	holdings []uint64
}

// behind reports whether some application of a bundle has segments to run first.
func (s *serial) behind(tx *format.Tx) bool {
	return slices.ContainsFunc(tx.Legs, func(leg format.Leg) bool {
		part, _ := s.genesis.Part(leg.App)
		return len(s.queues[part]) > 0
	})
}

func (s *serial) checkBundle(time int64, entry format.Entry) (run bundleRun, _ error) {
	if tx := s.waiting[entry.Bundle]; tx == nil {
		return run, errors.New("none waits there")
	} else if s.behind(tx) {
		return run, errors.New("it runs ahead of a segment")
	}
	run = s.tryBundle(time, entry.Bundle)
	if run.Outcome != withoutReason(entry.Outcome) || !slices.EqualFunc(run.Purses, entry.Purses, format.Purse.Equal) {
		return run, fmt.Errorf("it is %v with %v, and the transcript says %v with %v", run.Outcome, run.Purses, entry.Outcome, entry.Purses)
	}
	if !slices.Equal(run.Outputs, entry.Outputs) {
		return run, fmt.Errorf("its outputs are %q, and the transcript says %q", run.Outputs, entry.Outputs)
	}
	return run, nil
}

// tryBundle runs a waiting bundle, and changes nothing.
func (s *serial) tryBundle(time int64, at format.Position) bundleRun {
	run := bundleRun{Entry: format.Entry{Bundle: at}, vaults: slices.Clone(s.vaults), holdings: slices.Clone(s.holdings)}
	legs, purse := s.waiting[at].Legs, format.Purse{}
	for i, leg := range legs {
		part, _ := s.genesis.Part(leg.App)
		run.visited = append(run.visited, part)
		available, code := run.holdings[part]+purse.Amount(asset), ""
		seen := s.visit(int(part), time)
		if run.vaults[part], purse, code = run.vaults[part].run(seen, leg.Call, purse); code == "" {
			run.Outputs = append(run.Outputs, run.vaults[part].output(seen))
			run.Purses, run.holdings[part] = append(run.Purses, purse), available-purse.Amount(asset)
			if part > 0 && purse.Amount(asset) > available {
				code = format.CodeOverdrawn
			} else if i == len(legs)-1 {
				code = leftover(purse)
			}
		}
		if code != "" {
			run.Outcome = format.Reject(i, code, "")
			break
		}
	}
	run.Outputs = run.Outputs.OrNil()
	return run
}

func (s *serial) commitBundle(run bundleRun) {
	s.settle(s.waiting[run.Bundle], run.Outcome, run.Outputs...)
	delete(s.waiting, run.Bundle)
	if run.Outcome.Status == format.Applied {
		s.vaults, s.holdings = run.vaults, run.holdings
	}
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
