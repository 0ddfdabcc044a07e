package simulation

import (
	"fmt"
	"slices"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
)

// A fork by a forgotten lock needs so many coincidences that about one drawn storm in 3,000 has them. Here they are
// scripted, in the first bare worlds that have four equal validators, of which one is an adversary.
func TestLocksOutlastARestart(t *testing.T) {
	if seedRuntime == nil {
		t.Skip("only TestPlantedBugsAreCaught stages it, with a bug and without")
	}
	for seed, left := uint64(1), 8; left > 0; seed++ {
		if !isBare(seed) {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dir := t.TempDir()
			cryptotest.SetGlobalRandom(t, seed)
			synctest.Test(t, func(t *testing.T) {
				seedRuntime(seed)
				w := newWorld(seed, dir)
				defer w.end()
				if len(w.validators()) != 4 || w.genesis.TotalPower() != 4 || len(w.byzantine.members) != 1 {
					return
				}
				left--
				if r := w.play(w.restartTheLocked); r.Failure != "" {
					t.Error(r.Failure)
				}
			})
		})
	}
}

// restartTheLocked has two validators prevote one block, and lock on another in a later round, which the adversary could then certify.
// Once they have been restarted, it shows the first block's polka and proposes that again. The third honest validator hears only its proposals.
func (w *world) restartTheLocked() {
	b := w.byzantine
	pair := b.targets()[:2]
	proposals := &rule{bySender: true, byReceiver: true, kinds: 1 << signer.Propose, share: 1, loses: true}
	proposals.stopped = map[envelope]bool{{from: pair[0], to: pair[1]}: false, {from: pair[1], to: pair[0]}: false}
	w.calm, w.scheduler.rules = false, []*rule{proposals, {kinds: 1 << repair, share: 1, loses: true}}
	b.tactics = tactics{offers: []offer{b.offerNothing}, replies: []reply{b.replyEmpty}}
	b.ballots[signer.Prevote], b.ballots[signer.Precommit] = []ballot{b.voteNil}, []ballot{b.voteNil}
	reaches := func(what string, condition func() bool) bool {
		if !w.await(time.Now().Add(time.Hour), condition) {
			w.fail("the script has failed to reach %s: %s", what, w.describe())
		}
		return w.ctx.Err() == nil
	}

	var first *wire.Valid
	if !reaches("a hidden polka", func() bool { first = b.valid(1, w.auditor.frontier.Round-1); return first != nil }) {
		return
	}
	b.ballots[signer.Prevote] = []ballot{b.voteLeader}
	isFree := func(n *node) bool { return n.record().Lock.Height == 0 }
	if !reaches("the locks", func() bool { return !slices.ContainsFunc(pair, isFree) }) {
		return
	}

	clear(proposals.stopped)
	b.offers = []offer{func(wire.Turn) *wire.Proposal {
		return &wire.Proposal{Statement: signer.Statement{Block: first.Block(), ValidRound: first.Turn().Round}, Content: first.Content, Polka: first.Polka}
	}}
	// It votes only in its own rounds from now on, so that no new polka locks them again.
	b.ballots[signer.Prevote] = []ballot{func(at signer.Position) []signer.Block {
		if w.auditor.proposer(wire.Turn{Height: at.Height, Round: at.Round}).adversary == nil {
			return b.voteNil(at)
		}
		return []signer.Block{first.Block()}
	}}
	passes := func(rounds int) bool {
		last := w.auditor.frontier.Round + rounds
		return reaches("a later round", func() bool { return w.auditor.frontier.Round > last })
	}
	if !passes(1) { // A validator that starts in the round of its lock finds the polka, and locks anew.
		return
	}
	for _, n := range pair {
		n.kill()
		n.start()
	}
	if passes(2 * len(w.validators())) {
		w.heal()
		w.demandConsensus()
	}
}
