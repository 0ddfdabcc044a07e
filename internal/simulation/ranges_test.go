package simulation

// This file lets a [process] return by ranges. The keys of a vault are its sixteen nibbles.

import (
	"context"
	"encoding/binary"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
)

const nibbleBits = 4

// A stage has the ranges that a process has imported.
type stage struct {
	parts  ranges.Map[nibbles]
	listed bool          // since the last commit or crash
	reach  format.Height // how far back the process serves net writes
}

// Nibbles are a vault of which only one range counts. The zero value stands for the committed state.
type nibbles struct {
	vault
	height format.Height
	whole  bool // it does not rest on the committed state, and so survives a crash
}

// unlist follows a commit or a crash, which has left the process at a height.
func (s *stage) unlist(height format.Height) {
	s.listed = false
	for i, part := range s.parts {
		if !part.Value.whole || part.Value.height <= height {
			s.parts[i].Value = nibbles{}
		}
	}
	if !slices.ContainsFunc(s.parts, func(part ranges.Part[nibbles]) bool { return part.Value.whole }) {
		s.parts = ranges.Uniform(nibbles{})
	}
}

func (p *process) orCommitted(n nibbles) nibbles {
	if n.height == 0 {
		return nibbles{vault: p.committed[p.height], height: p.height}
	}
	return n
}

func maskOf(r ranges.Range) vault { return ^(^vault(0) >> (64 >> r.Bits)) >> (r.Prefix[0] / 4) }

// ExportRange gives the whole state as its proof, and then how that differs from the asker's.
func (c connection) ExportRange(ctx context.Context, w ranges.Want) (protocol.RangeData, error) {
	if err := c.travel(ctx, c.node.upTo(ms)); err != nil {
		return protocol.RangeData{}, err
	}
	after, hasAfter := c.committed[w.Height]
	before, hasBefore := c.committed[w.Since]
	if w.Since == 0 {
		before = 0
	} else if !hasBefore || w.Since+c.reach < c.height {
		hasAfter = false
	}
	if !hasAfter {
		return protocol.RangeData{}, protocol.ErrHeightNotKept
	}
	return protocol.RangeData{Data: append(after.bytes(), (before ^ after).bytes()...)}, nil
}

func (c connection) HeldRanges(ctx context.Context) (protocol.Held, error) {
	if err := c.travel(ctx, c.node.upTo(ms)); err != nil {
		return protocol.Held{}, err
	}
	held := protocol.Held{Height: c.height, Root: c.committed[c.height].root(), Reach: c.reach}
	for _, part := range c.parts {
		held.Ranges = append(held.Ranges, ranges.Part[format.Height]{Range: part.Range, Value: c.orCommitted(part.Value).height})
	}
	c.listed = true
	return held, nil
}

// ImportRange takes so long for a whole range that the chain moves on meanwhile. Some are too large until they are one nibble.
func (c connection) ImportRange(ctx context.Context, w ranges.Want, root format.Hash, data []byte) (tooLarge bool, _ error) {
	longest := ms
	if w.Since == 0 {
		longest = 300 * ms
	}
	if err := c.travel(ctx, c.node.upTo(longest)); err != nil {
		return false, err
	} else if len(data) != 16 || format.Sum(data[:8]) != root {
		return false, protocol.ErrBadChunk
	}
	want, mask := vault(binary.BigEndian.Uint64(data)), maskOf(w.Range)
	if w.Bits < nibbleBits && root[w.Prefix[0]/8]%4 == 0 {
		return true, nil
	}
	parts, held := c.parts.Over(w.Range), nibbles{whole: true}
	if w.Since != 0 {
		held = c.orCommitted(parts[0].Value)
	}
	if !c.listed || w.Since != 0 && (len(parts) > 1 || held.height != w.Since) {
		return false, protocol.ErrUnknownVersion
	}
	if held.vault ^= vault(binary.BigEndian.Uint64(data[8:])); held.vault&mask != want&mask {
		return false, protocol.ErrBadChunk
	}
	switch {
	case w.Since == 0:
		c.node.count("whole ranges")
	case held.whole:
		c.node.count("renewed ranges")
	default:
		c.node.count("ranges of a leap")
	}
	held.height = w.Height
	c.parts.Set(w.Range, held)
	return false, nil
}

func (c connection) CommitRanges(ctx context.Context, height format.Height, root format.Hash) error {
	if err := c.travel(ctx, c.node.upTo(ms)); err != nil {
		return err
	} else if !c.listed {
		return protocol.ErrUnknownVersion
	}
	var state vault
	var whole bool
	for _, part := range c.parts {
		held := c.orCommitted(part.Value)
		if state, whole = state|held.vault&maskOf(part.Range), whole || held.whole; held.height != height {
			c.node.fail("protocol: %v is told to commit height %d, and has a range of %d", c.process, height, held.height)
		}
	}
	if state.root() != root {
		c.node.fail("protocol: %v is told to commit its ranges under another root", c.process)
	}
	if whole {
		c.replace(height, state)
		return nil
	}
	return c.commit(c.add(&version{parent: c.versions[c.head], leapt: true, states: []vault{state}}), height)
}
