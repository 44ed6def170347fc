//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

// Both functions load 64 bytes from a verified position. A footer follows the data, so those are within the segment.

#define BROADCAST_32(value, z) MOVL value, AX; VPBROADCASTD AX, z

// func scanTagsVector(data *byte, position, width, count uint64, tags *tagSet) uint64
TEXT ·scanTagsVector(SB), NOSPLIT, $0-48
#define BYTE_INDEXES Z1
#define BIT_OFFSETS  Z2
#define TAG_MASK     Z3
#define TAG_SET      Z4
#define SINGLE_BITS  Z5
	MOVQ position+8(FP), BX
	MOVQ width+16(FP), DX
	MOVQ count+24(FP), CX
	MOVQ BX, SI
	SHRQ $3, SI
	ADDQ data+0(FP), SI
	ANDL $7, BX

	// Word i of a vector gets the eight bytes from i × width, and its byte j the tag at bit BX + j × width of those.
	BROADCAST($0x0706050403020100, BYTE_INDEXES)
	MOVQ         $0x0101010101010101, DI
	IMULQ        DX, AX
	IMULQ        DI, BX
	ADDQ         BX, AX
	VPBROADCASTQ AX, BIT_OFFSETS
	IMULQ        DX, DI
	VPBROADCASTQ DI, Z6
	VPMOVZXDQ    ·laneIndexes(SB), Z0
	VPMULLQ      Z6, Z0, Z0
	VPADDQ       Z0, BYTE_INDEXES, BYTE_INDEXES

	MOVL            $-1, AX
	BZHIL           DX, AX, AX
	VPBROADCASTB    AX, TAG_MASK
	MOVQ            tags+32(FP), AX
	VBROADCASTI64X4 (AX), TAG_SET
	BROADCAST($0x8040201008040201, SINGLE_BITS)
	XORL            DI, DI
	XORL            AX, AX

scan:
	POPCNTQ        AX, AX
	ADDQ           AX, DI
	VPERMB         (SI), BYTE_INDEXES, Z0
	VPMULTISHIFTQB Z0, BIT_OFFSETS, Z0
	VPANDQ         TAG_MASK, Z0, Z0
	VPSRLW         $3, Z0, Z6              // Bit 5 of each byte is arbitrary, and selects one of two copies of the set.
	VPERMB         TAG_SET, Z6, Z6
	VPERMB         SINGLE_BITS, Z0, Z0
	VPTESTMB       Z0, Z6, K1
	KMOVQ          K1, AX
	LEAQ           (SI)(DX*8), SI
	SUBQ           $64, CX
	JGT            scan

	ADDQ    $64, CX
	BZHIQ   CX, AX, AX
	POPCNTQ AX, AX
	ADDQ    DI, AX
	MOVQ    AX, ret+40(FP)
	VZEROUPPER
	RET

// LOAD_OFFSETS sets z to the offsets in the range of the keys of 16 tags at SI, and k to the lanes within the range.
#define LOAD_OFFSETS(z, k) \
	VPERMB  (SI), BYTE_INDEXES, z; \
	VPSRLVD BIT_OFFSETS, z, z;     \
	VPANDD  TAG_MASK, z, z;        \
	VPADDD  FIRST_OFFSET, z, z;    \
	VPCMPUD AT_MOST, LAST_OFFSET, z, k

// TEST_BITMAP keeps those lanes of k for which the bitmap at R8 has the bit at the offset in z.
#define TEST_BITMAP(z, k) \
	VPSRLD     $5, z, Z6;         \
	VPXORD     Z7, Z7, Z7;        \
	VPGATHERDD (R8)(Z6*4), k, Z7; \
	VPRORVD    z, Z7, Z7;         \
	VPSLLD     $31, Z7, Z7;       \
	VPMOVD2M   Z7, k

// func matchPostingsVector(data *byte, group *postingGroup, keys *keyRange) uint32
TEXT ·matchPostingsVector(SB), NOSPLIT, $0-28
#define FIRST_OFFSET Z4
#define LAST_OFFSET  Z5
	MOVQ         group+8(FP), DI
	MOVQ         keys+16(FP), R8
	MOVQ         postingGroup_start(DI), BX
	MOVQ         postingGroup_tagWidth(DI), DX
	MOVQ         postingGroup_count(DI), CX
	MOVQ         BX, SI
	SHRQ         $3, SI
	ADDQ         data+0(FP), SI
	ANDL         $7, BX
	MOVQ         postingGroup_firstKeyID(DI), AX
	SUBQ         keyRange_first(R8), AX
	VPBROADCASTD AX, FIRST_OFFSET
	MOVQ         keyRange_last(R8), R9
	SUBQ         keyRange_first(R8), R9
	VPBROADCASTD R9, LAST_OFFSET
	MOVQ         keyRange_bitmap(R8), R8
	MOVL         $-1, AX
	BZHIL        DX, AX, AX
	VPBROADCASTD AX, TAG_MASK

	// Lane i gets the four bytes that hold the tag at bit BX + i × width.
	VPBROADCASTD DX, Z0
	VPBROADCASTD BX, Z6
	VPMULLD      ·laneIndexes(SB), Z0, Z0
	VPADDD       Z6, Z0, Z0
	BROADCAST_32($7, Z6)
	VPANDD       Z6, Z0, BIT_OFFSETS
	VPSRLD       $3, Z0, Z0
	BROADCAST_32($0x01010101, Z6)
	VPMULLD      Z6, Z0, Z0
	BROADCAST_32($0x03020100, Z6)
	VPADDD       Z6, Z0, BYTE_INDEXES

	// K1 and K2 get the first and the last 16 postings whose keys are within the range, at the offsets Z8 and Z9.
	LOAD_OFFSETS(Z8, K1)
	LEAQ    (SI)(DX*2), AX
	CMPQ    CX, $16
	CMOVQHI AX, SI
	LOAD_OFFSETS(Z9, K2)
	TESTQ   R9, R9
	JZ      done                // A range of one key needs no bitmap.
	TEST_BITMAP(Z8, K1)
	TEST_BITMAP(Z9, K2)

done:
	KUNPCKWD K1, K2, K1
	KMOVD    K1, AX
	BZHIL    CX, AX, AX
	MOVL     AX, ret+24(FP)
	VZEROUPPER
	RET
