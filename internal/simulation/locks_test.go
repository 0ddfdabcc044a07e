package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
)

// A fork by a forgotten lock needs so many coincidences that about one drawn storm in 3,000 has them. Here they are
// scripted, in the first bare worlds that have four equal validators, of which one is an adversary.
func TestLocksOutlastARestart(t *testing.T) {
	amongFour(t, 1, 8, (*world).restartTheLocked)
}

// amongFour plays a scene in so many bare worlds from a seed on.
func amongFour(t *testing.T, seed uint64, left int, scene func(*world)) {
	if seedRuntime == nil {
		t.Skip("only TestPlantedBugsAreCaught stages it, with a bug and without")
	}
	for ; left > 0; seed++ {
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
				if r := w.play(func() { scene(w) }); r.Failure != "" {
					t.Error(r.Failure)
				}
			})
		})
	}
}

// reaches waits for a step of a script.
func (w *world) reaches(what string, condition func() bool) bool {
	if !w.await(time.Now().Add(time.Hour), condition) {
		w.fail("the script has failed to reach %s: %s", what, w.describe())
	}
	return w.ctx.Err() == nil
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

	var first *wire.Valid
	if !w.reaches("a hidden polka", func() bool { first = b.valid(1, w.auditor.frontier.Round-1); return first != nil }) {
		return
	}
	b.ballots[signer.Prevote] = []ballot{b.voteLeader}
	isFree := func(n *node) bool { return n.record().Lock.Height == 0 }
	if !w.reaches("the locks", func() bool { return !slices.ContainsFunc(pair, isFree) }) {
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
		return w.reaches("a later round", func() bool { return w.auditor.frontier.Round > last })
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

func TestARecoveryTakesItsLockAtTheSecondHeight(t *testing.T) {
	amongFour(t, flightSeeds+1, 4, (*world).forgetALockAhead)
}

// forgetALockAhead has one validator alone see a height decided, precommit at the next, and lose its record. The others learn of the
// decision once its recovery has begun, and precommit too. That block can then have a certificate, and no later proposal arrives.
func (w *world) forgetALockAhead() {
	b := w.byzantine
	victim, others := b.targets()[0], b.targets()[1:]
	b.tactics, w.calm = tactics{replies: []reply{b.replyEmpty}}, false
	precommits := &rule{bySender: true, kinds: 1 << signer.Precommit, loses: true, stopped: map[envelope]bool{{from: victim}: true}}
	unheard := []*rule{precommits, {kinds: 1 << repair, share: 1, loses: true}}
	var lock signer.Statement
	isAhead := func() bool {
		lock = victim.record().Lock
		return lock.Round == 0 && lock.Height > w.auditor.decided && !slices.ContainsFunc(others, func(n *node) bool { return n.life.engine.Newest()+2 != lock.Height })
	}
	// That takes a moment at which the height above has its polka in time.
	for attempt := 0; ; attempt++ {
		w.scheduler.rules = nil
		if steady := w.auditor.decided + 12; !w.reaches("a steady chain", func() bool { return w.auditor.decided >= steady }) {
			return
		}
		if w.scheduler.rules = unheard; w.await(time.Now().Add(time.Second), isAhead) && sleep(w.ctx, 200*ms) && isAhead() {
			break
		} else if attempt == 20 {
			w.fail("the script has failed to reach a lock ahead: %s", w.describe())
		}
	}
	below := must.Get(victim.life.engine.Certificate(lock.Height - 1))
	victim.wipe()
	victim.forget()
	precommits.kinds |= 1 << signer.Prevote
	w.recover(victim, b.members)
	for !victim.record().Recovering || victim.record().Lost { // It must not draw the others on.
		if !sleep(w.ctx, ms) {
			return
		}
	}
	if record := victim.record(); record.Abstain+2 != lock.Height {
		w.fail("the script has failed: it recovers above height %d, and had precommitted at %d", record.Abstain, lock.Height)
	}
	for _, n := range b.targets() {
		n.life.engine.Learn(below)
	}
	w.scheduler.rules = []*rule{{kinds: 1<<signer.Propose | 1<<repair, share: 1, loses: true}}
	for victim.record().Recovering && sleep(w.ctx, ms) {
	}
	w.scheduler.rules[0].kinds |= 1 << greeting // whose answers have the proposal too
	if !w.reaches("a block that can be certified", func() bool { return w.auditor.at(lock.Height).certifiable != nil }) {
		return
	}
	if w.reaches("the key's prevote", func() bool { return victim.record().Signed[signer.Prevote].Height == lock.Height }) {
		w.heal()
		w.demandConsensus()
	}
}

// Fences keep a key from abstaining far above its tip, but the record of an earlier release may still do so.
func TestAKeyDoesNotVouchBelowItsAbstention(t *testing.T) {
	amongFour(t, 1, 1, func(w *world) {
		n, asker := w.byzantine.targets()[0], w.byzantine.targets()[1]
		vouches := func() bool {
			reply, err := asker.life.callEarly(w.ctx, n.peer, wire.AskTopic, wire.Ask{Turn: wire.Turn{Height: 1}, Greeting: true}.Append(nil))
			return err == nil && must.Get(wire.ParseAnswer(reply)).Vouches
		}
		if !w.reaches("its word", vouches) {
			return
		}
		n.kill()
		key := must.Get(signer.Open(n.engineDisk, signerDir, nil, nil))
		must.Do(errors.Join(key.Abstain(w.auditor.decided+5), key.Close()))
		if n.start(); w.await(time.Now().Add(time.Minute), vouches) {
			w.fail("it vouches at height %d, and may have signed through %d", n.life.engine.Newest(), n.record().Abstain)
		}
	})
}

// A block above a parent that has its polka and still loses is too rare for a storm, so this polka is made with the honest keys.
// Validators that took it for valid would propose that block in every round.
func TestAnOrphansPolkaHaltsNothing(t *testing.T) {
	amongFour(t, 1, 2, func(w *world) {
		b := w.byzantine
		b.tactics, w.calm = tactics{replies: []reply{b.replyEmpty}}, false
		if !w.reaches("a steady chain", func() bool { return w.auditor.decided >= 5 }) {
			return
		}
		w.scheduler.rules = []*rule{{kinds: 1<<signer.Propose | 1<<repair, share: 1, loses: true}}
		if !w.reaches("a height that fails", func() bool { return w.auditor.frontier.Height > w.auditor.decided && w.auditor.frontier.Round > 0 }) {
			return
		}
		turn := wire.Turn{Height: w.auditor.decided + 1}
		var message cmtproto.Block
		must.Do(message.Unmarshal(b.build(turn, sound).Content))
		message.Header.LastBlockId.Hash[0]++
		valid := &wire.Valid{Content: must.Get(message.Marshal())}
		name := types.BlockID{Hash: must.Get(types.BlockFromProto(&message)).Hash(), PartSetHeader: types.NewPartSetFromData(valid.Content, types.BlockPartSizeBytes).Header()}
		for _, n := range w.validators() {
			prevote := signer.Statement{Position: signer.Position{Height: turn.Height, Step: signer.Prevote}, Block: wire.FromBlockID(name)}
			valid.Polka = append(valid.Polka, wire.Vote{Validator: int(n.peer), Statement: b.sign(n, prevote)})
		}
		shown := map[*node]bool{}
		b.replies = []reply{func(asker *node, _ wire.Ask) *wire.Answer { shown[asker] = true; return &wire.Answer{Valid: valid} }}
		if w.reaches("everyone's question", func() bool { return !slices.ContainsFunc(b.targets(), func(n *node) bool { return !shown[n] }) }) && sleep(w.ctx, time.Second) {
			w.heal()
			b.fallSilent()
			w.demandConsensus()
		}
	})
}
