package engine

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// Votes are held while blocks are in flight. Meanwhile the deadlines in those pass, so only a polka can excuse them.
func TestABlockThatWasAcceptedBeforeAHaltIsJudgedAgainForItsPrevote(t *testing.T) {
	type judgement struct {
		validator int
		height    format.Height
	}
	for _, offset := range []time.Duration{0, shortInterval / 3, 2 * shortInterval / 3} {
		var halted atomic.Bool
		var judged sync.Map // when each judgement was last made
		inFlight(t, 4, func(a *arena) {
			a.withhold = func(_, _ int, s signer.Statement) bool { return halted.Load() && s.Step != signer.Propose }
			for i, s := range a.seats {
				s.chain.doubts = func(r Round) bool { judged.Store(judgement{i, r.Height}, time.Now()); return false }
			}
		}, func(t *testing.T, a *arena) {
			prevoters := map[format.Height]map[int]bool{}
			a.setOverhear(func(topic mesh.Topic, from int, message []byte) {
				vote, _ := wire.ParseVote(message)
				at, found := judged.Load(judgement{from, vote.Height})
				if topic != wire.VoteTopic || !vote.IsFirst() || vote.Block.IsNil() || !found {
					return
				}
				if prevoters[vote.Height] == nil {
					prevoters[vote.Height] = map[int]bool{}
				}
				if age := time.Since(at.(time.Time)); age > verdictLife && len(prevoters[vote.Height]) < 3 {
					t.Errorf("validator %d prevotes at height %d by a verdict that is %v old", from, vote.Height, age)
				}
				prevoters[vote.Height][from] = true
			})
			time.Sleep(offset)
			halted.Store(true)
			time.Sleep(2 * rigTrip)
			a.setCut(func(_, _ int) bool { return true })
			time.Sleep(30 * time.Second)
			halted.Store(false)
			a.setCut(nil)
			must.Get(a.seats[0].Await(t.Context(), a.seats[0].Newest()+10))
		})
	}
}
