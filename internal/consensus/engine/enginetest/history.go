package enginetest

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/order"
)

// pagesTopic is catch-up's, and these are three of its kinds of request.
const pagesTopic, kindCertificate, kindBatches, KindResults = 0x40, 1, 2, 5

// ownHistory reads the chain from the catch-up service of a traitor's own node.
type ownHistory struct {
	data   sync.Map // every batch and transcript that it has seen, by digest
	node   mesh.Peer
	pages  mesh.Topic
	answer func(context.Context, mesh.Peer, []byte) ([]byte, error)
}

func (o *ownHistory) attach(node mesh.Peer, pages mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	o.node, o.pages, o.answer = node, pages, answer
}

// next returns the decided manifest that follows a state, and what advances the state to it. Both are nil until the node has that height.
func (o *ownHistory) next(ctx context.Context, state *order.State) (*format.Manifest, *order.Settlement) {
	c, err := certificate.Parse(o.read(ctx, kindCertificate, state.Height()+1))
	if err != nil {
		return nil, nil
	}
	m, segments := c.Manifest, []int(nil)
	if len(m.Cut) > 0 && o.batches(m.Cut) == nil {
		if o.recall(ctx, m.Height); o.batches(m.Cut) == nil {
			return nil, nil
		}
	}
	for _, sub := range m.Apps {
		segments = append(segments, sub.Segments)
	}
	known, _ := o.data.Load(m.Transcript)
	transcript, _ := known.(format.Transcript)
	return m, must.Get(state.Order(m.Time, o.batches(m.Cut)).Settle(segments, transcript))
}

func (o *ownHistory) note(topic mesh.Topic, message []byte) {
	switch topic {
	case lane.TopicBatch:
		o.data.Store(format.Sum(message), must.Get(format.ParseBatch(message)))
	case lane.TopicTranscript:
		transcript := must.Get(lane.UnpackTranscript(message))
		o.data.Store(format.Sum(transcript), must.Get(format.ParseTranscript(transcript)))
	}
}

// batches returns those of a cut, or nil if it lacks any.
func (o *ownHistory) batches(cut format.Cut) (batches []*format.Batch) {
	for _, run := range cut {
		start := len(batches)
		for range run.Count {
			b, seen := o.data.Load(run.Tip)
			if !seen {
				return nil
			}
			batches, run.Tip = append(batches, b.(*format.Batch)), b.(*format.Batch).Prev
		}
		slices.Reverse(batches[start:])
	}
	return batches
}

// recall reads a page of a height's batches from its own node, which may have fetched some unheard.
func (o *ownHistory) recall(ctx context.Context, height format.Height) {
	for rest := o.read(ctx, kindBatches, height); len(rest) > 0; {
		size, n := binary.Uvarint(rest)
		o.note(lane.TopicBatch, rest[n:][:size])
		rest = rest[n:][size:]
	}
}

// read returns the payload of the first page, or nil.
func (o *ownHistory) read(ctx context.Context, kind byte, height format.Height) []byte {
	page, err := o.answer(ctx, o.node, append(codec.AppendUint([]byte{kind, 0}, height), 0))
	if err != nil {
		return nil
	}
	return page[:len(page)-1-int(page[len(page)-1])]
}
