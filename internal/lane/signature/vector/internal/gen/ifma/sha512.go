package ifma

import (
	"fmt"
	"math/big"

	"tidewater.example/megablock/internal/lane/signature/vector/internal/gen/asm"
)

// sha512 writes the compression function for eight messages that lie 512 bytes apart. It changes only the lanes that are named.
func sha512() {
	text("sha512Block", 17)
	asm.Op("MOVQ state+0(FP), DI")
	asm.Op("MOVQ block+8(FP), SI")
	asm.Op("MOVBLZX lanes+16(FP), AX")
	asm.Op("KMOVB AX, K1")
	asm.Op("VBROADCASTI32X4 swap<>(SB), Z25")
	for block := range 4 {
		gather(four(4*block), func(i int) string { return fmt.Sprintf("%d(SI)", 512*i+32*block) })
	}
	for w := range 16 {
		asm.Op("VPSHUFB Z25, Z%d, Z%d", w, w)
	}
	var s [8]string
	for i := range s {
		s[i] = z(24 + i)
		asm.Op("VMOVDQU64 %d(DI), %s", 64*i, s[i])
	}
	mix := func(x string, r1, r2 int, last string, r3 int) {
		asm.Op("VPRORQ $%d, %s, Z16", r1, x)
		asm.Op("VPRORQ $%d, %s, Z17", r2, x)
		asm.Op("%s $%d, %s, Z18", last, r3, x)
		asm.Op("VPTERNLOGQ $0x96, Z18, Z17, Z16")
	}
	for t := range 80 {
		w := z(t % 16)
		if t >= 16 {
			mix(z((t+1)%16), 1, 8, "VPSRLQ", 7)
			asm.Op("VPADDQ Z16, %s, %s", w, w)
			asm.Op("VPADDQ %s, %s, %s", z((t+9)%16), w, w)
			mix(z((t+14)%16), 19, 61, "VPSRLQ", 6)
			asm.Op("VPADDQ Z16, %s, %s", w, w)
		}
		h := s[7]
		asm.Op("VPADDQ.BCST rounds<>+%d(SB), %s, Z19", 8*t, w)
		asm.Op("VPADDQ Z19, %s, %s", h, h)
		asm.Op("VMOVDQA64 %s, Z19", s[4])
		asm.Op("VPTERNLOGQ $0xca, %s, %s, Z19", s[6], s[5])
		asm.Op("VPADDQ Z19, %s, %s", h, h)
		mix(s[4], 14, 18, "VPRORQ", 41)
		asm.Op("VPADDQ Z16, %s, %s", h, h)
		asm.Op("VPADDQ %s, %s, %s", h, s[3], s[3])
		asm.Op("VMOVDQA64 %s, Z19", s[0])
		asm.Op("VPTERNLOGQ $0xe8, %s, %s, Z19", s[2], s[1])
		asm.Op("VPADDQ Z19, %s, %s", h, h)
		mix(s[0], 28, 34, "VPRORQ", 39)
		asm.Op("VPADDQ Z16, %s, %s", h, h)
		s = [8]string{h, s[0], s[1], s[2], s[3], s[4], s[5], s[6]}
	}
	for i := range s {
		asm.Op("VMOVDQU64 %d(DI), Z16", 64*i)
		asm.Op("VPADDQ %s, Z16, K1, Z16", s[i])
		asm.Op("VMOVDQU64 Z16, %d(DI)", 64*i)
	}
	asm.Return()
}

// roundConstants returns the fractions of the cube roots of the first 80 primes.
func roundConstants() (rounds []uint64) {
	for n := int64(2); len(rounds) < 80; n++ {
		if !big.NewInt(n).ProbablyPrime(0) {
			continue
		}
		target, root := new(big.Int).Lsh(big.NewInt(n), 192), new(big.Int)
		for bit := 70; bit >= 0; bit-- {
			if root.SetBit(root, bit, 1); new(big.Int).Exp(root, big.NewInt(3), nil).Cmp(target) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		rounds = append(rounds, root.And(root, new(big.Int).SetUint64(1<<64-1)).Uint64())
	}
	return rounds
}
