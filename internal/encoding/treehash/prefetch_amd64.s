//go:build !purego

#include "textflag.h"

// func PrefetchPath(differences *common.Hash, groupCount, groupIndex int)
TEXT ·PrefetchPath(SB), NOSPLIT, $0-24
	MOVQ differences+0(FP), SI
	MOVQ groupCount+8(FP), CX
	MOVQ groupIndex+16(FP), DX

loop:
	CMPQ CX, $1
	JLE done
	SHRQ $1, DX
	MOVQ DX, AX
	SHLQ $5, AX
	PREFETCHT0 (SI)(AX*1)
	PREFETCHT0 31(SI)(AX*1)
	MOVQ CX, AX
	SHRQ $1, AX
	SUBQ AX, CX
	SHLQ $5, AX
	ADDQ AX, SI
	JMP loop

done:
	RET

// func PrefetchBytes(start *byte, byteCount int)
TEXT ·PrefetchBytes(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), SI
	MOVQ byteCount+8(FP), CX
	ADDQ SI, CX
	ANDQ $-64, SI

loop:
	PREFETCHT0 (SI)
	ADDQ $64, SI
	CMPQ SI, CX
	JCS loop
	RET
