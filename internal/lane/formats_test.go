package lane

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

func TestUntilFormat5IsAnnouncedNoPeerBringsInWhatTheReleaseBeforeCannotParse(t *testing.T) {
	ways := map[string]func(*stage, *format.Batch) (taken bool){
		"sent": func(s *stage, b *format.Batch) bool {
			s.receiveBatch(1, b.Bytes)
			return s.Held(b.Digest) != nil
		},
		"handed off": func(s *stage, b *format.Batch) bool {
			s.receiveHandOff(1, encodeTxs(b.Txs))
			return s.isWaiting(b.Txs[0])
		},
		"passed on": func(s *stage, b *format.Batch) bool {
			_, _ = s.answerSubmit(context.Background(), 4, encodeTxs(b.Txs))
			return s.isWaiting(b.Txs[0])
		},
		"fetched": func(s *stage, b *format.Batch) bool {
			s.source.share(b)
			ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
			defer cancel()
			_, err := s.Batches(ctx, format.Cut{{Lane: 1, Tip: b.Digest, Count: 1}}, proposer)
			return err == nil
		},
	}
	for way, bring := range ways {
		onStage(t, 4, func(t *testing.T, s *stage) {
			d := format.Draft{Genesis: s.genesisHash, Expiry: 2, Legs: []format.Leg{{App: "a"}}}
			d.Sections = d.WithKey(&format.PublicKey{Kind: format.BoundPasskey})
			b := format.NewBatch(1, 1, format.Hash{}, []*format.Tx{must.Get(d.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))})
			for _, announced := range []uint64{genesis.Format4, genesis.Format5} {
				next := s.book.Newest().Clone()
				next.Format, next.Previous, next.Start = announced, s.book.HashOf(s.book.Newest()), next.Start+genesis.Notice
				must.Get(0, s.book.Add(next))
				if taken := bring(s, b); taken != (announced == genesis.Format5) {
					t.Errorf("with format %d announced, a bound passkey that is %s is taken: %t", announced, way, taken)
				}
			}
		})
	}
}

func (s *stage) isWaiting(tx *format.Tx) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.intake.has(tx.ID)
}
