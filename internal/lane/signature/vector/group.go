package vector

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"hash"
	"hash/maphash"
	"math/bits"
	"slices"

	"filippo.io/edwards25519"

	"tidewater.example/megablock/format"
)

const (
	// MaxGroup is the most signatures in a group, on which the bounds on scalars rest.
	MaxGroup = 4096
	// narrowBelow is the number of terms under which digits have 4 bits and not 8, since 128 buckets would cost more than they save.
	narrowBelow = 300
)

// A Hint has the x coordinates of a signature's R and of its key.
type Hint = [64]byte

// work is a group's memory of fixed size. It has no pointers and is large, so Go aligns it to a page.
type work struct {
	buckets [129]bucketRow // by digit
	scratch scratch
	blocks  [9]block
	points  [4]point
	constants
	state  [8][8]uint64 // of SHA-512, word by word
	padded [8][512]byte
	Variant
}

func newWork(v Variant) *work {
	w := &work{Variant: v}
	v.fill(&w.constants)
	return w
}

// A Group is decoded signatures. It is not safe for concurrent use.
type Group struct {
	work   *work
	sha    hash.Hash
	seed   maphash.Seed
	claims []claim

	// The points are each claim's R, then the base point, and then each distinct key.
	table   []int32 // from a key's hash to its point, or zero
	encoded []encoded
	points  []niels // eight to an entry
	flags   []uint8
	xs      [][32]byte

	// These are for one equation, whose terms are the base point, its keys and then its Rs.
	keys    []int32 // by term, the point
	listed  []int32 // by point from the base point on, the term or zero
	sums    []sum   // by term
	terms   []term
	weights []byte
}

type claim struct {
	k, s [8]uint64 // The upper half of s is zero.
	key  int32     // its point
}

var base = func() encoded {
	b := edwards25519.NewGeneratorPoint()
	x, _, _, _ := b.ExtendedCoordinates() // Its Z is one.
	return encoded{y: (*[32]byte)(b.Bytes()), hint: (*[32]byte)(x.Bytes())}
}()

// NewGroup returns an empty group of a variant that is available.
func NewGroup(v Variant) *Group {
	return &Group{work: newWork(v), sha: sha512.New(), seed: maphash.MakeSeed()}
}

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// Decode replaces the group with up to [MaxGroup] claims, and appends to usable the places of those that may be right: their
// points lie on the curve, the key is not of small order, and s is canonical. The first claims may have hints.
// If made is not nil, it gets the hint of each usable claim.
func (g *Group) Decode(usable []int32, claims []format.Claim, hints []*Hint, made []Hint) []int32 {
	if len(claims) > MaxGroup {
		panic("a group is too large for the bounds on its scalars")
	}
	g.list(claims, hints)
	for at := 0; at < len(claims); at += 8 {
		g.work.challenges(g.sha, claims[at:min(len(claims), at+8)], g.claims[at:])
	}
	count := len(g.encoded)
	g.points, g.flags = resize(g.points, (count+7)/8), resize(g.flags, count)
	if made != nil {
		g.xs = resize(g.xs, count)
	}
	for at := 0; at < count; at += blockSize {
		var xs [][32]byte
		if made != nil {
			xs = g.xs[at:]
		}
		g.work.decodeBlock(g.encoded[at:min(count, at+blockSize)], g.points[at/8:], g.flags[at:], xs)
	}
	clear(g.encoded) // It points into the caller's transactions.
	for i := range g.claims {
		if c := &g.claims[i]; g.flags[i]&onCurve != 0 && g.flags[c.key] == onCurve && canonical((*[4]uint64)(c.s[:4])) {
			if usable = append(usable, int32(i)); made != nil {
				copy(made[i][:32], g.xs[i][:])
				copy(made[i][32:], g.xs[c.key][:])
			}
		}
	}
	g.listed = resize(g.listed, count-len(claims))
	clear(g.listed)
	return usable
}

// list reads each claim's s, and finds the points to decode.
func (g *Group) list(claims []format.Claim, hints []*Hint) {
	g.claims, g.encoded = resize(g.claims, len(claims)), append(resize(g.encoded, len(claims)), base)
	g.table = resize(g.table, 4<<bits.Len(uint(len(claims))))
	clear(g.table)
	for i := range claims {
		given, c := &claims[i], &g.claims[i]
		signature := (*[ed25519.SignatureSize]byte)(given.Signature)
		r, key := encoded{y: (*[32]byte)(signature[:32])}, encoded{y: (*[32]byte)(&given.Key)}
		if i < len(hints) && hints[i] != nil {
			r.hint, key.hint = (*[32]byte)(hints[i][:32]), (*[32]byte)(hints[i][32:])
		}
		g.encoded[i], c.key = r, g.place(key)
		for j := range 4 {
			c.s[j] = le.Uint64(signature[32+8*j:])
		}
	}
}

// place returns a key's point, which it adds if the key is new.
func (g *Group) place(key encoded) int32 {
	for at := maphash.Bytes(g.seed, key.y[:]); ; at++ {
		slot := &g.table[at&uint64(len(g.table)-1)]
		if *slot == 0 {
			*slot, g.encoded = int32(len(g.encoded)), append(g.encoded, key)
		}
		if *g.encoded[*slot].y == *key.y {
			return *slot
		}
	}
}

// Hold reports whether some usable claims all hold, by their sum under weights that no signer could foresee.
func (g *Group) Hold(some []int32) bool {
	if len(some) == 0 {
		return true
	}
	first := int32(len(g.claims)) // the base point
	g.keys = append(g.keys[:0], first)
	for _, i := range some {
		if key := g.claims[i].key; g.listed[key-first] == 0 {
			g.listed[key-first], g.keys = int32(len(g.keys)), append(g.keys, key)
		}
	}
	long, width := len(g.keys), 8
	if long+len(some) < narrowBelow {
		width = 4
	}
	g.sums, g.terms, g.weights = resize(g.sums, long), resize(g.terms, long+len(some)+1), resize(g.weights, 16*len(some))
	clear(g.sums)
	rand.Read(g.weights)
	for j, i := range some {
		c, t := &g.claims[i], &g.terms[long+j]
		u0, u1 := le.Uint64(g.weights[16*j:]), le.Uint64(g.weights[16*j+8:])
		t.point = g.work.lane(&g.points[i/8].plus, i)
		t.putDigits(0, u0, width)
		t.putDigits(1, u1, width)
		// Those digits spell u less the offset, which is the weight. It may be negative, so take its magnitude z.
		z0, borrow := bits.Sub64(u0, offset(width), 0)
		z1, borrow := bits.Sub64(u1, offset(width), borrow)
		minus := -borrow
		z0, carry := bits.Add64(z0^minus, 0, borrow)
		z1 = (z1 ^ minus) + carry
		g.sums[g.listed[c.key-first]].addProduct(z0, z1, minus, &c.k, true)
		g.sums[0].addProduct(z0, z1, ^minus, &c.s, false)
	}
	for j, key := range g.keys {
		g.terms[j].point, g.listed[key-first] = g.work.lane(&g.points[key/8].plus, key), 0
		g.terms[j].setScalar(&g.sums[j], width)
	}
	return g.work.vanishes(g.terms[:long+len(some)], long, width)
}
