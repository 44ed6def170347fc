// Package prover finds the events of a scope through an index, and proves them from their blocks.
package prover

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/memberproof"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source/groups"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/internal/source/shard"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// blocksPerTask bounds the time for which claim preparation holds a worker to about a millisecond.
	blocksPerTask = 128
	// maxSmallClaimBlocks is the most blocks of a claim that does not queue behind large ones.
	maxSmallClaimBlocks = 4 * blocksPerTask
	// blocksPerPart is the work that is worth waking another thread and copying its result.
	blocksPerPart = 20 * blocksPerTask
)

// Prover builds proofs. It is safe for concurrent use.
type Prover struct {
	Blocks  ledger.BlockReader
	Headers *headerlog.Log
	Index   index.Index
	Groups  *groups.Store
	// Peers is nil unless Headers is a shard's.
	Peers *shard.Peers
	// Workers bounds the goroutines that prove members. Omission proofs take no worker, so they never queue
	// behind a claim.
	Workers *semaphore.Weighted
	// LargeClaimSlots has as many slots as Workers. Further large claims wait in order: under overload, round-robin would keep all of
	// them in memory and finish none before its client's timeout.
	LargeClaimSlots *semaphore.Weighted

	hashedBlocks blockCache
	// smallBuilders and largeBuilders hold *memberproof.Builder values.
	smallBuilders, largeBuilders sync.Pool
}

// listLogIndexes is the argument of index.CountSplitBlocks.
func (p *Prover) listLogIndexes(wholeBlock claim.Scope) ([]uint32, error) {
	if err := p.checkProvable(&wholeBlock, wholeBlock.ThroughHeight); err != nil {
		return nil, err
	}
	block, err := p.hashedBlocks.loadBlock(p.Blocks, p.Headers, wholeBlock.FromHeight)
	if err != nil {
		return nil, err
	}
	return wholeBlock.ListLogIndexes(&block.Block), nil
}

// CompleteClaim finds and proves the events in the scope of statement, and sets its MemberCount and
// MembersRoot. If there are more than claim.MaxMembers, it lowers ThroughHeight as little as it must.
func (p *Prover) CompleteClaim(ctx context.Context, statement *claim.Claim, isCompressed bool) (claim.ProvenMembers, error) {
	blocks, err := p.ListMemberBlocks(ctx, statement, claim.MaxMembers)
	if err != nil {
		return nil, err
	}
	return p.ProveMemberBlocks(ctx, statement, blocks, isCompressed)
}

// ListMemberBlocks is the first step of CompleteClaim. With a maxMemberCount below claim.MaxMembers it refuses a larger scope.
func (p *Prover) ListMemberBlocks(ctx context.Context, statement *claim.Claim, maxMemberCount uint32) ([]index.HeightCount, error) {
	splitBlocks, err := index.CountSplitBlocks(statement.Scope, p.listLogIndexes)
	if err != nil {
		return nil, err
	}
	heights, err := index.ListSplitHeights(ctx, p.Index, statement.Scope, splitBlocks, index.Limit{EventCount: maxMemberCount + 1})
	if err != nil {
		return nil, err
	}
	if index.SumCounts(heights) > uint64(maxMemberCount) {
		if maxMemberCount < claim.MaxMembers {
			return nil, apierror.New(apierror.TooManyMembers, "the scope has more than %d events", maxMemberCount)
		}
		excess := heights[len(heights)-1]
		if excess.Height == statement.FromHeight {
			return nil, apierror.New(apierror.TooManyMembers, "block %d alone has %d events in the scope; the limit is %d, so narrow the filter",
				excess.Height, excess.Count, claim.MaxMembers)
		}
		statement.Scope, heights = statement.SelectHeights(statement.FromHeight, excess.Height-1), heights[:len(heights)-1]
	}
	return heights, nil
}

// ProveMemberBlocks is the second step of CompleteClaim.
func (p *Prover) ProveMemberBlocks(ctx context.Context, statement *claim.Claim, blocks []index.HeightCount, isCompressed bool) (_ claim.ProvenMembers, err error) {
	proof := memberproof.Proof{MembersRoot: claim.EmptyMembersRoot}
	if p.NeedsOtherShards(blocks) {
		proof, err = p.gatherParts(ctx, statement.Scope, blocks, isCompressed)
	} else if len(blocks) > 0 {
		err = p.proveBlocks(ctx, groups.NewQuery(statement.Scope), blocks, func(members *memberproof.Builder) { proof = members.BuildProof(isCompressed) })
	}
	statement.MemberCount, statement.MembersRoot = proof.MemberCount, proof.MembersRoot
	return proof.ProvenMembers, err
}

// proveBlocks passes the members in blocks to encode. A large claim holds one of p.LargeClaimSlots, and divides among further ones that are
// idle. So a busy source proves each claim on its caller's goroutine, which wakes no other thread and copies no part. A claim takes a large
// builder only while it has a slot, so those are few and stay in the processor's cache.
func (p *Prover) proveBlocks(ctx context.Context, query *groups.Query, blocks []index.HeightCount, encode func(*memberproof.Builder)) error {
	builders, slotCount := &p.smallBuilders, 1
	if len(blocks) > maxSmallClaimBlocks {
		if err := p.LargeClaimSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer p.LargeClaimSlots.Release(1)
		for builders = &p.largeBuilders; slotCount*blocksPerPart < len(blocks) && p.LargeClaimSlots.TryAcquire(1); {
			slotCount++
		}
	}
	parts, failures := make([]*memberproof.Builder, slotCount), make([]error, slotCount)
	provePart := func(i int) {
		failures[i] = p.proveTasks(ctx, parts[i], query, blocks[len(blocks)*i/slotCount:len(blocks)*(i+1)/slotCount])
	}
	for i := range parts {
		parts[i] = takeBuilder(builders)
		defer builders.Put(parts[i])
	}
	var laterParts sync.WaitGroup
	for i := 1; i < slotCount; i++ {
		laterParts.Go(func() {
			defer p.LargeClaimSlots.Release(1)
			provePart(i)
		})
	}
	func() {
		defer laterParts.Wait() // Even after a panic, no builder returns to its pool while it is in use.
		provePart(0)
	}()
	if err := cmp.Or(failures...); err != nil {
		return err
	}
	parts[0].Append(parts[1:]...)
	encode(parts[0])
	return nil
}

// proveTasks waits for a worker before each task. Workers is a FIFO queue, so a small claim waits for at most one task of each large one.
func (p *Prover) proveTasks(ctx context.Context, members *memberproof.Builder, query *groups.Query, blocks []index.HeightCount) error {
	members.ReserveMembers(int(index.SumCounts(blocks)))
	if len(blocks) > blocksPerTask {
		p.Groups.PrefetchTables(blocks)
	}
	for task := range slices.Chunk(blocks, blocksPerTask) {
		if err := p.Workers.Acquire(ctx, 1); err != nil {
			return err
		}
		if err := p.proveTask(members, query, task); err != nil {
			return err
		}
	}
	return nil
}

func (p *Prover) proveTask(members *memberproof.Builder, query *groups.Query, blocks []index.HeightCount) error {
	defer p.Workers.Release(1)
	return p.Groups.ProveMembers(members, query, blocks)
}

func takeBuilder(pool *sync.Pool) *memberproof.Builder {
	if builder, ok := pool.Get().(*memberproof.Builder); ok {
		builder.Reset()
		return builder
	}
	return new(memberproof.Builder)
}
