package verdict_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	clean       = bcrv1.VerdictKind_VERDICT_KIND_CLEAN
	eventsFound = bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND
	pending     = bcrv1.VerdictKind_VERDICT_KIND_PENDING
	unknown     = bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN
)

var liquidation = ledgertest.NewEvent(registrytest.Liquidation, registrytest.Borrower)

var loadInlineMembers = registrytest.LoadMembers

// getVerdict evaluates required for the borrower, by default with the filter of registrytest's claims.
func getVerdict(t *testing.T, state *registrytest.Registry, required verdict.Policy) *bcrv1.Verdict {
	if required.Filter == nil {
		required.Filter = state.NewFilter(registrytest.Liquidation)
	}
	return readLinearizably(t, verdict.NewEvaluator(loadInlineMembers), state, &required, registrytest.Borrower)
}

// readLinearizably records the head of state and evaluates required for wallet.
func readLinearizably(t require.TestingT, evaluator *verdict.Evaluator, state *registrytest.Registry, required *verdict.Policy, wallet common.Address) *bcrv1.Verdict {
	view, now := state.View(), time.Now()
	evaluator.RecordHead(view, now)
	verdicts, err := evaluator.Evaluate(context.Background(), view, required, now, wallet)
	require.NoError(t, err)
	return verdicts[0]
}

// newCleanRegistry returns a registry in which the borrower is clean through the head, at height 9.
func newCleanRegistry(t *testing.T) *registrytest.Registry {
	state := registrytest.New(t)
	state.AddBlocks(10)
	state.Seal(state.NewClaim(0, 9))
	state.AdvanceClock(registrytest.WindowMs)
	return state
}

func TestStalledSourceDoesNotStayClean(t *testing.T) {
	state := newCleanRegistry(t)
	headTimestamp := state.Chain.Header(9).Timestamp
	require.Equal(t, clean, getVerdict(t, state, verdict.Policy{TargetTimestamp: headTimestamp}).GetKind())

	stale := getVerdict(t, state, verdict.Policy{TargetTimestamp: headTimestamp + 1})
	require.Equal(t, unknown, stale.GetKind())
	require.Equal(t, []*bcrv1.HeightRange{{FromHeight: 10, ThroughHeight: 10}}, stale.GetGaps()[0].GetRanges())
}

func TestGapOfATimestampTargetEndsAtTheCheckpoint(t *testing.T) {
	state := newCleanRegistry(t)
	state.AddBlocks(10)
	required := verdict.Policy{TargetTimestamp: state.Chain.Header(15).Timestamp}
	require.Equal(t, []*bcrv1.HeightRange{{FromHeight: 10, ThroughHeight: 19}}, getVerdict(t, state, required).GetGaps()[0].GetRanges())

	state.Seal(state.NewClaim(12, 16))
	require.Equal(t, []*bcrv1.HeightRange{{FromHeight: 10, ThroughHeight: 11}}, getVerdict(t, state, required).GetGaps()[0].GetRanges())
}

func TestGapOfATimestampTargetEndsWhereOtherTermsReachIt(t *testing.T) {
	state := newCleanRegistry(t)
	state.AddBlocks(10)
	other := registrytest.Liquidation
	other.Contract[0]++
	required := verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation, other), TargetTimestamp: state.Chain.Header(5).Timestamp}
	require.Equal(t, []*bcrv1.HeightRange{{FromHeight: 0, ThroughHeight: 9}}, getVerdict(t, state, required).GetGaps()[0].GetRanges())
}

func TestGapOfTimestampZeroEndsAtTheCheckpoint(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(10)
	required, err := verdict.PolicyFromProto(&bcrv1.Policy{Builtin: policy.NeverLiquidated, Target: &bcrv1.Policy_ThroughTimestamp{}}, mainnet, time.Now())
	require.NoError(t, err)
	require.Equal(t, []*bcrv1.HeightRange{{FromHeight: 0, ThroughHeight: 9}}, getVerdict(t, state, *required).GetGaps()[0].GetRanges())
}

func TestNothingIsCleanWhileFrozen(t *testing.T) {
	state := newCleanRegistry(t)
	state.Freeze()
	actual := getVerdict(t, state, verdict.Policy{TargetHeight: 9})
	require.Equal(t, unknown, actual.GetKind())
	require.True(t, actual.GetFrozen())

	state.Unfreeze(9)
	require.Equal(t, clean, getVerdict(t, state, verdict.Policy{TargetHeight: 9}).GetKind())
}

func TestClaimOverAnotherContractIsNoCoverage(t *testing.T) {
	state := newCleanRegistry(t)
	other := registrytest.Liquidation
	other.Contract[0]++
	actual := getVerdict(t, state, verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation, other), TargetHeight: 9})
	require.Equal(t, unknown, actual.GetKind())
	require.Equal(t, state.NewFilter(other).ToProto(), actual.GetGaps()[0].GetTerms())
}

func TestSearchOfPartlyRevokedClaimsLoadsOnlyTheBodyOfItsResult(t *testing.T) {
	const bodyCount, copyCount = 5, 4
	state := registrytest.New(t)
	for range bodyCount {
		state.AddBlocks(1, liquidation)
	}
	state.AddBlocks(1)
	state.AddBlocks(1, liquidation)
	for i := range uint64(bodyCount * copyCount) {
		statement := state.NewClaim(i%bodyCount, bodyCount+1)
		statement.Bond += i
		state.Seal(statement)
	}
	state.Freeze()
	state.Unfreeze(bodyCount)
	loadCount, hasYielded := 0, false
	evaluator := verdict.NewEvaluator(func(ctx context.Context, body registry.Body) (claim.Members, error) {
		require.True(t, hasYielded)
		loadCount, hasYielded = loadCount+1, false
		return loadInlineMembers(ctx, body)
	})
	ctx := verdict.WithYield(t.Context(), func() error { hasYielded = true; return nil })
	for firstHeight, expectedCount := range map[uint64]int{bodyCount: 0, 0: 1} {
		required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), FirstHeight: firstHeight, TargetHeight: bodyCount}
		loadCount = 0
		verdicts, err := evaluator.Evaluate(ctx, state.View(), required, time.Now(), registrytest.Borrower)
		require.NoError(t, err)
		require.Equal(t, expectedCount > 0, verdicts[0].GetEvent() != nil)
		require.Equal(t, expectedCount, loadCount)
	}
}

func TestVerdictNamesTheLatestMemberBeforeARevokedLastMatch(t *testing.T) {
	state := registrytest.New(t)
	for range 4 {
		state.AddBlocks(1, liquidation)
	}
	state.Seal(state.NewClaim(0, 0))
	partlyRevoked := state.Seal(state.NewClaim(0, 3))
	state.Freeze()
	state.Unfreeze(2)
	actual := getVerdict(t, state, verdict.Policy{TargetHeight: 2})
	require.Equal(t, eventsFound, actual.GetKind())
	require.EqualValues(t, 2, actual.GetEvent().GetPosition().GetHeight())
	require.Equal(t, partlyRevoked.ID.Hex(), actual.GetEventClaimId())
}

func TestRevokedLatestEventUncoversAnEarlierOne(t *testing.T) {
	state := registrytest.New(t)
	for height := range uint64(2) {
		state.AddBlocks(1, liquidation)
		state.Seal(state.NewClaim(height, height))
	}
	state.AdvanceClock(registrytest.WindowMs)
	state.Freeze()
	state.Unfreeze(0)
	actual := getVerdict(t, state, verdict.Policy{})
	require.Equal(t, eventsFound, actual.GetKind())
	require.Zero(t, actual.GetEvent().GetPosition().GetHeight())
}

func TestMemberBeforeARevokedLastMatchOutranksAFalseFinalClaim(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(1, liquidation)
	state.Seal(state.NewClaim(0, 0), ledger.Position{})
	state.AdvanceClock(registrytest.WindowMs)
	state.AddBlocks(1, liquidation)
	complete := state.Seal(state.NewClaim(0, 1))
	state.Seal(state.NewClaim(1, 1)) // It overwrites the match that complete recorded.
	state.Freeze()
	state.Unfreeze(0)
	actual := getVerdict(t, state, verdict.Policy{})
	require.Equal(t, eventsFound.String(), actual.GetKind().String())
	require.Zero(t, actual.GetEvent().GetPosition().GetHeight())
	require.Equal(t, complete.ID.Hex(), actual.GetEventClaimId())
}

func TestUnavailableBodyOfAPartlyRevokedClaimFailsTheVerdict(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(2, liquidation)
	state.Seal(state.NewClaim(0, 1))
	state.Freeze()
	state.Unfreeze(0)
	evaluator := verdict.NewEvaluator(func(context.Context, registry.Body) (claim.Members, error) {
		return nil, apierror.New(apierror.Unavailable, "no reachable replica has the body")
	})
	_, err := evaluator.Evaluate(t.Context(), state.View(), &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation)}, time.Now(), registrytest.Borrower)
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
}

func TestSelfRefutationDoesNotHideALiquidation(t *testing.T) {
	state := registrytest.New(t)
	harmless := claim.Term{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic1}
	state.AddBlocks(1, ledgertest.NewEvent(harmless, registrytest.Borrower), liquidation)
	statement := state.NewClaim(0, 0)
	statement.Filter = state.NewFilter(harmless, registrytest.Liquidation)
	harmlessPosition, liquidationPosition := ledger.Position{}, ledger.Position{LogIndex: 1}
	seal := state.Seal(statement, harmlessPosition, liquidationPosition)

	require.Nil(t, state.Refute(seal, harmlessPosition).Err)
	require.Equal(t, unknown, getVerdict(t, state, verdict.Policy{}).GetKind())
	require.Nil(t, state.SubmitEvidence(seal, liquidationPosition).Err)
	require.Equal(t, eventsFound, getVerdict(t, state, verdict.Policy{}).GetKind())
}

func TestBatchKeepsTheOrderOfWalletsAndOmitsFullGapTerms(t *testing.T) {
	state := newCleanRegistry(t)
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), OmitFullGapTerms: true}
	verdicts, err := verdict.NewEvaluator(loadInlineMembers).Evaluate(t.Context(), state.View(), required, time.Now(), common.MaxAddress, registrytest.Borrower, common.Address{}, registrytest.Borrower)
	require.NoError(t, err)
	for i, expected := range []bcrv1.VerdictKind{unknown, clean, unknown, clean} {
		require.Equal(t, expected, verdicts[i].GetKind())
	}
	require.Nil(t, verdicts[0].GetGaps()[0].GetTerms())
}

func TestWalletWithoutCoverageIsNotCleanForATargetBelowTheFirstHeight(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(10)
	requireVerdict(t, unknown, historyUnclaimed, getVerdict(t, state, verdict.Policy{FirstHeight: 5}))
}

func TestCollidingFiltersDoNotShareTheirTerms(t *testing.T) {
	const cacheSize = 1 << 16
	state, evaluator := newCleanRegistry(t), verdict.NewEvaluator(loadInlineMembers)
	claimed := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: 9}
	requireVerdict(t, clean, noReason, readLinearizably(t, evaluator, state, claimed, registrytest.Borrower))
	newFilter := func(index int) *claim.Filter {
		return state.NewFilter(claim.Term{Contract: registrytest.DeriveWallet(index), Topic0: common.Hash{1}, Slot: claim.Topic1})
	}
	// Filter 1 is the borrower's, so the last of these has its slot.
	index, other := 0, registrytest.DeriveWallet(0)
	state.ReplayEntries(state.BuildSealEntries(state.NewClaim(0, 9), cacheSize, func(statement *claim.Claim) {
		if index++; index == cacheSize {
			statement.Subject = &other
		} else {
			statement.Subject = &common.MaxAddress
		}
		statement.Filter = newFilter(index)
	}))
	requireVerdict(t, unknown, historyUnclaimed, readLinearizably(t, evaluator, state, claimed, other))

	requireVerdict(t, clean, noReason, readLinearizably(t, evaluator, state, claimed, registrytest.Borrower))
	colliding := &verdict.Policy{Filter: newFilter(0), TargetHeight: 9}
	for index = 1; [2]byte(colliding.Filter.Hash().Bytes()) != [2]byte(claimed.Filter.Hash().Bytes()); index++ {
		colliding.Filter = newFilter(index)
	}
	requireVerdict(t, unknown, historyUnclaimed, readLinearizably(t, evaluator, state, colliding, registrytest.Borrower))
}

func TestEveryTermOfALargePolicyNeedsCoverage(t *testing.T) {
	for _, termCount := range []int{63, 64, 65, 128, 129, claim.MaxTerms} {
		state, terms := registrytest.New(t), make([]claim.Term, termCount)
		state.AddBlocks(1)
		for i := range terms {
			terms[i] = claim.Term{Contract: registrytest.DeriveWallet(i), Topic0: common.Hash{1}, Slot: claim.Topic1}
		}
		required := verdict.Policy{Filter: state.NewFilter(terms...), OmitFullGapTerms: true}
		sealTerms := func(selected []claim.Term) *bcrv1.Verdict {
			statement := state.NewClaim(0, 0)
			statement.Filter = state.NewFilter(selected...)
			state.Seal(statement)
			state.AdvanceClock(registrytest.WindowMs)
			return getVerdict(t, state, required)
		}
		terms = required.Filter.Terms()
		require.Equal(t, state.NewFilter(terms[termCount-1]).ToProto(), sealTerms(terms[:termCount-1]).GetGaps()[0].GetTerms())
		require.EqualValues(t, 1, sealTerms(terms).GetCoverage().GetClaimCount())
	}
}

func TestCoverageNamesEachSeriesOnceAndAtMostSixteen(t *testing.T) {
	state, terms := registrytest.New(t), getNeverLiquidated(t).Terms()[:17]
	state.AddBlocks(5)
	state.AddBlocks(5)
	for i, term := range terms {
		definition := state.NewSeriesDefinition()
		definition.Name, definition.Filter, definition.FirstHeight = fmt.Sprint("series-", i), state.NewFilter(term), new(uint64)
		state.MustApply(registry.EncodeAddSeries(definition))
		for _, heights := range [][2]uint64{{0, 4}, {5, 9}} {
			state.AdvanceClock(registrytest.WindowMs)
			statement := state.NewSeriesClaim(heights[0], heights[1])
			statement.Filter = definition.Filter
			state.Seal(statement)
		}
		state.MustApply(registry.EncodeRetireSeries(definition.Name)) // At most 16 are active.
	}
	for termCount, isTruncated := range map[int]bool{16: false, 17: true} {
		coverage := getVerdict(t, state, verdict.Policy{Filter: state.NewFilter(terms[:termCount]...), TargetHeight: 9}).GetCoverage()
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(coverage.GetSeriesIds()))), 16)
		require.Equal(t, isTruncated, coverage.GetIdsTruncated())
	}
	partlyOpen := getVerdict(t, state, verdict.Policy{Filter: state.NewFilter(terms[16]), TargetHeight: 9})
	require.Equal(t, []uint64{17}, partlyOpen.GetCoverage().GetSeriesIds())
	gaps, err := verdict.NewEvaluator(loadInlineMembers).GetGaps(t.Context(), state.View(),
		&verdict.Policy{Filter: state.NewFilter(terms[0]), TargetHeight: 9, IgnoresSeries: true}, registrytest.Borrower, nil)
	require.NoError(t, err)
	require.Equal(t, []*bcrv1.HeightRange{{ThroughHeight: 9}}, gaps)
}

func TestClaimsAreListedWhateverTheTail(t *testing.T) {
	state := newCleanRegistry(t)
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetTimestamp: 1, MaxLag: maxLag}
	coverage, err := verdict.NewEvaluator(loadInlineMembers).ListClaims(t.Context(), state.View(), required, registrytest.Borrower, verdict.Page{Size: 10})
	require.NoError(t, err)
	require.Len(t, coverage.GetClaimIds(), 1)
}

func TestRemedyForALowAddressInADataWordIsNotAClaim(t *testing.T) {
	state, wallets := registrytest.New(t), []common.Address{{8: 0xff}, registrytest.Borrower}
	state.AddBlocks(10)
	for slot, isClaimable := range map[claim.Slot]bool{claim.Topic1: true, claim.Data0: false} {
		filter := state.NewFilter(claim.Term{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: slot})
		lender := newSubscriber(t, verdict.Policy{Filter: filter, TargetHeight: 9}, wallets)
		for i, actual := range lender.checkAllVerdicts(t, state.View(), time.Now()) {
			require.Equal(t, isClaimable || i == 1, strings.Contains(actual.GetRemedy(), "bcr claim submit"), actual)
			require.Equal(t, actual.GetRemedy(), lender.latest[actual.GetWallet()].GetRemedy())
		}
	}
}

func TestVerdictNamesTheLatestEventOfAnyKind(t *testing.T) {
	for _, terms := range [][]claim.Term{{modelTerms[0], modelTerms[2]}, {modelTerms[2], modelTerms[0]}} {
		state := registrytest.New(t)
		for _, term := range terms {
			state.AddBlocks(1, ledgertest.NewEvent(term, registrytest.Borrower))
		}
		statement := state.NewClaim(0, 1)
		statement.Filter = state.NewFilter(terms...)
		state.Seal(statement)
		require.EqualValues(t, 1, getVerdict(t, state, verdict.Policy{Filter: statement.Filter}).GetEvent().GetPosition().GetHeight())
	}
}

func TestRemedyForHeightsBelowTheSourceIsNotAClaim(t *testing.T) {
	chain := ledgertest.NewChain(100)
	state := registrytest.New(t, func(config *registry.Config) { config.Genesis.Source = chain.Source })
	state.Chain = chain
	state.AddBlocks(10)
	require.Contains(t, getVerdict(t, state, verdict.Policy{FirstHeight: 99, TargetHeight: 109}).GetRemedy(), "--first-height")
	require.Contains(t, getVerdict(t, state, verdict.Policy{FirstHeight: 100, TargetHeight: 109}).GetRemedy(), "bcr claim submit")
}
