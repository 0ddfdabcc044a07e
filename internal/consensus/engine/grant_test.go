package engine

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/engine/contract"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
)

// signedUnder signs a statement with one key, which another has granted for some height.
func (r *roster) signedUnder(granter ed25519.PrivateKey, height format.Height, key ed25519.PrivateKey, s signer.Statement) signer.Statement {
	granting := signer.Granting(signer.GrantAt(height), format.AddressOf(key))
	copy(granting.Signature[:], ed25519.Sign(granter, r.signBytes(granting)))
	copy(s.Signature[:], ed25519.Sign(key, r.signBytes(s)))
	s.Grant = signer.GrantOf(granting)
	return s
}

func TestOnlyTheConsensusKeysGrantMakesAFirstStatement(t *testing.T) {
	const height = 20
	g, consensus, node, granted := testGenesis(1, 1, 1, 1), certificatetest.Key(0), certificatetest.Key(50), certificatetest.Key(51)
	g.Validators[0].NodeKey = format.AddressOf(node)
	r := newRoster(g)
	at := func(round int, step signer.Step) signer.Statement {
		return signer.Statement{Position: signer.Position{Height: height, Round: round, Step: step}, Block: signer.Block{Parts: 1}, Time: 1}
	}
	for _, step := range []signer.Step{signer.Propose, signer.Prevote} {
		good := r.signedUnder(consensus, height, granted, at(0, step))
		if parsed := signer.ReadStatement(codec.NewReader(good.Append(nil))); parsed != good || !r.verifies(0, parsed) {
			t.Errorf("a granted %v does not count", step)
		}
		byNodeKey, swapped := r.signedUnder(node, height, node, at(0, step)), r.signedUnder(node, height, node, at(0, step))
		byNodeKey.Grant, swapped.Grant = "", good.Grant
		for name, s := range map[string]signer.Statement{
			"by the node key":                byNodeKey,
			"by it, under a grant overheard": swapped,
			"granted by the node key":        r.signedUnder(node, height, granted, at(0, step)),
			"granted by another validator":   r.signedUnder(certificatetest.Key(1), height, granted, at(0, step)),
			"granted for the heights below":  r.signedUnder(consensus, height-signer.GrantHeights, granted, at(0, step)),
			"granted for the heights above":  r.signedUnder(consensus, height+signer.GrantHeights, granted, at(0, step)),
			"of a later round":               r.signedUnder(consensus, height, granted, at(1, step)),
			"that is a precommit":            r.signedUnder(consensus, height, granted, at(0, signer.Precommit)),
			"that is the grant itself":       good.Grant.For(height), // which would frame a proposer of that height
		} {
			if r.verifies(0, s) {
				t.Errorf("a %v %s counts", step, name)
			}
		}
	}
}

func TestEachHeightHasOneGrantWhichIsDueBeforeItIsInFlight(t *testing.T) {
	for height := format.Height(1); height < 100; height++ {
		if at := signer.GrantAt(height).Height; at != 1 && at+contract.Depth > height || at+signer.GrantLead+signer.GrantHeights <= height {
			t.Errorf("the grant for height %d is at %d", height, at)
		}
	}
}

// Every machine is put back with its memo, so no witness knows better, and the others decide those heights anew.
func TestARemoteSignerGuardsFirstStatementsToo(t *testing.T) {
	inFlight(t, 4, func(a *arena) { a.guard(0) }, func(t *testing.T, a *arena) {
		a.stop(0, 1, 2, 3)
		var images []*vfs.MemFS
		var memos [][]byte
		for _, s := range a.seats {
			images, memos = append(images, s.fs.CrashClone(vfs.CrashCloneCfg{})), append(memos, s.memo().Read())
		}
		a.start(0, 1, 2, 3)
		last := a.seats[1].Newest() + 4*signer.GrantHeights
		must.Get(a.seats[1].Await(t.Context(), last))
		a.stop(0, 1, 2, 3)
		time.Sleep(time.Second)
		for i, s := range a.seats {
			s.fs = images[i]
			check(t, s.memo().Write(memos[i]))
		}
		a.start(0, 1, 2, 3)
		must.Get(a.seats[1].Await(t.Context(), last))
		a.stop(0, 1, 2, 3)
		if !slices.ContainsFunc(a.twice, func(s signing) bool { return s.IsFirst() }) {
			t.Error("the script has failed: the keys without a remote signer have repeated no first statement")
		}
		a.twice = slices.DeleteFunc(a.twice, func(s signing) bool { return s.validator != 0 })
	})
}

func TestASecondFirstProposalIsProvenByItsGrant(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		turn := wire.Turn{Height: 1}
		proposer := s.proposers.of(turn)
		for _, draw := range []format.Draw{s.drawOf(proposer), s.drawOf(0)} {
			p := s.proposalWith(turn, nil, draw)
			p.Time = signer.TimeOn(format.Hash{})
			p.Statement = s.roster().signedUnder(s.keys[proposer], 1, certificatetest.Key(50), p.Statement)
			s.deliver(proposer, wire.ProposalTopic, p.Append(nil))
		}
		caught := s.Status().Equivocations
		if len(caught) != 1 || caught[0].Validator != proposer || caught[0].Step != "proposal" {
			t.Fatalf("it reports %+v", caught)
		}
		for _, half := range caught[0].Proof {
			if half.Grant == nil || !half.proves(s.keys[proposer].Public().(ed25519.PublicKey)) {
				t.Errorf("%+v proves nothing of the consensus key", half)
			}
		}
	})
}

// Otherwise a proposer could give each of two blocks on one parent a time of its own.
func TestAGrantedProposalMustNameItsParent(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		p := s.proposal(wire.Turn{Height: 1}, nil)
		p.Statement = s.roster().signedUnder(s.keys[s.proposers.of(wire.Turn{Height: 1})], 1, certificatetest.Key(50), p.Statement)
		if s.inbox.addProposal(p) == nil {
			t.Error("one with the time of day is taken")
		}
	})
}

// A restart forfeits the grants that the key has signed, so the heights that they cover need a second round if the quorum needs it.
func TestARestartOfAllCostsOneRoundAtTheHeightsOfItsGrants(t *testing.T) {
	for offset := format.Height(0); offset < signer.GrantHeights; offset += 3 {
		inFlight(t, 7, func(*arena) {}, func(t *testing.T, a *arena) {
			must.Get(a.seats[0].Await(t.Context(), 24+offset))
			a.stop(0, 1, 2, 3, 4, 5, 6)
			a.start(0, 1, 2, 3, 4, 5, 6)
			const covered = signer.GrantHeights + signer.GrantLead
			if each, failed := a.pace(0, covered+1); failed > covered+1 || each > 300*time.Millisecond {
				t.Errorf("after height %d, %d rounds have failed, and a height takes %v", 24+offset, failed, each)
			}
			if _, failed := a.pace(0, 20); failed > 0 {
				t.Errorf("%d more rounds have failed", failed)
			}
		})
	}
}
