package lane

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/snappy"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/mesh"
)

func TestATranscriptIsPublishedInAFractionOfItsBytes(t *testing.T) {
	var transcript format.Transcript
	for i := range 1000 {
		purse := format.Purse{}.WithAmount("USD", uint64(i)).WithObligation(format.Obligation{Issuer: "lending", Terms: "USD"})
		transcript = append(transcript, format.Entry{Bundle: format.Position{Index: i}, Purses: []format.Purse{purse, purse, {}}})
	}
	if encoded := transcript.Encode(); len(PackTranscript(encoded)) > len(encoded)/2 {
		t.Errorf("%d bytes take %d", len(encoded), len(PackTranscript(encoded)))
	}
}

func TestASmallMessageCannotUnpackToALargeTranscript(t *testing.T) {
	zeros := make([]byte, format.MaxTranscriptBytes+1)
	for name, message := range map[string][]byte{
		"it has no padding": codec.AppendBytes(nil, snappy.Encode(nil, zeros[:1<<20])),
		"it is too large":   PackTranscript(zeros),
	} {
		if _, err := UnpackTranscript(message); err == nil {
			t.Errorf("%s, and is accepted", name)
		}
	}
}

// Unchecked, a link of 1 Gbit/s that is full of these would keep more than a core busy.
func TestPeersShareTheRateAtWhichTranscriptsAreUnpacked(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		// The rate goes by a message's size. This one is padded, so that the test has little to unpack.
		junk := append(PackTranscript([]byte("junk")), make([]byte, 1<<20)...)
		var flood sync.WaitGroup
		flood.Go(func() {
			for range 64 {
				s.handleTranscript(3, junk)
			}
		})
		synctest.Wait()
		honest := []byte("a transcript")
		s.handleTranscript(proposer, PackTranscript(honest))
		if _, held := s.recentTranscript(format.Sum(honest)); !held || time.Since(s.began) > 0 {
			t.Errorf("another peer's transcript is held: %t, after %v", held, time.Since(s.began))
		}
		flood.Wait()
		if took := time.Since(s.began); took < 3*time.Second {
			t.Errorf("64 MB were unpacked in %v", took)
		}
	})
}

func FuzzPackedTranscript(f *testing.F) {
	f.Add([]byte{})
	f.Add(make([]byte, 4096))
	f.Add(PackTranscript(format.Transcript{{}}.Encode()))
	f.Fuzz(func(t *testing.T, b []byte) {
		if got, err := UnpackTranscript(PackTranscript(b)); err != nil || !bytes.Equal(got, b) {
			t.Errorf("it comes back as %x: %v", got, err)
		}
		if got, _ := UnpackTranscript(b); len(got) > mostShrinkage*len(b) {
			t.Errorf("%d bytes unpack to %d", len(b), len(got))
		}
	})
}

// A proposer publishes again when an application stalls, and its lane's batches come behind that.
func TestAFloodOfTranscriptsDoesNotHoldUpAnHonestProposersLink(t *testing.T) {
	onStage(t, 100, func(t *testing.T, s *stage) {
		message := append(PackTranscript([]byte("padded")), make([]byte, 1<<20)...)
		var flood sync.WaitGroup
		for peer := range mesh.Peer(33) {
			flood.Go(func() {
				for range 16 {
					s.handleTranscript(99-peer, message)
				}
			})
		}
		synctest.Wait()
		for range 3 {
			s.handleTranscript(proposer, message)
		}
		if took := time.Since(s.began); took > 0 {
			t.Errorf("its link was held up for %v", took)
		}
		flood.Wait()
		if took := time.Since(s.began); took < 30*time.Second {
			t.Errorf("528 MB were unpacked in %v", took)
		}
	})
}

func TestAProposersLastTranscriptsAreKeptInTheRoomOfOne(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		held := func() (count int) {
			for i := range byte(20) {
				if _, ok := s.recentTranscript(format.Sum([]byte{i})); ok {
					count++
				}
			}
			return count
		}
		for i := range byte(20) {
			s.receiveTranscript(1, []byte{i})
		}
		few := held()
		s.receiveTranscript(1, make([]byte, format.MaxTranscriptBytes-1))
		if few != liveLag+lookAhead+1 || held() != 1 {
			t.Errorf("it keeps %d small ones, and %d beside the largest", few, held())
		}
	})
}
