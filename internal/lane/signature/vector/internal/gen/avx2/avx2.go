// Package avx2 writes the assembly for processors without IFMA.
//
// An element has ten limbs of 26 and 25 bits in turn, and a register holds one limb of all eight lanes. Their slack lets
// points be added without carries. Package vector's documentation defines tight, and derives the bounds.
package avx2

import (
	"fmt"
	"math/big"

	"tidewater.example/megablock/internal/lane/signature/vector/internal/gen/asm"
)

func width(limb int) int { return 26 - limb%2 }

// text points BX to aligned scratch space.
func text(name string, args int) {
	asm.Line("\nTEXT ·%sAVX2(SB), 0, $%d-%d", name, asm.ElementBytes*20+64, args)
	asm.Op("LEAQ 63(SP), BX")
	asm.Op("ANDQ $-64, BX")
}

// An fe is an element in memory.
type fe struct {
	base string
	slot int
}

func (f fe) limb(i int) string { return fmt.Sprintf("%d(%s)", asm.ElementBytes*f.slot+32*i, f.base) }
func slot(i int) fe            { return fe{"BX", i} }

// The first four slots are for mul<> and square<>.
var (
	bOdd, b19, b19Odd, evens = slot(0), slot(1), slot(2), slot(3)
	sA, sB, sC, sD           = slot(4), slot(5), slot(6), slot(7)
	sE, sF, sG, sH           = slot(8), slot(9), slot(10), slot(11)
	sP, sQ                   = slot(12), slot(13)
	bucket                   = 14 // four slots
	addresses                = slot(18)
)

func constant(i int) string { return fmt.Sprintf("consts<>+%d(SB)", 32*i) }

// The places of the constants, each of which fills a register.
const (
	cMask64   = 0 // two
	cMask32   = 2 // two
	cNineteen = 4
	cBias     = 5 // three: twice p
	cRow      = 8
	cLanes    = 9
	cBits     = 10
	cD2       = 11 // ten
)

// product writes a subroutine that sets DI to SI times DX, or to the square of SI. It does the even lanes, then the odd.
func product(name string, square bool) {
	asm.Line("\nTEXT %s<>(SB), NOSPLIT|NOFRAME, $0", name)
	a, b := fe{"SI", 0}, fe{"DX", 0}
	if square {
		b = a
	}
	asm.Op("VMOVDQU %s, Y15", constant(cNineteen))
	for j := range 10 {
		asm.Op("VMOVDQU %s, Y10", b.limb(j))
		asm.Op("VPSRLQ $32, Y10, Y11")
		asm.Op("VMOVDQA Y11, %s", bOdd.limb(j))
		if j > 0 && (!square || j >= 5) {
			asm.Op("VPMULUDQ Y15, Y10, Y10")
			asm.Op("VPMULUDQ Y15, Y11, Y11")
			asm.Op("VMOVDQA Y10, %s", b19.limb(j))
			asm.Op("VMOVDQA Y11, %s", b19Odd.limb(j))
		}
	}
	asm.Op("VMOVDQU %s, Y14", constant(cMask64))
	asm.Op("VMOVDQU %s, Y15", constant(cMask64+1))
	for pass, right := range [][2]fe{{b, b19}, {bOdd, b19Odd}} {
		var begun [10]bool
		for i := range 10 {
			if asm.Op("VMOVDQU %s, Y10", a.limb(i)); pass == 1 {
				asm.Op("VPSRLQ $32, Y10, Y10")
			}
			times := map[int]string{1: "Y10"}
			for j := range 10 {
				factor := 1 + i&j&1
				if square && j < i {
					continue
				} else if square && j > i {
					factor *= 2
				}
				if times[factor] == "" {
					times[factor] = fmt.Sprint("Y", 10+factor/2)
					asm.Op("VPSLLD $%d, Y10, %s", factor/2, times[factor])
				}
				k, operand := (i+j)%10, right[(i+j)/10].limb(j)
				if !begun[k] {
					asm.Op("VPMULUDQ %s, %s, Y%d", operand, times[factor], k)
					begun[k] = true
					continue
				}
				asm.Op("VPMULUDQ %s, %s, Y13", operand, times[factor])
				asm.Op("VPADDQ Y13, Y%d, Y%d", k, k)
			}
		}
		for _, i := range []int{0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0} {
			asm.Op("VPSRLQ $%d, Y%d, Y13", width(i), i)
			asm.Op("VPAND Y%d, Y%d, Y%d", 14+i%2, i, i)
			if i == 9 {
				asm.Op("VPSLLQ $4, Y13, Y12")
				asm.Op("VPADDQ Y13, Y0, Y0")
				asm.Op("VPADDQ Y13, Y13, Y13")
				asm.Op("VPADDQ Y12, Y13, Y13")
			}
			asm.Op("VPADDQ Y13, Y%d, Y%d", (i+1)%10, (i+1)%10)
		}
		for i := range 10 {
			if pass == 0 {
				asm.Op("VMOVDQA Y%d, %s", i, evens.limb(i))
				continue
			}
			asm.Op("VPSLLQ $32, Y%d, Y%d", i, i)
			asm.Op("VPOR %s, Y%d, Y%d", evens.limb(i), i, i)
			asm.Op("VMOVDQU Y%d, %s", i, fe{"DI", 0}.limb(i))
		}
	}
	asm.Op("RET")
}

func lea(f fe, register string) { asm.Op("LEAQ %s, %s", f.limb(0), register) }
func mul(to, a, b fe)           { lea(a, "SI"); lea(b, "DX"); lea(to, "DI"); asm.Op("CALL mul<>(SB)") }
func square(to, a fe)           { lea(a, "SI"); lea(to, "DI"); asm.Op("CALL square<>(SB)") }

func bias(i int) string {
	if i == 0 {
		return constant(cBias)
	}
	return constant(cBias + 2 - i%2)
}

// butterfly sets sum to x+y and difference to x-y+2p, with x doubled first if twice. y must be tight.
func butterfly(sum, difference, x, y fe, twice bool) {
	for i := range 10 {
		if asm.Op("VMOVDQU %s, Y0", x.limb(i)); twice {
			asm.Op("VPADDD Y0, Y0, Y0")
		}
		asm.Op("VMOVDQU %s, Y1", y.limb(i))
		asm.Op("VPADDD Y1, Y0, Y2")
		asm.Op("VPADDD %s, Y0, Y0", bias(i))
		asm.Op("VPSUBD Y1, Y0, Y0")
		asm.Op("VMOVDQA Y2, %s", sum.limb(i))
		asm.Op("VMOVDQA Y0, %s", difference.limb(i))
	}
}

func load(f fe) {
	for i := range 10 {
		asm.Op("VMOVDQU %s, Y%d", f.limb(i), i)
	}
}

func store(f fe) {
	for i := range 10 {
		asm.Op("VMOVDQU Y%d, %s", i, f.limb(i))
	}
}

func plus(f fe) {
	for i := range 10 {
		asm.Op("VPADDD %s, Y%d, Y%d", f.limb(i), i, i)
	}
}

func minus(f fe) {
	for i := range 10 {
		asm.Op("VPADDD %s, Y%d, Y%d", bias(i), i, i)
		asm.Op("VPSUBD %s, Y%d, Y%d", f.limb(i), i, i)
	}
}

// carry makes Y0 to Y9 tight.
func carry() {
	asm.Op("VPSRLD $25, Y9, Y10")
	asm.Op("VPMULLD %s, Y10, Y10", constant(cNineteen))
	for i := range 10 {
		in, next := 10+i%2, 11-i%2
		asm.Op("VPSRLD $%d, Y%d, Y%d", width(i), i, next)
		asm.Op("VPAND %s, Y%d, Y%d", constant(cMask32+i%2), i, i)
		asm.Op("VPADDD Y%d, Y%d, Y%d", in, i, i)
	}
}

// products makes a point's X, Y, Z and T of E, F, G and H. F is the largest, and so is never the second operand.
func products(point func(int) fe) {
	mul(point(0), sF, sE)
	mul(point(1), sG, sH)
	mul(point(2), sF, sG)
	mul(point(3), sE, sH)
}

// transpose does so to eight rows of eight limbs.
func transpose(to, from func(row, offset int) string) {
	for half := range 2 {
		for i := range 4 {
			asm.Op("VMOVDQU %s, X%d", from(i, 16*half), i)
			asm.Op("VINSERTI128 $1, %s, Y%d, Y%d", from(i+4, 16*half), i, i)
		}
		asm.Op("VPUNPCKLDQ Y1, Y0, Y4")
		asm.Op("VPUNPCKHDQ Y1, Y0, Y5")
		asm.Op("VPUNPCKLDQ Y3, Y2, Y6")
		asm.Op("VPUNPCKHDQ Y3, Y2, Y7")
		asm.Op("VPUNPCKLQDQ Y6, Y4, Y0")
		asm.Op("VPUNPCKHQDQ Y6, Y4, Y1")
		asm.Op("VPUNPCKLQDQ Y7, Y5, Y2")
		asm.Op("VPUNPCKHQDQ Y7, Y5, Y3")
		for i := range 4 {
			asm.Op("VMOVDQU Y%d, %s", i, to(4*half+i, 0))
		}
	}
}

func limbsAt(f fe, block int) func(int, int) string {
	return func(row, offset int) string {
		return fmt.Sprintf("%d(%s)", asm.ElementBytes*f.slot+256*block+32*row+offset, f.base)
	}
}

func at(base string, first int) func(int) fe { return func(i int) fe { return fe{base, first + i} } }

// points writes the operations on points, by the formulas of Hisil, Wong, Carter and Dawson. They take and give tight coordinates.
func points() {
	text("accumulate", 40)
	asm.Op("MOVQ terms+8(FP), R15")
	asm.Op("MOVQ n+16(FP), CX")
	rows := []string{"R8", "R9", "R10", "R11", "R12", "R13", "SI", "DX"}
	locate := func(which ...int) {
		for _, i := range which {
			asm.Op("MOVL %d(BX), %s", asm.ElementBytes*addresses.slot+4*i, rows[i])
			asm.Op("ADDQ buckets+0(FP), %s", rows[i])
		}
	}
	rowsAt := func(block int) func(int, int) string {
		return func(row, offset int) string { return fmt.Sprintf("%d(%s)", 32*block+offset, rows[row]) }
	}
	p := at("BX", bucket)
	asm.Label("loop")
	asm.Op("MOVQ first+24(FP), AX")
	asm.Op("VPMOVSXBD 8(R15)(AX*1), Y15")
	asm.Op("VPABSD Y15, Y0")
	asm.Op("VPMULLD %s, Y0, Y0", constant(cRow))
	asm.Op("VPADDD %s, Y0, Y0", constant(cLanes))
	asm.Op("VMOVDQA Y0, %s", addresses.limb(0))
	asm.Op("MOVQ (R15), AX")
	for i := range 10 { // A negative digit takes the negated point.
		for pair := range 2 {
			asm.Op("VPBROADCASTD %s, Y0", fe{"AX", 2 * pair}.limb(i))
			asm.Op("VPBROADCASTD %s, Y1", fe{"AX", 2*pair + 1}.limb(i))
			asm.Op("VBLENDVPS Y15, Y1, Y0, Y2")
			asm.Op("VMOVDQA Y2, %s", []fe{sB, sC}[pair].limb(i))
			if pair == 0 {
				asm.Op("VBLENDVPS Y15, Y0, Y1, Y2")
				asm.Op("VMOVDQA Y2, %s", sA.limb(i))
			}
		}
	}
	locate(0, 1, 2, 3, 4, 5, 6, 7)
	for block := range 5 {
		transpose(limbsAt(p(0), block), rowsAt(block))
	}
	butterfly(sP, sQ, p(1), p(0), false)
	mul(sA, sQ, sA)
	mul(sB, sP, sB)
	mul(sC, p(3), sC)
	butterfly(sH, sE, sB, sA, false)
	butterfly(sG, sF, p(2), sC, true)
	products(p)
	locate(6, 7)
	for block := range 5 {
		transpose(rowsAt(block), limbsAt(p(0), block))
	}
	asm.Op("ADDQ $%d, R15", asm.TermBytes)
	asm.Op("DECQ CX")
	asm.Op("JNZ loop")
	asm.Return()

	text("takeBuckets", 16)
	asm.Op("MOVQ out+0(FP), DI")
	asm.Op("MOVQ row+8(FP), SI")
	for block := range 5 {
		transpose(limbsAt(fe{"DI", 0}, block), func(row, offset int) string { return fmt.Sprintf("%d(SI)", asm.BucketBytes*row+32*block+offset) })
	}
	asm.Return()

	text("addPoints", 32)
	asm.Op("MOVQ out+0(FP), R10")
	asm.Op("MOVQ p+8(FP), R8")
	asm.Op("MOVQ q+16(FP), R9")
	asm.Op("LEAQ %s, R11", constant(cD2))
	p, q := at("R8", 0), at("R9", 0)
	mul(sC, p(3), q(3))
	butterfly(sP, sQ, p(1), p(0), false)
	butterfly(sB, sA, q(1), q(0), false)
	mul(sA, sQ, sA)
	mul(sB, sP, sB)
	mul(sD, p(2), q(2))
	mul(sC, sC, fe{"R11", 0})
	butterfly(sH, sE, sB, sA, false)
	butterfly(sG, sF, sD, sC, true)
	products(at("R10", 0))
	asm.Return()

	text("doublePoint", 24)
	asm.Op("MOVQ p+0(FP), R8")
	asm.Op("MOVQ n+8(FP), CX")
	asm.Label("loop")
	load(p(0))
	plus(p(1))
	store(sP)
	square(sA, p(0))
	square(sB, p(1))
	square(sC, p(2))
	square(sP, sP)
	butterfly(sH, sG, sA, sB, false)
	load(sH)
	minus(sP)
	carry()
	store(sE)
	load(sG)
	plus(sC)
	plus(sC)
	store(sF)
	products(p)
	asm.Op("DECQ CX")
	asm.Op("JNZ loop")
	asm.Return()
}

// fields writes the operations on elements, which take and give tight ones.
func fields() {
	to, a, b := fe{"R8", 0}, fe{"R9", 0}, fe{"R10", 0}
	binary := func(name string, f func()) {
		text(name, 32)
		asm.Op("MOVQ out+0(FP), R8")
		asm.Op("MOVQ a+8(FP), R9")
		asm.Op("MOVQ b+16(FP), R10")
		asm.Op("MOVQ n+24(FP), CX")
		asm.Label("loop")
		f()
		for _, r := range []string{"R8", "R9", "R10"} {
			asm.Op("ADDQ $%d, %s", asm.ElementBytes, r)
		}
		asm.Op("DECQ CX")
		asm.Op("JNZ loop")
		asm.Return()
	}
	binary("mul", func() { mul(to, a, b) })
	binary("add", func() { load(a); plus(b); carry(); store(to) })
	binary("sub", func() { load(a); minus(b); carry(); store(to) })

	text("squares", 32)
	asm.Op("MOVQ a+8(FP), R9")
	asm.Op("MOVQ times+16(FP), R10")
	asm.Label("again")
	asm.Op("MOVQ out+0(FP), R8")
	asm.Op("MOVQ n+24(FP), CX")
	asm.Label("loop")
	square(to, a)
	asm.Op("ADDQ $%d, R8", asm.ElementBytes)
	asm.Op("ADDQ $%d, R9", asm.ElementBytes)
	asm.Op("DECQ CX")
	asm.Op("JNZ loop")
	asm.Op("MOVQ out+0(FP), R9")
	asm.Op("DECQ R10")
	asm.Op("JNZ again")
	asm.Return()

	text("freeze", 10)
	asm.Op("MOVQ a+0(FP), R9")
	load(a)
	carry()
	asm.Op("VMOVDQU %s, Y10", constant(cNineteen))
	for i := range 10 { // Y10 becomes 1 if the value is at least p.
		asm.Op("VPADDD Y%d, Y10, Y10", i)
		asm.Op("VPSRLD $%d, Y10, Y10", width(i))
	}
	asm.Op("VPMULLD %s, Y10, Y10", constant(cNineteen))
	for i := range 10 {
		asm.Op("VPADDD Y10, Y%d, Y%d", i, i)
		asm.Op("VPSRLD $%d, Y%d, Y10", width(i), i)
		asm.Op("VPAND %s, Y%d, Y%d", constant(cMask32+i%2), i, i)
	}
	store(a)
	asm.Op("VPSLLD $31, Y0, Y10")
	asm.Op("VMOVMSKPS Y10, AX")
	asm.Op("MOVB AX, odd+9(FP)")
	for i := 1; i < 10; i++ {
		asm.Op("VPOR Y%d, Y0, Y0", i)
	}
	asm.Op("VPXOR Y1, Y1, Y1")
	asm.Op("VPCMPEQD Y1, Y0, Y0")
	asm.Op("VMOVMSKPS Y0, AX")
	asm.Op("MOVB AX, zero+8(FP)")
	asm.Return()

	text("choose", 17)
	asm.Op("MOVQ out+0(FP), R8")
	asm.Op("MOVQ a+8(FP), R9")
	asm.Op("MOVBLZX lanes+16(FP), AX")
	asm.Op("VMOVD AX, X15")
	asm.Op("VPBROADCASTD X15, Y15")
	asm.Op("VPSLLVD %s, Y15, Y15", constant(cBits))
	load(to)
	for i := range 10 {
		asm.Op("VBLENDVPS Y15, %s, Y%d, Y%d", a.limb(i), i, i)
	}
	store(to)
	asm.Return()
}

// Write writes the file.
func Write() {
	size := 0
	vector := func(lane func(i int) uint32) {
		for i := range 4 {
			asm.Line("DATA consts<>+%d(SB)/8, $%#x", size, uint64(lane(2*i))|uint64(lane(2*i+1))<<32)
			size += 8
		}
	}
	all := func(values ...uint32) {
		for _, v := range values {
			vector(func(int) uint32 { return v })
		}
	}
	for limb := range 2 {
		vector(func(i int) uint32 { return uint32(1-i%2) * (1<<width(limb) - 1) })
	}
	all(1<<26-1, 1<<25-1, 19, 2*(1<<26-19), 2*(1<<25-1), 2*(1<<26-1), 8*asm.BucketBytes)
	vector(func(i int) uint32 { return uint32(asm.BucketBytes * i) })
	vector(func(i int) uint32 { return uint32(31 - i) })
	d2 := asm.TwiceD()
	for i := range 10 {
		all(uint32(new(big.Int).And(d2, big.NewInt(1<<width(i)-1)).Uint64()))
		d2.Rsh(d2, uint(width(i)))
	}
	asm.Line("GLOBL consts<>(SB), RODATA|NOPTR, $%d", size)
	product("mul", false)
	product("square", true)
	fields()
	points()
}
