// Package largest derives, from what the rules admit, how large the work of one height can be.
//
// Whatever the chain has ordered must run, and whatever it has settled must be fetched and read. So each
// bound on a reply or a page comes from here, and none from what is usual.
package largest

import (
	"crypto/ed25519"

	"tidewater.example/megablock/format"
)

// What the rules admit, beside the limits in [format].
const (
	// LeastTxWeight is the least that a transaction weighs in a cut, and LeastLegWeight the least for each of its legs.
	LeastTxWeight, LeastLegWeight = 256, 64
	// Queue is the weight at which an application's queue takes no further segment. It goes by [format.Tx.Weight], which has no least.
	Queue = 32 << 20
)

const (
	// resultBytes is what the encoding of a result has beside its outputs: the ID, the status, two indexes and marks.
	// A rejection is shorter than that and the slack of one output.
	resultBytes = 64
	// leastTxBytes and leastLegBytes are those of a transaction without legs, and of a leg without a call.
	leastTxBytes, leastLegBytes = 2*len(format.Hash{}) + 19 + ed25519.SignatureSize, 3
	// perQueued is how many bytes of results a byte in a queue can give. Joined legs without calls give the most.
	perQueued = (resultBytes+format.MaxLegs*format.OutputSlack)/(leastTxBytes+format.MaxLegs*leastLegBytes) + 1
	// perWeight is how many bytes a transaction can have for each that it weighs. A seal weighs 66, and its path has up to 331.
	perWeight = 6
)

const (
	// SegmentResults bounds the encoding of one segment's results, and that of the node's own. It is 168 MiB.
	SegmentResults = format.MaxCutBytes/LeastTxWeight*resultBytes + format.MaxCutBytes/LeastLegWeight*format.OutputSlack + format.MaxCutBytes
	// SubBlockResults bounds that of a sub-block's, which settles at most a full queue and the segment that filled it. It is 872 MiB.
	SubBlockResults = Queue*perQueued + SegmentResults
	// ExecuteReply bounds an application's reply to one task. Protobuf takes at most twice the canonical encoding of an output.
	ExecuteReply = 2 * SegmentResults

	// FullPage is the size of results and transactions from which a page takes no further part of a megablock.
	FullPage = 2 * format.MaxCutBytes
	// Page bounds such a page, whose last part may be the largest. It is 1,200 MiB, with the height's cut, its transcript and its certificate.
	Page = FullPage + SubBlockResults + Queue*perWeight + 2*format.MaxCutBytes + format.MaxTranscriptBytes
)

// Results bounds the encoding of the results of a sub-block that settles so many segments. The node's own counts none.
func Results(segments int) int { return min(max(segments, 1)*SegmentResults, SubBlockResults) }
