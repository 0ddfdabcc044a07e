package execute

import (
	"errors"
	"maps"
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

// spending is what this node has named as a proposer of heights that are not decided.
type spending struct {
	mu    sync.Mutex
	bytes map[format.Height]int
}

// forget is told of each decided height.
func (s *spending) forget(decided format.Height) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.bytes, func(height format.Height, _ int) bool { return height <= decided })
}

func (s *spending) add(height format.Height, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes == nil {
		s.bytes = map[format.Height]int{}
	}
	s.bytes[height] += bytes
}

// addBatches counts also those that it has named before, since a voter that fetches a new
// batch may be sent the older ones of its run too, and write them again.
func (s *spending) addBatches(height format.Height, batches []*format.Batch) {
	bytes := 0
	for _, batch := range batches {
		bytes += len(batch.Bytes)
	}
	s.add(height, bytes)
}

// addTranscript counts one twice, since a voter may write it for the notice and for the proposal.
func (s *spending) addTranscript(height format.Height, transcript []byte) {
	s.add(height, 2*len(transcript))
}

func (s *spending) isHigh() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	sum := 0
	for _, bytes := range s.bytes {
		sum += bytes
	}
	return sum >= allowanceBytes/2
}
