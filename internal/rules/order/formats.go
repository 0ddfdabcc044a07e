package order

// Releases run side by side, so the vote for a later format must have the same result in one that has that format and
// in one that lacks it. So the result goes by the chain alone: each validator declares the newest format of its release,
// and the vote needs a quorum of those. See journal/decisions/rolling-upgrades.md.

import (
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
)

const (
	methodFollows   = "follows"
	headPartFormats = "formats"
	// maxFormat keeps the head's part small.
	maxFormat = 1 << 14
)

// FollowsLeg returns the leg by which a validator's node key declares the newest format of its release.
func FollowsLeg(newest uint64) format.Leg {
	return format.Leg{App: format.NodeApp, Call: format.EncodeCall(methodFollows, format.Uint(newest))}
}

// Formats are the newest that the validators have declared, by slot. A value never changes.
type Formats []uint64

// Formats returns those of the last height applied.
func (s *State) Formats() Formats {
	r := codec.NewReader(s.HeadPart(headPartFormats))
	var formats Formats
	for r.Len() > 0 && r.Err() == nil {
		formats = append(formats, r.Uint())
	}
	return formats
}

// Of returns a validator's. One that has declared none has the first format in which it could have.
func (f Formats) Of(slot int) uint64 {
	if slot < len(f) {
		return f[slot]
	}
	return genesis.Format4
}

func (f Formats) encode() (b []byte) {
	for _, newest := range f {
		b = codec.AppendUint(b, newest)
	}
	return b
}

// follows records a declaration. It may be lower than the last, after a release was rolled back.
func (t *sitting) follows(actor format.Address, args format.Values) fault {
	slot, newest := t.charter(t.height).Roster.SlotOf(actor), args[0].Uint
	if slot < 0 {
		return reject(format.CodeUnauthorized, "only a validator's node key may call follows")
	}
	if f := t.ration(actor, 1, MaxVoterLegs); f != nil {
		return f
	}
	if newest < genesis.Format4 || newest > maxFormat {
		return reject(format.CodeBadCall, "follows takes a format from %d to %d", genesis.Format4, maxFormat)
	}
	formats := slices.Clone(t.formats)
	for len(formats) <= slot {
		formats = append(formats, genesis.Format4)
	}
	formats[slot], t.formats = newest, formats
	return nil
}

// setLaterFormat is 'set format' beyond format 4. It must never ask what this release follows.
func (t *sitting) setLaterFormat(c *genesis.Charter, later uint64) fault {
	power := c.Roster.Sum(func(slot int) bool { return t.formats.Of(slot) >= later })
	switch {
	case later < c.Format:
		return reject(format.CodeUnsupported, "no motion can lower the format")
	case power < c.Roster.Quorum() && !t.previews:
		return reject(format.CodeUnsupported, "only %d of the %d voting power that a quorum needs has a release with format %d", power, c.Roster.Quorum(), later)
	}
	c.Format = later
	return nil
}
