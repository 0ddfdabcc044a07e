package check

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"tidewater.example/megablock/cmd/trial/internal/model"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// needsCut reports whether ordering may have run node legs, whose bytes only the cut has.
func (b *megablock) needsCut() bool {
	return len(b.manifest.Cut) > 0 && slices.ContainsFunc(b.unrun, func(r format.Result) bool { return r.Outcome.Status <= format.Rejected })
}

// openCut verifies the batches of the cut, and keeps its transactions.
func (b *megablock) openCut(batches [][]byte) error {
	b.nodeTxs = map[format.ID]*format.Tx{}
	for _, run := range b.manifest.Cut {
		if len(batches) < run.Count {
			return errors.New("the cut lacks batches")
		}
		digest, start := run.Tip, len(b.cut)
		for _, encoded := range slices.Backward(batches[:run.Count]) {
			batch, err := format.ParseBatch(encoded)
			if err != nil || batch.Digest != digest {
				return errors.New("a batch is not the one that the cut names")
			}
			for _, tx := range batch.Txs {
				if tx.IsNode() {
					b.nodeTxs[tx.ID] = tx
				}
			}
			digest, b.cut = batch.Prev, slices.Insert(b.cut, start, batch.Txs...)
		}
		batches = batches[run.Count:]
	}
	return nil
}

func (r *replay) runNodeLegs(tx *format.Tx, outcome format.Outcome, height format.Height) {
	r.checkWindow(tx.ID, height)
	want, isVote := r.charters.Adopt(tx)
	if !isVote {
		want, isVote = r.charters.Vote(tx, height)
	}
	switch {
	case !isVote || !tx.Verify() || tx.Genesis() != r.genesisHash:
		r.findings.violate(record.RuleOnce, "height %d ran the node legs of %s, which is no validator's vote for a charter", height, tx.ID)
	case !sameOutcome(want, outcome):
		r.findings.violate(record.RuleModel, "at height %d, the vote %s was %v, and in the model %v", height, tx.ID, outcome, want)
	}
}

// auditLinks has an honest validator prove the charters that the model has derived up to a height.
func (c *Checker) auditLinks(ctx context.Context, v *validator, height format.Height) error {
	var want []model.Charter
	c.inspect(func(r *replay) { want = r.charters.Announced() })
	if want = slices.DeleteFunc(want, func(c model.Charter) bool { return c.Announced > height }); len(want) == 0 || !v.honest {
		return nil
	}
	links, err := persist(ctx, func(ctx context.Context) ([][]byte, error) { return v.links(ctx, height) })
	if err != nil {
		return fmt.Errorf("links: %w", err)
	}
	if err := c.checkLinks(links, want); err != nil {
		c.findings.violate(record.RuleModel, "the links of %s are wrong: %v", v, err)
	}
	return nil
}

// links returns all that an honest validator has, once it has reached a height.
func (v *validator) links(ctx context.Context, height format.Height) (links [][]byte, _ error) {
	for {
		reply, err := call(ctx, v.GetLinks, &apiv1.GetLinksRequest{First: uint32(len(links)), MinHeight: uint64(height)})
		if len(reply.GetLinks()) == 0 {
			return links, err
		}
		links = append(links, reply.GetLinks()...)
	}
}

func (c *Checker) checkLinks(links [][]byte, want []model.Charter) error {
	if len(links) < len(want) {
		return fmt.Errorf("there are %d for %d charters", len(links), len(want))
	}
	previous := c.config.Genesis.Hash()
	for i := range want {
		link, err := format.ParseLink(links[i])
		if err != nil {
			return err
		}
		commit, commitErr := c.commits.verify(link.Certificate)
		charter, err := genesis.ParseCharter(link.Charter)
		if err := errors.Join(commitErr, err); err != nil {
			return err
		}
		hash := format.Sum(link.Charter)
		if charter.Previous != previous || format.Sum(slices.Concat([]byte{'N'}, link.Head[:], hash[:])) != commit.manifest.Node.Root {
			return fmt.Errorf("number %d does not follow the one before, or is not under its root", i)
		}
		if got := modelled(commit.manifest.Height, charter); !reflect.DeepEqual(got, want[i]) {
			return fmt.Errorf("number %d has %+v, and the model %+v", i, got, want[i])
		}
		previous = hash
	}
	return nil
}

func modelled(announced format.Height, c *genesis.Charter) model.Charter {
	m := model.Charter{Announced: announced, Start: c.Start, Operators: map[int]format.Address{}}
	for slot, operator := range c.Operators {
		if operator.Key != (format.Address{}) {
			m.Operators[slot] = operator.Key
		}
	}
	for _, tenant := range c.Applications {
		m.Applications = append(m.Applications, model.Application{Name: tenant.Name, Rules: tenant.Rules, Suspended: tenant.Suspended})
	}
	for _, v := range c.Roster {
		m.Validators = append(m.Validators, model.Validator{Name: v.Name, Power: v.Power, Consensus: v.ConsensusKey, Node: v.NodeKey})
	}
	return m
}
