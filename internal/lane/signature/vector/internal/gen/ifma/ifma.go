// Package ifma writes the assembly for AVX-512 IFMA: arithmetic on eight field elements at once, and eight SHA-512 sums.
//
// An element has five limbs of radix 2^51. Package vector's documentation defines tight and loose, and derives the bounds.
package ifma

import (
	"fmt"
	"math/big"

	"tidewater.example/megablock/internal/lane/signature/vector/internal/gen/asm"
)

func text(name string, args int) {
	asm.Line("\nTEXT ·%sIFMA(SB), NOSPLIT, $0-%d", name, args)
}
func z(i int) string { return fmt.Sprint("Z", i) }

// An fe is the five limbs of eight elements, as registers or as places in memory.
type fe [5]string

func regs(from int) (v fe) {
	for i := range v {
		v[i] = z(from + i)
	}
	return v
}

func mem(base string, slot int) (v fe) {
	for i := range v {
		v[i] = fmt.Sprintf("%d(%s)", asm.ElementBytes*slot+64*i, base)
	}
	return v
}

// Products take their operands from a and b, and sum their ten columns in lo and hi.
var a, b, lo, hi, tmp = regs(0), regs(5), regs(10), regs(15), regs(20)

const mask, nineteen, bias0, bias1, permLo, permHi = "Z31", "Z30", "Z29", "Z28", "Z27", "Z26"

func constants() {
	for i, r := range []string{mask, nineteen, bias0, bias1} {
		asm.Op("VPBROADCASTQ consts<>+%d(SB), %s", 8*i, r)
	}
}

func move(to, from fe) {
	for i := range to {
		asm.Op("VMOVDQU64 %s, %s", from[i], to[i])
	}
}

// add and sub need x in registers.
func add(to, x, y fe) {
	for i := range to {
		asm.Op("VPADDQ %s, %s, %s", y[i], x[i], to[i])
	}
}

// sub adds 512p, whose limbs exceed a loose one's. x may be in memory, and to must not be y.
func sub(to, x, y fe) {
	for i := range to {
		asm.Op("VPADDQ %s, %s, %s", x[i], []string{bias0, bias1}[min(i, 1)], to[i])
		asm.Op("VPSUBQ %s, %s, %s", y[i], to[i], to[i])
	}
}

// carry makes limbs of up to 64 bits tight.
func carry(v fe) {
	for i := range v {
		asm.Op("VPSRLQ $51, %s, %s", v[i], tmp[i])
		asm.Op("VPANDQ %s, %s, %s", mask, v[i], v[i])
	}
	asm.Op("VPMADD52LUQ %s, %s, %s", nineteen, tmp[4], v[0])
	for i := 1; i < 5; i++ {
		asm.Op("VPADDQ %s, %s, %s", tmp[i-1], v[i], v[i])
	}
}

func acc(k int) string { return z(10 + k) }

func each(f func(i, j int)) {
	for i := range 5 {
		for j := range 5 {
			f(i, j)
		}
	}
}

func zero() {
	for k := range 10 {
		asm.Op("VPXORQ %s, %s, %s", acc(k), acc(k), acc(k))
	}
}

func twice(from, to int) {
	for k := from; k <= to; k++ {
		asm.Op("VPADDQ %s, %s, %s", acc(k), acc(k), acc(k))
	}
}

// fold adds the upper five columns to the lower, since 2^255 is 19.
func fold() {
	for i := range 5 {
		asm.Op("VPMULLQ %s, %s, %s", nineteen, hi[i], hi[i])
		asm.Op("VPADDQ %s, %s, %s", hi[i], lo[i], lo[i])
	}
}

// mul leaves the loose product of a and b in lo. A high half starts at bit 52, so it counts twice.
func mul() {
	zero()
	each(func(i, j int) { asm.Op("VPMADD52HUQ %s, %s, %s", a[i], b[j], acc(i+j+1)) })
	twice(1, 9)
	each(func(i, j int) { asm.Op("VPMADD52LUQ %s, %s, %s", a[i], b[j], acc(i+j)) })
	fold()
}

// square leaves the loose square of a in lo.
func square() {
	zero()
	each(func(i, j int) {
		if i < j {
			asm.Op("VPMADD52HUQ %s, %s, %s", a[i], a[j], acc(i+j+1))
		}
	})
	twice(2, 8)
	each(func(i, j int) {
		if i < j {
			asm.Op("VPMADD52LUQ %s, %s, %s", a[i], a[j], acc(i+j))
		} else if i == j {
			asm.Op("VPMADD52HUQ %s, %s, %s", a[i], a[i], acc(2*i+1))
		}
	})
	twice(1, 9)
	for i := range 5 {
		asm.Op("VPMADD52LUQ %s, %s, %s", a[i], a[i], acc(2*i))
	}
	fold()
}

// binary writes a function that applies f to n pairs of tight elements.
func binary(name string, f func()) {
	text(name, 32)
	asm.Op("MOVQ out+0(FP), DI")
	asm.Op("MOVQ a+8(FP), SI")
	asm.Op("MOVQ b+16(FP), DX")
	asm.Op("MOVQ n+24(FP), CX")
	constants()
	asm.Label("loop")
	move(a, mem("SI", 0))
	move(b, mem("DX", 0))
	f()
	carry(lo)
	move(mem("DI", 0), lo)
	for _, r := range []string{"DI", "SI", "DX"} {
		asm.Op("ADDQ $%d, %s", asm.ElementBytes, r)
	}
	asm.Op("DECQ CX")
	asm.Op("JNZ loop")
	asm.Return()
}

// gather reads four words from each of eight rows, into a register for each word.
func gather(to [4]string, row func(i int) string) {
	for p, rows := range [][2]int{{0, 2}, {1, 3}, {4, 6}, {5, 7}} {
		asm.Op("VMOVDQU64 %s, Y%d", row(rows[0]), 20+p)
		asm.Op("VINSERTI64X4 $1, %s, Z%d, Z%d", row(rows[1]), 20+p, 20+p)
	}
	asm.Op("VPUNPCKLQDQ Z21, Z20, Z24")
	asm.Op("VPUNPCKHQDQ Z21, Z20, Z20")
	asm.Op("VPUNPCKLQDQ Z23, Z22, Z21")
	asm.Op("VPUNPCKHQDQ Z23, Z22, Z22")
	asm.Op("VSHUFI64X2 $0x88, Z21, Z24, %s", to[0])
	asm.Op("VSHUFI64X2 $0x88, Z22, Z20, %s", to[1])
	asm.Op("VSHUFI64X2 $0xdd, Z21, Z24, %s", to[2])
	asm.Op("VSHUFI64X2 $0xdd, Z22, Z20, %s", to[3])
}

// scatter is the inverse.
func scatter(from [4]string, row func(i int) string) {
	for odd, unpack := range []string{"VPUNPCKLQDQ", "VPUNPCKHQDQ"} {
		asm.Op("%s %s, %s, Z20", unpack, from[1], from[0])
		asm.Op("%s %s, %s, Z21", unpack, from[3], from[2])
		asm.Op("VMOVDQA64 Z20, Z22")
		asm.Op("VPERMT2Q Z21, %s, Z20", permLo)
		asm.Op("VPERMT2Q Z21, %s, Z22", permHi)
		asm.Op("VMOVDQU64 Y20, %s", row(odd))
		asm.Op("VEXTRACTI64X4 $1, Z20, %s", row(odd+2))
		asm.Op("VMOVDQU64 Y22, %s", row(odd+4))
		asm.Op("VEXTRACTI64X4 $1, Z22, %s", row(odd+6))
	}
}

func four(from int) [4]string { return [4]string{z(from), z(from + 1), z(from + 2), z(from + 3)} }

// Slots of the scratch space, at BX.
var sA, sB, sE, sF, sG, sH, sZ, sT = mem("BX", 0), mem("BX", 1), mem("BX", 2), mem("BX", 3), mem("BX", 4), mem("BX", 5), mem("BX", 6), mem("BX", 7)

func tight(to, v fe) { carry(v); move(to, v) }

// sums takes A and B from the scratch space, C from lo and Z from sZ, and leaves E, F, G and H there.
func sums() {
	move(hi, sZ)
	add(hi, hi, hi)
	sub(a, hi, lo)
	add(b, hi, lo)
	tight(sF, a)
	tight(sG, b)
	move(hi, sB)
	move(lo, sA)
	sub(a, hi, lo)
	add(b, hi, lo)
	tight(sE, a)
	tight(sH, b)
}

// products gives X, Y, Z and T, in lo, to put.
func products(put func(i int)) {
	for i, pair := range [][2]fe{{sE, sF}, {sG, sH}, {sF, sG}, {sE, sH}} {
		move(a, pair[0])
		move(b, pair[1])
		mul()
		put(i)
	}
}

// accumulate adds each term to one bucket in each of eight windows. Buckets stay loose.
func accumulate() {
	text("accumulate", 40)
	asm.Op("MOVQ terms+8(FP), SI")
	asm.Op("MOVQ n+16(FP), CX")
	asm.Op("MOVQ scratch+32(FP), BX")
	constants()
	asm.Op("VMOVDQU64 perms<>+0(SB), %s", permLo)
	asm.Op("VMOVDQU64 perms<>+64(SB), %s", permHi)
	asm.Op("VPBROADCASTQ buckets+0(FP), Z25")
	asm.Op("VPADDQ perms<>+128(SB), Z25, Z25")
	rows := []string{"R8", "R9", "R10", "R11", "R12", "R13", "DI", "DX"}
	const addresses = asm.ElementBytes * 12
	locate := func(term int) { // the next term's buckets, an iteration ahead
		asm.Op("MOVQ first+24(FP), AX")
		asm.Op("VPMOVSXBQ %d(SI)(AX*1), Z20", asm.TermBytes*term+8)
		asm.Op("VPMOVQ2M Z20, K2")
		asm.Op("VPABSQ Z20, Z20")
		asm.Op("VPMULUDQ.BCST consts<>+32(SB), Z20, Z20")
		asm.Op("VPADDQ Z25, Z20, Z20")
		asm.Op("VMOVDQU64 Z20, %d(BX)", addresses)
	}
	locate(0)
	asm.Label("loop")
	for i, r := range rows {
		asm.Op("MOVQ %d(BX), %s", addresses+8*i, r)
	}
	asm.Op("KMOVB K2, K1")
	locate(1) // There is always a spare term.
	asm.Op("MOVQ (SI), AX")
	for block := range 5 { // X, Y, Z and T land in Z0 to Z19.
		gather(four(4*block), func(i int) string { return fmt.Sprintf("%d(%s)", 32*block, rows[i]) })
	}
	move(sZ, lo)
	move(sT, hi)
	add(lo, b, a)
	sub(hi, b, a)
	tight(sB, lo)
	carry(hi)
	move(a, hi)
	operand := func(plus, minus int) { // A negative digit takes the negated point.
		for i := range b {
			asm.Op("VPBROADCASTQ %s, %s", mem("AX", plus)[i], b[i])
			asm.Op("VPBROADCASTQ %s, K1, %s", mem("AX", minus)[i], b[i])
		}
	}
	operand(1, 0)
	mul()
	move(sA, lo)
	move(a, sB)
	operand(0, 1)
	mul()
	move(sB, lo)
	move(a, sT)
	carry(a)
	operand(2, 3)
	mul()
	sums()
	products(func(i int) {
		if i < 3 {
			move(mem("BX", 8+i), lo)
		}
	})
	move(hi, lo)
	for i, v := range []fe{a, b, lo} {
		move(v, mem("BX", 8+i))
	}
	for block := range 5 {
		scatter(four(4*block), func(i int) string { return fmt.Sprintf("%d(%s)", 32*block, rows[i]) })
	}
	asm.Op("ADDQ $%d, SI", asm.TermBytes)
	asm.Op("DECQ CX")
	asm.Op("JNZ loop")
	asm.Return()
}

// points writes the other operations on points, by the formulas of Hisil, Wong, Carter and Dawson. They take and give loose coordinates.
func points() {
	text("takeBuckets", 16)
	asm.Op("MOVQ out+0(FP), DI")
	asm.Op("MOVQ row+8(FP), SI")
	for block := range 5 {
		gather(four(0), func(i int) string { return fmt.Sprintf("%d(SI)", asm.BucketBytes*i+32*block) })
		for w := range 4 {
			asm.Op("VMOVDQU64 Z%d, %d(DI)", w, 64*(4*block+w))
		}
	}
	asm.Return()

	text("addPoints", 32)
	asm.Op("MOVQ out+0(FP), DI")
	asm.Op("MOVQ p+8(FP), SI")
	asm.Op("MOVQ q+16(FP), DX")
	asm.Op("MOVQ scratch+24(FP), BX")
	constants()
	both := func(f func(to fe, base string)) { f(a, "SI"); f(b, "DX"); carry(a); carry(b); mul() }
	both(func(to fe, p string) { move(to, mem(p, 3)) })
	tight(sT, lo)
	both(func(to fe, p string) { sub(to, mem(p, 1), mem(p, 0)) })
	move(sA, lo)
	both(func(to fe, p string) { move(to, mem(p, 1)); add(to, to, mem(p, 0)) })
	move(sB, lo)
	both(func(to fe, p string) { move(to, mem(p, 2)) })
	move(sZ, lo)
	move(a, sT)
	for i := range b {
		asm.Op("VPBROADCASTQ consts<>+%d(SB), %s", 40+8*i, b[i])
	}
	mul()
	sums()
	products(func(i int) { move(mem("DI", i), lo) })
	asm.Return()

	text("doublePoint", 24)
	asm.Op("MOVQ p+0(FP), DI")
	asm.Op("MOVQ n+8(FP), CX")
	asm.Op("MOVQ scratch+16(FP), BX")
	constants()
	asm.Label("loop")
	for i, to := range []fe{sA, sB, sZ} {
		move(a, mem("DI", i))
		carry(a)
		square()
		move(to, lo)
	}
	move(a, mem("DI", 0))
	add(a, a, mem("DI", 1))
	carry(a)
	square()
	move(hi, sA)
	add(b, hi, sB)
	sub(a, b, lo)
	tight(sE, a)
	tight(sH, b)
	sub(a, hi, sB)
	add(b, a, sZ)
	add(b, b, sZ)
	tight(sG, a)
	tight(sF, b)
	products(func(i int) { move(mem("DI", i), lo) })
	asm.Op("DECQ CX")
	asm.Op("JNZ loop")
	asm.Return()
}

// fields writes the operations on elements. All but freeze need tight operands, and all give tight results.
func fields() {
	binary("mul", mul)
	binary("add", func() { add(lo, a, b) })
	binary("sub", func() { sub(lo, a, b) })

	text("squares", 32) // The n chains hide each other's latency.
	asm.Op("MOVQ a+8(FP), SI")
	asm.Op("MOVQ times+16(FP), DX")
	constants()
	asm.Label("again")
	asm.Op("MOVQ out+0(FP), DI")
	asm.Op("MOVQ n+24(FP), CX")
	asm.Label("loop")
	move(a, mem("SI", 0))
	square()
	tight(mem("DI", 0), lo)
	asm.Op("ADDQ $%d, SI", asm.ElementBytes)
	asm.Op("ADDQ $%d, DI", asm.ElementBytes)
	asm.Op("DECQ CX")
	asm.Op("JNZ loop")
	asm.Op("MOVQ out+0(FP), SI")
	asm.Op("DECQ DX")
	asm.Op("JNZ again")
	asm.Return()

	text("freeze", 10) // to the canonical value
	asm.Op("MOVQ a+0(FP), SI")
	constants()
	move(a, mem("SI", 0))
	carry(a)
	asm.Op("VMOVDQA64 %s, Z20", nineteen)
	for i := range a { // Z20 becomes 1 if the value is at least p.
		asm.Op("VPADDQ %s, Z20, Z20", a[i])
		asm.Op("VPSRLQ $51, Z20, Z20")
	}
	asm.Op("VPMADD52LUQ %s, Z20, Z0", nineteen)
	for i := range a {
		if i < 4 {
			asm.Op("VPSRLQ $51, %s, Z20", a[i])
			asm.Op("VPADDQ Z20, %s, %s", a[i+1], a[i+1])
		}
		asm.Op("VPANDQ %s, %s, %s", mask, a[i], a[i])
	}
	move(mem("SI", 0), a)
	asm.Op("VPSLLQ $63, Z0, Z20")
	asm.Op("VPMOVQ2M Z20, K1")
	asm.Op("KMOVB K1, AX")
	asm.Op("MOVB AX, odd+9(FP)")
	asm.Op("VPTERNLOGQ $0xfe, Z2, Z1, Z0")
	asm.Op("VPTERNLOGQ $0xfe, Z4, Z3, Z0")
	asm.Op("VPTESTNMQ Z0, Z0, K1")
	asm.Op("KMOVB K1, AX")
	asm.Op("MOVB AX, zero+8(FP)")
	asm.Return()

	text("choose", 17)
	asm.Op("MOVQ out+0(FP), DI")
	asm.Op("MOVQ a+8(FP), SI")
	asm.Op("MOVBLZX lanes+16(FP), AX")
	asm.Op("KMOVB AX, K1")
	move(a, mem("DI", 0))
	for i := range a {
		asm.Op("VMOVDQU64 %s, K1, %s", mem("SI", 0)[i], a[i])
	}
	move(mem("DI", 0), a)
	asm.Return()
}

func data(name string, words ...uint64) {
	for i, w := range words {
		asm.Line("DATA %s<>+%d(SB)/8, $%#x", name, 8*i, w)
	}
	asm.Line("GLOBL %s<>(SB), RODATA|NOPTR, $%d", name, 8*len(words))
}

// Write writes the file.
func Write() {
	d2 := asm.TwiceD()
	consts := []uint64{1<<51 - 1, 19, (1<<51 - 19) << 9, (1<<51 - 1) << 9, 8 * asm.BucketBytes}
	for range 5 {
		consts = append(consts, new(big.Int).And(d2, big.NewInt(1<<51-1)).Uint64())
		d2.Rsh(d2, 51)
	}
	data("consts", consts...)
	data("perms", 0, 1, 8, 9, 2, 3, 10, 11, 4, 5, 12, 13, 6, 7, 14, 15, 0, 160, 320, 480, 640, 800, 960, 1120)
	data("swap", 0x0001020304050607, 0x08090a0b0c0d0e0f)
	data("rounds", roundConstants()...)
	fields()
	points()
	accumulate()
	sha512()
}
