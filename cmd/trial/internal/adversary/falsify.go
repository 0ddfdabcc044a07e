package adversary

import (
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// staleBy is how far below the height that a client asks for its answer comes from.
const staleBy = 2

// mishear changes a request to one for an older height or another key.
func (deceiver) mishear(request proto.Message) bool {
	older := func(height, least uint64) uint64 { return max(height, least, staleBy+1) - staleBy }
	switch m := request.(type) {
	case *apiv1.QueryRequest:
		if key := m.GetKey(); key != nil && rand.IntN(2) == 0 {
			m.Question = &apiv1.QueryRequest_Key{Key: flipped(key)}
		} else {
			m.Height, m.MinHeight = older(m.Height, m.MinHeight), 0
		}
	case *apiv1.GetRootsRequest:
		m.Height, m.MinHeight = older(m.Height, m.MinHeight), 0
	case *apiv1.GetMegablockRequest:
		m.Height, m.MinHeight = older(m.Height, m.MinHeight), 0
	default:
		return false
	}
	return true
}

// falsify reports whether it has changed a reply.
func (d deceiver) falsify(reply proto.Message) bool {
	before := proto.Clone(reply)
	switch m := reply.(type) {
	case *apiv1.SubmitResponse:
		d.falsifyFate(m.Fate)
	case *apiv1.GetReceiptsResponse:
		var lapsed [][]byte
		for _, fate := range m.Fates {
			if d.falsifyFate(fate); fate.State == apiv1.Fate_STATE_UNKNOWN {
				var id format.ID
				must(id.UnmarshalText([]byte(fate.Id)))
				lapsed = append(lapsed, id[:])
			}
		}
		m.LapseSignature = d.signLapse(lapsed)
	case *apiv1.GetStatusResponse:
		// It gives its true height, since clients would avoid a node that seemed to be behind.
		m.NetworkHeight = 1 << 40
		m.Equivocations = append(m.Equivocations, &apiv1.Equivocation{Validator: d.genesis.Validators[0].Name, Height: 1, Kind: "prevote"})
	}
	if d.brazen() {
		forgeEvidence(reply)
	}
	return !proto.Equal(before, reply)
}

func (d deceiver) signLapse(ids [][]byte) []byte {
	return format.Lapse{Genesis: d.genesis.Hash(), IDs: ids}.Sign(d.nodeKey)
}

// falsifyFate says that a transaction expired unordered, which invites its sender to
// pay again, or that it ended otherwise than it did.
func (d deceiver) falsifyFate(fate *apiv1.Fate) {
	if fate == nil {
		return
	}
	if d.brazen() && fate.Receipt != nil {
		fate.Receipt.Proof = forgeReceipt(fate.Receipt.Proof)
		return
	}
	fate.State, fate.Receipt, fate.Height = apiv1.Fate_STATE_UNKNOWN, nil, 1<<40
}

func forgeEvidence(reply proto.Message) {
	switch m := reply.(type) {
	case *apiv1.QueryResponse:
		m.Value = pick(flipped(m.Value), nil)
		for _, read := range m.Reads[:rand.IntN(len(m.Reads)+1)] {
			read.Value = m.Value
		}
	case *apiv1.GetRootsResponse:
		if m.CombinedRoot = randomHash().String(); m.Certificate != nil {
			m.Certificate.Encoding = pick(m.Certificate.Encoding, flipped(m.Certificate.Encoding))
		}
	case *apiv1.GetMegablockResponse:
		forgeMegablock(m.Megablock)
	case *apiv1.StreamMegablocksResponse:
		forgeMegablock(m.Megablock)
	}
}

func forgeMegablock(m *apiv1.Megablock) {
	targets := []*[]byte{&m.Transcript}
	for _, part := range m.Parts {
		targets = append(targets, &part.Results)
		for _, segment := range part.Segments {
			for i := range segment.Transactions[:min(1, len(segment.Transactions))] {
				targets = append(targets, &segment.Transactions[i])
			}
		}
	}
	target := pick(targets...)
	*target = flipped(*target)
}

// forgeReceipt turns a success into a refusal, after which a client would sign anew,
// and anything else into a success.
func forgeReceipt(encoded []byte) []byte {
	receipt, err := format.ParseReceipt(encoded)
	if err != nil {
		return flipped(encoded)
	}
	if receipt.Outcome.Status == format.Applied {
		receipt.Outcome = format.Outcome{Status: format.Refused, Code: format.CodeBacklog}
	} else {
		receipt.Outcome = format.Outcome{}
	}
	return receipt.Append(nil)
}

func forgeSettlements(reply *apiv1.SubmitStreamResponse) bool {
	for _, settlement := range reply.Settlements {
		if rand.IntN(4) == 0 {
			settlement.Height++ // a height that is not decided, with the certificate of one that is
			continue
		}
		for i, receipt := range settlement.Receipts {
			settlement.Receipts[i] = forgeReceipt(receipt)
		}
	}
	return len(reply.Settlements) > 0
}

// denySubmissions calls settled transactions lapsed or pruned, and refuses some that
// it has admitted since the ordinal from.
func denySubmissions(reply *apiv1.SubmitStreamResponse, from uint64) (lied bool) {
	for _, settlement := range reply.Settlements {
		for _, encoded := range settlement.Receipts {
			if receipt, err := format.ParseReceipt(encoded); err == nil {
				list := pick(&reply.Lapsed, &reply.Lapsed, &reply.Pruned)
				*list, lied = append(*list, receipt.ID[:]), true
			}
		}
		settlement.Receipts = nil
	}
	if from > 0 && from < reply.Answered && len(reply.Refusals) == 0 && rand.IntN(4) == 0 {
		refusal := &apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_OVERLOADED}
		reply.Refusals, lied = []*apiv1.Refusal{{Error: refusal, Ordinals: []uint64{reply.Answered - 1}}}, true
	}
	return lied
}
