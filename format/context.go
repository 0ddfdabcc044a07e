package format

import (
	"slices"

	"tidewater.example/megablock/internal/base/codec"
)

// A Context tells a leg about the transaction that it is part of. With it an application can tell a value that
// another leg returned from one that the sender typed, and can check a signature of its own over the whole bundle.
type Context struct {
	Leg   int // the index of the leg that is told
	Legs  []SignedLeg
	Feeds []Feed
	// Fed has, for each of Feeds, the value that it has put into this leg's call. It is empty for a feed into another leg.
	Fed [][]byte
}

// A SignedLeg is a leg before any feed, with the account that it acts for.
type SignedLeg struct {
	Leg
	Actor Address
}

// Context returns the context of a leg, given the outputs of the legs before it.
func (tx *Tx) Context(leg int, outputs Outputs) Context {
	c := Context{Leg: leg, Legs: make([]SignedLeg, len(tx.Legs)), Feeds: tx.Sections().Feeds}
	for i := range tx.Legs {
		c.Legs[i] = SignedLeg{tx.Legs[i], tx.Actor(i)}
	}
	for _, f := range c.Feeds {
		var value []byte
		if int(f.Leg) == leg {
			value, _ = f.In(outputs)
		}
		c.Fed = append(c.Fed, value)
	}
	return c
}

// FedAlike reports whether a leg takes the same values from two sets of outputs.
func (tx *Tx) FedAlike(leg int, a, b Outputs) bool {
	return !tx.HasFeeds() || !slices.ContainsFunc(tx.tail.Feeds, func(f Feed) bool {
		if int(f.Leg) != leg {
			return false
		}
		x, _ := f.In(a)
		y, _ := f.In(b)
		return !slices.Equal(x, y)
	})
}

// Append appends the context's encoding to b.
func (c Context) Append(b []byte) []byte {
	b = codec.AppendList(append(b, byte(c.Leg)), c.Legs, func(l SignedLeg, b []byte) []byte {
		return append(codec.AppendBytes(codec.AppendBytes(b, l.App), l.Call), l.Actor[:]...)
	})
	if len(c.Feeds) > 0 {
		b = codec.AppendList(b, c.Feeds, Feed.append)
	}
	for _, value := range c.Fed {
		b = codec.AppendBytes(b, value)
	}
	return b
}

// ParseContext decodes a context, which shares memory with b.
func ParseContext(b []byte) (Context, error) {
	return codec.Parse(b, func(r *codec.Reader) Context {
		c := Context{Leg: int(r.Byte())}
		var legs []Leg
		c.Legs = codec.List(r, MaxLegs, len(Address{}), "legs", func(r *codec.Reader) SignedLeg {
			legs = append(legs, Leg{App: readName(r, "application"), Call: r.Bytes(MaxTxBytes, "call")})
			return SignedLeg{legs[len(legs)-1], readAddress(r)}
		})
		if c.Leg >= len(c.Legs) {
			r.Fail("a context of leg %d of %d", c.Leg, len(c.Legs))
		}
		if r.Len() > 0 {
			c.Feeds = readFeeds(r, legs)
		}
		for range c.Feeds {
			c.Fed = append(c.Fed, r.Bytes(MaxFedBytes, "fed value"))
		}
		return c
	})
}

// A Source says where a fed value has come from.
type Source struct {
	// SignedLeg is the leg that returned the value. Its Call is nil if that leg was itself
	// fed, since the call that ran is then not the one that was signed.
	SignedLeg
	Index  int    // of the value among those that it returned
	Value  []byte // as it was returned
	Offset int    // of the value in the call that took it, as that runs
}

// Sources returns the source of each value that was fed into the leg, in the order of its call.
func (c Context) Sources() (sources []Source) {
	inserted := 0
	for i, f := range c.Feeds {
		if int(f.Leg) != c.Leg {
			continue
		}
		s := Source{c.Legs[f.From], int(f.Value), c.Fed[i], f.Offset + inserted}
		if slices.ContainsFunc(c.Feeds, func(into Feed) bool { return into.Leg == f.From }) {
			s.Call = nil
		}
		sources, inserted = append(sources, s), inserted+len(s.Value)
	}
	return sources
}
