//go:build !purego

#include "textflag.h"

// func prefetchLines(base *byte, first, last uint64)
TEXT ·prefetchLines(SB), NOSPLIT, $0-24
	MOVQ base+0(FP), SI
	MOVQ first+8(FP), AX
	ANDQ $-64, AX

next:
	PREFETCHT0 (SI)(AX*1)
	ADDQ       $64, AX
	CMPQ       AX, last+16(FP)
	JLS        next
	RET
