package verdict_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// newRanges returns a range for each pair of bounds, which are inclusive.
func newRanges(bounds ...uint64) (ranges []*bcrv1.HeightRange) {
	for pair := range slices.Chunk(bounds, 2) {
		ranges = append(ranges, &bcrv1.HeightRange{FromHeight: pair[0], ThroughHeight: pair[1]})
	}
	return ranges
}

// deriveTerms returns terms that share no contract and no topic0, so each is a clause of a filter.
func deriveTerms(count int) (terms []claim.Term) {
	for i := range count {
		terms = append(terms, claim.Term{Contract: registrytest.DeriveWallet(i), Topic0: common.BytesToHash(registrytest.DeriveWallet(^i).Bytes()), Slot: claim.Topic1})
	}
	return terms
}

// sealTermRanges seals a claim of term on the borrower for each pair of bounds.
func sealTermRanges(state *registrytest.Registry, term claim.Term, bounds ...uint64) {
	for _, heights := range newRanges(bounds...) {
		statement := state.NewClaim(heights.GetFromHeight(), heights.GetThroughHeight())
		statement.Filter = state.NewFilter(term)
		state.Seal(statement)
	}
}

func TestGapOfSeveralTermsIsTruncatedIfThatOfAnyIs(t *testing.T) {
	for _, fragmented := range modelTerms {
		state := registrytest.New(t)
		state.AddBlocks(100)
		filter := state.NewFilter(modelTerms...)
		sealOneHeightClaims(state, filter, 16, thirdPartyPatterns["scattered"])
		sealTermRanges(state, fragmented, 50, 50)
		actual := getVerdict(t, state, verdict.Policy{Filter: filter, TargetHeight: 99})
		require.Len(t, actual.GetGaps(), 1)
		require.True(t, actual.GetGapsTruncated())
	}
}

func TestGapOfAnyNumberOfTermsIsSmallAndReportsItsTruncation(t *testing.T) {
	state, terms := registrytest.New(t), deriveTerms(60)
	state.AddBlocks(100)
	sealOneHeightClaims(state, state.NewFilter(terms...), 20, thirdPartyPatterns["scattered"])
	for termCount := 1; termCount <= len(terms); termCount++ {
		for targetHeight, isTruncated := range map[uint64]bool{1: false, 99: true} {
			actual := getVerdict(t, state, verdict.Policy{Filter: state.NewFilter(terms[:termCount]...), TargetHeight: targetHeight})
			require.Less(t, getJSONSize(t, actual), 4096)
			require.Equal(t, isTruncated, actual.GetGapsTruncated())
		}
	}
}

func TestWalletsOfOneRequestEachGetTheTermsOfTheirGap(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(10)
	state.AddSeries(0)
	state.Seal(state.NewSeriesClaim(0, 9))
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation, unrelatedTerm), TargetHeight: 9}
	verdicts, err := verdict.NewEvaluator(loadInlineMembers).Evaluate(t.Context(), state.View(), required, time.Now(), deriveWallets(2)...)
	require.NoError(t, err)
	for _, actual := range verdicts {
		require.Equal(t, state.NewFilter(unrelatedTerm).ToProto(), actual.GetGaps()[0].GetTerms())
	}
}

func TestGetGapsReturnsTheUnionOfTheGapsOfAllTerms(t *testing.T) {
	for i := range 2 {
		state := registrytest.New(t)
		state.AddBlocks(20)
		sealTermRanges(state, modelTerms[i], 0, 4, 15, 19)
		sealTermRanges(state, modelTerms[1-i], 2, 6, 9, 19)
		required := &verdict.Policy{Filter: state.NewFilter(modelTerms[:2]...), TargetHeight: 19}
		actual, err := verdict.NewEvaluator(loadInlineMembers).GetGaps(t.Context(), state.View(), required, registrytest.Borrower, nil)
		require.NoError(t, err)
		require.Equal(t, newRanges(0, 1, 5, 14), actual)
		required.FirstHeight = 2
		actual, err = verdict.NewEvaluator(loadInlineMembers).GetGaps(t.Context(), state.View(), required, registrytest.Borrower, nil)
		require.NoError(t, err)
		require.Equal(t, newRanges(5, 14), actual)
	}
}

func TestGapOfATimestampEndsWithTheFirstTermThatReachesIt(t *testing.T) {
	for i := range 2 {
		state := registrytest.New(t)
		state.AddBlocks(20)
		sealTermRanges(state, modelTerms[i], 0, 9)
		sealTermRanges(state, modelTerms[1-i], 0, 14)
		actual := getVerdict(t, state, verdict.Policy{Filter: state.NewFilter(modelTerms...), TargetTimestamp: state.Chain.Header(5).Timestamp})
		require.Len(t, actual.GetGaps(), 1)
		require.Equal(t, newRanges(0, 9), actual.GetGaps()[0].GetRanges())
	}
}

func TestGapOfTimestampZeroWithoutATailEndsAtTheCheckpoint(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(10)
	required, err := verdict.ResolvePolicy(state.View(), &bcrv1.Policy{
		Filter: state.NewFilter(registrytest.Liquidation).ToProto(), AllowNonstandard: true, MaxLagOff: true, Target: &bcrv1.Policy_ThroughTimestamp{},
	}, time.Now())
	require.NoError(t, err)
	require.Equal(t, newRanges(0, 9), getVerdict(t, state, *required).GetGaps()[0].GetRanges())
}

func TestTruncatedGapOfOneTermHidesNoLaterGapOfAnother(t *testing.T) {
	for i := range 2 {
		for _, claimCount := range []uint64{17, 30} {
			state := registrytest.New(t)
			state.AddBlocks(100)
			sealOneHeightClaims(state, state.NewFilter(modelTerms[i]), claimCount, thirdPartyPatterns["scattered"])
			sealTermRanges(state, modelTerms[i], 2*claimCount, 99)
			sealTermRanges(state, modelTerms[1-i], 0, 79, 81, 99)
			gaps := getVerdict(t, state, verdict.Policy{Filter: state.NewFilter(modelTerms[:2]...), TargetHeight: 99}).GetGaps()
			require.Len(t, gaps, 2)
			require.Equal(t, newRanges(80, 80), gaps[1-i].GetRanges())
			if claimCount == 17 { // The term's last gap is the first that does not fit.
				require.Equal(t, newRanges(31, 33), gaps[i].GetRanges()[15:])
			}
		}
	}
}

func TestCoveredWalletHasNoGapWhileFrozen(t *testing.T) {
	state := newCleanRegistry(t)
	state.Freeze()
	require.Empty(t, getVerdict(t, state, verdict.Policy{TargetHeight: 9}).GetGaps())
}
