//go:build !purego

#include "textflag.h"

// func prefetchLines(base *byte, first, last uint64)
TEXT ·prefetchLines(SB), NOSPLIT, $0-24
	MOVD base+0(FP), R0
	MOVD first+8(FP), R1
	MOVD last+16(FP), R2
	AND  $-64, R1

next:
	ADD  R0, R1, R3
	PRFM (R3), PLDL1KEEP
	ADD  $64, R1
	CMP  R2, R1
	BLS  next
	RET
