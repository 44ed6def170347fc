//go:build !purego

#include "textflag.h"

// func prefetchBits(data bitString, positions []uint64)
TEXT ·prefetchBits(SB), NOSPLIT, $0-48
	MOVQ data_base+0(FP), SI
	MOVQ positions_base+24(FP), DI
	MOVQ positions_len+32(FP), CX

next:
	MOVQ       (DI), AX
	SHRQ       $3, AX
	PREFETCHT0 (SI)(AX*1)
	ADDQ       $8, DI
	DECQ       CX
	JNZ        next
	RET
