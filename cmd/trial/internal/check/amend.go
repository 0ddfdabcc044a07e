package check

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/cmd/trial/internal/model"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
)

var errEarly = errors.New("its validators may be those of a charter that the replay has yet to reach")

// An era is the validators from one height on, by the model.
type era struct {
	start      format.Height
	validators *types.ValidatorSet
}

// follow tells of the newest charter that the model has derived up to a height.
func (cs *commits) follow(height format.Height, c *model.Charter) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.replayed = height; len(cs.eras) > 0 && cs.eras[0].start == c.Start {
		return
	}
	var validators []*types.Validator
	for _, v := range c.Validators {
		if v.Power > 0 {
			validators = append(validators, types.NewValidator(ed25519.PubKey(v.Consensus[:]), v.Power))
		}
	}
	cs.eras = slices.Insert(cs.eras, 0, era{c.Start, types.NewValidatorSet(validators)})
}

// checkQuorum verifies a commit by the validators of its height.
func (cs *commits) checkQuorum(signed *types.SignedHeader, height format.Height) error {
	validators := cs.eras[slices.IndexFunc(cs.eras, func(e era) bool { return e.start <= height })].validators
	err := validators.VerifyCommit(cs.chainID, signed.Commit.BlockID, int64(height), signed.Commit)
	if err != nil && height > cs.replayed+model.Notice && !bytes.Equal(signed.ValidatorsHash, validators.Hash()) {
		return errEarly
	}
	return err
}

// checkSuspended judges the rejection of a transaction as suspended.
func (r *replay) checkSuspended(block *megablock, result format.Result) {
	height := block.manifest.Height
	charter := r.charters.At(height)
	// A bundle that was waiting ends as the suspension begins, and no part of that megablock has its bytes.
	justified := charter.Start == height && slices.ContainsFunc(charter.Applications, func(a model.Application) bool { return a.Suspended })
	if i := slices.IndexFunc(block.cut, func(tx *format.Tx) bool { return tx.ID == result.ID }); i >= 0 {
		want, _ := charter.Suspension(block.cut[i])
		justified = sameOutcome(want, result.Outcome)
	}
	if r.counts.suspended++; !justified {
		r.findings.violate(record.RuleModel, "height %d says that %s was %v, and the model does not", height, result.ID, result.Outcome)
	}
}

// effectOf runs a transaction in the model, under the charter of the height that its legs see.
func (r *replay) effectOf(tx *format.Tx, height format.Height, time int64) (effect *model.Effect) {
	charter := r.charters.At(height)
	if outcome, suspended := charter.Suspension(tx); suspended {
		r.findings.violate(record.RuleModel, "%s ran in %s, which was suspended from height %d", tx.ID, tx.Legs[outcome.Leg].App, charter.Start)
	}
	if charter.Part(tx.Legs[0].App) < len(r.genesis.Applications) {
		for _, leg := range tx.Legs {
			if part := charter.Part(leg.App); part >= 0 && part < len(r.genesis.Applications) {
				r.model.SetRules(leg.App, charter.Applications[part].Rules)
			}
		}
		effect = r.model.RunAt(tx, height, time)
	} else {
		effect = r.counter.Run()
	}
	for i, output := range effect.Outputs {
		effect.Outputs[i] = model.UnderRules(charter.Applications[charter.Part(tx.Legs[i].App)].Rules, output)
		if !effect.Outputs[i].IsEmpty() {
			r.counts.outputs++
		}
	}
	return effect
}
