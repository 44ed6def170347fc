//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func prefetchBits(target *segment, positions []uint64, size uint64)
TEXT ·prefetchBits(SB), NOSPLIT, $0-40
	MOVQ target+0(FP), DX
	MOVQ segment_data(DX), SI
	MOVQ positions_base+8(FP), DI
	MOVQ positions_len+16(FP), CX
	MOVQ size+32(FP), DX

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
