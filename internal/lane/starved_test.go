package lane

import (
	"errors"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/mesh"
)

// deliver gives a node a new batch of a lane, and returns a cut of it.
func (l *Lanes) deliver(lane int, txs ...*format.Tx) format.Cut {
	b := newChain(lane, 1, txs)[0]
	l.receiveBatch(mesh.Peer(lane), b.Bytes)
	return format.Cut{{Lane: lane, Tip: b.Digest, Count: 1}}
}

func (l *Lanes) starve() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pool.starvedUntil = time.Now().Add(starvedFor)
}

func (l *Lanes) checked() int {
	var m dto.Metric
	must.Do(l.metrics.signatures.Write(&m))
	return int(m.GetCounter().GetValue())
}

// onVotersStage is a stage whose node is not about to propose.
func onVotersStage(t *testing.T, test func(t *testing.T, s *stage)) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		s.voter.Store(true)
		time.Sleep(2 * choresPeriod)
		test(t, s)
	})
}

func TestOnlyOverAThirdOfTheLanesCanShowThatANodeIsBehind(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, c := range []struct {
		lanes        int
		forged, want bool // A forger's lane is restricted, and so is checked last on any machine.
	}{{2, false, false}, {3, false, true}, {2, true, false}, {3, true, false}} {
		onMeteredStage(t, func(t *testing.T, s *stage, _ *meter) {
			for lane := range c.lanes {
				for range 3 * checkLag / (groupTxs * signatureTime) {
					if c.forged {
						s.deliver(1+lane, s.junk(groupTxs)...)
					} else {
						s.deliver(1+lane, newTxsFor(s.genesisHash, groupTxs)...)
					}
				}
			}
			for range 10 {
				s.deliver(5, newTxsFor(s.genesisHash, 1)...)
				time.Sleep(checkLag / 5)
			}
			if s.Behind() != c.want {
				t.Errorf("with %d of 7 lanes flooded, forged %t, behind is %t", c.lanes, c.forged, !c.want)
			}
			if time.Sleep(2 * starvedFor); s.Behind() {
				t.Error("it stays behind")
			}
		})
	}
}

func TestANodeWhoseVotesArePromptIsNotStarvedByABurst(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, outrun := range []bool{false, true} {
		onMeteredStage(t, func(t *testing.T, s *stage, _ *meter) {
			if outrun {
				s.Outrun()
			}
			must.Get(s.Batches(t.Context(), s.deliver(1, newTxsFor(s.genesisHash, 1)...), proposer))
			for lane := range 3 {
				for range 3 * checkLag / (groupTxs * signatureTime) {
					s.deliver(1+lane, newTxsFor(s.genesisHash, groupTxs)...)
				}
			}
			if time.Sleep(2 * checkLag); s.Busy() != outrun {
				t.Errorf("others have outrun it: %t; and it is starved: %t", outrun, s.Busy())
			}
		})
	}
}

func TestAStarvedVoterStaysSoForAsLongAsItIsOutrun(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		if s.Outrun(); s.Busy() {
			t.Fatal("a slow application has made it starved")
		}
		s.starve()
		for range 6 {
			s.Outrun()
			if time.Sleep(starvedFor / 2); !s.Behind() {
				t.Fatal("it would propose")
			}
		}
		if time.Sleep(starvedFor); s.Behind() {
			t.Error("it stays behind")
		}
	})
}

// So no share of the power short of a quorum can commit a transaction that its sender never signed.
func TestEveryVoterChecksEverySignature(t *testing.T) {
	for name, prepare := range map[string]func(*stage){
		"sound":              func(*stage) {},
		"starved":            func(s *stage) { s.starve() },
		"starved and outrun": func(s *stage) { s.starve(); s.Outrun() },
	} {
		for _, want := range []error{nil, ErrInvalid} {
			onVotersStage(t, func(t *testing.T, s *stage) {
				prepare(s)
				tx, began := newTxsFor(s.genesisHash, 1)[0], time.Now()
				if want != nil {
					tx = forged(tx)
				}
				cut := s.deliver(1, tx)
				_, _ = s.UncheckedBatches(t.Context(), cut, proposer)
				if _, err := s.Batches(t.Context(), cut, proposer); !errors.Is(err, want) || s.checked() != 1 || time.Since(began) != 0 {
					t.Errorf("%s: %v after %v and %d checks", name, err, time.Since(began), s.checked())
				}
				if _, err := s.log.Get(cut[0].Tip); (err == nil) != (want == nil) {
					t.Errorf("%s: of a batch whose verdict is %v, the log says %v", name, want, err)
				}
			})
		}
	}
}

func TestADecidedCutIsLoggedWithoutACheck(t *testing.T) {
	onVotersStage(t, func(t *testing.T, s *stage) {
		cut, began := s.deliver(1, newTxsFor(s.genesisHash, 3)...), time.Now()
		must.Get(s.DecidedBatches(t.Context(), cut, proposer))
		if _, err := s.log.Get(cut[0].Tip); err != nil || time.Since(began) != 0 {
			t.Errorf("it has taken %v, and the log says %v", time.Since(began), err)
		}
		if time.Sleep(time.Second); s.checked() != 0 {
			t.Errorf("it has checked %d", s.checked())
		}
	})
}

func TestAStarvedNodeThatMustProposeStillHasSomethingToCut(t *testing.T) {
	onVotersStage(t, func(t *testing.T, s *stage) {
		s.starve()
		s.deliver(1, newTxsFor(s.genesisHash, 1)...)
		time.Sleep(spread)
		s.voter.Store(false)
		if time.Sleep(2 * choresPeriod); len(s.Cut(0, 0, nil)) != 1 {
			t.Error("it would propose an empty cut")
		}
	})
}

// A spike starves all validators at once. Were each to pass, every height would take three rounds.
func TestAStarvedNodeProposesUnlessItWouldLeaveOutMoreThanItCuts(t *testing.T) {
	onVotersStage(t, func(t *testing.T, s *stage) {
		s.deliver(1, newTxsFor(s.genesisHash, 3)...)
		time.Sleep(spread)
		s.starve()
		if s.deliver(2, newTxsFor(s.genesisHash, 2)...); s.Behind() {
			t.Error("it passes although it has checked most")
		}
		if s.deliver(3, newTxsFor(s.genesisHash, 2)...); !s.Behind() {
			t.Error("it proposes although it has skipped most")
		}
	})
}
