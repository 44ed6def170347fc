//go:build !purego

#include "textflag.h"

// func PrefetchPath(upperNodes *common.Hash, groupCount, groupIndex int)
TEXT ·PrefetchPath(SB), NOSPLIT, $0-24
	MOVQ upperNodes+0(FP), SI
	MOVQ groupCount+8(FP), CX
	MOVQ groupIndex+16(FP), DX

loop:
	CMPQ CX, $1
	JLE done
	MOVQ DX, AX
	XORQ $1, AX
	SHLQ $5, AX
	PREFETCHT0 (SI)(AX*1)
	PREFETCHT0 31(SI)(AX*1)
	MOVQ CX, AX
	SHLQ $5, AX
	ADDQ AX, SI
	INCQ CX
	SHRQ $1, CX
	SHRQ $1, DX
	JMP loop

done:
	RET
