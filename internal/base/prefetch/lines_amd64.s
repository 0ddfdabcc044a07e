#include "textflag.h"

// func lines(start, end uintptr)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ end+8(FP), BX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next
	RET

// func ends(pointers unsafe.Pointer, count int, offset uintptr)
TEXT ·ends(SB), NOSPLIT, $0-24
	MOVQ pointers+0(FP), SI
	MOVQ count+8(FP), CX
	MOVQ offset+16(FP), DX
	LEAQ (SI)(CX*8), DI
	JMP  test

next:
	MOVQ       (SI), AX
	PREFETCHT0 (AX)
	PREFETCHT0 (AX)(DX*1)
	ADDQ       $8, SI

test:
	CMPQ SI, DI
	JB   next
	RET
