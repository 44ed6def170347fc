package search

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/cache"
	"github.com/wuyan-lending/bcr/internal/index/encode"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/internal/testkit/indextest"
)

var manyAddressShape = indextest.Shape{BlockCount: 200, MaxBlockEvents: 200, AddressCount: 600, TopicCount: 3}

// newLargeTarget returns the segment of chain as a target that is searched like a large one.
func newLargeTarget(t *testing.T, chain *indextest.Chain) *Target {
	var builder encode.RunBuilder
	builder.BeginRun(indextest.Source.ID, segment.Shard{Count: 1}, indextest.Source.FirstHeight)
	require.NoError(t, chain.ScanBlocks(t.Context(), indextest.Source.FirstHeight, chain.GetHead(), builder.AddBlock))
	run, err := builder.FinishRun()
	require.NoError(t, err)
	target := NewTarget(run)
	target.isLarge = true
	return target
}

// drawScopes returns a stage of scopes with the filter of a nonempty one, and their counts. The first is that scope.
func drawScopes(t *testing.T, chain *indextest.Chain) (scopes []claim.Scope, expected []CountResult) {
	for len(scopes) < maxStageScopes {
		scope := chain.DrawScope(t)
		if len(scopes) > 0 {
			scope.Filter = scopes[0].Filter
		}
		if scope.Subject == nil {
			continue
		}
		if count := chain.ScanCount(scope); count > 0 || len(scopes) > 0 {
			scopes, expected = append(scopes, scope), append(expected, CountResult{Count: count})
		}
	}
	return scopes, expected
}

func countScopes(target *Target, scopes []claim.Scope) []CountResult {
	finder, results := TakeSearcher(0), make([]CountResult, len(scopes))
	defer finder.Release()
	finder.AddCounts(scopes, results, target)
	return results
}

func getScan(t *testing.T, target *Target, filter *claim.Filter) *ownerScan {
	plan, err := target.getPlan(filter)
	require.NoError(t, err)
	return &plan.owners
}

func TestOwnerScanChangesNoCount(t *testing.T) {
	for seed := range uint64(8) {
		chain := indextest.NewChain(seed, manyAddressShape)
		target := newLargeTarget(t, chain)
		scopes, expected := drawScopes(t, chain)
		scan := getScan(t, target, scopes[0].Filter)
		for !scan.isEnded.Load() {
			require.Equal(t, expected, countScopes(target, scopes))
		}
		require.NotNil(t, scan.filter.Load())
		require.Equal(t, expected, countScopes(target, scopes))

		scope := claim.Scope{ThroughHeight: chain.GetHead(), Filter: scopes[0].Filter}
		for _, block := range chain.Blocks {
			for _, event := range block.Events {
				for _, match := range claim.AppendMatches(nil, &event) {
					if scope.Subject = &match.Subject; scope.Contains(&event) {
						require.Equal(t, uint64(1), scan.probeOwner(segment.HashAddress(scope.Subject)))
					}
				}
			}
		}
	}
}

func TestBitThatFlipsDuringAnOwnerScanChangesNoCount(t *testing.T) {
	chain := indextest.NewChain(1, manyAddressShape)
	run := newLargeTarget(t, chain).Segment
	scopes, expected := drawScopes(t, chain)
	for offset := uint64(0); offset < run.DataSize; offset += run.DataSize / 50 {
		target := NewTarget(run)
		target.isLarge = true
		plan, err := target.getPlan(scopes[0].Filter)
		require.NoError(t, err)
		run.Data[offset] ^= 1 << (offset % 8)
		for !plan.owners.isEnded.Load() {
			plan.owners.creditCount.Add(maxStageScopes)
			target.scanOwners(scopes[0].Filter.Hash(), plan)
		}
		run.Data[offset] ^= 1 << (offset % 8)
		require.Equal(t, expected, countScopes(target, scopes), "offset %d", offset)
	}
}

func TestPreloadEndsWithAnOwnerFilterThatChangesNoCount(t *testing.T) {
	chain := indextest.NewChain(1, manyAddressShape)
	target := newLargeTarget(t, chain)
	scopes, expected := drawScopes(t, chain)
	for target.RunPreloadStep(nil) {
	}
	require.Nil(t, getScan(t, target, scopes[0].Filter).filter.Load())
	require.True(t, target.RunPreloadStep(scopes[0].Filter))
	for !target.preload.plan.owners.isEnded.Load() {
		target.planCache = cache.New[common.Hash, *queryPlan](planCacheBytes) // An eviction must not restart the scan.
		require.True(t, target.RunPreloadStep(scopes[0].Filter))
	}
	require.False(t, target.RunPreloadStep(scopes[0].Filter))
	require.NotNil(t, getScan(t, target, scopes[0].Filter).filter.Load())
	require.Equal(t, expected, countScopes(target, scopes))
}
