package prover

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/leafhash"
	"github.com/wuyan-lending/bcr/internal/encoding/memberproof"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source/groups"
	"github.com/wuyan-lending/bcr/internal/source/shard"
)

var leafHashers = sync.Pool{New: func() any { return new(leafhash.Hasher) }}

// ProveHeldMembers returns the events of scope in blocks, in the compressed form. The blocks are those of groups.Store.ProveMembers.
func (p *Prover) ProveHeldMembers(ctx context.Context, scope claim.Scope, blocks []index.HeightCount) (claim.ProvenMembers, error) {
	members := takeBuilder(&p.claimBuilders)
	defer p.claimBuilders.Put(members)
	if err := p.proveInParallel(ctx, members, groups.NewQuery(scope), blocks); err != nil {
		return nil, err
	}
	return members.CompressedMembers(), nil
}

// ProveOnCallersWorker is ProveHeldMembers for a few members, and a caller that holds one of p.Workers.
func (p *Prover) ProveOnCallersWorker(scope claim.Scope, blocks []index.HeightCount) (claim.ProvenMembers, error) {
	members := takeBuilder(&p.taskBuilders)
	defer p.taskBuilders.Put(members)
	if err := p.Groups.ProveMembers(members, groups.NewQuery(scope), blocks); err != nil {
		return nil, err
	}
	return members.CompressedMembers(), nil
}

// proveOnShards adds the events of scope in blocks to members. It calls only the shards that hold one of those blocks.
func (p *Prover) proveOnShards(ctx context.Context, members *memberproof.Builder, scope claim.Scope, blocks []index.HeightCount) error {
	layout, heldHeight := p.Headers.GetLayout(), p.Headers.GetHeldHeight()
	selectShard := func(block index.HeightCount) uint32 {
		if block.Height >= heldHeight {
			return layout.ShardIndex
		}
		return layout.SelectOwner(block.Height)
	}
	if !slices.ContainsFunc(blocks, func(block index.HeightCount) bool { return selectShard(block) != layout.ShardIndex }) {
		return p.proveInParallel(ctx, members, groups.NewQuery(scope), blocks)
	}
	blocksByShard, parts := make([][]index.HeightCount, layout.ShardCount), make([]memberproof.Part, layout.ShardCount)
	for _, block := range blocks {
		shardIndex := selectShard(block)
		blocksByShard[shardIndex] = append(blocksByShard[shardIndex], block)
	}
	group, ctx := errgroup.WithContext(ctx)
	encodedScope := scope.ToEncodedProto()
	for shardIndex, shardBlocks := range blocksByShard {
		switch {
		case len(shardBlocks) == 0:
		case uint32(shardIndex) == layout.ShardIndex:
			held := takeBuilder(&p.claimBuilders)
			defer p.claimBuilders.Put(held)
			group.Go(func() error {
				err := p.proveInParallel(ctx, held, groups.NewQuery(scope), shardBlocks)
				parts[shardIndex] = held.GetPart()
				return err
			})
		default:
			hasher := leafHashers.Get().(*leafhash.Hasher)
			defer leafHashers.Put(hasher)
			group.Go(func() error {
				compressed, err := p.Peers.ProveMembers(ctx, encodedScope, shardBlocks)
				if err != nil {
					return err
				}
				parts[shardIndex], err = memberproof.DecodePart(compressed, len(shardBlocks), hasher)
				return shard.DescribeFailure(uint32(shardIndex), err)
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	members.Reserve(parts)
	for _, block := range blocks {
		shardIndex := selectShard(block)
		if err := members.MoveBlock(&parts[shardIndex], block.Height, int(block.Count)); err != nil {
			return shard.DescribeFailure(shardIndex, err)
		}
	}
	return nil
}
