package check

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
)

// keptPerHeight is how many receipts of each height are kept, to be asked for
// again in the final audit. What a crash loses is whole heights, so a few of
// every height tell more than many of some.
const keptPerHeight = 4

// receipts ties each receipt that a client accepted to a commit. It is safe for
// concurrent use.
type receipts struct {
	commits  *commits
	findings *findings

	mu      sync.Mutex
	kept    []format.Receipt // without paths and outputs
	places  map[format.Height]*reservoir
	checked int
	early   []record.Received // see [errEarly]
	// Receipts come mixed from many streams, so each stretch of a sub-block has its own trail.
	trails [1024]format.Trail
}

// A reservoir draws evenly from the receipts of one height.
type reservoir struct {
	seen   int
	places [keptPerHeight]int // in kept
}

func newReceipts(cs *commits, f *findings) *receipts {
	return &receipts{commits: cs, findings: f, places: map[format.Height]*reservoir{}}
}

// check returns when every receipt that was put in the inbox before is checked,
// but for those that must wait for the replay. It returns the highest height of those.
func (rs *receipts) check(received *inbox[record.Received]) (waiting format.Height) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	all := received.take()
	if rs.early != nil {
		all, rs.early = append(rs.early, all...), nil
	}
	var first format.Height // that must wait, as must all above it
	for _, r := range all {
		c, err := (*commit)(nil), errEarly
		if first == 0 || r.Receipt.Height < first {
			c, err = rs.commits.verify(r.Certificate)
		}
		if errors.Is(err, errEarly) {
			first, waiting, rs.early = min(cmp.Or(first, r.Receipt.Height), r.Receipt.Height), max(waiting, r.Receipt.Height), append(rs.early, r)
			continue
		}
		if r.Receipt.HasOutputs() && r.Receipt.Outputs == nil {
			rs.findings.violate(record.RuleFinality, "a client took the receipt of %s without its outputs", r.Receipt.ID)
		}
		if err == nil {
			stretch := uint(r.Receipt.Part)*83 + uint(r.Receipt.Index)/128
			err = rs.trails[stretch%uint(len(rs.trails))].Verify(&r.Receipt, c.manifest)
		}
		if rs.checked++; err != nil {
			rs.findings.violate(record.RuleFinality, "a client took the receipt of %s at height %d as final, and no commit backs it: %v",
				r.Receipt.ID, r.Receipt.Height, err)
			continue
		}
		rs.keep(r.Receipt)
	}
	return waiting
}

func (rs *receipts) keep(receipt format.Receipt) {
	r := rs.places[receipt.Height]
	if r == nil {
		r = new(reservoir)
		rs.places[receipt.Height] = r
	}
	r.seen++
	slot := rand.IntN(r.seen)
	if r.seen <= keptPerHeight {
		slot = r.seen - 1
		r.places[slot] = len(rs.kept)
		rs.kept = append(rs.kept, format.Receipt{})
	}
	if slot < keptPerHeight {
		receipt.Path, receipt.Outputs, receipt.Outcome.Reason = nil, nil, strings.Clone(receipt.Outcome.Reason)
		rs.kept[r.places[slot]] = receipt
	}
}

// sample returns at most limit of the kept receipts, drawn anew on each call.
func (rs *receipts) sample(limit int) (sample []format.Receipt) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, i := range rand.Perm(len(rs.kept))[:min(limit, len(rs.kept))] {
		sample = append(sample, rs.kept[i])
	}
	return sample
}

func (rs *receipts) count() int {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.checked
}
