package provenset_test

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/provenset"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

func (f *fixture) evictClaims() {
	f.AdvanceClock(registrytest.WindowMs)
	f.VerifyPacks(0)
	f.DropEvictedPositions()
}

func TestEvictedPositionsComeFromTheBodyOrFailTheQuery(t *testing.T) {
	f := newFixture(t)
	f.AddBlocks(2, slices.Repeat([]ledger.Event{liquidation}, 200)...)
	first := f.Seal(f.NewClaim(0, 0))
	f.evictClaims()
	f.Seal(f.NewClaim(1, 1))
	for range 3 {
		require.Equal(t, 400, f.countPositions(registrytest.Liquidation))
		require.Equal(t, 1, f.loadCount)
		f.updateSet()
	}
	f.missingBodies[first.ID] = true
	query := f.newQuery(f.NewFilter(registrytest.Liquidation))
	_, err := f.set.ListPositions(f.View(), query)
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
	query.Ranges[0].From.Height = 1
	positions, err := f.set.ListPositions(f.View(), query)
	require.NoError(t, err)
	require.Len(t, positions, 200)
}

func TestOverlappingClaimsAreMergedFromTheArchive(t *testing.T) {
	const claimCount = 40
	for name, requestMerges := range map[string]func(*fixture){
		"in the background": func(f *fixture) { require.NoError(t, f.set.MergePending(f.View())) },
		"after a query":     func(f *fixture) { f.countPositions(registrytest.Liquidation) },
	} {
		f := newFixture(t)
		var isArchiveDown atomic.Bool
		f.set = provenset.New(provenset.Config{
			FS: f.fs, Directory: directory, Logger: slog.New(slog.DiscardHandler),
			ReadLocalMembers: func(registry.Body) (claim.Members, error) {
				return nil, apierror.New(apierror.Unavailable, "no local copy")
			},
			FetchMembers: func(ctx context.Context, body registry.Body) (claim.Members, error) {
				if isArchiveDown.Load() {
					return nil, apierror.New(apierror.Unavailable, "the archive is down")
				}
				return registrytest.LoadMembers(ctx, body)
			},
		})
		f.AddBlocks(claimCount, liquidation, liquidation)
		f.sealPrefixes(registrytest.Liquidation)
		f.evictClaims()
		f.updateSet()
		for _, expectedLoadCount := range []int{claimCount, 1} {
			isArchiveDown.Store(expectedLoadCount > 1)
			for range 12 {
				requestMerges(f)
				f.updateSet()
			}
			require.Equal(t, 2*claimCount, f.countPositions(registrytest.Liquidation), name)
			require.Equal(t, expectedLoadCount, f.loadCount, name)
		}
	}
}
