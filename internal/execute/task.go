package execute

import (
	"encoding/binary"
	"hash/crc32"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/bundle"
	"tidewater.example/megablock/internal/order"
	"tidewater.example/megablock/internal/prefetch"
	"tidewater.example/megablock/internal/protocol"
	"tidewater.example/megablock/internal/report"
)

// A task is one call's worth of a sub-block: a segment, or all the legs.
type task struct {
	digest format.Hash // the same on every validator, and only for the same items
	height format.Height
	time   int64

	segment *order.Segment // nil for legs
	legs    bundle.Share
	claimed format.Hash // the digest of what the legs must return
}

func segmentTasks(segments []*order.Segment) []*task {
	tasks := make([]*task, len(segments), len(segments)+1)
	for i, s := range segments {
		tasks[i] = &task{digest: s.Digest, height: s.Ordered, time: s.Time, segment: s}
	}
	return tasks
}

// subBlockTasks returns each application's tasks for the megablock that m
// describes. Only its height, time and transcript need be set.
func subBlockTasks(m *format.Manifest, work []order.Work) [][]*task {
	b := binary.BigEndian.AppendUint64([]byte("legs"), uint64(m.Height))
	b = append(binary.BigEndian.AppendUint64(b, uint64(m.Time)), m.Transcript[:]...)

	tasks := make([][]*task, len(work))
	for part, w := range work {
		if tasks[part] = segmentTasks(w.Segments); w.Legs.Legs > 0 {
			digest := format.Sum(append(b, w.Legs.Bundles[:]...))
			legs := &task{digest: digest, height: m.Height, time: m.Time, legs: w.Legs, claimed: bundle.Digest(w.Legs.Claimed)}
			tasks[part] = append(tasks[part], legs)
		}
	}
	return tasks
}

// input names the task run on the state with that root.
func (t *task) input(root format.Hash) format.Hash {
	return format.Sum(append(root[:], t.digest[:]...))
}

func (t *task) size() int {
	if t.segment == nil {
		return len(t.legs.Items)
	}
	return len(t.segment.Txs)
}

func countItems(lists ...[]*task) (n int) {
	for _, tasks := range lists {
		for _, t := range tasks {
			n += t.size()
		}
	}
	return n
}

// id returns the transaction behind an item.
func (t *task) id(item int) format.ID {
	if t.segment == nil {
		return t.legs.IDs[item]
	}
	return t.segment.Txs[item].ID
}

func (t *task) request(parent protocol.Version) protocol.ExecuteRequest {
	request := protocol.ExecuteRequest{Parent: parent, Height: t.height, Time: t.time, Items: t.legs.Items}
	if t.segment != nil {
		request.Items = singles(t.segment.Txs)
	}
	return request
}

func singles(txs []*format.Tx) []protocol.Item {
	items, legs := make([]protocol.Item, len(txs)), make([]protocol.Leg, len(txs))
	for i, tx := range txs {
		order.Expect(txs[i:])
		legs[i].Call = tx.Legs[0].Call
		items[i] = protocol.Item{Sender: tx.Sender(), Legs: legs[i : i+1], Single: true}
	}
	return items
}

func singleOutcome(result protocol.Result) format.Outcome {
	if result.Code == "" {
		return format.Outcome{}
	}
	return format.Reject(0, result.Code, result.Reason)
}

// A product is what came of a task.
type product struct {
	report.Result
	segment *format.SegmentResults // nil for legs, or if another validator ran the task
}

func (t *task) product(response protocol.ExecuteResponse) product {
	if t.segment == nil {
		return product{Result: report.Result{Root: response.Root, Outputs: bundle.Digest(response.Results)}}
	}
	const ahead = 16
	segment := &format.SegmentResults{Ordered: t.height, List: make([]format.Result, len(response.Results))}
	for i, result := range response.Results {
		prefetch.At(t.segment.Txs[min(i+ahead, t.size()-1)], len(format.ID{}))
		segment.List[i] = format.Result{ID: t.id(i), Outcome: singleOutcome(result)}
	}
	return product{Result: report.Result{Root: response.Root, Outputs: segment.Root()}, segment: segment}
}

// summarize returns the sub-block that the products of its tasks make of the
// state with that root, and whether the legs returned what the transcript claims.
func summarize(root format.Hash, tasks []*task, products []product) (sub format.SubBlock, truthful bool) {
	var outputs []format.Hash
	sub.Root, truthful = root, true
	for i, t := range tasks {
		if sub.Root = products[i].Root; t.segment != nil {
			outputs = append(outputs, products[i].Outputs)
		} else {
			sub.Legs, truthful = t.legs.Legs, products[i].Outputs == t.claimed
		}
	}
	sub.Segments, sub.Results = len(outputs), format.Fold(outputs)
	return sub, truthful
}

// resultsOf collects the segments' results from this node's own products.
func resultsOf(products []product) (results format.Results) {
	for _, p := range products {
		if p.segment != nil {
			results = append(results, p.segment)
		}
	}
	return results
}

// fingerprintBytes is the size of one item's fingerprint.
const fingerprintBytes = 4

// fingerprints returns a checksum of each item's result and writes.
func fingerprints(results []protocol.Result) []byte {
	var scratch []byte
	prints := make([]byte, 0, fingerprintBytes*len(results))
	for _, result := range results {
		scratch = bundle.AppendResult(scratch[:0], result)
		prints = binary.BigEndian.AppendUint32(prints, crc32.Update(result.Effects, crc32.IEEETable, scratch))
	}
	return prints
}
