package prover

import (
	"context"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/memberproof"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source/groups"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// ProveHeldMembers returns the events of scope in blocks, in the compressed form. The blocks are those of groups.Store.ProveMembers.
func (p *Prover) ProveHeldMembers(ctx context.Context, scope claim.Scope, blocks []index.HeightCount) (proven claim.ProvenMembers, _ error) {
	err := p.proveBlocks(ctx, groups.NewQuery(scope), blocks, func(members *memberproof.Builder) { proven = members.CompressedMembers() })
	return proven, err
}

// ProveOnCallersWorker is ProveHeldMembers for a caller that holds one of p.Workers.
func (p *Prover) ProveOnCallersWorker(scope claim.Scope, blocks []index.HeightCount) (claim.ProvenMembers, error) {
	members := takeBuilder(&p.smallBuilders)
	defer p.smallBuilders.Put(members)
	query := groups.NewQuery(scope)
	if len(blocks) > blocksPerTask {
		p.Groups.PrefetchTables(blocks)
	}
	for task := range slices.Chunk(blocks, blocksPerTask) {
		if err := p.Groups.ProveMembers(members, query, task); err != nil {
			return nil, err
		}
	}
	return members.CompressedMembers(), nil
}

// NeedsOtherShards reports whether this source lacks one of blocks.
func (p *Prover) NeedsOtherShards(blocks []index.HeightCount) bool {
	return p.Peers != nil && slices.ContainsFunc(blocks, func(block index.HeightCount) bool { return !p.Headers.IsHeld(block.Height) })
}

// AssignOwners returns blocks with the shard that owns each.
func (p *Prover) AssignOwners(blocks []index.HeightCount) *bcrv1.MemberBlocks {
	layout, assigned := p.Headers.GetLayout(), &bcrv1.MemberBlocks{ShardIndexes: make([]uint32, len(blocks))}
	assigned.Heights, assigned.Counts = index.SplitHeightCounts(blocks)
	for i, block := range blocks {
		assigned.ShardIndexes[i] = layout.SelectOwner(block.Height)
	}
	return assigned
}

// gatherParts calls only the owners of the blocks that this shard does not hold.
func (p *Prover) gatherParts(ctx context.Context, scope claim.Scope, blocks []index.HeightCount, isCompressed bool) (memberproof.Proof, error) {
	layout, assigned, encodedScope := p.Headers.GetLayout(), p.AssignOwners(blocks), scope.ToEncodedProto()
	var heldBlocks []index.HeightCount
	for i, block := range blocks {
		if p.Headers.IsHeld(block.Height) {
			heldBlocks, assigned.ShardIndexes[i] = append(heldBlocks, block), layout.ShardIndex
		}
	}
	return memberproof.GatherParts(ctx, assigned, layout.ShardCount, isCompressed,
		func(ctx context.Context, shardIndex uint32, request *bcrv1.ProveMembersRequest) (claim.ProvenMembers, error) {
			if shardIndex == layout.ShardIndex {
				return p.ProveHeldMembers(ctx, scope, heldBlocks)
			}
			request.Scope = encodedScope
			return p.Peers.ProveMembers(ctx, request)
		})
}
