package vector

import (
	"encoding/binary"
	"math/big"
	"unsafe"
)

// An element is eight field elements, limb by limb, as IFMA has them.
type element [5][8]uint64

// narrow is the same memory as AVX2 lays it out.
func (e *element) narrow() *[10][8]uint32 { return (*[10][8]uint32)(unsafe.Pointer(e)) } //nolint:gosec // the sizes are equal

// A block is as many elements as it takes to hide the latency of a chain of squarings.
type block [blockSize / 8]element

// blockSize is how many points are decoded together.
const blockSize = 32

// scratch is what the assembly keeps between the products of one addition.
type scratch [13]element

var le = binary.LittleEndian

// lane returns the address of a lane's first limb.
func (v Variant) lane(e *element, lane int32) unsafe.Pointer {
	if v == IFMA {
		return unsafe.Pointer(&e[0][lane&7]) //nolint:gosec // only the assembly reads through it
	}
	return unsafe.Pointer(&e.narrow()[0][lane&7]) //nolint:gosec // the same
}

// set reads 255 bits into a lane. As ZIP-215 asks, they need not be canonical.
func (v Variant) set(e *element, lane int, b *[32]byte) {
	const mask = 1<<51 - 1
	lane &= 7
	for i, limb := range [5]uint64{le.Uint64(b[0:]), le.Uint64(b[6:]) >> 3, le.Uint64(b[12:]) >> 6, le.Uint64(b[19:]) >> 1, le.Uint64(b[24:]) >> 12} {
		if limb &= mask; v == IFMA {
			e[i][lane] = limb
		} else {
			e.narrow()[2*i][lane], e.narrow()[2*i+1][lane] = uint32(limb&(1<<26-1)), uint32(limb>>26)
		}
	}
}

// get writes a lane of a frozen element.
func (v Variant) get(e *element, lane int, b *[32]byte) {
	l := v.limbs(e, lane&7)
	le.PutUint64(b[0:], l[0]|l[1]<<51)
	le.PutUint64(b[8:], l[1]>>13|l[2]<<38)
	le.PutUint64(b[16:], l[2]>>26|l[3]<<25)
	le.PutUint64(b[24:], l[3]>>39|l[4]<<12)
}

// limbs returns a lane in radix 2^51.
func (v Variant) limbs(e *element, lane int) (l [5]uint64) {
	for i := range l {
		if v == IFMA {
			l[i] = e[i][lane]
		} else {
			l[i] = uint64(e.narrow()[2*i][lane]) + uint64(e.narrow()[2*i+1][lane])<<26
		}
	}
	return l
}

// rotate sets each lane to the one that lies so many above it.
func (v Variant) rotate(to, from *element, by int) {
	if v == IFMA {
		rotateRows(to[:], from[:], by)
	} else {
		rotateRows(to.narrow()[:], from.narrow()[:], by)
	}
}

func rotateRows[T any](to, from [][8]T, by int) {
	for limb := range to {
		for lane := range 8 {
			to[limb][lane] = from[limb][(lane+by)%8]
		}
	}
}

// constants has the same number in every lane of each block.
type constants struct{ zero, one, d, twiceD, rootOfMinusOne block }

func (v Variant) fill(c *constants) {
	p := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	d := new(big.Int).ModInverse(big.NewInt(121666), p)
	d.Mul(d, big.NewInt(-121665))
	root := new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(p, 2), p) // 2^((p-1)/4)
	for to, n := range map[*block]*big.Int{&c.one: big.NewInt(1), &c.d: d, &c.twiceD: new(big.Int).Lsh(d, 1), &c.rootOfMinusOne: root} {
		var b [32]byte
		for i, w := range words(new(big.Int).Mod(n, p)) {
			le.PutUint64(b[8*i:], w)
		}
		for i := range blockSize {
			v.set(&to[i/8], i, &b)
		}
	}
}

// words returns a number under 2^256, the lowest word first.
func words(n *big.Int) (w [4]uint64) {
	b := n.FillBytes(make([]byte, 32))
	for i := range w {
		w[i] = binary.BigEndian.Uint64(b[24-8*i:])
	}
	return w
}
