package engine

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/budget"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/certificate/comet"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/rejoin"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// A chaser is one traitor of four. It splits the prevotes at its own turn. In every round
// that is split two to one, it waits for most of the prevote timeout, and then completes a
// polka for one validator and shows the other two that there will be none. The one locks,
// and the next proposer has chosen another block before it hears of that.
type chaser struct {
	*plug
	honest []int
	// from is the round in which the chase begins. Before it, each polka is kept for later.
	// One that begins late is careful not to equivocate, since its votes would then not be waited for.
	from int

	mu       sync.Mutex
	prevotes map[wire.Turn]map[int]signer.Statement
	contents map[signer.Block][]byte
	last     wire.Polka // the one that it completed last
}

func newChaser(a *arena, from int) *chaser {
	c := &chaser{plug: a.traitor(3), honest: []int{0, 1, 2}, from: from}
	c.prevotes, c.contents = map[wire.Turn]map[int]signer.Statement{}, map[signer.Block][]byte{}
	c.Handle(wire.VoteTopic, c.hearVote)
	c.Handle(wire.ProposalTopic, c.hearProposal)
	return c
}

func (c *chaser) hearProposal(_ mesh.Peer, message []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := must.Get(wire.ParseProposal(message))
	c.contents[p.Block] = p.Content
}

func (c *chaser) hearVote(from mesh.Peer, message []byte) {
	vote := must.Get(wire.ParseVote(message))
	turn := turnOf(vote)
	c.mu.Lock()
	defer c.mu.Unlock()
	if vote.Step != signer.Prevote {
		return
	}
	if c.prevotes[turn] == nil {
		c.prevotes[turn] = map[int]signer.Statement{}
	}
	c.prevotes[turn][int(from)] = vote
	if len(c.prevotes[turn]) == len(c.honest) {
		go c.play(turn, maps.Clone(c.prevotes[turn]))
	}
}

func (c *chaser) proposer(turn wire.Turn) int {
	return c.arena.seats[c.honest[0]].proposers.of(turn)
}

func (c *chaser) play(turn wire.Turn, prevotes map[int]signer.Statement) {
	a := c.arena
	next := wire.Turn{Height: turn.Height, Round: turn.Round + 1}
	for _, odd := range c.honest {
		pair := without(c.honest, odd)
		block := prevotes[pair[0]].Block
		if block.IsNil() || block != prevotes[pair[1]].Block || block == prevotes[odd].Block {
			continue
		}
		// The one who is to lock must not propose next.
		victim := pair[0]
		if c.proposer(next) == victim {
			victim = pair[1]
		}
		var shown []int
		if turn.Round >= c.from {
			shown = []int{victim}
			c.showLast(next)
			// With three prevotes in, the wait has begun. This is the least that it can last.
			time.Sleep(budget.For(budget.Measures{Trip: a.delay}, turn.Round).Prevotes - 3*a.delay - votePoll)
		}
		own := c.vote(turn, signer.Prevote, block, shown...)
		if c.from == 0 {
			c.vote(turn, signer.Prevote, signer.Block{}, without(c.honest, victim)...)
		}
		c.vote(turn, signer.Precommit, signer.Block{}, c.honest...)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.last = wire.Polka{{Validator: pair[0], Statement: prevotes[pair[0]]}, {Validator: pair[1], Statement: prevotes[pair[1]]}, own}
		return
	}
	c.vote(turn, signer.Prevote, signer.Block{}, c.honest...)
}

// showLast shows everyone the polka of the round before, in a proposal for its next turn.
func (c *chaser) showLast(turn wire.Turn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last == nil || c.last.Turn().Height != turn.Height {
		return
	}
	r := c.arena.roster
	if c.proposer(turn) != c.self {
		for turn.Round = 1000; c.proposer(turn) != c.self; turn.Round++ {
		}
	}
	s := signer.Statement{Position: signer.Position{Height: turn.Height, Round: turn.Round}, Block: c.last.Block(), ValidRound: c.last.Turn().Round}
	c.Broadcast(wire.ProposalTopic, (&wire.Proposal{Statement: resign(r, c.self, s), Content: c.contents[s.Block], Polka: c.last}).Append(nil))
}

// run opens each of its turns in round 0 with one block for two validators, and another for the third.
func (c *chaser) run(ctx context.Context) {
	a := c.arena
	e := a.seats[c.honest[0]].Engine
	for height := format.Height(2); ; height++ {
		if _, err := e.Await(ctx, height-1); err != nil {
			return
		}
		turn := wire.Turn{Height: height}
		if c.proposer(turn) != c.self {
			continue
		}
		p := c.proposal(e, turn)
		c.hearProposal(0, p.Append(nil))
		other := must.Get(conflictingProposal(a.roster, c.self, p))
		for i, to := range c.honest {
			c.Send(mesh.Peer(to), wire.ProposalTopic, []*wire.Proposal{p, p, other}[i].Append(nil))
		}
	}
}

// With timely honest validators, a traitor's turn should cost its own round and perhaps
// one more.
func TestATraitorCannotChaseLocksFromRoundToRound(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
				a.delay = delay
				c := newChaser(a, 0)
				a.start(c.honest...)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				go c.run(ctx)

				const heights = 80
				began, rounds, longest := time.Now(), []int{}, time.Duration(0)
				for height := range format.Height(heights) {
					opened := time.Now()
					if decided := must.Get(a.seats[0].Await(ctx, height+1)); decided.Round > 0 {
						rounds = append(rounds, decided.Round)
					}
					longest = max(longest, time.Since(opened))
				}
				t.Logf("%v a height, %v at worst; deciding rounds %v", time.Since(began)/heights, longest, rounds)
				if len(rounds) == 0 {
					t.Fatal("the traitor has split no round")
				}
				if slices.Max(rounds) > 3 {
					t.Errorf("one traitor has kept a height open until round %d", slices.Max(rounds))
				}
			})
		})
	}
}

// The first late rounds wait for locks for less than a slow network needs. One validator refuses
// every block until then, so at each height the traitor comes to them with polkas in hand.
//
// The first round that waits for over three trips is the last that it can spoil. The next two may be its own.
func TestAChaseInLateRoundsEndsOnceTheWaitForLocksSuffices(t *testing.T) {
	slowtest.SkipIfShort(t)
	const calm, chased = 10, 12 // heights
	for delay, suffices := range map[time.Duration]int{40 * time.Millisecond: 4, 150 * time.Millisecond: 6, time.Second: 19} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
				a.delay = delay
				c := newChaser(a, budget.BriskRounds)
				a.seats[0].chain.doubts = func(r Round) bool { return r.Height > calm && r.Number <= c.from }
				a.start(c.honest...)
				var rounds []int
				for i := range format.Height(chased) {
					rounds = append(rounds, must.Get(a.seats[0].Await(t.Context(), calm+1+i)).Round)
				}
				t.Logf("deciding rounds %v", rounds)
				if slices.Max(rounds) > suffices+3 {
					t.Errorf("one traitor has kept a height open until round %d", slices.Max(rounds))
				}
			})
		})
	}
}

// A traitor with two sevenths of the power shows the first of two recovering keys the highest
// round that is believed. That key opens above it, and together they lead everyone there. The
// second key must not then take every honest validator for a liar.
func TestARoundJustUnderTheLimitDoesNotBarTheNextRecovery(t *testing.T) {
	slowtest.SkipIfShort(t)
	inArena(t, 0, []int64{2, 1, 1, 1, 2}, func(t *testing.T, a *arena) {
		const first, second, liar = 2, 3, 4
		traitor := a.traitor(liar)
		a.start(0, 1, first, second)
		must.Get(a.seats[0].Await(t.Context(), 3))
		a.stop(first, second)
		time.Sleep(time.Second)
		for _, i := range []int{first, second} {
			a.seats[i].fs = vfs.NewMem()
			check(t, signer.Recover(a.seats[i].fs, "signer", nil))
		}
		open := wire.Turn{Height: a.seats[0].Newest() + 1, Round: rejoin.MaxRoundLead}
		traitor.vote(open, signer.Precommit, signer.Block{}, 0, 1)

		// The second hears the traitor's answer late.
		a.setCut(func(from, to int) bool { return from == second && to == liar })
		a.start(first, second)
		time.Sleep(time.Second)
		traitor.vote(wire.Turn{Height: open.Height, Round: open.Round + 2}, signer.Precommit, signer.Block{}, 0, 1)
		time.Sleep(3 * time.Minute)
		a.setCut(nil)

		// The traitor falls silent, and the operators name it as gone.
		a.stop(liar, first, second)
		for _, i := range []int{first, second} {
			check(t, signer.Recover(a.seats[i].fs, "signer", []int{liar}))
		}
		a.start(first, second)
		if !a.within(10*time.Minute, func() bool { return a.seats[0].Newest() >= open.Height }) {
			for i := range liar {
				status := a.seats[i].Status()
				t.Errorf("validator %d is in round %d of height %d: %s", i, status.Round, status.Height, status.Reason)
			}
		}
	})
}

// A follower that cannot reach a vouching quorum greets the rest at every tick. Those
// greetings must not fill the places that it has for asks.
func TestTwoTraitorsDoNotStarveAFollower(t *testing.T) {
	inArena(t, 1, []int64{1, 1, 1, 1, 1, 1, 1}, func(t *testing.T, a *arena) {
		const follower = 7
		for _, i := range []int{5, 6} {
			a.traitor(i).Serve(wire.AskTopic, func(context.Context, mesh.Peer, []byte) ([]byte, error) {
				return wire.Answer{}.Append(nil), nil
			})
		}
		a.setCut(func(from, to int) bool { return from == follower && to == 0 })
		a.start(0, 1, 2, 3, 4)
		must.Get(a.seats[0].Await(t.Context(), 3))
		a.start(follower)
		target := a.seats[0].Newest() + 10
		if !a.within(time.Minute, func() bool { return a.seats[follower].Newest() >= target }) {
			t.Errorf("with links to four honest validators at height %d, it is at %d", a.seats[0].Newest(), a.seats[follower].Newest())
		}
	})
}

// Two traitors hold every ask for nearly as long as a follower waits.
func TestTwoTraitorsDoNotDelayAFollower(t *testing.T) {
	slowtest.SkipIfShort(t)
	inArena(t, 1, []int64{1, 1, 1, 1, 1, 1, 1}, func(t *testing.T, a *arena) {
		const follower = 7
		for _, i := range []int{5, 6} {
			a.traitor(i).Serve(wire.AskTopic, func(context.Context, mesh.Peer, []byte) ([]byte, error) {
				time.Sleep(askTimeout - 10*time.Millisecond)
				return wire.Answer{}.Append(nil), nil
			})
		}
		a.start(0, 1, 2, 3, 4, follower)
		var worst, late, samples format.Height
		a.within(30*time.Second, func() bool {
			lag := a.seats[0].Newest() - min(a.seats[follower].Newest(), a.seats[0].Newest())
			worst = max(worst, lag)
			samples++
			if lag > 3 {
				late++
			}
			return false
		})
		if worst > 5 {
			t.Errorf("it was up to %d heights behind, and more than 3 for %d%% of the time", worst, 100*late/samples)
		}
	})
}

// A proposer may sign a block for any far turn of its own.
func TestAJunkBlockCostsLittleMoreThanItsSize(t *testing.T) {
	r := newRoster(testGenesis(1, 1, 1, 1))
	state := must.Get(r.stateAfter(nil))
	block := must.Get(state.MakeBlock(1, types.Txs{{1}}, new(types.Commit), nil, r.Validators.Validators[0].Address))
	const room = wire.MaxBlockBytes - 1024
	for name, fill := range map[string]func(*cmtproto.Block) []byte{
		"empty transactions": func(b *cmtproto.Block) []byte {
			b.Data.Txs = make([][]byte, room/2)
			return must.Get(b.Marshal())
		},
		"empty signatures": func(b *cmtproto.Block) []byte {
			// A second LastCommit field is merged into the first.
			signatures := slices.Repeat([]byte{0x22, 0}, room/2)
			size := len(signatures)
			return append(append(must.Get(b.Marshal()), 0x22, byte(size)|0x80, byte(size>>7)|0x80, byte(size>>14)), signatures...)
		},
	} {
		content := fill(must.Get(block.ToProto()))
		parts := types.NewPartSetFromData(content, types.BlockPartSizeBytes)
		turn := wire.Turn{Height: 1, Round: 1 << 20}
		s := signer.Statement{Position: signer.Position{Height: 1, Round: turn.Round}, ValidRound: -1, Block: nameOf(block, parts)}
		p := must.Get(wire.ParseProposal((&wire.Proposal{Statement: resign(r, r.proposer(turn), s), Content: content}).Append(nil)))

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		began := time.Now()
		_, err := r.checkProposal([]int{r.proposer(turn)}, p)
		took := time.Since(began)
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > 8*wire.MaxBlockBytes {
			t.Errorf("%s: %d MB allocated in %v for a block of 1 MB, and then: %.60v", name, spent>>20, took, err)
		}
	}
}

// An opening and a traitor are a third, and lead a whole validator to a round that no quorum has
// come near. When that validator is recovered in turn, nobody who answers shows the round.
func TestAValidatorLedOnByAnOpeningDoesNotSignTwice(t *testing.T) {
	inArena(t, 0, []int64{2, 1, 1, 1, 2}, func(t *testing.T, a *arena) {
		const first, second, liar = 2, 3, 4
		wipe := func(i int, gone ...int) {
			a.stop(i)
			a.seats[i].fs = vfs.NewMem()
			check(t, signer.Recover(a.seats[i].fs, "signer", gone))
		}
		traitor := a.traitor(liar)
		a.start(0, 1, first, second)
		must.Get(a.seats[0].Await(t.Context(), 3))
		wipe(first)
		time.Sleep(time.Second)
		open := a.seats[0].Newest() + 1

		// From the moment of the opening, the others do not hear these two.
		a.setOverhear(func(_ mesh.Topic, from int, _ []byte) {
			if from == first {
				a.cut = func(from, to int) bool { return from < first && to >= first }
			}
		})
		claim := traitor.vote(wire.Turn{Height: open, Round: 3}, signer.Precommit, signer.Block{})
		var lying atomic.Bool
		lying.Store(true)
		traitor.Serve(wire.AskTopic, func(_ context.Context, from mesh.Peer, _ []byte) ([]byte, error) {
			answer := wire.Answer{Vouches: true}
			if from == first && lying.Load() {
				answer.Votes = []wire.Vote{claim}
			}
			return answer.Append(nil), nil
		})
		a.start(first)
		time.Sleep(time.Second)
		lying.Store(false)
		traitor.vote(wire.Turn{Height: open, Round: 5}, signer.Precommit, signer.Block{}, second)
		time.Sleep(time.Second)

		a.stop(liar)
		wipe(first, liar)
		wipe(second, liar)
		time.Sleep(time.Second)
		a.setOverhear(nil)
		a.setCut(func(from, to int) bool { return from == first && to == 0 }) // so the second opens first
		a.start(first, second)
		time.Sleep(time.Second)
		a.setCut(nil)
		if !a.within(2*time.Minute, func() bool { return a.seats[0].Newest() >= open }) {
			for i := range liar {
				status, record := a.seats[i].Status(), a.seats[i].voter.signer.Record()
				t.Errorf("validator %d is in round %d, barred %v, last %v: %s", i, status.Round, record.BarredRounds, record.Last(), status.Reason)
			}
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		if len(a.twice) > 0 {
			t.Errorf("signed twice: %+v, by validator %d", a.twice, a.twice[0].validator)
		}
	})
}

// A traitor and one fast clock are enough to put the chain's time an hour ahead.
func TestAFollowerIsNotCurrentByItsOwnDisk(t *testing.T) {
	inArena(t, 1, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		m := &format.Manifest{Height: 5}
		m.Root = m.CombinedRoot()
		a.start(4)
		a.seats[4].Learn(must.Get(a.seats[4].verifier.Verify(certificatetest.Sign(a.genesis, m, time.Now().Add(time.Hour).UnixMilli()))))
		must.Get(a.seats[4].Await(t.Context(), 5))
		a.stop(4)
		time.Sleep(50 * time.Minute)
		a.start(4)
		if height, known := a.seats[4].Current(); known {
			t.Errorf("after 50 minutes off, and without a peer, it is current at height %d", height)
		}
	})
}

// Evidence stands in the place of the commit, and has the signatures nested in it.
func TestJunkInEvidenceCostsLittleMoreThanItsSize(t *testing.T) {
	r := newRoster(testGenesis(1, 1, 1, 1))
	field := func(number protowire.Number, message []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), message)
	}
	signatures := slices.Repeat(field(4, nil), wire.MaxBlockBytes/2-64)
	// An attack on a light client, its conflicting block, that one's signed header, and its commit.
	evidence := field(1, field(2, field(1, field(1, field(2, signatures)))))
	content := slices.Concat(field(1, nil), field(2, nil), field(3, nil), field(3, evidence))

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	began := time.Now()
	_, err := r.checkContent(1, wire.FromBlockID(types.BlockID{PartSetHeader: partsOf(content)}), content)
	took := time.Since(began)
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > 8*wire.MaxBlockBytes {
		t.Errorf("%d MB allocated in %v for a block of 1 MB, and then: %.60v", spent>>20, took, err)
	}
}

// An answer may hold sixteen certificates that are not wanted. Each is decoded in full to
// learn that, so none may be padded.
func TestUnwantedCertificatesCostLittleMoreThanTheirSize(t *testing.T) {
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.start(0, 1, 2)
		d := must.Get(comet.Decode(must.Get(a.seats[0].Await(t.Context(), 1)).Bytes))
		a.stop(1, 2)
		for len(d.Commit.Signatures) < (certificate.MaxSignedHeaderBytes-2048)/17 {
			d.Commit.Signatures = append(d.Commit.Signatures, types.NewCommitSigAbsent())
		}
		answer := wire.Answer{Certificates: slices.Repeat([][]byte{d.Encode()}, 15)}
		size := uint64(len(answer.Append(nil)))

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := a.seats[0].repair.accept(answer)
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; err == nil && spent > 8*size {
			t.Errorf("%d MB allocated for an answer of %d MB, which passes for honest", spent>>20, size>>20)
		}
	})
}
