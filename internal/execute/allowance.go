package execute

import (
	"errors"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/mesh"
)

// What a proposer names is written to the log, and only a new height prunes that. Rounds can fail for
// hours, so a proposer has allowanceBytes until the next height is decided. Once those are written,
// a voter fetches nothing more for it, except the valid block.
//
// A proposer counts what it may have cost any voter. From half of its allowance on it proposes megablocks
// without a cut or a transcript, which are never refused. If it has restarted the voters may
// have counted more, but that cannot befall the one that has run longest.
const allowanceBytes = 4 * format.MaxCutBytes

var errOverAllowance = errors.New("its proposer has had too much data written since the last height was decided")

// isOverAllowance reports whether a manifest's data must not be fetched.
func (x *Executor) isOverAllowance(proposer mesh.Peer, m *format.Manifest) bool {
	namesData := len(m.Cut) > 0 || m.Transcript != (format.Hash{})
	return namesData && x.lanes.WrittenFor(proposer) >= allowanceBytes
}

// spending is what this node has named as a proposer since the last decided height.
type spending struct {
	mu      sync.Mutex
	bytes   int
	batches map[format.Hash]bool
}

func (s *spending) reset() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes, s.batches = 0, map[format.Hash]bool{}
}

// addBatches counts those that are new. A voter's log has the others, or else was never charged for them.
func (s *spending) addBatches(batches []*format.Batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, batch := range batches {
		if !s.batches[batch.Digest] {
			s.batches[batch.Digest] = true
			s.bytes += len(batch.Bytes)
		}
	}
}

// addTranscript counts one twice, since a voter may write it for the notice and for the proposal.
func (s *spending) addTranscript(transcript []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes += 2 * len(transcript)
}

func (s *spending) isHigh() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes >= allowanceBytes/2
}
