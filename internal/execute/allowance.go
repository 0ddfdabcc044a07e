package execute

import (
	"errors"
	"sync/atomic"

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
type spending struct{ bytes atomic.Int64 }

func (s *spending) reset() { s.bytes.Store(0) }

// addBatches counts also those that it has named before, since a voter that fetches a new
// batch may be sent the older ones of its run too, and write them again.
func (s *spending) addBatches(batches []*format.Batch) {
	for _, batch := range batches {
		s.bytes.Add(int64(len(batch.Bytes)))
	}
}

// addTranscript counts one twice, since a voter may write it for the notice and for the proposal.
func (s *spending) addTranscript(transcript []byte) { s.bytes.Add(2 * int64(len(transcript))) }

func (s *spending) isHigh() bool { return s.bytes.Load() >= allowanceBytes/2 }
