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
	MOVQ         queryPlan_keyIDs(AX), R8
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
	APPEND(Z0, candidateBatch_keyIDs)
	APPEND_FIELD(recordLookup_queryIndex, candidateBatch_queryIndexes)
	APPEND_FIELD((recordLookup_record+record_tableStart), candidateBatch_positions)
	APPEND_FIELD((recordLookup_record+record_listCount), candidateBatch_entryCounts)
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
#define OFFSET_WIDTH Z2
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
	VPCMPUQ   AT_MOST, LANES(candidateBatch_keyIDs), Z4, K1, K1
	VMOVDQA64 Z3, K1, ENTRY_START
	VMOVDQU64 ENTRY_START, LANES(candidateBatch_positions)
	VPSLLQ    $4, HALF, Z4
	VMOVDQU64 LANES(candidateBatch_entryCounts), Z3
	VPSUBQ    Z4, Z3, K1, Z3
	VMOVDQU64 Z3, LANES(candidateBatch_entryCounts)

advance:
	ADDQ  $8, BX
	CMPQ  BX, CX
	JLT   step
	TESTQ R8, R8
	JNZ   round
	XORL  BX, BX

readEntry:
	MASK_LANES(CX, K1)
	VMOVDQU64 LANES(candidateBatch_positions), ENTRY_START
	LOAD_BITS(SI, ENTRY_START, K1, Z3)
	VPANDQ    KEY_MASK, Z3, Z3
	VMOVDQU64 Z3, LANES(candidateBatch_firstKeyIDs)
	VPADDQ    KEY_WIDTH, ENTRY_START, Z4
	LOAD_BITS(SI, Z4, K1, Z3)
	VMOVDQU64 LANES(candidateBatch_offsetWidths), OFFSET_WIDTH
	LOW_MASK(OFFSET_WIDTH, Z4)
	VPANDQ    Z4, Z3, Z3
	VPADDQ    LANES(candidateBatch_groupsStarts), Z3, Z3
	VMOVDQU64 Z3, LANES(candidateBatch_positions)
	ADDQ      $8, BX
	CMPQ      BX, CX
	JLT       readEntry
	VZEROUPPER
	RET

// findListsVector takes one candidate at a time, with the 16 entries of its group in 32-bit lanes.
#define INDEXES      Z16
#define ZERO         Z17
#define REPEAT_BYTE  Z18
#define BYTE_INDEXES Z19
#define HEIGHT_COUNT Z20
#define HEIGHT_ZEROS Z21
#define LAST_HEIGHT  Z22
#define LANE_WIDTH   Z23
#define GROUP_LOW    Z0
#define GROUP_HIGH   Z1
#define FIELD_STARTS Z2
#define COUNTS       Z3
#define LOW_WIDTHS   Z4

// With these limits a field fits a lane at any bit offset, and the total size of a group's lists is below 2^32.
#define MAX_FIELD_WIDTH  24
#define MAX_HEIGHT_COUNT 0x7fffffff

#define PREFETCH_DISTANCE 48

#define BROADCAST_32(value, z) MOVL value, AX; VPBROADCASTD AX, z

// EXTRACT sets z to the fields of width bits at FIELD_STARTS in the 128 bytes of the group.
#define EXTRACT(width, z) \
	VPSRLD       $3, FIELD_STARTS, z;       \
	VPMULLD      REPEAT_BYTE, z, z;         \
	VPADDD       BYTE_INDEXES, z, z;        \
	VPERMI2B     GROUP_HIGH, GROUP_LOW, z;  \
	VPANDD       SEVEN, FIELD_STARTS, Z31;  \
	VPSRLVD      Z31, z, z;                 \
	MOVL         $-1, AX;                   \
	BZHIL        width, AX, AX;             \
	VPBROADCASTD AX, Z31;                   \
	VPANDD       Z31, z, z

#define ADD_LOWER_LANE(distance, z) VALIGND $(16-distance), ZERO, z, Z31; VPADDD Z31, z, z
#define PREFIX_SUM(z)               ADD_LOWER_LANE(1, z); ADD_LOWER_LANE(2, z); ADD_LOWER_LANE(4, z); ADD_LOWER_LANE(8, z)

// REQUIRE_VERIFIED jumps to advance unless the page of the bit position in AX is verified. It overwrites CX.
#define REQUIRE_VERIFIED \
	SHRQ $const_pageBitsLog2, AX; \
	MOVQ AX, CX;                  \
	SHRQ $6, CX;                  \
	MOVQ (R13)(CX*8), CX;         \
	BTQ  AX, CX;                  \
	JCC  advance

// func findListsVector(batch *candidateBatch, target *segment)
TEXT ·findListsVector(SB), NOSPLIT, $64-16
#define POSITION    R8
#define GAP_WIDTH   R9
#define COUNT_WIDTH R10
#define ENTRY_COUNT R11
#define END_OFFSET  R12
	MOVQ     batch+0(FP), DI
	MOVQ     target+8(FP), DX
	MOVQ     segment_data(DX), SI
	MOVQ     segment_verifiedPages(DX), R13
	XORL     BX, BX
	MOVQ     (segment_data+8)(DX), END_OFFSET
	SUBQ     $128, END_OFFSET
	CMPQ     segment_heightCount(DX), $MAX_HEIGHT_COUNT
	CMOVQHI  BX, END_OFFSET
	VMOVDQU32 ·laneIndexes(SB), INDEXES
	VPXORD   ZERO, ZERO, ZERO
	BROADCAST_32($1, ONE)
	BROADCAST_32($7, SEVEN)
	BROADCAST_32($32, LANE_WIDTH)
	BROADCAST_32($0x01010101, REPEAT_BYTE)
	BROADCAST_32($0x03020100, BYTE_INDEXES)
	BROADCAST_32(segment_heightCount(DX), HEIGHT_COUNT)
	VPLZCNTD HEIGHT_COUNT, HEIGHT_ZEROS
	VPSUBD   ONE, HEIGHT_COUNT, LAST_HEIGHT

	// The groups of eight candidates are prefetched together, PREFETCH_DISTANCE candidates ahead.
	MOVQ $-PREFETCH_DISTANCE, BX

prefetchGroups:
	MOVQ  candidateBatch_length(DI), CX
	SUBQ  $PREFETCH_DISTANCE, CX
	MASK_LANES(CX, K1)
	PREFETCH(LANES((candidateBatch_positions+8*PREFETCH_DISTANCE)), K1, 64)
	TESTQ BX, BX
	JGE   readHeader
	ADDQ  $8, BX
	JMP   prefetchGroups

readHeader:
	MOVQ    $-1, LANES(candidateBatch_listCounts)
	MOVQ    LANES(candidateBatch_positions), POSITION
	MOVQ    POSITION, DX
	SHRQ    $3, DX
	CMPQ    DX, END_OFFSET
	JGE     advance
	MOVQ    POSITION, AX
	REQUIRE_VERIFIED
	MOVQ    $const_groupLength, ENTRY_COUNT
	CMPQ    ENTRY_COUNT, LANES(candidateBatch_entryCounts)
	CMOVQHI LANES(candidateBatch_entryCounts), ENTRY_COUNT
	ANDL    $7, POSITION // From here on it is relative to the byte offset DX.
	SHRXL   POSITION, (SI)(DX*1), GAP_WIDTH
	RORXL   $const_widthFieldSize, GAP_WIDTH, COUNT_WIDTH
	ANDL    $63, GAP_WIDTH
	ANDL    $63, COUNT_WIDTH
	CMPL    GAP_WIDTH, $MAX_FIELD_WIDTH
	JHI     advance
	CMPL    COUNT_WIDTH, $MAX_FIELD_WIDTH
	JHI     advance

	// Locate the entries, and move POSITION past them.
	ADDL         $const_widthPairSize, POSITION
	LEAL         (GAP_WIDTH)(COUNT_WIDTH*1), AX
	VPBROADCASTD AX, FIELD_STARTS
	VPBROADCASTD POSITION, Z5
	VPMULLD      INDEXES, FIELD_STARTS, FIELD_STARTS
	VPADDD       Z5, FIELD_STARTS, FIELD_STARTS
	IMULL        ENTRY_COUNT, AX
	ADDL         AX, POSITION
	LEAQ         -1(POSITION)(DX*8), AX
	REQUIRE_VERIFIED

	// GROUP_HIGH repeats GROUP_LOW if that holds all entries, to spare a cache miss.
	VMOVDQU64 (SI)(DX*1), GROUP_LOW
	LEAQ      64(DX), AX
	CMPL      POSITION, $512
	CMOVQLS   DX, AX
	VMOVDQU64 (SI)(AX*1), GROUP_HIGH
	LEAQ      (POSITION)(DX*8), POSITION

	// K1 = the entry that has the key, if any.
	EXTRACT(GAP_WIDTH, Z5)
	PREFIX_SUM(Z5)
	MOVQ         LANES(candidateBatch_keyIDs), AX
	SUBQ         LANES(candidateBatch_firstKeyIDs), AX
	VPBROADCASTD AX, Z6
	VPSUBD       INDEXES, Z6, Z6
	VPBROADCASTD ENTRY_COUNT, Z7
	VPCMPGTD     INDEXES, Z7, K1
	VPCMPEQD     Z5, Z6, K1, K1

	VPBROADCASTD GAP_WIDTH, Z5
	VPADDD       Z5, FIELD_STARTS, FIELD_STARTS
	EXTRACT(COUNT_WIDTH, COUNTS)
	VPADDD       ONE, COUNTS, COUNTS

	// computeLowWidth
	VPLZCNTD COUNTS, Z5
	VPSUBD   HEIGHT_ZEROS, Z5, LOW_WIDTHS
	VPMAXSD  ONE, LOW_WIDTHS, LOW_WIDTHS
	VPSLLVD  LOW_WIDTHS, COUNTS, Z6
	VPCMPUD  BELOW, Z6, HEIGHT_COUNT, K2
	VPSUBD   ONE, LOW_WIDTHS, K2, LOW_WIDTHS

	// Z5 = computeListSize
	VPSUBD  Z5, LANE_WIDTH, Z5
	VPSRLVD LOW_WIDTHS, LAST_HEIGHT, Z6
	VPSRLD  $const_sampleIntervalLog2, Z6, Z7
	VPMULLD Z7, Z5, Z5
	VPMULLD LOW_WIDTHS, COUNTS, Z7
	VPADDD  COUNTS, Z6, Z6
	VPADDD  Z7, Z6, Z6
	VPADDD  Z6, Z5, Z5

	// Z6 = the total size of the lists before each one.
	VALIGND     $15, ZERO, Z5, Z6
	PREFIX_SUM(Z6)
	VPCOMPRESSD Z6, K1, Z6
	VMOVD       X6, AX
	ADDQ        AX, POSITION
	MOVQ        POSITION, LANES(candidateBatch_listStarts)
	VPXORD      Z5, Z5, Z5
	VPCOMPRESSD COUNTS, K1, Z5
	VMOVD       X5, AX
	MOVQ        AX, LANES(candidateBatch_listCounts)

advance:
	INCQ  BX
	CMPQ  BX, candidateBatch_length(DI)
	JGE   done
	TESTQ $7, BX
	JNZ   readHeader
	JMP   prefetchGroups

done:
	VZEROUPPER
	RET
