package lane

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/lane/signature"
	"tidewater.example/megablock/internal/mesh"
)

// hinted has the stage's other node admit transactions, and returns their batch and its hints.
func (s *stage) hinted(t *testing.T, txs []*format.Tx) (*format.Batch, []byte) {
	must.Do(errors.Join(s.source.Submit(t.Context(), txs)...))
	h, hints := s.source.seal(new(format.Batch))
	return h.Batch, hints
}

func TestHintsReachTheClaimsThatTheyAreForAndGoWithTheCheck(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		drafts := make([]format.Draft, 8)
		for i := range drafts {
			drafts[i] = format.Draft{Genesis: s.genesisHash, Salt: uint64(i), Expiry: 900, Legs: []format.Leg{{App: "a"}}}
		}
		gathered := must.Get(format.SignAll(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), drafts))
		b, hints := s.hinted(t, slices.Concat(newTxsFor(s.genesisHash, 2), gathered, newTxsFor(s.genesisHash, 1)))
		if want := len(b.Digest) + len(b.Txs) + 4*hintBytes; len(hints) != want {
			t.Errorf("four signatures have %d bytes of hints, want %d", len(hints), want)
		}
		s.receiveHints(0, hints)
		s.receiveBatch(0, b.Bytes)
		synctest.Wait()
		c, h := s.newChecker(), s.pool.all[b.Digest]
		c.sift(h)
		_, want := signature.NewVerifier(signature.Library, nil).Each(c.unknown, true)
		if len(want) != 4 || !slices.EqualFunc(c.hints, want, func(got *signature.Hint, want signature.Hint) bool { return got != nil && *got == want }) {
			t.Error("a claim has no hint, or another's")
		}
		time.Sleep(time.Second)
		if synctest.Wait(); h.status != valid || h.hints != nil {
			t.Errorf("it has the status %d, and %d bytes of hints", h.status, len(h.hints))
		}
	})
}

func TestNoMessageOfHintsChangesABatchsVerdict(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"right":     func(b []byte) []byte { return b },
		"empty":     func([]byte) []byte { return nil },
		"cut short": func(b []byte) []byte { return b[:len(b)-1] },
		"too many":  func(b []byte) []byte { b[32] = 255; return b },
		"shifted":   func(b []byte) []byte { return slices.Insert(b, 32, 0) },
	} {
		for _, want := range []error{nil, ErrInvalid} {
			onStage(t, 4, func(t *testing.T, s *stage) {
				b, hints := s.hinted(t, newTxsFor(s.genesisHash, 3))
				if want != nil {
					b = format.NewBatch(0, 1, b.Prev, append(b.Txs[:2:2], forged(b.Txs[2])))
					copy(hints, b.Digest[:])
				}
				s.receiveHints(0, spoil(hints))
				s.receiveBatch(0, b.Bytes)
				if _, err := s.Batches(t.Context(), format.Cut{{Tip: b.Digest, Count: 1}}, proposer); !errors.Is(err, want) {
					t.Errorf("%s: got %v, want %v", name, err, want)
				}
			})
		}
	}
}

// delayedShare returns for how much of an hour a link's queue is over hintDelay, and for how much it
// carries hints, if the batches alone take some part of it.
func delayedShare(load float64, starved bool) (delayed, hinted float64) {
	var (
		room  hintRoom
		queue time.Duration
	)
	for second := range int64(3600) {
		now, offered := time.Unix(second, 0), load
		if room.isOpen(now) {
			offered, hinted = 1.31*load, hinted+1.0/3600
		}
		if queue = max(queue+time.Duration((offered-1)*float64(time.Second)), 0); queue > hintDelay {
			delayed += 1.0 / 3600
		}
		room.probed(roundTrip+queue, starved, now)
	}
	return delayed, hinted
}

func TestALinkCarriesHintsOnlyIfItHasRoom(t *testing.T) {
	if _, hinted := delayedShare(0.7, false); hinted < 0.99 {
		t.Errorf("a link with room has hints for %.2f of the time", hinted)
	}
	for _, load := range []float64{0.8, 0.9} {
		delayed, hinted := delayedShare(load, false)
		if t.Logf("at %v: delayed %.3f, hinted %.3f", load, delayed, hinted); delayed > 0.02 {
			t.Errorf("hints fill a link that the batches alone would not")
		}
	}
	if _, hinted := delayedShare(0.8, true); hinted < 0.99 {
		t.Errorf("a starved peer, whose replies are late, has hints for %.2f of the time", hinted)
	}
}

func TestHintsAreMadeAndSentOnlyForValidatorsThatWantThem(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		for _, declines := range []bool{true, false} {
			s.source.declinesHints = declines
			said := parseProbeReply(must.Get(s.source.answerReminder(t.Context(), 1, encodeReminder(nil))))
			if said != (probeReply{declinesHints: declines}) {
				t.Errorf("with declining set to %t it says %+v", declines, said)
			}
		}
		l := s.source
		links := slices.Repeat([]linkState{{up: true}}, 4)
		l.hintRooms[1].declined, l.hintRooms[3].declined = true, true
		if !l.areHintsWanted(links) || !slices.Equal(l.unhinted(), []mesh.Peer{1, 3}) {
			t.Errorf("it makes none, or leaves out %v", l.unhinted())
		}
		links[2].up = false
		l.makesHints.Store(l.areHintsWanted(links))
		if _, hints := s.hinted(t, newTxsFor(s.genesisHash, 3)); hints != nil {
			t.Error("it makes hints that only an absent validator wants")
		}
	})
}
