package index

import (
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/testkit/indextest"
	"github.com/wuyan-lending/bcr/ledger"
)

func requireRefusal(t *testing.T, index Index, scope claim.Scope, reason apierror.Reason, message string) {
	t.Helper()
	_, countErr := CountScope(t.Context(), index, scope)
	_, listErr := index.ListHeights(t.Context(), scope, Limit{EventCount: 1})
	for _, err := range []error{countErr, listErr} {
		require.ErrorContains(t, err, message)
		require.Equal(t, reason, apierror.ReasonOf(err))
	}
}

func TestUncoveredRangeIsAnErrorThatNamesTheHeights(t *testing.T) {
	chain, directory := newRandomChain(1, indextest.DefaultShape), t.TempDir()
	chain.writeSegments(t, directory, HeightRange{From: 1000, Through: 1049}, HeightRange{From: 1100, Through: 1149})
	reader, scope := openTestReader(t, directory), chain.DrawScope(t)
	for requested, missing := range map[HeightRange]HeightRange{
		{From: 990, Through: 1010}:  {From: 990, Through: 999},
		{From: 1000, Through: 1149}: {From: 1050, Through: 1099},
		{From: 1060, Through: 1070}: {From: 1060, Through: 1070},
		{From: 1100, Through: 1150}: {From: 1150, Through: 1150},
		{From: 2000, Through: 3000}: {From: 2000, Through: 3000},
	} {
		scope.FromHeight, scope.ThroughHeight = requested.From, requested.Through
		requireRefusal(t, reader, scope, apierror.RangeNotCovered, "the index lacks "+missing.String())
	}
}

func TestTruncatedSegmentIsAGapWithItsCause(t *testing.T) {
	chain, directory := newRandomChain(2, indextest.DefaultShape), t.TempDir()
	require.NoError(t, os.Truncate(chain.writeSegments(t, directory, HeightRange{From: 1000, Through: 1199})[0], 1000))
	requireRefusal(t, openTestReader(t, directory), chain.DrawScope(t), apierror.RangeNotCovered, "does not end with a footer")
}

func TestRenamedSegmentIsNotUsed(t *testing.T) {
	chain, directory := newRandomChain(2, indextest.DefaultShape), t.TempDir()
	paths := chain.writeSegments(t, directory, HeightRange{From: 1000, Through: 1099}, HeightRange{From: 1000, Through: 1199})
	require.NoError(t, os.Rename(paths[0], paths[1]))
	requireRefusal(t, openTestReader(t, directory), chain.DrawScope(t), apierror.RangeNotCovered, "it has heights 1000 to 1099")
}

func TestScopeOfAnotherSourceIsRefused(t *testing.T) {
	chain := newRandomChain(3, indextest.DefaultShape)
	scope := chain.DrawScope(t)
	scope.SourceID = common.Hash{1}
	requireRefusal(t, chain.buildIndex(t, t.TempDir(), Shard{}), scope, apierror.WrongSource, "is of source 0x50")
}

func TestClosedReaderRefusesQueries(t *testing.T) {
	chain := newRandomChain(3, indextest.DefaultShape)
	writer := chain.buildIndex(t, t.TempDir(), Shard{})
	require.NoError(t, writer.Close())
	requireRefusal(t, writer, chain.DrawScope(t), apierror.Unavailable, "closed")
}

func TestFailedScopeDoesNotAffectItsBatch(t *testing.T) {
	chain := newRandomChain(4, indextest.DefaultShape)
	scopes := []claim.Scope{chain.DrawNonEmptyScope(t, 1000, 5000), {}, chain.DrawNonEmptyScope(t, 1000, 1199)}
	results := make([]CountResult, len(scopes))
	chain.buildIndex(t, t.TempDir(), Shard{}).CountEvents(t.Context(), scopes, results)
	require.Equal(t, apierror.RangeNotCovered, apierror.ReasonOf(results[0].Err))
	require.Equal(t, apierror.InvalidScope, apierror.ReasonOf(results[1].Err))
	require.Equal(t, CountResult{Count: chain.ScanCount(scopes[2])}, results[2])
}

func TestListHeightsRefusesALimitOutOfRange(t *testing.T) {
	for _, eventCount := range []uint32{0, MaxListedEvents + 1} {
		_, err := openTestReader(t, t.TempDir()).ListHeights(t.Context(), claim.Scope{}, Limit{EventCount: eventCount})
		require.Equal(t, apierror.LimitExceeded, apierror.ReasonOf(err))
	}
}

func TestFindLatestSurplusFindsAnyOmission(t *testing.T) {
	chain := newRandomChain(5, indextest.Shape{BlockCount: 100, MaxBlockEvents: 30, AddressCount: 3, TopicCount: 1})
	writer, scope := chain.buildIndex(t, t.TempDir(), Shard{}), chain.DrawNonEmptyScope(t, 1000, 1099)
	var members []ledger.Position
	for _, block := range chain.Blocks {
		for _, event := range block.Events {
			if scope.Contains(&event) {
				members = append(members, event.Position)
			}
		}
	}
	_, found, err := FindLatestSurplus(t.Context(), writer, scope, nil, members)
	require.NoError(t, err)
	require.False(t, found)
	for i, omitted := range members {
		height, found, err := FindLatestSurplus(t.Context(), writer, scope, nil, slices.Delete(slices.Clone(members), i, i+1))
		require.NoError(t, err)
		require.True(t, found)
		require.Equal(t, omitted.Height, height)
	}
}

func TestReaderFollowsARebuildInANewAttestorEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		falseChain, trueChain, directory := newRandomChain(6, indextest.Shape{BlockCount: 200, MaxBlockEvents: 0, AddressCount: 1, TopicCount: 1}), newRandomChain(6, indextest.DefaultShape), t.TempDir()
		require.NoError(t, falseChain.buildIndex(t, directory, Shard{}).Close())
		reader := openTestReader(t, directory)
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, trueChain.buildIndex(t, directory, Shard{}).SetAttestorEpoch(2))

		scopes, results := []claim.Scope{trueChain.DrawNonEmptyScope(t, 1000, 1199)}, make([]CountResult, 1)
		reader.CountEvents(t.Context(), scopes, results)
		require.Equal(t, CountResult{Count: 0, AttestorEpoch: 0}, results[0])
		time.Sleep(2 * maxListingAge)
		reader.CountEvents(t.Context(), scopes, results)
		require.Equal(t, CountResult{Count: trueChain.ScanCount(scopes[0]), AttestorEpoch: 2}, results[0])
	})
}

func TestSharedVerificationMissesOnlyDamageWithinItsMaxAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain, directory := newRandomChain(7, indextest.DefaultShape), t.TempDir()
		path := chain.writeSegments(t, directory, sharedHeights)[0]
		reader, scope := openTestReader(t, directory), chain.DrawNonEmptyScope(t, 1010, 1190)
		countWithMaxAge := func(maxAge time.Duration) error {
			_, err := CountScope(WithSharedVerification(t.Context(), maxAge), reader, scope)
			return err
		}
		require.NoError(t, countWithMaxAge(time.Second))
		clearChecksums(t, reader, path)
		time.Sleep(200 * time.Millisecond)
		require.NoError(t, countWithMaxAge(300*time.Millisecond))
		require.ErrorContains(t, countWithMaxAge(100*time.Millisecond), "does not match its checksum")
	})
}
