//go:build !purego

#include "textflag.h"

// SHA-256 (FIPS 180-4) of 16 messages at once, one in each 32-bit lane of the AVX-512 registers.
//
// Z0-Z7 hold the working variables a to h, Z8-Z10 temporaries, and Z16-Z31 the message schedule.

#define BYTE_SWAP   Z13
#define LOW_HALVES  Z14
#define HIGH_HALVES Z15

// Truth tables for VPTERNLOGD.
#define XOR3     $0x96
#define CHOOSE   $0xca
#define MAJORITY $0xe8

#define EACH_VARIABLE(OP) OP(0, Z0); OP(1, Z1); OP(2, Z2); OP(3, Z3); OP(4, Z4); OP(5, Z5); OP(6, Z6); OP(7, Z7)
#define INITIALIZE(i, z)  VPBROADCASTD ·initialState+(4*i)(SB), z
#define SAVE(i, z)        VMOVDQU32 z, (64*i)(SP)
#define ADD_SAVED(i, z)   VPADDD (64*i)(SP), z, z
#define STORE(i, z)       VPSHUFB BYTE_SWAP, z, z; VMOVDQU32 z, (64*i)(DI)

// LOAD reads the block at AX as big-endian words, and advances AX to the next lane.
#define LOAD(z) VMOVDQU32 (AX), z; VPSHUFB BYTE_SWAP, z, z; ADDQ BX, AX

// INTERLEAVE sets x to the interleaved low halves of x and y, and y to their interleaved high halves.
// Applying it at register distances n/2, ..., 2, 1 transposes n registers.
#define INTERLEAVE(x, y) VMOVDQA32 x, Z8; VPERMT2D y, LOW_HALVES, x; VPERMT2D Z8, HIGH_HALVES, y

#define TRANSPOSE_8(z0, z1, z2, z3, z4, z5, z6, z7) \
	INTERLEAVE(z0, z4); INTERLEAVE(z1, z5); INTERLEAVE(z2, z6); INTERLEAVE(z3, z7); \
	INTERLEAVE(z0, z2); INTERLEAVE(z1, z3); INTERLEAVE(z4, z6); INTERLEAVE(z5, z7); \
	INTERLEAVE(z0, z1); INTERLEAVE(z2, z3); INTERLEAVE(z4, z5); INTERLEAVE(z6, z7)

// ADD_SIGMA adds a sigma function of x to sum. LAST is the rotation or shift of the third operand.
#define ADD_SIGMA(x, first, second, LAST, third, sum) \
	VPRORD     first, x, Z8;      \
	VPRORD     second, x, Z9;     \
	LAST       third, x, Z10;     \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPADDD     Z8, sum, sum

// CONSTANT_ROUND is a round that adds only the constant at index i of the table at DX.
#define CONSTANT_ROUND(i, a, b, c, d, e, f, g, h, w0, w1, w9, w14) \
	VPADDD.BCST (4*i)(DX), h, h;           \
	VMOVDQA32   e, Z8;                     \
	VPTERNLOGD  CHOOSE, g, f, Z8;          \
	VPADDD      Z8, h, h;                  \
	ADD_SIGMA(e, $6, $11, VPRORD, $25, h); \
	VPADDD      h, d, d;                   \
	VMOVDQA32   a, Z8;                     \
	VPTERNLOGD  MAJORITY, c, b, Z8;        \
	VPADDD      Z8, h, h;                  \
	ADD_SIGMA(a, $2, $13, VPRORD, $22, h)

// MESSAGE_ROUND also adds the schedule word w0.
#define MESSAGE_ROUND(i, a, b, c, d, e, f, g, h, w0, w1, w9, w14) \
	VPADDD w0, h, h; \
	CONSTANT_ROUND(i, a, b, c, d, e, f, g, h, w0, w1, w9, w14)

// SCHEDULING_ROUND also replaces w0 with the word of 16 rounds later.
#define SCHEDULING_ROUND(i, a, b, c, d, e, f, g, h, w0, w1, w9, w14) \
	MESSAGE_ROUND(i, a, b, c, d, e, f, g, h, w0, w1, w9, w14); \
	VPADDD w9, w0, w0;                                         \
	ADD_SIGMA(w1, $7, $18, VPSRLD, $3, w0);                    \
	ADD_SIGMA(w14, $17, $19, VPSRLD, $10, w0)

#define SIXTEEN_ROUNDS(ROUND) \
	ROUND(0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, Z17, Z25, Z30);  \
	ROUND(1, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, Z18, Z26, Z31);  \
	ROUND(2, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, Z19, Z27, Z16);  \
	ROUND(3, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, Z20, Z28, Z17);  \
	ROUND(4, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, Z21, Z29, Z18);  \
	ROUND(5, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, Z22, Z30, Z19);  \
	ROUND(6, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, Z23, Z31, Z20);  \
	ROUND(7, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, Z24, Z16, Z21);  \
	ROUND(8, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, Z25, Z17, Z22);  \
	ROUND(9, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, Z26, Z18, Z23);  \
	ROUND(10, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, Z27, Z19, Z24); \
	ROUND(11, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, Z28, Z20, Z25); \
	ROUND(12, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, Z29, Z21, Z26); \
	ROUND(13, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, Z30, Z22, Z27); \
	ROUND(14, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, Z31, Z23, Z28); \
	ROUND(15, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, Z16, Z24, Z29); \
	ADDQ $64, DX

// func hashLanes(digests *[16]common.Hash, messages *byte, blockCount int, padInnerNode bool)
TEXT ·hashLanes(SB), 0, $512-25
	MOVQ digests+0(FP), DI
	MOVQ messages+8(FP), SI
	MOVQ blockCount+16(FP), CX
	MOVQ CX, BX
	SHLQ $6, BX

	VBROADCASTI32X4 ·byteSwapIndexes(SB), BYTE_SWAP
	VPMOVZXBD       ·lowHalfIndexes(SB), LOW_HALVES
	VPMOVZXBD       ·highHalfIndexes(SB), HIGH_HALVES
	EACH_VARIABLE(INITIALIZE)

block:
	MOVQ SI, AX
	LOAD(Z16); LOAD(Z17); LOAD(Z18); LOAD(Z19); LOAD(Z20); LOAD(Z21); LOAD(Z22); LOAD(Z23)
	LOAD(Z24); LOAD(Z25); LOAD(Z26); LOAD(Z27); LOAD(Z28); LOAD(Z29); LOAD(Z30); LOAD(Z31)
	INTERLEAVE(Z16, Z24); INTERLEAVE(Z17, Z25); INTERLEAVE(Z18, Z26); INTERLEAVE(Z19, Z27)
	INTERLEAVE(Z20, Z28); INTERLEAVE(Z21, Z29); INTERLEAVE(Z22, Z30); INTERLEAVE(Z23, Z31)
	TRANSPOSE_8(Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	TRANSPOSE_8(Z24, Z25, Z26, Z27, Z28, Z29, Z30, Z31)

	EACH_VARIABLE(SAVE)
	LEAQ ·roundConstants(SB), DX
	LEAQ (4*48)(DX), AX

scheduling:
	SIXTEEN_ROUNDS(SCHEDULING_ROUND)
	CMPQ DX, AX
	JNE  scheduling
	SIXTEEN_ROUNDS(MESSAGE_ROUND)
	EACH_VARIABLE(ADD_SAVED)
	ADDQ $64, SI
	DECQ CX
	JNZ  block

	CMPB padInnerNode+24(FP), $0
	JEQ  output
	EACH_VARIABLE(SAVE)
	LEAQ ·paddingConstants(SB), DX
	LEAQ (4*64)(DX), AX

padding:
	SIXTEEN_ROUNDS(CONSTANT_ROUND)
	CMPQ DX, AX
	JNE  padding
	EACH_VARIABLE(ADD_SAVED)

output:
	TRANSPOSE_8(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	EACH_VARIABLE(STORE)
	VZEROUPPER
	RET
