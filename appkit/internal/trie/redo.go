package trie

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A start must find a shard's stubs without reading its pages. So beside the entries that a save has changed, the redo log
// says which pages have changed: it lists some prefixes of paths, each with the stubs of all the pages that now lie under it.

// A Differ finds those lists. It reuses its buffers, and is for one goroutine.
type Differ struct {
	warmer
	out   []byte
	found []stub
}

// AppendPages appends how the pages of a shard differ from those of an older tree of the same forest, which is held. With nil it appends all.
func (d *Differ) AppendPages(b []byte, older, t *Tree, index int) []byte {
	var prefix Path
	binary.BigEndian.PutUint16(prefix[:], uint16(index<<(16-ShardBits)))
	tops := difference{is: t.shardTop(index)}
	if older != nil {
		tops.was = older.shardTop(index)
	}
	d.arena, d.out = &t.forest.arena, b
	d.warm(tops)
	d.visit(tops.was, tops.is, prefix, ShardBits)
	b, d.arena, d.out = d.out, nil, nil
	return b
}

// visit compares the subtrees that two trees have under a prefix of so many bits.
func (d *Differ) visit(was, is ref, prefix Path, bits int) {
	isDivided := func(r ref) bool { return r != 0 && !isPage(d.node(r).span(), d.node(r).extent()) }
	switch {
	case was == is, was != 0 && is != 0 && d.node(was).hash == d.node(is).hash:
	case isDivided(was) && isDivided(is):
		before, after := d.halves(was, bits), d.halves(is, bits)
		d.visit(before[0], after[0], prefix, bits+1)
		prefix[bits/8] |= 0x80 >> (bits % 8)
		d.visit(before[1], after[1], prefix, bits+1)
	default:
		d.found = d.found[:0]
		d.eachPage(is, func(r ref, _ *node) { d.found = append(d.found, d.stubOf(r)) })
		d.out = binary.AppendUvarint(appendPrefix(d.out, &prefix, bits), uint64(len(d.found)))
		for i := range d.found {
			d.out = d.found[i].append(d.out)
		}
	}
}

// AppendUnfiled appends as entries all that t has in a shard beyond its file, given the keys that it has lost since
// its [Shard] was made. A later entry overrides an earlier one, and an empty value deletes a key.
func (t *Tree) AppendUnfiled(b []byte, index int, deleted []Change) []byte {
	b = t.Shard(index).appendPatch(b)
	for _, c := range t.appendLeaves(slices.Clip(deleted), index) {
		b = AppendEntry(b, c.Key, c.Value)
	}
	return b
}

// UnfiledBytes returns about how much [Tree.AppendUnfiled] and [Differ.AppendPages] would append for all of t.
func (t *Tree) UnfiledBytes() int64 {
	const memoryPerEntryByte, listedStubBytes = 3, 40
	bytes := max(t.Hot(), 0) / memoryPerEntryByte
	if t.shards != nil {
		bytes += t.shards.patchBytes + int64(t.shards.pages*listedStubBytes)
	}
	return bytes
}

// ReplayPages returns, as tips, the pages of a shard after some of the lists that [Differ.AppendPages] has made, of which the first has all.
func ReplayPages(lists [][]byte) ([]Change, error) {
	var pages, fresh []stub
	for _, list := range lists {
		for r := (stubReader{rest: list}); len(r.rest) > 0; {
			under := r.prefix()
			fresh = fresh[:0]
			for count := r.uint(); count > 0 && !r.failed; count-- {
				fresh = append(fresh, r.stub())
			}
			if r.failed {
				return nil, errMalformed
			}
			from, _ := slices.BinarySearchFunc(pages, &under.path, func(s stub, p *Path) int { return bytes.Compare(s.path[:], p[:]) })
			to := from
			for to < len(pages) && under.covers(&pages[to].path) {
				to++
			}
			if to-from == len(fresh) { // as for nearly every change; Replace would still move the rest
				copy(pages[from:], fresh)
			} else {
				pages = slices.Replace(pages, from, to, fresh...)
			}
		}
	}
	tips, values := make([]Change, len(pages)), make([]byte, len(pages)*encodedStubBytes)
	for i := range pages {
		if !pages[i].isValid() || i > 0 && (pages[i-1].covers(&pages[i].path) || bytes.Compare(pages[i-1].path[:], pages[i].path[:]) > 0) {
			return nil, errMalformed
		}
		tips[i] = pages[i].change(values[i*encodedStubBytes:][:0:encodedStubBytes])
	}
	return tips, nil
}
