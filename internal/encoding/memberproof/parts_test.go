package memberproof

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const shardCount = 3

// dividedClaim has members in blocks of 1 to 20 events, none of them on the last shard.
type dividedClaim struct {
	blocks *bcrv1.MemberBlocks
	whole  Builder
	parts  [shardCount]claim.ProvenMembers
}

func newDividedClaim() *dividedClaim {
	divided := &dividedClaim{blocks: new(bcrv1.MemberBlocks)}
	var builders [shardCount]Builder
	for height := range uint64(20) {
		block := ledger.Block{Height: height}
		for logIndex := range uint32(height + 1) {
			block.Events = append(block.Events, ledger.Event{Position: ledger.Position{Height: height, LogIndex: logIndex}})
		}
		logIndexes, shardIndex := slices.Compact([]uint32{uint32(height * (height % 3) / 2), uint32(height)}), uint32(height/3%2)
		divided.whole.AddBlock(&block, logIndexes)
		builders[shardIndex].AddBlock(&block, logIndexes)
		blocks := divided.blocks
		blocks.Heights, blocks.Counts, blocks.ShardIndexes = append(blocks.Heights, height), append(blocks.Counts, uint32(len(logIndexes))), append(blocks.ShardIndexes, shardIndex)
	}
	for i := range builders {
		divided.parts[i] = builders[i].CompressedMembers()
	}
	return divided
}

func (c *dividedClaim) gatherParts(isCompressed bool) (Proof, error) {
	return GatherParts(context.Background(), c.blocks, shardCount, isCompressed,
		func(_ context.Context, shardIndex uint32, _ *bcrv1.ProveMembersRequest) (claim.ProvenMembers, error) {
			return c.parts[shardIndex], nil
		})
}

func TestGatheredPartsEqualTheWholeProof(t *testing.T) {
	for _, isCompressed := range []bool{false, true} {
		divided := newDividedClaim()
		proof, err := divided.gatherParts(isCompressed)
		require.NoError(t, err)
		require.Equal(t, divided.whole.BuildProof(isCompressed), proof)
	}
}

func TestDamagedPartNeverGivesFewerMembers(t *testing.T) {
	divided := newDividedClaim()
	original := divided.parts[1]
	for offset := range original {
		divided.parts[1] = original[:offset]
		_, err := divided.gatherParts(true)
		require.Error(t, err, "%d bytes", offset)

		divided.parts[1] = slices.Clone(original)
		divided.parts[1][offset] ^= 0xff
		if proof, err := divided.gatherParts(true); err == nil {
			require.EqualValues(t, divided.whole.MemberCount(), proof.MemberCount)
		}
	}
}

func TestMalformedBlocksAreRefused(t *testing.T) {
	for name, edit := range map[string]func(*bcrv1.MemberBlocks){
		"no block":         func(blocks *bcrv1.MemberBlocks) { proto.Reset(blocks) },
		"missing count":    func(blocks *bcrv1.MemberBlocks) { blocks.Counts = blocks.Counts[1:] },
		"missing shards":   func(blocks *bcrv1.MemberBlocks) { blocks.ShardIndexes = nil },
		"count of 0":       func(blocks *bcrv1.MemberBlocks) { blocks.Counts[0] = 0 },
		"too many members": func(blocks *bcrv1.MemberBlocks) { blocks.Counts[0] = claim.MaxMembers },
		"unknown shard":    func(blocks *bcrv1.MemberBlocks) { blocks.ShardIndexes[0] = shardCount },
		"wrong shard":      func(blocks *bcrv1.MemberBlocks) { blocks.ShardIndexes[0] = 1 },
		"wrong height":     func(blocks *bcrv1.MemberBlocks) { blocks.Heights[0] = 100 },
	} {
		divided := newDividedClaim()
		edit(divided.blocks)
		_, err := divided.gatherParts(true)
		require.Error(t, err, name)
	}
}
