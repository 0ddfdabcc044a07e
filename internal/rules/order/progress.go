package order

import (
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// Progress is what the node's root tells those who catch up, from the height that announces the
// first charter on. It never changes.
type Progress struct {
	// Contents is the [Contents] of the height's cut.
	Contents format.Hash
	// Volume is the bytes of all batches that the heights from that one to this have ordered.
	Volume uint64
	// Busy has for each application the last height that gave it work, or else that first height.
	Busy []format.Height
	// Saved has for each application a height at which a quorum has saved its state. Nothing
	// attests one yet, so it is zero.
	Saved []format.Height
	// PublicSpent has for each application how much of its public quota is used up.
	PublicSpent []uint64
}

// Contents returns the hash of the digests and the sizes of a cut's batches.
func Contents(batches []*format.Batch) format.Hash {
	return format.Sum(codec.AppendList([]byte{'C'}, batches, func(batch *format.Batch, b []byte) []byte {
		return codec.AppendUint(append(b, batch.Digest[:]...), len(batch.Bytes))
	}))
}

// ordered returns the progress after a cut.
func (p Progress) ordered(height format.Height, applications int, batches []*format.Batch) Progress {
	for len(p.Busy) < applications {
		p.Busy, p.Saved, p.PublicSpent = append(slices.Clip(p.Busy), height), append(slices.Clip(p.Saved), 0), append(slices.Clip(p.PublicSpent), 0)
	}
	p.Contents = Contents(batches)
	for _, batch := range batches {
		p.Volume += uint64(len(batch.Bytes))
	}
	return p
}

// settled returns the progress after a megablock's work.
func (p Progress) settled(height format.Height, work []Work) Progress {
	p.Busy = slices.Clone(p.Busy)
	for part := range p.Busy {
		if len(work[part].Segments) > 0 || work[part].Legs.Legs > 0 {
			p.Busy[part] = height
		}
	}
	return p
}

// append writes no attestations.
func (p Progress) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(append(b, p.Contents[:]...), p.Volume), len(p.Busy))
	for part, busy := range p.Busy {
		b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, busy), p.Saved[part]), p.PublicSpent[part])
	}
	return append(b, 0)
}

func readProgress(r *codec.Reader) (p Progress) {
	r.Fill(p.Contents[:])
	p.Volume = r.Uint()
	for range r.Count(format.MaxApps, 3, "applications") {
		p.Busy, p.Saved = append(p.Busy, format.Height(r.Uint())), append(p.Saved, format.Height(r.Uint()))
		p.PublicSpent = append(p.PublicSpent, r.Uint())
	}
	r.Int(0, "attestations")
	return p
}
