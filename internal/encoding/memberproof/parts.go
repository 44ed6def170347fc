package memberproof

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/encoding/leafhash"
	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/merkle"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const countSize = 4

var errTruncated = errors.New("the proven members are truncated")

// ProvePartFunc returns the members in the blocks of request, which has no scope yet, in the compressed form.
type ProvePartFunc func(ctx context.Context, shardIndex uint32, request *bcrv1.ProveMembersRequest) (claim.ProvenMembers, error)

// Proof is the members of a claim with what its statement says about them.
type Proof struct {
	ProvenMembers claim.ProvenMembers
	MemberCount   uint32
	MembersRoot   common.Hash
}

// GatherParts calls provePart concurrently for each shard that has one of blocks, and merges the results. It trusts the format of
// neither blocks nor the results, and verifies no proof.
func GatherParts(ctx context.Context, blocks *bcrv1.MemberBlocks, shardCount uint32, isCompressed bool, provePart ProvePartFunc) (Proof, error) {
	requests, err := splitBlocks(blocks, shardCount)
	if err != nil {
		return Proof{}, err
	}
	received := make([]claim.ProvenMembers, shardCount)
	group, ctx := errgroup.WithContext(ctx)
	for shardIndex, request := range requests {
		if request == nil {
			continue
		}
		group.Go(func() (err error) {
			received[shardIndex], err = provePart(ctx, uint32(shardIndex), request)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return Proof{}, err
	}
	merged := mergers.Get().(*merger)
	defer merged.releaseMerger()
	parts := make([]part, shardCount)
	for shardIndex, request := range requests {
		if request == nil {
			continue
		}
		if err := merged.decodePart(&parts[shardIndex], received[shardIndex], len(request.GetHeights())); err != nil {
			return Proof{}, describeMalformedPart(uint32(shardIndex), err)
		}
	}
	for i, shardIndex := range blocks.GetShardIndexes() {
		if err := merged.moveBlock(&parts[shardIndex], blocks.GetHeights()[i], int(blocks.GetCounts()[i])); err != nil {
			return Proof{}, describeMalformedPart(shardIndex, err)
		}
	}
	leaves := merged.hasher.Flush()
	return Proof{
		ProvenMembers: encodeSections(merged.members, len(leaves), isCompressed, merged.eventCounts, merged.multiproofs...),
		MemberCount:   uint32(len(leaves)), MembersRoot: merkle.ComputeRoot(leaves),
	}, nil
}

func describeMalformedPart(shardIndex uint32, err error) error {
	return apierror.New(apierror.Unavailable, "shard %d: %v", shardIndex, err)
}

// SumCounts returns the number of members in blocks that have counts.
func SumCounts(counts []uint32) (memberCount uint64) {
	for _, count := range counts {
		memberCount += uint64(count)
	}
	return memberCount
}

// splitBlocks returns the request of each shard, or nil if it has no block.
func splitBlocks(blocks *bcrv1.MemberBlocks, shardCount uint32) ([]*bcrv1.ProveMembersRequest, error) {
	heights, counts, shardIndexes := blocks.GetHeights(), blocks.GetCounts(), blocks.GetShardIndexes()
	if len(heights) == 0 || len(counts) != len(heights) || len(shardIndexes) != len(heights) || slices.Min(counts) == 0 || SumCounts(counts) > claim.MaxMembers ||
		slices.Max(shardIndexes) >= shardCount {
		return nil, apierror.New(apierror.Unavailable, "member_blocks is malformed: expected 1 to %d members, and for each height a positive count and a shard below %d",
			claim.MaxMembers, shardCount)
	}
	blockCounts := make([]int, shardCount)
	for _, shardIndex := range shardIndexes {
		blockCounts[shardIndex]++
	}
	requests := make([]*bcrv1.ProveMembersRequest, shardCount)
	for i, shardIndex := range shardIndexes {
		if requests[shardIndex] == nil {
			requests[shardIndex] = &bcrv1.ProveMembersRequest{Heights: make([]uint64, 0, blockCounts[shardIndex]), Counts: make([]uint32, 0, blockCounts[shardIndex])}
		}
		request := requests[shardIndex]
		request.Heights, request.Counts = append(request.Heights, heights[i]), append(request.Counts, counts[i])
	}
	return requests, nil
}

// part is the blocks of one shard that merger.moveBlock has not taken yet.
type part struct{ members, eventCounts, multiproofs []byte }

// decodePart is the inverse of Builder.CompressedMembers for blockCount blocks. p aliases compressed and m.decompressed.
func (m *merger) decodePart(p *part, compressed claim.ProvenMembers, blockCount int) (err error) {
	if !compressed.IsCompressed() {
		return errTruncated
	}
	bodyEnd := countSize + int(binary.BigEndian.Uint32(compressed)-bodycodec.CompressedFlag)
	if bodyEnd+blockCount*countSize > len(compressed) {
		return errTruncated
	}
	p.eventCounts, p.multiproofs = compressed[bodyEnd:][:blockCount*countSize], compressed[bodyEnd+blockCount*countSize:]
	body, start := compressed[countSize:bodyEnd], len(m.decompressed)
	if start+bodycodec.GetMembersSize(body) > bodycodec.MaxMembersSize {
		return fmt.Errorf("the members of the parts exceed %d bytes", bodycodec.MaxMembersSize)
	}
	m.decompressed, err = bodycodec.AppendMembers(m.decompressed, body)
	p.members = m.decompressed[start:]
	return err
}

// merger is the reusable memory of GatherParts. multiproofs aliases the parts, so that most of their bytes are copied only once.
type merger struct {
	// decompressed has the members by part, and members has them in order.
	decompressed, members, eventCounts []byte
	multiproofs                        [][]byte
	hasher                             leafhash.Hasher
	logIndexes                         []uint32
}

var mergers = sync.Pool{New: func() any { return new(merger) }}

func (m *merger) releaseMerger() {
	clear(m.multiproofs)
	m.decompressed, m.members, m.eventCounts, m.multiproofs = m.decompressed[:0], m.members[:0], m.eventCounts[:0], m.multiproofs[:0]
	m.hasher.Reset()
	mergers.Put(m)
}

// moveBlock adds the next block of origin, which must have memberCount members at height.
func (m *merger) moveBlock(origin *part, height uint64, memberCount int) error {
	var event ledger.Event
	m.logIndexes = m.logIndexes[:0]
	for range memberCount {
		rest, err := event.Decode(origin.members)
		if err != nil {
			return err
		}
		if event.Height != height {
			return fmt.Errorf("a member has height %d; expected %d", event.Height, height)
		}
		packed := origin.members[:len(origin.members)-len(rest)]
		m.hasher.Add(packed)
		m.members, m.logIndexes, origin.members = append(m.members, packed...), append(m.logIndexes, event.LogIndex), rest
	}
	proofSize := treehash.CountSiblings(binary.BigEndian.Uint32(origin.eventCounts), m.logIndexes) * common.HashLength
	if len(origin.multiproofs) < proofSize {
		return errTruncated
	}
	m.eventCounts, origin.eventCounts = append(m.eventCounts, origin.eventCounts[:countSize]...), origin.eventCounts[countSize:]
	m.multiproofs, origin.multiproofs = append(m.multiproofs, origin.multiproofs[:proofSize]), origin.multiproofs[proofSize:]
	return nil
}
