//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

// The 32-bit integers from 0 to 15.
DATA ·laneIndexes+0(SB)/8, $0x0000000100000000
DATA ·laneIndexes+8(SB)/8, $0x0000000300000002
DATA ·laneIndexes+16(SB)/8, $0x0000000500000004
DATA ·laneIndexes+24(SB)/8, $0x0000000700000006
DATA ·laneIndexes+32(SB)/8, $0x0000000900000008
DATA ·laneIndexes+40(SB)/8, $0x0000000b0000000a
DATA ·laneIndexes+48(SB)/8, $0x0000000d0000000c
DATA ·laneIndexes+56(SB)/8, $0x0000000f0000000e
GLOBL ·laneIndexes(SB), RODATA|NOPTR, $64

// func prefetchFilterVector(filter *byte, wordCount uint64, hashes []uint64)
TEXT ·prefetchFilterVector(SB), NOSPLIT, $0-40
	MOVQ filter+0(FP), SI
	MOVQ wordCount+8(FP), DX
	MOVQ hashes_base+16(FP), DI
	XORL BX, BX

next:
	MULXQ      (DI)(BX*8), CX, AX
	PREFETCHT0 (SI)(AX*8)
	PREFETCHT0 8(SI)(AX*8)
	INCQ       BX
	CMPQ       BX, hashes_len+24(FP)
	JLT        next
	RET

// APPEND stores z at index CX of an array of the batch.
#define APPEND(z, array)             VMOVDQU64 z, array(DI)(CX*8)
#define APPEND_FIELD(field, array)   VPBROADCASTQ field(DX), Z0; APPEND(Z0, array)

// func probeFilterVector(batch *candidateBatch, target *segment, lookup *recordLookup, plan *queryPlan, firstKey, endKey int)
TEXT ·probeFilterVector(SB), NOSPLIT, $0-48
#define WORD_COUNT  Z16
#define SHIFT       Z17
#define UPPER_SHIFT Z18
	MOVQ         batch+0(FP), DI
	MOVQ         target+8(FP), SI
	MOVQ         lookup+16(FP), DX
	MOVQ         firstKey+32(FP), BX
	MOVQ         candidateBatch_length(DI), CX
	MOVQ         plan+24(FP), AX
	MOVQ         queryPlan_probedRanges(AX), R8
	MOVQ         queryPlan_keyHashes(AX), R9
	MOVQ         queryPlan_keyMasks(AX), R10
	MOVQ         (recordLookup_record+record_filterStart)(DX), R11
	VPBROADCASTQ (recordLookup_record+record_filterWordCount)(DX), WORD_COUNT

	// The filter starts at bit SHIFT of the byte at SI.
	MOVQ         R11, AX
	SHRQ         $3, AX
	ADDQ         segment_data(SI), AX
	MOVQ         AX, SI
	LEAQ         1(SI), R12
	ANDQ         $7, R11
	VPBROADCASTQ R11, SHIFT
	BROADCAST($8, UPPER_SHIFT)
	VPSUBQ       SHIFT, UPPER_SHIFT, UPPER_SHIFT

probe:
	// Z31 = 8 * (hash * WORD_COUNT >> 64)
	MASK_LANES(endKey+40(FP), K1)
	VMOVDQU64.Z (R9)(BX*8), K1, Z0
	VPSRLQ      $32, Z0, Z1
	VPMULUDQ    WORD_COUNT, Z0, Z0
	VPMULUDQ    WORD_COUNT, Z1, Z1
	VPSRLQ      $32, Z0, Z0
	VPADDQ      Z0, Z1, Z1
	VPSRLQ      $32, Z1, Z1
	VPSLLQ      $3, Z1, Z31

	// A filter word spans nine bytes. The first eight reject nearly every absent key.
	GATHER(SI, K1, Z1)
	VMOVDQU64.Z (R10)(BX*8), K1, Z2
	VPSLLVQ     SHIFT, Z2, Z0
	VPANDNQ     Z0, Z1, Z0
	VPTESTNMQ   Z0, Z0, K1, K1
	KTESTB      K1, K1
	JZ          advance
	GATHER(R12, K1, Z1)
	VPSRLVQ     UPPER_SHIFT, Z2, Z0
	VPANDNQ     Z0, Z1, Z0
	VPTESTNMQ   Z0, Z0, K1, K1

	VMOVDQU64.Z   (R8)(BX*8), K1, Z0
	VPCOMPRESSQ   Z0, K1, Z0
	APPEND(Z0, candidateBatch_references)
	APPEND_FIELD(recordLookup_queryIndex, candidateBatch_queryIndexes)
	APPEND_FIELD((recordLookup_record+record_tableStart), candidateBatch_positions)
	APPEND_FIELD((recordLookup_record+record_groupCount), candidateBatch_groupCounts)
	APPEND_FIELD((recordLookup_record+record_groupsStart), candidateBatch_groupsStarts)
	APPEND_FIELD((recordLookup_record+record_offsetWidth), candidateBatch_offsetWidths)
	KMOVB         K1, AX
	POPCNTL       AX, AX
	ADDQ          AX, CX

advance:
	ADDQ $8, BX
	CMPQ BX, endKey+40(FP)
	JLT  probe
	MOVQ CX, candidateBatch_length(DI)
	VZEROUPPER
	RET

// func findGroupsVector(batch *candidateBatch, target *segment)
TEXT ·findGroupsVector(SB), NOSPLIT, $0-16
#define KEY_WIDTH    Z16
#define KEY_MASK     Z17
#define HALF         Z0
#define ENTRY_START  Z1
	MOVQ         batch+0(FP), DI
	MOVQ         target+8(FP), DX
	MOVQ         segment_data(DX), SI
	MOVQ         candidateBatch_length(DI), CX
	BROADCAST($1, ONE)
	BROADCAST($7, SEVEN)
	VPBROADCASTQ segment_keyWidth(DX), KEY_WIDTH
	LOW_MASK(KEY_WIDTH, KEY_MASK)

round:
	XORL BX, BX
	XORL R8, R8 // The number of steps in this round.

step:
	MASK_LANES(CX, K1)
	VMOVDQU64 LANES(candidateBatch_groupCounts), Z3
	VPSRLQ    $1, Z3, HALF
	VPTESTMQ  HALF, HALF, K1, K1
	KTESTB    K1, K1
	JZ        advance
	INCQ      R8
	VPSUBQ    HALF, Z3, Z3
	VMOVDQU64 Z3, LANES(candidateBatch_groupCounts)
	VMOVDQU64 LANES(candidateBatch_positions), ENTRY_START
	VPADDQ    LANES(candidateBatch_offsetWidths), KEY_WIDTH, Z3
	VPMULUDQ  HALF, Z3, Z3
	VPADDQ    ENTRY_START, Z3, Z3
	LOAD_BITS(SI, Z3, K1, Z4)
	VPANDQ    KEY_MASK, Z4, Z4
	VPANDQ    LANES(candidateBatch_references), KEY_MASK, Z5
	VPCMPUQ   AT_MOST, Z5, Z4, K1, K1
	VMOVDQA64 Z3, K1, ENTRY_START
	VMOVDQU64 ENTRY_START, LANES(candidateBatch_positions)

advance:
	ADDQ  $8, BX
	CMPQ  BX, CX
	JLT   step
	TESTQ R8, R8
	JNZ   round
	VZEROUPPER
	RET
