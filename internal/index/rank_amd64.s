//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

// segmentReader.countBelow of eight lists at once, in four passes over the batch. Each pass prefetches what the next
// one reads. K1 has the lanes that are still valid, and R8 points to segment.verifiedPages.

#define HEIGHT_COUNT Z16
#define HEIGHT_ZEROS Z17
#define LAST_HEIGHT  Z18
#define END_POSITION Z19
#define WORD_WIDTH   Z20
#define SAMPLE_MASK  Z21
#define ALL_ONES     Z22
#define MAX_RUN      Z23

#define POSITION  Z8
#define LOW_WIDTH Z9
#define BUCKET    Z10
#define REMAINING Z11
#define SEPARATORS      Z12
#define RANK      Z13
#define START     Z14

// The state of each rank between passes. LENGTHS has the width of the sample, and later the length of the bucket.
#define SCRATCH(i)      LANES((rankBatch_scratch+i*8*const_rankCapacity))
#define POSITIONS       SCRATCH(0)
#define LOW_WIDTHS      SCRATCH(1)
#define BUCKETS         SCRATCH(2)
#define BUCKETS_STARTS  SCRATCH(3)
#define LOWS_STARTS     SCRATCH(4)
#define LENGTHS         SCRATCH(5)
#define VALID_LANES     SCRATCH(6)

#define NEXT_LANES(label) \
	KMOVB K1, VALID_LANES; \
	ADDQ  $8, BX;          \
	CMPQ  BX, CX;          \
	JLT   label;           \
	XORL  BX, BX

// REQUIRE_IN_RANGE invalidates the lanes in which position is not in the data. A footer follows the data, so a load
// of 32 bytes from a position that passes is within the segment.
#define REQUIRE_IN_RANGE(position) VPCMPUQ BELOW, END_POSITION, position, K1, K1

// REQUIRE_VERIFIED invalidates the lanes of k in which a page from bit position first through last is not verified,
// or which span more pages than one load covers. first is in range. It overwrites last, Z0 and K6.
#define REQUIRE_VERIFIED(first, last, k) \
	VPSRLQ   $const_pageBitsLog2, first, Z30; \
	VPSRLQ   $const_pageBitsLog2, last, last; \
	VPSUBQ   Z30, last, last;                 \
	VPADDQ   ONE, last, last;                 \
	LOW_MASK(last, last);                     \
	LOAD_BITS(R8, Z30, k, Z0);                \
	VPANDNQ  last, Z0, Z0;                    \
	VPSRLQ   $const_maxFieldWidth, last, last; \
	VPORQ    last, Z0, Z0;                    \
	VPTESTMQ Z0, Z0, k, K6;                   \
	KANDNB   K1, K6, K1

#define LOAD_PAIR(i, y, z) \
	MOVQ         (8*i)(SP), AX;    \
	VMOVDQU      (SI)(AX*1), y;    \
	MOVQ         (8*i+16)(SP), AX; \
	VINSERTI64X4 $1, (SI)(AX*1), z, z

// LOAD_WORDS sets Z0 to Z3 to the four words at the byte offset in each lane of Z31. It is cheaper than four gathers.
#define LOAD_WORDS \
	VMOVDQU64   Z31, (SP);         \
	LOAD_PAIR(0, Y0, Z0);          \
	LOAD_PAIR(1, Y1, Z1);          \
	LOAD_PAIR(4, Y2, Z2);          \
	LOAD_PAIR(5, Y3, Z3);          \
	VPUNPCKLQDQ Z1, Z0, Z4;        \
	VPUNPCKHQDQ Z1, Z0, Z5;        \
	VPUNPCKLQDQ Z3, Z2, Z6;        \
	VPUNPCKHQDQ Z3, Z2, Z7;        \
	VSHUFI64X2  $0x88, Z6, Z4, Z0; \
	VSHUFI64X2  $0x88, Z7, Z5, Z1; \
	VSHUFI64X2  $0xdd, Z6, Z4, Z2; \
	VSHUFI64X2  $0xdd, Z7, Z5, Z3

// SCAN_WORD sets SEPARATORS to the separators of z in the lanes of K2. Those with fewer than REMAINING move past the word,
// and the others leave K2.
#define SCAN_WORD(z) \
	VPXORQ   ALL_ONES, z, K2, SEPARATORS;        \
	VPOPCNTQ SEPARATORS, z;                      \
	VPCMPUQ  BELOW, REMAINING, z, K2, K2;  \
	VPSUBQ   z, REMAINING, K2, REMAINING;  \
	VPADDQ   WORD_WIDTH, POSITION, K2, POSITION

// SKIP_BITS moves past the low width bits of SEPARATORS, where they have fewer than REMAINING separators.
#define SKIP_BITS(widthLog2) \
	VPSLLQ   $(64-(1<<widthLog2)), SEPARATORS, Z0;   \
	VPOPCNTQ Z0, Z0;                           \
	VPCMPUQ  BELOW, REMAINING, Z0, K2;         \
	VPSUBQ   Z0, REMAINING, K2, REMAINING;     \
	VPSRLQ   $(1<<widthLog2), SEPARATORS, K2, SEPARATORS;  \
	VPSLLQ   $widthLog2, ONE, Z0;              \
	VPADDQ   Z0, POSITION, K2, POSITION

// COMPARE_LOW adds 1 to RANK where the low bits in Z1, under the mask Z2, are below Z3. K2 has the unfinished lanes.
#define COMPARE_LOW \
	VPANDQ   Z2, Z1, Z0;                    \
	VPCMPUQ  BELOW, Z3, Z0, K2, K3;         \
	VPADDQ   ONE, RANK, K3, RANK;           \
	VPADDQ   LOW_WIDTH, POSITION, POSITION; \
	VPSUBQ   ONE, REMAINING, REMAINING;     \
	VPTESTMQ REMAINING, REMAINING, K2, K2

// func computeRanksVector(batch *rankBatch, target *segment)
TEXT ·computeRanksVector(SB), NOSPLIT, $64-16
	MOVQ         batch+0(FP), DI
	MOVQ         target+8(FP), DX
	MOVQ         segment_data(DX), SI
	MOVQ         segment_verifiedPages(DX), R8
	MOVQ         rankBatch_length(DI), CX
	XORL         BX, BX
	BROADCAST($1, ONE)
	BROADCAST($7, SEVEN)
	BROADCAST($64, WORD_WIDTH)
	BROADCAST($-1, ALL_ONES)
	BROADCAST($const_maxFieldWidth, MAX_RUN)
	BROADCAST($(const_sampleInterval-1), SAMPLE_MASK)
	VPBROADCASTQ segment_heightCount(DX), HEIGHT_COUNT
	VPLZCNTQ     HEIGHT_COUNT, HEIGHT_ZEROS
	VPSUBQ       ONE, HEIGHT_COUNT, LAST_HEIGHT
	VPBROADCASTQ (segment_footer+footer_DataSize)(DX), END_POSITION
	VPSLLQ       $3, END_POSITION, END_POSITION

layOutLists:
	MASK_LANES(CX, K1)
	VMOVDQU64 LANES(rankBatch_listCounts), Z1
	VMOVDQU64 LANES(rankBatch_listStarts), START
	VPLZCNTQ  Z1, Z2
	VPSUBQ    HEIGHT_ZEROS, Z2, LOW_WIDTH
	VPMAXSQ   ONE, LOW_WIDTH, LOW_WIDTH
	VPSLLVQ   LOW_WIDTH, Z1, Z0
	VPCMPUQ   BELOW, Z0, HEIGHT_COUNT, K2
	VPSUBQ    ONE, LOW_WIDTH, K2, LOW_WIDTH
	VMOVDQU64 LOW_WIDTH, LOW_WIDTHS
	VPSUBQ    Z2, WORD_WIDTH, Z2                // The width of a sample.
	VMOVDQU64 Z2, LENGTHS
	VPSRLVQ   LOW_WIDTH, LAST_HEIGHT, Z3        // The last bucket.
	VPSRLQ    $const_sampleIntervalLog2, Z3, Z0
	VPMULLQ   Z2, Z0, Z0
	VPADDQ    START, Z0, Z0
	VMOVDQU64 Z0, BUCKETS_STARTS
	VPADDQ    Z1, Z0, Z0
	VPADDQ    Z3, Z0, Z0
	VMOVDQU64 Z0, LOWS_STARTS

	// locateSample
	VMOVDQU64 LANES(rankBatch_limits), BUCKET
	VPSRLVQ   LOW_WIDTH, BUCKET, BUCKET
	VMOVDQU64 BUCKET, BUCKETS
	VPSRLQ    $const_sampleIntervalLog2, BUCKET, Z0
	VPMAXUQ   ONE, Z0, Z0
	VPSUBQ    ONE, Z0, Z0
	VPMULLQ   Z2, Z0, Z0
	VPADDQ    START, Z0, POSITION
	VMOVDQU64 POSITION, POSITIONS
	REQUIRE_IN_RANGE(POSITION)
	PREFETCH(POSITION, K1, 8)
	NEXT_LANES(layOutLists)

readSamples:
	KMOVB     VALID_LANES, K1
	VMOVDQU64 POSITIONS, POSITION
	VPANDNQ   BUCKETS, SAMPLE_MASK, BUCKET
	VPTESTMQ  BUCKET, BUCKET, K1, K2
	LOAD_BITS(SI, POSITION, K2, Z1)
	VMOVDQU64 LENGTHS, Z2
	LOW_MASK(Z2, Z3)
	VPANDQ    Z3, Z1, Z1
	VPADDQ    POSITION, Z2, Z2
	VPSUBQ    ONE, Z2, Z2
	REQUIRE_VERIFIED(POSITION, Z2, K2)
	VPADDQ    BUCKETS_STARTS, BUCKET, POSITION
	VPADDQ    Z1, POSITION, POSITION
	VMOVDQU64 POSITION, POSITIONS
	REQUIRE_IN_RANGE(POSITION)
	PREFETCH(POSITION, K1, 32)
	NEXT_LANES(readSamples)

findBuckets:
	// The scan starts at a byte boundary. RANK masks the bits before START.
	KMOVB     VALID_LANES, K1
	VMOVDQU64 POSITIONS, START
	VPANDQ    BUCKETS, SAMPLE_MASK, REMAINING
	VPTESTMQ  REMAINING, REMAINING, K1, K2
	KNOTB     K2, K3
	VPANDNQ   START, SEVEN, POSITION
	VPANDQ    START, SEVEN, RANK
	LOW_MASK(RANK, RANK)

scanWords:
	VPSRLQ.Z $3, POSITION, K2, Z31
	LOAD_WORDS
	VPORQ    RANK, Z0, Z0
	VPXORQ   RANK, RANK, RANK
	SCAN_WORD(Z0)
	SCAN_WORD(Z1)
	SCAN_WORD(Z2)
	SCAN_WORD(Z3)
	REQUIRE_IN_RANGE(POSITION)
	KANDB    K1, K2, K2
	KTESTB   K2, K2
	JNZ      scanWords

	SKIP_BITS(5)
	SKIP_BITS(4)
	SKIP_BITS(3)
	SKIP_BITS(2)
	SKIP_BITS(1)
	SKIP_BITS(0)
	VPADDQ    ONE, POSITION, POSITION
	VMOVDQA64 START, K3, POSITION
	REQUIRE_IN_RANGE(POSITION)
	VPSUBQ    BUCKETS_STARTS, POSITION, RANK
	VPSUBQ    BUCKETS, RANK, RANK
	VMOVDQU64 LANES(rankBatch_listCounts), Z3
	VPMINUQ   Z3, RANK, RANK
	VMOVDQU64 RANK, LANES(rankBatch_ranks)

	// REMAINING = the number of values in the bucket, or 0 in a list without low bits.
	VMOVDQU64 LOW_WIDTHS, LOW_WIDTH
	VPTESTMQ  LOW_WIDTH, LOW_WIDTH, K1, K2
	LOAD_BITS(SI, POSITION, K2, Z1)
	VPADDQ    ONE, Z1, Z0
	VPANDNQ   Z1, Z0, Z0
	VPOPCNTQ  Z0, REMAINING
	VPSUBQ    RANK, Z3, Z3
	VPMINUQ   Z3, REMAINING, REMAINING // The last bucket has no separator.
	VMOVDQU64 REMAINING, LENGTHS
	VPCMPUQ   BELOW, MAX_RUN, REMAINING, K1, K1
	VPADDQ    REMAINING, POSITION, Z2
	REQUIRE_VERIFIED(START, Z2, K1)
	VPMULLQ   LOW_WIDTH, RANK, POSITION
	VPADDQ    LOWS_STARTS, POSITION, POSITION
	VMOVDQU64 POSITION, POSITIONS
	REQUIRE_IN_RANGE(POSITION)
	VPTESTMQ  REMAINING, REMAINING, K2
	PREFETCH(POSITION, K2, 8)
	NEXT_LANES(findBuckets)

searchLows:
	KMOVB     VALID_LANES, K1
	VMOVDQU64 POSITIONS, POSITION
	VMOVDQU64 LOW_WIDTHS, LOW_WIDTH
	VMOVDQU64 LENGTHS, REMAINING
	VMOVDQU64 LANES(rankBatch_ranks), RANK
	VPMULUDQ  LOW_WIDTH, REMAINING, Z2
	VPADDQ    POSITION, Z2, Z2
	VPSUBQ    ONE, Z2, Z2
	REQUIRE_IN_RANGE(Z2)
	VPADDQ    LOW_WIDTH, LOW_WIDTH, Z0
	VPCMPUQ   AT_MOST, MAX_RUN, Z0, K1, K1 // One load must hold the low bits of two values.
	VPTESTMQ  REMAINING, REMAINING, K1, K2
	REQUIRE_VERIFIED(POSITION, Z2, K2)
	LOW_MASK(LOW_WIDTH, Z2)
	VPANDQ    LANES(rankBatch_limits), Z2, Z3

compareLows:
	LOAD_BITS(SI, POSITION, K2, Z1)
	COMPARE_LOW
	VPSRLVQ   LOW_WIDTH, Z1, Z1
	COMPARE_LOW
	KTESTB    K2, K2
	JNZ       compareLows
	VPBLENDMQ RANK, ALL_ONES, K1, RANK
	VMOVDQU64 RANK, LANES(rankBatch_ranks)
	NEXT_LANES(searchLows)
	VZEROUPPER
	RET
