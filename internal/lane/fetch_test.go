package lane

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	dto "github.com/prometheus/client_model/go"
	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
)

const (
	roundTrip = 80 * time.Millisecond
	nextTrip  = 2 * time.Millisecond
	budget    = 200 * time.Millisecond // a voter's, at that round trip
	proposer  = 1
)

// A stage is validator 0's lanes in fake time. The test plays the other validators.
type stage struct {
	mesh.Network // nil
	*Lanes
	source *Lanes // holds what the honest peers serve
	began  time.Time

	guard   sync.Mutex
	manners map[mesh.Peer]manner // the rest are honest
	asked   []mesh.Peer

	connections, sent atomic.Uint64 // to validator 1
	tip               atomic.Uint64 // the newest height that is known to be decided
	voter             atomic.Bool   // its node is not about to propose
}

type manner int

const (
	honest manner = iota
	silent
	lying
	emptyHanded
	distant  // it is honest, and takes a second longer
	dawdling // it is empty-handed too, and takes a fifth of the stage's age to say so
	nextDoor // it is honest, and only [nextTrip] away
)

func onStage(t *testing.T, validators int, test func(t *testing.T, s *stage)) {
	synctest.Test(t, func(t *testing.T) {
		s := &stage{manners: map[mesh.Peer]manner{}, began: time.Now()}
		open := func() *Lanes {
			log := must.Get(batchlog.Open(t.TempDir(), batchlog.Options{}))
			t.Cleanup(func() { _ = log.Close() })
			newest := func() format.Height { return format.Height(s.tip.Load()) }
			upcoming := func(validator mesh.Peer, _ int) bool { return validator != 0 || !s.voter.Load() }
			return New(Config{Genesis: testGenesis(validators, time.Second), Network: s, Log: log, Newest: newest, Upcoming: upcoming})
		}
		s.Lanes = open()
		s.source = open()
		var running sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		// One worker, since fake time stands still while another waits for its mutex.
		running.Go(func() { _ = s.verify(ctx) })
		running.Go(func() { _ = s.chores(ctx) })
		running.Go(func() { _ = s.log.Run(ctx) })
		defer running.Wait()
		defer cancel()
		defer s.end()
		test(t, s)
	})
}

func (*stage) Self() mesh.Peer                                                            { return 0 }
func (*stage) Up(mesh.Peer) bool                                                          { return true }
func (*stage) Broadcast(mesh.Topic, []byte)                                               {}
func (*stage) BroadcastSoon(mesh.Topic, []byte)                                           {}
func (*stage) Handle(mesh.Topic, func(mesh.Peer, []byte))                                 {}
func (*stage) Serve(mesh.Topic, func(context.Context, mesh.Peer, []byte) ([]byte, error)) {}

func (s *stage) Connections(to mesh.Peer, _ mesh.Class) uint64 {
	if to != 1 {
		return 0
	}
	return s.connections.Load()
}

func (s *stage) Send(to mesh.Peer, _ mesh.Topic, _ []byte) {
	if to == 1 {
		s.sent.Add(1)
	}
}

func (s *stage) Call(ctx context.Context, to mesh.Peer, _ mesh.Topic, request []byte) ([]byte, error) {
	s.guard.Lock()
	s.asked = append(s.asked, to)
	manner := s.manners[to]
	s.guard.Unlock()
	if manner == silent {
		<-ctx.Done()
	}
	if manner == distant {
		wait.Sleep(ctx, time.Second)
	}
	if manner == dawdling {
		wait.Sleep(ctx, time.Since(s.began)/5)
	}
	switch {
	case manner == nextDoor:
		time.Sleep(nextTrip)
	case !wait.Sleep(ctx, roundTrip):
		return nil, ctx.Err()
	case manner == lying:
		return encodeOffers([][]byte{{1}}, 1), nil
	case manner == emptyHanded || manner == dawdling:
		return encodeOffers(nil, 0), nil
	}
	wants := must.Get(parseWants(request))
	return s.source.collect(wants).encode(wants), nil
}

func (s *stage) takeAsked() (asked []mesh.Peer) {
	s.guard.Lock()
	defer s.guard.Unlock()
	asked, s.asked = s.asked, nil
	return asked
}

// share lets a node serve a batch that is in no lane.
func (l *Lanes) share(b *format.Batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pool.keep(b)
}

// withheld returns a new chain that only the other validators hold, and a cut of it.
func (s *stage) withheld(lane, length int) ([]*format.Batch, format.Cut) {
	chain := newChain(lane, length, newTxsFor(s.genesisHash, 1))
	for _, b := range chain {
		s.source.share(b)
	}
	return chain, format.Cut{{Lane: lane, Tip: chain[length-1].Digest, Count: length}}
}

// vote gets a cut's batches within limit, and returns the time taken and who was asked.
func (s *stage) vote(t *testing.T, cut format.Cut, limit time.Duration) (time.Duration, []mesh.Peer) {
	t.Helper()
	s.takeAsked()
	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	if _, err := s.Batches(ctx, cut, proposer); err != nil {
		t.Fatalf("after asking %v: %v", s.takeAsked(), err)
	}
	return time.Since(began), s.takeAsked()
}

func TestWithheldBatchesCostOneRoundTripHoweverManyGapsTheyLeave(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		chain, cut := s.withheld(3, 9)
		for i := 1; i < len(chain); i += 2 {
			s.receiveBatch(3, chain[i].Bytes)
		}
		if took, asked := s.vote(t, cut, budget); took != maxGrace+roundTrip || !slices.Equal(asked, []mesh.Peer{proposer}) {
			t.Errorf("it took %v, and asked %v", took, asked)
		}
	})
}

func TestLostTranscriptComesPastASilentProposerInTime(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		transcript := format.Transcript{{}}
		s.source.Publish(transcript.Encode())
		s.manners[proposer] = silent
		ctx, cancel := context.WithTimeout(t.Context(), budget)
		defer cancel()
		if _, err := s.Transcript(ctx, transcript.Digest(), proposer); err != nil {
			t.Error(err)
		}
	})
}

func TestHedgeFollowsTheMeasuredRoundTrip(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		for range 20 {
			_, cut := s.withheld(3, 1)
			s.vote(t, cut, time.Minute)
		}
		s.manners[proposer] = silent
		_, cut := s.withheld(3, 1)
		if took, _ := s.vote(t, cut, time.Minute); (took - maxGrace - 3*roundTrip).Abs() > time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

func TestNobodyWaitsTwiceForAHolderThatFailed(t *testing.T) {
	for m, offence := range map[manner]blame.Offence{silent: blame.Silence, lying: blame.Forgery} {
		onStage(t, 7, func(t *testing.T, s *stage) {
			s.manners[proposer] = m
			_, cut := s.withheld(3, 1)
			s.vote(t, cut, budget)
			_, cut = s.withheld(3, 1)
			if took, _ := s.vote(t, cut, budget); took != maxGrace+roundTrip || !s.blames(proposer, offence) {
				t.Errorf("after %v it took %v, and blames %v", offence, took, s.blame.List())
			}
		})
	}
}

func TestDistrustedPeerIsAskedLastButNotNever(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		s.blame.Charge(6, blame.Forgery)
		for peer := range mesh.Peer(6) {
			s.manners[peer] = emptyHanded
		}
		_, cut := s.withheld(3, 1)
		_, asked := s.vote(t, cut, 5*time.Second)
		if before := asked[:slices.Index(asked, 6)]; len(slices.Compact(slices.Sorted(slices.Values(before)))) != 5 {
			t.Errorf("it asked %v", asked)
		}
	})
}

func TestANeighbourThatHasHelpedSparesTheProposer(t *testing.T) {
	onStage(t, 31, func(t *testing.T, s *stage) {
		const neighbour = 30
		s.mu.Lock()
		s.hintRooms[neighbour].probed(time.Millisecond, false, time.Now())
		s.mu.Unlock()
		s.manners[proposer] = distant
		for _, want := range [][]mesh.Peer{{proposer, neighbour}, {neighbour}} {
			_, cut := s.withheld(3, 1)
			if _, asked := s.vote(t, cut, budget); !slices.Equal(slices.Sorted(slices.Values(asked)), want) {
				t.Errorf("it asked %v, and not %v", asked, want)
			}
			time.Sleep(2 * time.Second)
		}
	})
}

// Of six neighbours, two are silent from the start, and one falls silent after it has helped.
func TestSilentNeighboursCostLittleAndOnlyOnce(t *testing.T) {
	onStage(t, 31, func(t *testing.T, s *stage) {
		s.mu.Lock()
		for neighbour := mesh.Peer(25); neighbour < 31; neighbour++ {
			s.hintRooms[neighbour].probed(time.Millisecond, false, time.Now())
			s.manners[neighbour] = nextDoor
		}
		s.mu.Unlock()
		s.manners[25], s.manners[26] = silent, silent
		var total time.Duration
		for height := range 20 {
			_, cut := s.withheld(3, 1)
			// Each height has a proposer of its own, so no open request is one of its source's.
			began := time.Now()
			s.takeAsked()
			must.Get(s.Batches(t.Context(), cut, mesh.Peer(1+height)))
			took := time.Since(began)
			if total += took; took > 2*maxGrace+roundTrip {
				t.Errorf("height %d takes %v", height, took)
			}
			if asked := s.takeAsked(); height == 10 {
				s.guard.Lock()
				s.manners[slices.Max(asked)] = silent
				s.guard.Unlock()
			}
			time.Sleep(250 * time.Millisecond)
		}
		if limit := 20*(maxGrace+nextTrip) + 2*roundTrip + maxGrace; total > limit {
			t.Errorf("they take %v in all, want at most %v", total, limit)
		}
	})
}

func TestDistrustedProposerLosesNoTimeIfItAloneHasTheData(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		s.blame.Charge(proposer, blame.Silence)
		s.manners = map[mesh.Peer]manner{2: silent, 3: silent}
		_, cut := s.withheld(3, 1)
		if took, _ := s.vote(t, cut, budget); took != maxGrace+roundTrip {
			t.Errorf("it took %v", took)
		}
	})
}

func TestFollowerTurnsAwayFromAValidatorThatFailsIt(t *testing.T) {
	for _, m := range []manner{silent, lying} {
		onStage(t, 2, func(t *testing.T, s *stage) {
			s.manners[1] = m
			if err := s.callValidator(t.Context(), newTxs(1), make([]error, 1)); err == nil || !s.blame.Cost(1).Has(blame.AskedLast) {
				t.Errorf("got %v, and blames %v", err, s.blame.List())
			}
		})
	}
}

func TestLaneThatBehavesAgainIsTrustedAfterOneTerm(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		restricted := func() bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.pool.lanes[3].restricted
		}
		s.receiveBatch(3, newChain(3, 1, newTxs(1))[0].Bytes) // for another network
		if time.Sleep(4*time.Second + 2*choresPeriod); !restricted() {
			t.Error("within the term it is not restricted")
		}
		if time.Sleep(time.Second + 2*choresPeriod); restricted() {
			t.Error("after the term it is restricted")
		}
	})
}

func TestHandOffsAvoidDistrustedValidators(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		s.blame.Charge(2, blame.LostHandOff)
		s.mu.Lock()
		defer s.mu.Unlock()
		turn := 0
		if takers := []int{s.nextTaker(&turn), s.nextTaker(&turn), s.nextTaker(&turn)}; !slices.Equal(takers, []int{1, 3, 1}) {
			t.Errorf("it hands off to %v", takers)
		}
	})
}

func TestCreditShrinksWhenOurBatchesWaitLongCutAfterCut(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		txs := newTxs(1)
		s.mu.Lock()
		s.intake.limits.cut = weigh(txs[0]) // so that no cut is light
		full := s.intake.share()
		s.mu.Unlock()
		for i, b := range newChain(0, int(floodAfter/longWait)+1, txs) {
			s.receiveBatch(0, b.Bytes)
			time.Sleep(longWait)
			s.Ordered(format.Height(i+1), []*format.Batch{b})
		}
		if share := s.intake.share(); share != full*floodPercent/100 {
			t.Errorf("its share went from %d to %d", full, share)
		}
	})
}

func TestBatchIsForgottenSoonUnlessItsOwnerSendsItAgain(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		stray, _ := s.withheld(3, 1)
		sentAgain, want := s.withheld(3, 1)
		s.receiveBatch(3, stray[0].Bytes)
		for i := range format.Height(2) {
			s.receiveBatch(3, sentAgain[0].Bytes)
			time.Sleep(time.Second)
			s.Ordered((i+1)*s.limits.patience, nil)
		}
		if cut := s.Cut(0, 0, nil); !slices.Equal(cut, want) {
			t.Errorf("it cuts %v", cut)
		}
	})
}

func TestTempoLeavesTimeForTwoRequests(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		usual := time.Duration(rapid.Int64Range(0, int64(time.Second)).Draw(t, "usual"))
		left := time.Duration(rapid.Int64Range(int64(time.Millisecond), int64(time.Minute)).Draw(t, "left"))
		if tempo := newTempo(usual, left); tempo.grace <= 0 || tempo.grace+2*tempo.hedge > left {
			t.Fatalf("%+v", tempo)
		}
	})
}

// A proposal's notices and its verification all seek the same data.
func TestSearchesForDataThatNobodyHasAreCheap(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		const limit = 5 * time.Second
		s.manners[proposer] = silent
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		phantom := format.Cut{{Lane: 3, Tip: format.Hash{1}, Count: 1}}
		_, _ = s.Batches(ctx, phantom, proposer)
		if asked := s.takeAsked(); len(asked) > int(limit/(2*roundTrip)) || slices.Contains(asked[1:], proposer) {
			t.Errorf("it asked %v", asked)
		}

		s.manners[proposer] = honest
		_, cut := s.withheld(3, 1)
		var searches sync.WaitGroup
		for range 3 {
			searches.Go(func() { _, _ = s.Batches(t.Context(), cut, proposer) })
		}
		searches.Wait()
		if asked := s.takeAsked(); len(asked) != 1 {
			t.Errorf("three searches at once asked %v", asked)
		}
	})
}

func TestLaneIsSentAgainAfterAReconnectionTooQuickToSee(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		time.Sleep(time.Second + choresPeriod/2)
		own, _ := s.withheld(0, 1)
		s.receiveBatch(0, own[0].Bytes)
		s.connections.Add(1)
		time.Sleep(time.Second)
		if sent := s.sent.Load(); sent != 1 {
			t.Errorf("it was sent %d times", sent)
		}
	})
}

// Such a cut evicts its own batches, and must not take their verdicts with them.
func TestCutThatOutweighsTheCacheIsVerifiedOnce(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		tx := newTxsFor(s.genesisHash, 1)
		txs := slices.Repeat(tx, 1000)
		chain := newChain(3, cacheWeight/weighAll(txs)+5, txs)
		cut := format.Cut{{Lane: 3, Tip: chain[len(chain)-1].Digest, Count: len(chain)}}
		for _, b := range chain {
			if err := s.source.log.Put(batchlog.Entry{Digest: b.Digest, Bytes: b.Bytes, Until: 1}); err != nil {
				t.Fatal(err)
			}
		}
		s.vote(t, cut, time.Minute)
		groups := func() uint64 {
			var metric dto.Metric
			_ = s.metrics.verifySeconds.Write(&metric)
			return metric.GetHistogram().GetSampleCount()
		}
		before := groups()
		if _, asked := s.vote(t, cut, budget); len(asked) > 0 || groups() != before {
			t.Errorf("in the next round it asked %v, and verified %d groups", asked, groups()-before)
		}
	})
}

// A proposer may name the same batches at every height, which costs it nothing.
func TestACutThatIsOrderedAgainAndAgainIsSeldomLoggedAgain(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		txs := slices.Repeat(newTxsFor(s.genesisHash, 1), 1000)
		chain := newChain(3, cacheWeight/weighAll(txs)+5, txs)
		cut := format.Cut{{Lane: 3, Tip: chain[len(chain)-1].Digest, Count: len(chain)}}
		// The first copy is too old to last, and has a file of its own.
		var old []batchlog.Entry
		for _, b := range chain {
			old = append(old, batchlog.Entry{Digest: b.Digest, Bytes: b.Bytes, Until: 1})
		}
		for range 1 + batchlog.DefaultFileBytes/(len(chain)*len(chain[0].Bytes)) {
			if err := s.log.Put(old...); err != nil {
				t.Fatal(err)
			}
		}
		synctest.Wait()
		var once int64
		for height := range format.Height(4) {
			s.Ordered(height+1, must.Get(s.Batches(t.Context(), cut, proposer)))
			synctest.Wait()
			once = cmp.Or(once, s.log.Size())
		}
		if more := s.log.Size() - once; more > 0 {
			t.Errorf("the later heights have written %d MB", more>>20)
		}
	})
}

func TestWhatIsWrittenForAProposerIsCountedOnceEvenIfItsCutFails(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		chain, cut := s.withheld(3, 2)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := s.Batches(ctx, append(cut, format.Run{Lane: 3, Tip: format.Hash{1}, Count: 1}), proposer); err == nil {
			t.Fatal("a batch that nobody has was found")
		}
		want := len(chain[0].Bytes) + len(chain[1].Bytes)
		if got := s.WrittenFor(proposer); got != want {
			t.Errorf("%d bytes of a failed cut are counted, want %d", got, want)
		}
		batches := must.Get(s.Batches(t.Context(), cut, proposer))
		if got := s.WrittenFor(proposer); got != want {
			t.Errorf("%d bytes are counted once the batches are named again, want %d", got, want)
		}
		if s.Ordered(1, batches); s.WrittenFor(proposer) != 0 {
			t.Error("the count outlasts the height")
		}
	})
}

func TestNoPeerWaitsForWhatOthersHaveCostTheServer(t *testing.T) {
	onStage(t, 100, func(t *testing.T, s *stage) {
		serve := s.source.newServer()
		ctx, cancel := context.WithCancel(t.Context())
		var hogs sync.WaitGroup
		defer hogs.Wait()
		defer cancel()
		nothing := encodeWants(slices.Repeat([]want{{count: 1}}, maxWants))
		for hog := range mesh.Peer(66) {
			hogs.Go(func() {
				for ctx.Err() == nil {
					_, _ = serve(ctx, 2+hog/2, nothing)
				}
			})
		}
		time.Sleep(time.Second)
		chain, cut := s.withheld(3, 1)
		began := time.Now()
		for range 4 {
			must.Get(serve(ctx, 1, encodeWants([]want{{digest: cut[0].Tip, count: 1}})))
		}
		// They cost no more than their own effort and bytes, at an equal share among 34.
		cost := 4 * (lookupBytes + len(chain[0].Bytes))
		if took := time.Since(began); took > time.Duration(34*cost)*time.Second/servedBytesPerSecond+time.Microsecond {
			t.Errorf("four small requests took %v", took)
		}
	})
}

// An old batch is written again, so that it lasts. A proposer can name all of history.
func TestAnOldBatchThatIsWrittenAgainCountsAgainstItsProposer(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		chain, cut := s.withheld(3, 1)
		must.Do(s.log.Put(batchlog.Entry{Digest: chain[0].Digest, Bytes: chain[0].Bytes, Until: 1}))
		if _, asked := s.vote(t, cut, budget); len(asked) > 0 || s.WrittenFor(proposer) != len(chain[0].Bytes) {
			t.Errorf("it asked %v, and counts %d bytes", asked, s.WrittenFor(proposer))
		}
	})
}

// Batches are not signed, so a proposer can name any in any lane.
func TestInventedBatchesCannotTurnHandOffsAwayFromHonestValidators(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*fetchTimeout)
		defer cancel()
		_, _ = s.Batches(ctx, format.Cut{{Lane: 2, Tip: format.Hash{2}, Count: 1}, {Lane: 3, Tip: format.Hash{3}, Count: 1}}, proposer)
		s.mu.Lock()
		defer s.mu.Unlock()
		turn := proposer
		if takers := []int{s.nextTaker(&turn), s.nextTaker(&turn)}; !slices.Equal(takers, []int{2, 3}) {
			t.Errorf("it hands off to %v", takers)
		}
	})
}
