//go:build !purego

#include "textflag.h"

// SHA-256 on two messages with the processor's own instructions, which can start
// a round of one while a round of the other is under way.
//
//	X0         the input of two rounds
//	X1, X2     the first message's working variables: f e b a, and h g d c
//	X3 to X6   the last sixteen words of its schedule
//	X7 to X12  the same for the second message
//	X13        scratch
//	X14        swap

// ROUNDS does four. DX points at the constants of sixteen, of which these are quarter i.
#define ROUNDS(i, w, abef, cdgh) \
	MOVOU       (16*i)(DX), X0; \
	PADDL       w, X0;          \
	SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD      $0x0e, X0, X0;  \
	SHA256RNDS2 X0, cdgh, abef

// SCHEDULE replaces four words by those sixteen later, given the twelve between.
#define SCHEDULE(w, w4, w8, w12) \
	SHA256MSG1 w4, w;       \
	MOVO       w12, X13;    \
	PALIGNR    $4, w8, X13; \
	PADDL      X13, w;      \
	SHA256MSG2 w12, w

// SIXTEEN calls STEP for sixteen rounds of both messages.
#define SIXTEEN(STEP) \
	STEP(0, X3, X4, X5, X6, X1, X2); STEP(0, X9, X10, X11, X12, X7, X8); \
	STEP(1, X4, X5, X6, X3, X1, X2); STEP(1, X10, X11, X12, X9, X7, X8); \
	STEP(2, X5, X6, X3, X4, X1, X2); STEP(2, X11, X12, X9, X10, X7, X8); \
	STEP(3, X6, X3, X4, X5, X1, X2); STEP(3, X12, X9, X10, X11, X7, X8)

#define EARLY(i, w, w4, w8, w12, abef, cdgh) ROUNDS(i, w, abef, cdgh); SCHEDULE(w, w4, w8, w12)
#define LATE(i, w, w4, w8, w12, abef, cdgh) ROUNDS(i, w, abef, cdgh)

#define LOAD(at, w) MOVOU at(SI), w; PSHUFB X14, w

// EACH applies OP to the working variables. Until the end, sums holds them as they
// were before the block.
#define EACH(OP) OP(0, X1); OP(16, X2); OP(32, X7); OP(48, X8)
#define SAVE(at, x) MOVOU x, at(DI)
#define ADD(at, x) MOVOU at(DI), X13; PADDL X13, x
#define REVERSE(at, x) PSHUFD $0x1b, x, x
#define SWAP(at, x) PSHUFB X14, x

// REGROUP turns "d c b a" and "h g f e" into "f e b a" and "h g d c", or back.
#define REGROUP(x, y) \
	MOVO       y, X13; \
	PUNPCKLQDQ x, y;   \
	PUNPCKHQDQ x, X13; \
	MOVO       X13, x

// func sumTwo(sums *[2][32]byte, padded *[2][128]byte, blocks int)
TEXT ·sumTwo(SB), NOSPLIT, $0-24
	MOVQ  sums+0(FP), DI
	MOVQ  padded+8(FP), SI
	MOVQ  blocks+16(FP), CX
	MOVOU ·swap(SB), X14
	MOVOU ·initial+0(SB), X1
	MOVOU ·initial+16(SB), X2
	REVERSE(0, X1); REVERSE(16, X2)
	REGROUP(X1, X2)
	MOVO  X1, X7
	MOVO  X2, X8

block:
	EACH(SAVE)
	LOAD(0, X3); LOAD(16, X4); LOAD(32, X5); LOAD(48, X6)
	LOAD(128, X9); LOAD(144, X10); LOAD(160, X11); LOAD(176, X12)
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

	REGROUP(X1, X2); REGROUP(X7, X8)
	EACH(REVERSE)
	EACH(SWAP)
	EACH(SAVE)
	RET
