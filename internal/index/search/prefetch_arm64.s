//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func prefetchBits(data segment.BitString, positions []uint64, size uint64)
TEXT ·prefetchBits(SB), NOSPLIT, $0-56
	MOVD data_base+0(FP), R1
	MOVD positions_base+24(FP), R3
	MOVD positions_len+32(FP), R4
	MOVD size+48(FP), R5

nextLine:
	MOVD ZR, R6

prefetchData:
	MOVD (R3)(R6<<3), R0
	ADD  R0>>3, R1, R0
	PRFM (R0), PLDL1KEEP
	ADD  $1, R6
	CMP  R4, R6
	BLT  prefetchData
	ADD  $const_cacheLineSize, R1
	SUBS $const_cacheLineSize, R5
	BGT  nextLine
	RET
