//go:build !purego

#include "textflag.h"

// SHA-256 as in FIPS 180-4, section 6.2.2, on sixteen messages. Each register
// holds one word of every message:
//
//	Z0 to Z15   the last sixteen words of the schedule
//	Z16 to Z23  the working variables, a to h
//	Z24 to Z26  scratch
//	Z27, Z28    the two halves of zip
//	Z29         swap

// The truth tables of VPTERNLOGD.
#define XOR $0x96
#define CH $0xca
#define MAJ $0xe8

// SIGMA sets Z24 to the exclusive or of two rotations of x, and a third or a shift.
#define SIGMA(x, first, second, OP, third) \
	VPRORD     $first, x, Z24;  \
	VPRORD     $second, x, Z25; \
	OP         $third, x, Z26;  \
	VPTERNLOGD XOR, Z26, Z25, Z24

// ROUND leaves the next e in d and the next a in h. DX points at the constants of
// sixteen rounds, of which this is number i.
#define ROUND(i, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*i)(DX), w, Z24; \
	VPADDD      Z24, h, h;         \
	VMOVDQA32   e, Z24;            \
	VPTERNLOGD  CH, g, f, Z24;     \
	VPADDD      Z24, h, h;         \
	SIGMA(e, 6, 11, VPRORD, 25);   \
	VPADDD      Z24, h, h;         \
	VPADDD      h, d, d;           \
	VMOVDQA32   a, Z24;            \
	VPTERNLOGD  MAJ, c, b, Z24;    \
	VPADDD      Z24, h, h;         \
	SIGMA(a, 2, 13, VPRORD, 22);   \
	VPADDD      Z24, h, h

// SCHEDULE replaces w by the word sixteen later, given those 1, 9 and 14 later.
#define SCHEDULE(w, w1, w9, w14) \
	SIGMA(w1, 7, 18, VPSRLD, 3);    \
	VPADDD Z24, w, w;               \
	VPADDD w9, w, w;                \
	SIGMA(w14, 17, 19, VPSRLD, 10); \
	VPADDD Z24, w, w

// SIXTEEN calls STEP for sixteen rounds, after which the names have come full circle.
#define SIXTEEN(STEP) \
	STEP(0, Z0, Z1, Z9, Z14, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23); \
	STEP(1, Z1, Z2, Z10, Z15, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z22); \
	STEP(2, Z2, Z3, Z11, Z0, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z21); \
	STEP(3, Z3, Z4, Z12, Z1, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z20); \
	STEP(4, Z4, Z5, Z13, Z2, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z19); \
	STEP(5, Z5, Z6, Z14, Z3, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z18); \
	STEP(6, Z6, Z7, Z15, Z4, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z17); \
	STEP(7, Z7, Z8, Z0, Z5, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z16); \
	STEP(8, Z8, Z9, Z1, Z6, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23); \
	STEP(9, Z9, Z10, Z2, Z7, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z22); \
	STEP(10, Z10, Z11, Z3, Z8, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z21); \
	STEP(11, Z11, Z12, Z4, Z9, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z20); \
	STEP(12, Z12, Z13, Z5, Z10, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z19); \
	STEP(13, Z13, Z14, Z6, Z11, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z18); \
	STEP(14, Z14, Z15, Z7, Z12, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z17); \
	STEP(15, Z15, Z0, Z8, Z13, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z16)

#define EARLY(i, w, w1, w9, w14, a, b, c, d, e, f, g, h) ROUND(i, w, a, b, c, d, e, f, g, h); SCHEDULE(w, w1, w9, w14)
#define LATE(i, w, w1, w9, w14, a, b, c, d, e, f, g, h) ROUND(i, w, a, b, c, d, e, f, g, h)

// ZIP interleaves the words of x and y: their first halves into x, and the rest
// into y. Zipping registers that lie 8, 4, 2 and 1 apart transposes them.
#define ZIP(x, y) \
	VMOVDQA32 x, Z24;      \
	VPERMT2D  y, Z27, x;   \
	VPERMT2D  y, Z28, Z24; \
	VMOVDQA32 Z24, y

#define ZIP8(a, b, c, d, e, f, g, h) \
	ZIP(a, e); ZIP(b, f); ZIP(c, g); ZIP(d, h); \
	ZIP(a, c); ZIP(b, d); ZIP(e, g); ZIP(f, h); \
	ZIP(a, b); ZIP(c, d); ZIP(e, f); ZIP(g, h)

// LOAD reads a block of message i and of message i+8, and zips them.
#define LOAD(i, x, y) \
	VMOVDQU32 (128*i)(SI), x;      \
	VMOVDQU32 (128*i+1024)(SI), y; \
	VPSHUFB   Z29, x, x;           \
	VPSHUFB   Z29, y, y;           \
	ZIP(x, y)

// EACH applies OP to the eight working variables. Until the end, sums holds them
// as they were before the block.
#define EACH(OP) OP(0, Z16); OP(1, Z17); OP(2, Z18); OP(3, Z19); OP(4, Z20); OP(5, Z21); OP(6, Z22); OP(7, Z23)
#define BEGIN(i, x) VPBROADCASTD ·initial+(4*i)(SB), x
#define SAVE(i, x) VMOVDQU32 x, (64*i)(DI)
#define ADD(i, x) VPADDD (64*i)(DI), x, x
#define SWAP(i, x) VPSHUFB Z29, x, x

// func sumSixteen(sums *[16][32]byte, padded *[16][128]byte, blocks int)
TEXT ·sumSixteen(SB), NOSPLIT, $0-24
	MOVQ            sums+0(FP), DI
	MOVQ            padded+8(FP), SI
	MOVQ            blocks+16(FP), CX
	VPMOVZXBD       ·zip+0(SB), Z27
	VPMOVZXBD       ·zip+16(SB), Z28
	VBROADCASTI32X4 ·swap(SB), Z29
	EACH(BEGIN)

block:
	EACH(SAVE)
	LOAD(0, Z0, Z8); LOAD(1, Z1, Z9); LOAD(2, Z2, Z10); LOAD(3, Z3, Z11)
	LOAD(4, Z4, Z12); LOAD(5, Z5, Z13); LOAD(6, Z6, Z14); LOAD(7, Z7, Z15)
	ZIP8(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ZIP8(Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	LEAQ ·constants(SB), DX
	MOVQ $3, AX

early:
	SIXTEEN(EARLY)
	ADDQ $64, DX
	DECQ AX
	JNZ  early

	SIXTEEN(LATE)
	EACH(ADD)
	ADDQ $64, SI
	DECQ CX
	JNZ  block

	ZIP8(Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	EACH(SWAP)
	EACH(SAVE)
	VZEROUPPER
	RET
