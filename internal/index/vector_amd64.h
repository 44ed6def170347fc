// Macros for the AVX-512 functions. SI is the segment's data, DI the batch, and BX the index of the first of the eight
// elements in the lanes. Every macro may overwrite AX, K7, Z30 and Z31.

#define ONE   Z29
#define SEVEN Z28

// Predicates of VPCMPUQ, for its second operand against its first.
#define BELOW   $1
#define AT_MOST $2

// LANES addresses the current elements of an array of the batch.
#define LANES(array) array(DI)(BX*8)

#define BROADCAST(value, z) MOVQ value, AX; VPBROADCASTQ AX, z

// MASK_LANES sets k to the lanes whose index is below end.
#define MASK_LANES(end, k) \
	MOVQ         end, AX; \
	SUBQ         BX, AX;  \
	VPBROADCASTD AX, Y31; \
	VPCMPGTD     ·laneIndexes(SB), Y31, k

// LOW_MASK sets z to 1<<width - 1.
#define LOW_MASK(width, z) VPSLLVQ width, ONE, z; VPSUBQ ONE, z, z

// GATHER sets z to the words at base+Z31 in the lanes of k, and to 0 in the others.
#define GATHER(base, k, z) \
	KMOVB      k, K7;   \
	VPXORQ     z, z, z; \
	VPGATHERQQ (base)(Z31*1), K7, z

// LOAD_BITS is bitString.loadBits in the lanes of k, without a bounds check.
#define LOAD_BITS(base, position, k, z) \
	VPSRLQ  $3, position, Z31;    \
	GATHER(base, k, z);           \
	VPANDQ  SEVEN, position, Z31; \
	VPSRLVQ Z31, z, z

// EACH_LANE passes each lane of offsets to OP in AX. It needs 64 bytes of stack frame.
#define EACH_LANE(offsets, OP) \
	VMOVDQU64 offsets, (SP);                    \
	MOVQ 0(SP), AX; OP; MOVQ 8(SP), AX; OP;     \
	MOVQ 16(SP), AX; OP; MOVQ 24(SP), AX; OP;   \
	MOVQ 32(SP), AX; OP; MOVQ 40(SP), AX; OP;   \
	MOVQ 48(SP), AX; OP; MOVQ 56(SP), AX; OP

#define PREFETCH_ENDS(size) PREFETCHT0 (SI)(AX*1); PREFETCHT0 (size-1)(SI)(AX*1)

// PREFETCH prefetches size bytes, at most 64, from each bit position in the lanes of k.
#define PREFETCH(position, k, size) VPSRLQ.Z $3, position, k, Z31; EACH_LANE(Z31, PREFETCH_ENDS(size))
