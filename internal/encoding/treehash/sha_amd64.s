//go:build !purego

#include "textflag.h"

// SHA-256 (FIPS 180-4) of two messages at once with the SHA extensions. One message alone waits for the latency of each round.
//
// X0 is the implicit operand of SHA256RNDS2. Each message has two state registers, and four for its schedule.

#define FIRST_ABEF  X1
#define FIRST_CDGH  X2
#define SECOND_ABEF X3
#define SECOND_CDGH X4
#define TEMPORARY   X5
#define BYTE_SWAP   X6

#define REVERSE_WORDS $0x1b

#define LOAD(offset, first, second) \
	VMOVDQU offset(SI), first;        \
	VMOVDQU offset(SI)(BX*1), second; \
	VPSHUFB BYTE_SWAP, first, first;  \
	VPSHUFB BYTE_SWAP, second, second

#define FOUR_ROUNDS(offset, w0, abef, cdgh) \
	VPADDD      offset(DX), w0, X0; \
	SHA256RNDS2 X0, abef, cdgh;     \
	VPSHUFD     $0x0e, X0, X0;      \
	SHA256RNDS2 X0, cdgh, abef

// SCHEDULE replaces w0 with the four words that follow w3.
#define SCHEDULE(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0;                \
	VPALIGNR   $4, w2, w3, TEMPORARY; \
	VPADDD     TEMPORARY, w0, w0;     \
	SHA256MSG2 w3, w0

#define LAST_STEP(offset, a0, a1, a2, a3, b0, b1, b2, b3) \
	FOUR_ROUNDS(offset, a0, FIRST_ABEF, FIRST_CDGH); \
	FOUR_ROUNDS(offset, b0, SECOND_ABEF, SECOND_CDGH)

#define SCHEDULING_STEP(offset, a0, a1, a2, a3, b0, b1, b2, b3) \
	LAST_STEP(offset, a0, a1, a2, a3, b0, b1, b2, b3); \
	SCHEDULE(a0, a1, a2, a3);                          \
	SCHEDULE(b0, b1, b2, b3)

#define SIXTEEN_ROUNDS(STEP) \
	STEP(0, X7, X8, X9, X10, X11, X12, X13, X14);  \
	STEP(16, X8, X9, X10, X7, X12, X13, X14, X11); \
	STEP(32, X9, X10, X7, X8, X13, X14, X11, X12); \
	STEP(48, X10, X7, X8, X9, X14, X11, X12, X13); \
	ADDQ $64, DX

#define EACH_STATE(OP)       OP(0, FIRST_ABEF); OP(16, FIRST_CDGH); OP(32, SECOND_ABEF); OP(48, SECOND_CDGH)
#define SAVE(offset, x)      VMOVDQU x, offset(SP)
#define ADD_SAVED(offset, x) VPADDD offset(SP), x, x

// STORE writes half of a digest, which UNPACK takes from the state.
#define STORE(UNPACK, abef, cdgh, offset) \
	UNPACK  abef, cdgh, TEMPORARY;               \
	VPSHUFD REVERSE_WORDS, TEMPORARY, TEMPORARY; \
	VPSHUFB BYTE_SWAP, TEMPORARY, TEMPORARY;     \
	VMOVDQU TEMPORARY, offset(DI)

// func hashTwoMessages(digests *common.Hash, messages *byte, blockCount int)
TEXT ·hashTwoMessages(SB), NOSPLIT, $64-24
	MOVQ digests+0(FP), DI
	MOVQ messages+8(FP), SI
	MOVQ blockCount+16(FP), CX
	MOVQ CX, BX
	SHLQ $6, BX

	VMOVDQU     ·byteSwapIndexes(SB), BYTE_SWAP
	VPSHUFD     REVERSE_WORDS, ·initialState+0(SB), X7
	VPSHUFD     REVERSE_WORDS, ·initialState+16(SB), X8
	VPUNPCKHQDQ X7, X8, FIRST_ABEF
	VPUNPCKLQDQ X7, X8, FIRST_CDGH
	VMOVDQA     FIRST_ABEF, SECOND_ABEF
	VMOVDQA     FIRST_CDGH, SECOND_CDGH

block:
	LOAD(0, X7, X11); LOAD(16, X8, X12); LOAD(32, X9, X13); LOAD(48, X10, X14)
	EACH_STATE(SAVE)
	LEAQ ·roundConstants(SB), DX
	SIXTEEN_ROUNDS(SCHEDULING_STEP)
	SIXTEEN_ROUNDS(SCHEDULING_STEP)
	SIXTEEN_ROUNDS(SCHEDULING_STEP)
	SIXTEEN_ROUNDS(LAST_STEP)
	EACH_STATE(ADD_SAVED)
	ADDQ $64, SI
	DECQ CX
	JNZ  block

	STORE(VPUNPCKHQDQ, FIRST_ABEF, FIRST_CDGH, 0)
	STORE(VPUNPCKLQDQ, FIRST_ABEF, FIRST_CDGH, 16)
	STORE(VPUNPCKHQDQ, SECOND_ABEF, SECOND_CDGH, 32)
	STORE(VPUNPCKLQDQ, SECOND_ABEF, SECOND_CDGH, 48)
	RET
