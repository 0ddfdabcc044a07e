package rotation

import (
	"encoding/binary"
	"slices"
	"time"

	"tidewater.example/megablock/format"
)

const (
	// TermHeights is the most heights that share a line. journal/decisions/terms.md compares other lengths.
	TermHeights = 8
	// termTime bounds the block intervals of a term, so that a network with long blocks has fewer in each.
	termTime = time.Second
)

func termHeights(interval time.Duration) format.Height {
	return format.Height(min(max(termTime/max(interval, 1), 1), TermHeights))
}

// A Post is a place in the line of a term. Its holder proposes at one height after another.
type Post struct {
	Line format.Hash
	// Deputy, unless it is zero, is one more than the validator that is moved up to the line's second place.
	Deputy int
	Place  int
}

// A height's seed is the post of its first round: so many bytes of the line, six zeros, the deputy and the place.
const lineBytes, deputyAt, placeAt = 20, 26, 28

// deputyLead is how many heights below a term the one lies whose builder is its deputy.
// It is as near as lets validators pass the turns of the absent ahead of time.
const deputyLead = 3

// postOf reads a seed. One without the zeros is a line by itself, for a term of one height. Such are those
// that the genesis implies, and those of a chain that began before there were terms.
func postOf(seed format.Hash) Post {
	if !isShared(seed) {
		return Post{Line: seed}
	}
	deputy, place := binary.BigEndian.Uint16(seed[deputyAt:]), binary.BigEndian.Uint32(seed[placeAt:])
	clear(seed[deputyAt:])
	return Post{seed, int(deputy), int(place)}
}

func isShared(seed format.Hash) bool { return [6]byte(seed[lineBytes:deputyAt]) == [6]byte{} }

// seed takes a post of a shared line.
func (p Post) seed() format.Hash {
	binary.BigEndian.PutUint16(p.Line[deputyAt:], uint16(p.Deputy))
	binary.BigEndian.PutUint32(p.Line[placeAt:], uint32(p.Place))
	return p.Line
}

// First returns the post of the first round at one of the [format.DrawHeights] heights above a manifest's, and
// whether that is settled. If not, its holder stays unless a round fails two or more heights below.
func (o Order) First(below *format.Manifest, height format.Height) (post Post, settled bool) {
	below = o.orOrigin(below)
	seeds, at := &below.Draw.Seeds, height-below.Height-1
	post = postOf(seeds[at])
	return post, at < 2 || !isShared(seeds[at]) || post.Deputy != 0 && postOf(seeds[at-2]).Line != post.Line
}

// nextSeeds returns those of the manifest that a validator builds above another, given the output of its function.
func (o Order) nextSeeds(below *format.Manifest, builder int, output []byte) (seeds [format.DrawHeights]format.Hash) {
	const last = format.DrawHeights - 1
	height := below.Height + 1
	copy(seeds[:], below.Draw.Seeds[1:])
	if seeds[last] = seeds[last-1]; (height+format.DrawHeights)%o.term == 0 || !isShared(seeds[last]) {
		// The place is left out, or the faulty could try other lines by passing turns.
		line := postOf(seeds[last]).Line
		seeds[last] = format.Sum(slices.Concat(line[:], output))
		clear(seeds[last][lineBytes:])
	}

	held, _ := o.First(below, height)
	line := o.line(held, 0, o.Len())
	held.Place += (slices.Index(line, builder) + len(line) - held.Place%len(line)) % len(line)
	// A proposal for the next height may arrive before this one is decided, so that height stays as it was.
	for i := 1; i <= last; i++ {
		if post := postOf(seeds[i]); post.Line == held.Line && post.Place < held.Place {
			seeds[i] = held.seed()
		}
	}
	coming := postOf(seeds[deputyLead-1])
	if isShared(seeds[deputyLead-1]) && coming.Deputy == 0 {
		coming.Deputy = builder + 1
		for i := range seeds {
			if postOf(seeds[i]).Line == coming.Line {
				seeds[i] = coming.seed()
			}
		}
	}
	return seeds
}
