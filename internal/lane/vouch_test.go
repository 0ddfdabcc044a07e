package lane

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	dto "github.com/prometheus/client_model/go"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
)

func vouchedAfter(d time.Duration) <-chan struct{} {
	vouched := make(chan struct{})
	time.AfterFunc(d, func() { close(vouched) })
	return vouched
}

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

func TestANodeThatOthersRelyOnGoesOnChecking(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, first := range []bool{true, false} {
		onMeteredStage(t, func(t *testing.T, s *stage, _ *meter) {
			vouched := make(chan struct{})
			if !first {
				close(vouched)
			}
			must.Get(s.VouchedBatches(t.Context(), s.deliver(1, newTxsFor(s.genesisHash, 1)...), proposer, vouched))
			for lane := range 3 {
				for range 3 * checkLag / (groupTxs * signatureTime) {
					s.deliver(1+lane, newTxsFor(s.genesisHash, groupTxs)...)
				}
			}
			if time.Sleep(2 * checkLag); s.Busy() == first {
				t.Errorf("before a third it knew the signatures: %t; and it is starved: %[1]t", first)
			}
		})
	}
}

func TestAStarvedVoterTakesSignaturesOnOthersWordAndChecksThemLater(t *testing.T) {
	onVotersStage(t, func(t *testing.T, s *stage) {
		s.starve()
		go func() { must.Do(s.payDebt(t.Context())) }()
		cut := s.deliver(1, newTxsFor(s.genesisHash, 3)...)
		time.Sleep(spread)
		if s.Waiting(0, 0, nil) < 3 {
			t.Error("its waits do not allow for what it has skipped")
		}
		must.Get(s.UncheckedBatches(t.Context(), cut, proposer))
		if _, err := s.log.Get(cut[0].Tip); err == nil {
			t.Error("a batch that nobody has vouched for is in the log")
		}
		began := time.Now()
		must.Get(s.VouchedBatches(t.Context(), cut, proposer, vouchedAfter(checkLag/2)))
		if _, err := s.log.Get(cut[0].Tip); err != nil || s.checked() != 0 || time.Since(began) != checkLag/2 {
			t.Errorf("it votes after %v and %d checks, and the log says %v", time.Since(began), s.checked(), err)
		}
		if time.Sleep(starvedFor + 2*calmFor); s.checked() != 3 || s.debt.weight.Load() != 0 {
			t.Errorf("afterwards it has checked %d, and owes %d", s.checked(), s.debt.weight.Load())
		}
	})
}

// It is among the coming proposers throughout.
func TestAStarvedVoterChecksNothingForAsLongAsItIsOutrun(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		if s.Outrun(); s.Busy() {
			t.Fatal("a slow application has made it starved")
		}
		s.starve()
		for range 6 {
			s.Outrun()
			s.deliver(1, newTxsFor(s.genesisHash, 1)...)
			time.Sleep(starvedFor / 2)
		}
		if s.checked() != 0 {
			t.Errorf("it has checked %d", s.checked())
		}
		if time.Sleep(starvedFor); s.checked() != 6 {
			t.Errorf("afterwards it has checked %d", s.checked())
		}
	})
}

func TestAVoterChecksForItself(t *testing.T) {
	for name, c := range map[string]struct {
		prepare      func(*stage)
		vouch, takes time.Duration
	}{
		"if it is not behind": {func(*stage) {}, 0, 0},
		"if nobody vouches":   {func(s *stage) { s.starve() }, time.Hour, checkLag},
		"if it owes too much": {func(s *stage) { s.starve(); s.debt.weight.Store(maxOwed) }, 0, 0},
	} {
		for _, want := range []error{nil, ErrInvalid} {
			onVotersStage(t, func(t *testing.T, s *stage) {
				c.prepare(s)
				tx, began := newTxsFor(s.genesisHash, 1)[0], time.Now()
				if want != nil {
					tx = forged(tx)
				}
				_, err := s.VouchedBatches(t.Context(), s.deliver(1, tx), proposer, vouchedAfter(c.vouch))
				if !errors.Is(err, want) || s.checked() != 1 || time.Since(began) != c.takes || err == nil && s.Behind() {
					t.Errorf("%s: %v after %v and %d checks, and behind is %t", name, err, time.Since(began), s.checked(), s.Behind())
				}
			})
		}
	}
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

func TestANodeThatStaysStarvedStillFindsAForgery(t *testing.T) {
	onVotersStage(t, func(t *testing.T, s *stage) {
		s.starve()
		must.Get(s.VouchedBatches(t.Context(), s.deliver(1, s.junk(1)...), proposer, vouchedAfter(0)))
		ended := make(chan error, 1)
		go func() { ended <- s.payDebt(t.Context()) }()
		for range dueAfter/time.Second + 1 {
			time.Sleep(time.Second)
			s.starve()
		}
		if len(ended) == 0 || !errors.Is(<-ended, ErrForgery) {
			t.Error("it goes on")
		}
	})
}

func TestAVouchedForgeryStopsEveryLaterRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		// Each run begins with a loss of power, and history then prunes all that it can.
		run := func() *Lanes {
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			log := must.Get(batchlog.Open("log", batchlog.Options{FS: disk}))
			l := New(Config{Genesis: testGenesis(4, time.Second), Network: new(stage), Log: log})
			must.Do(log.Prune(1 << 40))
			if l.workers = 1; log.Size() != 0 {
				t.Error("what is owed counts against history's retention")
			}
			return l
		}
		l := run()
		l.starve()
		good := newTxsFor(l.genesisHash, 4)
		bad := l.deliver(2, good[0], forged(good[1]))
		for _, cut := range []format.Cut{l.deliver(1, good[2]), append(l.deliver(1, good[3]), bad...), l.deliver(3, good[1])} {
			must.Get(l.VouchedBatches(t.Context(), cut, proposer, vouchedAfter(0)))
		}
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			err := run().Run(ctx)
			if cancel(); !errors.Is(err, ErrForgery) || !strings.Contains(err.Error(), bad[0].Tip.String()) {
				t.Fatalf("it ends with %v", err)
			}
		}
		l = run()
		_ = l.Run(t.Context())
		must.Do(l.log.Close())
		if _, err := run().Batches(t.Context(), nil, proposer); !errors.Is(err, ErrForgery) {
			t.Errorf("before it has found the forgery again, a new run says %v of a cut", err)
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
