package lane

import (
	"context"
	"errors"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// servedBytesPerSecond bounds what all peers together can fetch from this node.
	// It is a quarter of a link of 1 Gbit/s, so that they cannot hold up its own lane or its proposal.
	servedBytesPerSecond = 32 << 20
	// maxWants bounds a request.
	maxWants = 256
	// A reply ends with the batch that takes it past replyBytes. A transcript can be larger.
	replyBytes    = 2 << 20
	maxReplyBytes = format.MaxTranscriptBytes
	// lookupBytes is charged for each request and each look in the log, so that neither
	// tiny batches nor those that nobody has are free.
	lookupBytes = 1 << 10
)

// A want asks for count batches back from digest. With a count of zero it asks for a transcript.
//
// It does not say which of them the asker holds. A lane's owner chooses that, and could
// make every reply stop short.
type want struct {
	digest format.Hash
	count  int
}

func encodeWants(wants []want) []byte {
	return codec.AppendList(nil, wants, func(w want, b []byte) []byte {
		return codec.AppendUint(append(b, w.digest[:]...), w.count)
	})
}

func parseWants(b []byte) ([]want, error) {
	return codec.Parse(b, func(r *codec.Reader) []want {
		return codec.List(r, maxWants, 1+len(format.Hash{}), "wants", func(r *codec.Reader) (w want) {
			r.Fill(w.digest[:])
			w.count = r.Int(format.MaxCutBatches, "batches")
			return w
		})
	})
}

// isForTranscript reports whether the reply to wants is a transcript's own bytes, or none,
// so that serving one takes no copy. Any other reply is a list of batches.
func isForTranscript(wants []want) bool { return len(wants) == 1 && wants[0].count == 0 }

func encodeOffers(offers [][]byte, size int) []byte {
	b := make([]byte, 0, size+4*len(offers)+4)
	return codec.AppendList(b, offers, func(offer, b []byte) []byte { return codec.AppendBytes(b, offer) })
}

func parseOffers(b []byte) ([][]byte, error) {
	return codec.Parse(b, func(r *codec.Reader) [][]byte {
		return codec.List(r, format.MaxCutBatches, 1, "offers", func(r *codec.Reader) []byte {
			// A copy, or one tiny batch in the pool could keep a whole reply of padding alive.
			return slices.Clone(r.Bytes(format.MaxBatchBytes, "offer"))
		})
	})
}

// parseReply returns what a reply offers. It fails unless that begins as an honest reply would.
func parseReply(reply []byte, wants []want) (offers [][]byte, err error) {
	if !isForTranscript(wants) {
		offers, err = parseOffers(reply)
	} else if len(reply) > 0 {
		offers = [][]byte{reply}
	}
	if err != nil || len(offers) == 0 {
		return nil, err
	}
	first := format.Sum(offers[0])
	if !slices.ContainsFunc(wants, func(w want) bool { return w.digest == first }) {
		return nil, errors.New("it offers what was not wanted")
	}
	return offers, nil
}

// newServer returns a function that answers fetches. The peers share its rate, and
// none waits for what another has cost.
func (l *Lanes) newServer() func(context.Context, mesh.Peer, []byte) ([]byte, error) {
	rate := fair.NewRate[mesh.Peer](servedBytesPerSecond, 2*maxReplyBytes)
	var turns fair.Turns[mesh.Peer]
	return func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
		wants, err := parseWants(request)
		if err != nil {
			return nil, err
		}
		// One call of a peer holds room in the mesh, so that its fetches leave room for its probes and reminders.
		var done func()
		noRoom := mesh.Idle(ctx, func() { done, err = turns.Take(ctx, from, 1) })
		if err != nil {
			return nil, err
		}
		defer done()
		if noRoom != nil {
			return nil, noRoom
		}
		var o offer
		if err := rate.Do(ctx, from, 1, func() int { o = l.collect(wants); return o.effort }); err != nil {
			return nil, err
		}
		// The bytes are paid for before they leave, or all peers together could fill the link at once.
		if err := rate.Take(ctx, from, o.bytes); err != nil {
			return nil, err
		}
		l.metrics.servedBytes.Add(float64(o.bytes))
		return o.encode(wants), nil
	}
}

// An offer is as much of what is wanted as this node has and one reply holds.
type offer struct {
	items  [][]byte
	bytes  int
	effort int // what finding them has cost, counted in bytes
}

func (o *offer) add(item []byte, logged bool) {
	if logged {
		o.effort += lookupBytes + len(item)
	}
	if len(item) > 0 {
		o.items = append(o.items, item)
		o.bytes += len(item)
	}
}

func (o offer) encode(wants []want) []byte {
	switch {
	case !isForTranscript(wants):
		return encodeOffers(o.items, o.bytes)
	case len(o.items) == 0:
		return nil
	}
	return o.items[0]
}

func (l *Lanes) collect(wants []want) offer {
	o := offer{effort: lookupBytes}
	if isForTranscript(wants) {
		transcript, recent := l.recentTranscript(wants[0].digest)
		if !recent {
			transcript, _ = l.log.Get(wants[0].digest)
		}
		o.add(transcript.Bytes, !recent)
		return o
	}
	for _, w := range wants {
		for ; w.count > 0 && o.bytes < replyBytes && len(o.items) < format.MaxCutBatches; w.count-- {
			b, until := l.find(w.digest, true)
			if b == nil {
				o.add(nil, true)
				break
			}
			o.add(b.Bytes, until > 0)
			w.digest = b.Prev
		}
	}
	return o
}
