package check

import (
	"math/rand/v2"
	"slices"
	"sync"

	"tidewater.example/megablock/cmd/trial/internal/model"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A replay runs the committed order in the model, and judges results and reads
// by it. It does no I/O, and serves one goroutine.
type replay struct {
	genesis     *genesis.Genesis
	genesisHash format.Hash
	findings    *findings
	commits     *commits
	model       *model.Model
	outbox      *outbox
	charters    *model.Charters
	counter     model.Counter
	signing     signing
	histories   histories
	charging    charging

	// times and roots have an entry for each height, from 1.
	times    []int64
	roots    []record.Root
	nextTime int64           // what the next manifest must state
	ordered  []format.Height // of each application's last segment

	waiting map[format.Height][]reading // for the model to reach their height
	probed  []model.Key                 // the last keys of probes, which are hot or written by bundles
	counts  struct{ transactions, outputs, reads, heard, waiting, suspended int }
}

func newReplay(config Config, f *findings) (*replay, error) {
	g := config.Genesis
	m, err := model.New(g, config.Accounts)
	watched := histories{}
	for _, account := range config.Watched {
		watched[account] = nil
	}
	return &replay{
		signing: newSigning(), histories: watched,
		genesis: g, genesisHash: g.Hash(), findings: f, model: m, outbox: newOutbox(config, f), charters: model.NewCharters(g, config.FirstRules),
		nextTime: g.Time.UnixMilli(), ordered: make([]format.Height, format.MaxApps),
		waiting: map[format.Height][]reading{},
	}, err
}

// apply replays the next megablock, and returns some of what it wrote.
func (r *replay) apply(block *megablock) probe {
	height := block.manifest.Height
	if block.manifest.Time != r.nextTime {
		r.findings.violate(record.RuleModel, "height %d ran at time %d, and the header before it says %d", height, block.manifest.Time, r.nextTime)
	}
	r.nextTime = block.header.Time.UnixMilli()
	r.times, r.roots = append(r.times, block.manifest.Time), append(r.roots, record.RootOf(block.manifest))

	if apps := len(r.charters.At(height).Applications); len(block.segments) != apps {
		r.findings.violate(record.RuleModel, "height %d has %d applications, and the model %d", height, len(block.segments), apps)
		block.segments = block.segments[:min(apps, len(block.segments))]
	}

	p := probe{height: height}
	var (
		beside sync.WaitGroup // since the model alone takes most of a core
		judged map[format.ID]bool
	)
	beside.Go(func() { judged = r.order(block) })
	beside.Go(func() { r.outbox.ranAll(block) })
	beside.Go(func() { r.histories.add(block) })
	beside.Go(func() { r.charge(block) })
	r.runSingles(block, &p)
	r.runBundles(block, &p)
	beside.Wait()
	r.turnAway(block, judged) // No vote changes the charter of its own height.
	r.charters.Close(height)
	r.commits.follow(height, r.charters.At(height+model.Notice))
	r.closeCharges(height)
	if err := r.model.Commit(); err != nil {
		r.findings.violate(record.RuleAtomicity, "supply is not conserved at height %d: %v", height, err)
	}
	for _, read := range r.waiting[height] {
		r.judge(read)
	}
	r.counts.waiting -= len(r.waiting[height])
	delete(r.waiting, height)
	r.outbox.forget(height, r.ordered)
	r.probed = slices.Concat(r.probed[max(0, len(r.probed)-auditProbed):], p.bySingle, p.byBundle)
	return p
}

// turnAway checks the results of what no application ran. The generator names only
// applications that exist and take bundles, so the node rejects only for keys, references and suspensions.
func (r *replay) turnAway(block *megablock, judged map[format.ID]bool) {
	height := block.manifest.Height
	for _, result := range block.unrun {
		switch status := result.Outcome.Status; {
		case judged[result.ID], status == format.Rejected && r.outbox.isOdd(result.ID):
		case block.nodeTxs[result.ID] != nil:
			r.runNodeLegs(block.nodeTxs[result.ID], result.Outcome, height)
		case result.Outcome.Code == format.CodeSuspended:
			r.checkSuspended(block, result)
		case status == format.Refused:
			r.checkWindow(result.ID, height)
		case status != format.Expired:
			r.findings.violate(record.RuleModel, "height %d says that %s was %v, and did not run it", height, result.ID, result.Outcome)
		case height < result.ID.Expiry() && !r.signing.isLate(result.ID, block.manifest.Time):
			r.findings.violate(record.RuleModel, "height %d let %s expire before its expiry, %d", height, result.ID, result.ID.Expiry())
		}
		r.outbox.unrun(result, height)
	}
}

func (r *replay) checkWindow(id format.ID, ordered format.Height) {
	if expiry := id.Expiry(); ordered > expiry || expiry >= ordered+r.genesis.Window {
		r.findings.violate(record.RuleOnce, "height %d ordered %s, whose expiry %d lies outside the window", ordered, id, expiry)
	}
}

func (r *replay) runSingles(block *megablock, p *probe) {
	height, count := block.manifest.Height, 0
	for _, s := range slices.Concat(block.segments...) {
		count += len(s.singles)
	}
	untilProbe := rand.IntN(count + 1)
	for part, segments := range block.segments {
		name := r.charters.At(height).Applications[part].Name
		for _, s := range segments {
			if s.ordered <= r.ordered[part] || s.ordered > height {
				r.findings.violate(record.RuleOnce, "at height %d, %s settled a segment of height %d after one of %d", height, name, s.ordered, r.ordered[part])
				s.ordered = height
			}
			r.ordered[part] = s.ordered
			for _, single := range s.singles {
				if single.tx.IsBundle() && !r.charters.Joins(single.tx) || single.tx.Legs[0].App != name {
					r.findings.violate(record.RuleAtomicity, "height %d settled %s in %s alone, which is not all that it calls", height, single.tx.ID, name)
				}
				r.run(block, single, s.ordered, s.ordered, r.times[s.ordered-1])
				if untilProbe--; untilProbe <= 0 && p.bySingle == nil {
					p.bySingle = r.model.Written()
				}
			}
		}
	}
}

func (r *replay) runBundles(block *megablock, p *probe) {
	height, legs := block.manifest.Height, make([]int, len(block.segments))
	if len(block.bundles) != len(block.transcript) {
		r.findings.violate(record.RuleAtomicity, "height %d ran %d bundles, and has results for %d", height, len(block.transcript), len(block.bundles))
	}
	probeFrom := rand.IntN(max(1, len(block.bundles)))
	for i, bundle := range block.bundles {
		id, entry := bundle.tx.ID, block.transcript[i]
		if height > id.Expiry() {
			r.findings.violate(record.RuleOnce, "height %d ran the bundle %s after its expiry, %d", height, id, id.Expiry())
		}
		if r.charters.Joins(bundle.tx) {
			r.findings.violate(record.RuleModel, "height %d ran %s as a bundle, and the model as a single", height, id)
		}
		if s := bundle.tx.Sections(); s.HasTimes() && block.manifest.Time > s.NotAfter {
			r.findings.violate(record.RuleOnce, "height %d ran the bundle %s at %d, after its deadline of %d", height, id, block.manifest.Time, s.NotAfter)
		}
		effect := r.run(block, bundle, entry.Bundle.Ordered, height, block.manifest.Time)
		for _, leg := range bundle.tx.Legs[:legsRun(bundle)] {
			if part, known := r.genesis.Part(leg.App); known {
				legs[part]++
			}
		}
		switch {
		case entry.Outcome != bundle.outcome:
			r.findings.violate(record.RuleAtomicity, "at height %d, the applications were told that %s was %v, and its receipt says %v",
				height, id, entry.Outcome, bundle.outcome)
		case bundle.outcome.Status == format.Applied && len(entry.Purses) != len(bundle.tx.Legs):
			r.findings.violate(record.RuleAtomicity, "height %d applied %s with %d of its %d legs", height, id, len(entry.Purses), len(bundle.tx.Legs))
		case !slices.EqualFunc(effect.Purses, entry.Purses, model.Purse.Matches):
			r.findings.violate(record.RuleModel, "at height %d, %s carried the purses %v, and in the model %v", height, id, entry.Purses, effect.Purses)
		case !slices.Equal(effect.Outputs.OrNil(), entry.Outputs):
			r.findings.violate(record.RuleModel, "at height %d, the transcript gives %s the outputs %q, and the model %q", height, id, entry.Outputs, effect.Outputs)
		}
		if i >= probeFrom && p.byBundle == nil {
			p.bundle, p.byBundle = id, r.model.Written()
		}
	}
	for part, count := range legs {
		if ran := block.manifest.Apps[part].Legs; ran != count {
			r.findings.violate(record.RuleAtomicity, "at height %d, %s ran %d legs, and the bundles have %d for it", height, r.charters.At(height).Applications[part].Name, ran, count)
		}
	}
}

// legsRun returns how many of a bundle's legs ran: all up to the one that ended it.
func legsRun(bundle settled) int {
	if bundle.outcome.Status == format.Applied {
		return len(bundle.tx.Legs)
	}
	return min(int(bundle.outcome.Leg)+1, len(bundle.tx.Legs))
}

// run judges a transaction whose legs see the height seen.
func (r *replay) run(block *megablock, s settled, ordered, seen format.Height, time int64) *model.Effect {
	r.counts.transactions++
	r.checkWindow(s.tx.ID, ordered)
	if s.tx.Genesis() != r.genesisHash {
		r.findings.violate(record.RuleOnce, "height %d ran %s, which was signed for another genesis, %s", block.manifest.Height, s.tx.ID, s.tx.Genesis())
	}
	effect := r.effectOf(s.tx, seen, time)
	if !sameOutcome(effect.Outcome, s.outcome) {
		r.findings.violate(record.RuleModel, "at height %d, %s (%s) was %v, and in the model %v",
			block.manifest.Height, s.tx.ID, calls(s.tx.Legs), s.outcome, effect.Outcome)
	}
	applied := s.outcome.Status == format.Applied && effect.Outcome.Status == format.Applied
	if applied && !slices.Equal(effect.Outputs.OrNil(), s.outputs) {
		r.findings.violate(record.RuleModel, "at height %d, %s (%s) had the outputs %q, and in the model %q",
			block.manifest.Height, s.tx.ID, calls(s.tx.Legs), s.outputs, effect.Outputs)
	}
	return effect
}

// sameOutcome ignores the reasons, which are for people.
func sameOutcome(a, b format.Outcome) bool {
	return a.Status == b.Status && a.Leg == b.Leg && a.Code == b.Code
}

// calls prints legs as on the command line.
type calls []format.Leg

func (legs calls) String() (text string) {
	for i, leg := range legs {
		if i > 0 {
			text += "; "
		}
		text += model.Key{App: leg.App, Bytes: leg.Call}.String()
	}
	return text
}
