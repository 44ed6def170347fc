//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func prefetchBits(data segment.BitString, positions []uint64, size uint64)
TEXT ·prefetchBits(SB), NOSPLIT, $0-56
	MOVQ data_base+0(FP), SI
	MOVQ positions_base+24(FP), DI
	MOVQ positions_len+32(FP), CX
	MOVQ size+48(FP), DX

nextLine:
	XORL BX, BX

prefetchData:
	MOVQ       (DI)(BX*8), AX
	SHRQ       $3, AX
	PREFETCHT0 (SI)(AX*1)
	INCQ       BX
	CMPQ       BX, CX
	JLT        prefetchData
	ADDQ       $const_cacheLineSize, SI
	SUBQ       $const_cacheLineSize, DX
	JGT        nextLine
	RET
