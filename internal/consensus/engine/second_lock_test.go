package engine

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// answer makes a validator give one answer to every ask.
func (p *plug) answer(a wire.Answer) {
	p.Serve(wire.AskTopic, func(context.Context, mesh.Peer, []byte) ([]byte, error) { return a.Append(nil), nil })
}

// greetedBy returns what validator 0 answers to another's greeting.
func (a *arena) greetedBy(p *plug) wire.Answer {
	ask := wire.Ask{Turn: wire.Turn{Height: 1}, Greeting: true}
	return must.Get(wire.ParseAnswer(must.Get(p.Call(a.t.Context(), 0, wire.AskTopic, ask.Append(nil)))))
}

// atSecondHeight has validator 0 recover at height 1, which turns out to be decided before the others have left its first round.
func atSecondHeight(t *testing.T, test func(t *testing.T, a *arena, others []*plug)) {
	alone(t, func(t *testing.T, a *arena, others []*plug) {
		a.wipeAndResume()
		s := a.seats[0]
		if answer := a.greetedBy(others[1]); !answer.Vouches || !answer.Doubts {
			t.Errorf("it may have precommitted at height 2, and answers %+v", answer)
		}
		m := &format.Manifest{Height: 1}
		m.Root = m.CombinedRoot()
		s.Learn(must.Get(certificate.Parse(certificatetest.Sign(a.genesis, m, time.Now().UnixMilli(), 1, 2, 3))))
		time.Sleep(time.Second)
		if answer := a.greetedBy(others[1]); !answer.Vouches || answer.Doubts {
			t.Errorf("with the certificate of height 1 it answers %+v", answer)
		}
		test(t, a, others)
	})
}

// showFirstPolka has a validator leave round 0 of height 2, and show a polka there for a block of some builder.
func (p *plug) showFirstPolka(builder *plug) signer.Block {
	a, turn := p.arena, wire.Turn{Height: 2}
	block := builder.proposal(a.seats[0].Engine, turn)
	valid := &wire.Valid{Content: block.Content}
	for voter := 1; voter < 4; voter++ {
		prevote := signer.Statement{Position: signer.Position{Height: 2, Step: signer.Prevote}, Block: block.Block, Time: 1}
		valid.Polka = append(valid.Polka, wire.Vote{Validator: voter, Statement: resign(a.roster, voter, prevote)})
	}
	p.answer(wire.Answer{Vouches: true, Valid: valid, Votes: []wire.Vote{p.vote(turn, signer.Precommit, none)}})
	return block.Block
}

// That polka may have formed ahead, and the key may have precommitted its block while all the others were still at height 1.
func TestARecoveredKeyTakesALockAtItsSecondHeightToo(t *testing.T) {
	atSecondHeight(t, func(t *testing.T, a *arena, others []*plug) {
		record := a.seats[0].voter.signer.Record
		others[1].showAt(2, 0, 1)
		others[2].showAt(2, 0, 1)
		if a.within(time.Minute, func() bool { return !record().Recovering }) {
			t.Fatal("it goes on before it has heard the validator that holds the polka")
		}
		block := others[3].showFirstPolka(others[3])
		if !a.within(time.Minute, func() bool { return !record().Recovering }) || record().Lock.Height != 2 || record().Lock.Block != block {
			t.Errorf("its record is %+v", record())
		}
	})
}

func TestAVoucherWithDoubtsBoundsNoLostRecord(t *testing.T) {
	alone(t, func(t *testing.T, a *arena, others []*plug) {
		s := a.seats[0]
		s.fs = vfs.NewMem()
		others[1].answer(wire.Answer{Vouches: true, Doubts: true})
		isBounded := func() bool { return s.voter.sitsOutThrough() > 0 }
		if a.start(0); a.within(time.Minute, isBounded) {
			t.Fatalf("it takes height %d for the last at which it may have signed", s.voter.sitsOutThrough())
		}
		if others[1].answer(wire.Answer{Vouches: true}); !a.within(time.Second, isBounded) {
			t.Errorf("once the doubts have ended, it says: %s", s.Status().Reason)
		}
	})
}
