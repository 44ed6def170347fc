package verdict_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

type claimEditor func(index uint64, statement *claim.Claim)

// thirdPartyPatterns edit the claim with index, which has bond 2 and covers the one height index.
var thirdPartyPatterns = map[string]claimEditor{
	"adjacent": func(uint64, *claim.Claim) {},
	"scattered": func(index uint64, statement *claim.Claim) {
		statement.FromHeight, statement.ThroughHeight = 2*index, 2*index
	},
	"nested":            func(_ uint64, statement *claim.Claim) { statement.FromHeight = 0 },
	"ascending bonds":   func(index uint64, statement *claim.Claim) { statement.Bond += index },
	"descending bonds":  func(index uint64, statement *claim.Claim) { statement.Bond = 2_000_000 - index },
	"different windows": func(index uint64, statement *claim.Claim) { statement.WindowMs += index },
	"different filters": func(index uint64, statement *claim.Claim) {
		var terms []claim.Term
		for _, termIndex := range rand.New(rand.NewPCG(index, 0)).Perm(len(statement.Filter.Terms()))[:20] {
			terms = append(terms, statement.Filter.Terms()[termIndex])
		}
		statement.Filter, _ = claim.NewFilter(terms) // The terms of a filter are valid.
	},
	"nested partial filter": func(_ uint64, statement *claim.Claim) {
		statement.FromHeight, statement.Bond = 0, 2_000_000
		statement.Filter, _ = claim.NewFilter(statement.Filter.Terms()[:1])
	},
	// No bound of a group excludes these from a search, so this is the worst case.
	"alternating partial filters": func(index uint64, statement *claim.Claim) {
		statement.FromHeight, statement.Bond = 0, 2_000_000
		statement.Filter, _ = claim.NewFilter(statement.Filter.Terms()[index%2:][:1])
	},
}

func getNeverLiquidated(t testing.TB) *claim.Filter {
	builtin, err := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(t, err)
	return builtin.Filter
}

// sealOneHeightClaims seals claimCount claims of filter, each of which edit has changed.
func sealOneHeightClaims(state *registrytest.Registry, filter *claim.Filter, claimCount uint64, edit claimEditor) {
	template := state.NewClaim(0, 0)
	template.Filter, template.Bond = filter, 2
	for index := uint64(0); index < claimCount; {
		state.ReplayEntries(state.BuildSealEntries(template, int(min(500, claimCount-index)), func(statement *claim.Claim) {
			statement.FromHeight, statement.ThroughHeight = index, index
			edit(index, statement)
			index++
		}))
		state.Tick(0) // Ticks group the claims.
	}
}

func getJSONSize(t testing.TB, actual *bcrv1.Verdict) int {
	encoded, err := protojson.Marshal(&bcrv1.GetVerdictResponse{CommitIndex: 1 << 40, Verdict: actual})
	require.NoError(t, err)
	return len(encoded)
}

func TestThirdPartiesNeitherEnlargeNorWeakenAVerdict(t *testing.T) {
	const claimCount = 6000
	for name, edit := range thirdPartyPatterns {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			state, evaluator := registrytest.New(t), verdict.NewEvaluator(loadInlineMembers)
			required := &verdict.Policy{Filter: getNeverLiquidated(t), TargetHeight: 99}
			state.AddBlocks(2 * claimCount)
			for _, terms := range [][]claim.Term{required.Filter.Terms()[:5], required.Filter.Terms()[5:]} {
				own := state.NewClaim(0, 99)
				own.Filter, own.Bond = state.NewFilter(terms...), 1_000_000
				state.Seal(own)
			}
			state.AdvanceClock(registrytest.WindowMs)
			sealOneHeightClaims(state, required.Filter, claimCount, edit)
			require.EqualValues(t, 2+claimCount, state.View().LastSequence())
			for _, creditMs := range []uint64{0, 1 << 20} {
				state.AdvanceClock(creditMs)
				actual := readLinearizably(t, evaluator, state, required, registrytest.Borrower)
				requireVerdict(t, clean, noReason, actual)
				require.GreaterOrEqual(t, actual.GetCoverage().GetBurnIfRefuted(), uint64(500_000))
				require.Less(t, getJSONSize(t, actual), 4096)

				actual = readLinearizably(t, evaluator, state, &verdict.Policy{Filter: required.Filter, TargetHeight: state.Chain.Head()}, registrytest.Borrower)
				requireVerdict(t, unknown, historyUnclaimed, actual)
				require.Less(t, getJSONSize(t, actual), 4096)
			}
		})
	}
}

func TestLastRangeOfAFragmentedWalletSpansTheRest(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(200)
	sealOneHeightClaims(state, state.NewFilter(registrytest.Liquidation), 100, thirdPartyPatterns["scattered"])
	actual := getVerdict(t, state, verdict.Policy{TargetHeight: 199})
	require.True(t, actual.GetGapsTruncated())
	require.Equal(t, []*bcrv1.HeightRange{{FromHeight: 29, ThroughHeight: 29}, {FromHeight: 31, ThroughHeight: 199}}, actual.GetGaps()[0].GetRanges()[14:])
	require.False(t, getVerdict(t, state, verdict.Policy{TargetHeight: 32}).GetGapsTruncated())
}

func TestGapEndsAtTheOnlyClaimThatMeetsTheBond(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(1000)
	sealOneHeightClaims(state, state.NewFilter(registrytest.Liquidation), 1000, thirdPartyPatterns["adjacent"])
	state.Seal(state.NewClaim(700, 999))
	actual := getVerdict(t, state, verdict.Policy{TargetHeight: 999, MinBond: 3})
	require.Equal(t, []*bcrv1.HeightRange{{FromHeight: 0, ThroughHeight: 699}}, actual.GetGaps()[0].GetRanges())
}

func TestRenewalsAreCountedAndPaged(t *testing.T) {
	state, evaluator := registrytest.New(t), verdict.NewEvaluator(loadInlineMembers)
	state.AddBlocks(365)
	var expectedIDs, listedIDs []string
	for height := range uint64(365) {
		expectedIDs = append(expectedIDs, state.Seal(state.NewClaim(height, height)).ID.Hex())
	}
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: 364}
	require.False(t, readLinearizably(t, evaluator, state, required, registrytest.Borrower).GetCoverage().GetBondsReturned())
	state.AdvanceClock(registrytest.WindowMs)
	coverage := readLinearizably(t, evaluator, state, required, registrytest.Borrower).GetCoverage()
	require.Equal(t, expectedIDs[:16], coverage.GetClaimIds())
	require.EqualValues(t, 365, coverage.GetClaimCount())
	require.True(t, coverage.GetIdsTruncated() && coverage.GetBondsReturned())
	for offset := uint64(0); offset < 500; offset += 100 {
		page, err := evaluator.ListClaims(t.Context(), state.View(), required, registrytest.Borrower, verdict.Page{Offset: offset, Size: 100})
		require.NoError(t, err)
		listedIDs = append(listedIDs, page.GetClaimIds()...)
	}
	require.Equal(t, expectedIDs, listedIDs)
}

func TestEachMinimumBondEndsALongPathAtItsOwnHeight(t *testing.T) {
	state, evaluator := registrytest.New(t), verdict.NewEvaluator(loadInlineMembers)
	state.AddBlocks(300)
	filter := state.NewFilter(registrytest.Liquidation)
	sealOneHeightClaims(state, filter, 300, thirdPartyPatterns["descending bonds"])
	for height := range uint64(300) {
		required := &verdict.Policy{Filter: filter, FirstHeight: height / 3, TargetHeight: height / 2, MinBond: 2_000_000 - height}
		coverage := readLinearizably(t, evaluator, state, required, registrytest.Borrower).GetCoverage()
		require.Equal(t, []uint64{height, height - height/3 + 1, (2_000_001 - height/2) / 2},
			[]uint64{coverage.GetThroughHeight(), coverage.GetClaimCount(), coverage.GetBurnIfRefuted()})
	}
}

func TestLateEvidenceAndUnfreezeSplitGroupedRenewals(t *testing.T) {
	state, evaluator := registrytest.New(t), verdict.NewEvaluator(loadInlineMembers)
	harmless := registrytest.Liquidation
	harmless.Contract[0]++
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: 49}
	var submitEvidence func()
	for height := range uint64(50) {
		state.AddBlocks(1, ledgertest.NewEvent(harmless, registrytest.Borrower))
		statement, omitted := state.NewClaim(height, height), ledger.Position{Height: height}
		statement.Filter = state.NewFilter(harmless, registrytest.Liquidation)
		if seal := state.Seal(statement, omitted); height == 20 {
			submitEvidence = func() { require.Nil(t, state.SubmitEvidence(seal, omitted).Err) }
		}
	}
	state.AdvanceClock(registrytest.WindowMs)
	requireGaps := func(expected ...*bcrv1.HeightRange) {
		actual, err := evaluator.GetGaps(t.Context(), state.View(), required, registrytest.Borrower, nil)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	requireGaps()
	submitEvidence()
	requireGaps(&bcrv1.HeightRange{FromHeight: 20, ThroughHeight: 20})
	state.Freeze()
	state.Unfreeze(39)
	requireGaps(&bcrv1.HeightRange{FromHeight: 20, ThroughHeight: 20}, &bcrv1.HeightRange{FromHeight: 40, ThroughHeight: 49})
}

func TestConcurrentReadersSeeTheClaimsOfTheirOwnView(t *testing.T) {
	state, evaluator := registrytest.New(t), verdict.NewEvaluator(loadInlineMembers)
	state.AddBlocks(300)
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation)}
	var readers sync.WaitGroup
	defer readers.Wait()
	for height := range uint64(300) {
		state.Seal(state.NewClaim(height, height))
		view, err := state.Store.View()
		require.NoError(t, err)
		readers.Go(func() {
			defer view.Release()
			for range 30 {
				if verdicts, err := evaluator.Evaluate(t.Context(), view, required, time.Now(), registrytest.Borrower); assert.NoError(t, err) {
					assert.Equal(t, height+1, verdicts[0].GetCoverage().GetClaimCount())
				}
			}
		})
	}
}

func TestOwnPartialClaimsCountAfterThoseOfAThirdParty(t *testing.T) {
	state, filter := registrytest.New(t), getNeverLiquidated(t)
	state.AddBlocks(200)
	sealOneHeightClaims(state, filter, 3500, func(index uint64, statement *claim.Claim) {
		thirdPartyPatterns["different filters"](index, statement)
		statement.Filter = state.NewFilter(slices.DeleteFunc(slices.Clone(statement.Filter.Terms()), func(term claim.Term) bool { return term == filter.Terms()[0] })...)
		statement.FromHeight, statement.ThroughHeight, statement.Bond = 0, 199-index%50, 1_000_000
	})
	state.AdvanceClock(registrytest.WindowMs)
	required := verdict.Policy{Filter: filter, TargetHeight: 99}
	require.Equal(t, state.NewFilter(filter.Terms()[0]).ToProto(), getVerdict(t, state, required).GetGaps()[0].GetTerms())
	for _, terms := range [][]claim.Term{filter.Terms()[:5], filter.Terms()[5:]} {
		own := state.NewClaim(0, 99)
		own.Filter = state.NewFilter(terms...)
		state.Seal(own)
	}
	state.AdvanceClock(registrytest.WindowMs)
	requireVerdict(t, clean, noReason, getVerdict(t, state, required))
	actual, _ := readHistory(t, state, &required, registrytest.Borrower, 10)
	require.True(t, actual.isComplete)
}

func TestLargeEvaluationsAreLimitedUnlessTheCallerLimitsThem(t *testing.T) {
	const claimCount, maxLargeCount = 20_000, 2
	state, evaluator := registrytest.New(t), verdict.NewEvaluator(loadInlineMembers)
	state.AddBlocks(2)
	required := &verdict.Policy{Filter: getNeverLiquidated(t)}
	sealOneHeightClaims(state, required.Filter, claimCount, func(index uint64, statement *claim.Claim) {
		thirdPartyPatterns["alternating partial filters"](index, statement)
		statement.FromHeight = min(index%registry.GroupSize, 1) // A search opens each group, and retains its other claims.
		statement.ThroughHeight = statement.FromHeight
	})
	evaluate := func(ctx context.Context, onYield func()) error {
		_, err := evaluator.ListClaims(verdict.WithYield(ctx, func() error { onYield(); return nil }), state.View(), required, registrytest.Borrower, verdict.Page{Size: 1})
		return err
	}
	var totalYieldCount int
	require.NoError(t, evaluate(t.Context(), func() { totalYieldCount++ }))
	require.Greater(t, totalYieldCount, claimCount/128)
	// Each evaluation starts the next when it is almost complete.
	var nestEvaluations func(depth int)
	nestEvaluations = func(depth int) {
		if depth == maxLargeCount {
			require.ErrorIs(t, evaluate(t.Context(), func() {}), verdict.ErrLargeEvaluation)
			require.NoError(t, evaluate(verdict.WithoutSizeLimit(t.Context()), func() {}))
			lender := newSubscriber(t, *required, []common.Address{registrytest.Borrower})
			lender.resumeOn(t, evaluator)
			requireVerdict(t, unknown, historyUnclaimed, readLinearizably(t, evaluator, state, required, registrytest.Borrower))
			requireVerdict(t, unknown, historyUnclaimed, lender.checkAllVerdicts(t, state.View(), time.Now())[0])
			return
		}
		yieldCount := 0
		require.NoError(t, evaluate(t.Context(), func() {
			if yieldCount++; yieldCount == totalYieldCount-2 {
				nestEvaluations(depth + 1)
			}
		}))
		require.GreaterOrEqual(t, yieldCount, totalYieldCount-2)
	}
	nestEvaluations(0)
}

func TestSpanLimitFailsNeitherACleanVerdictNorAStream(t *testing.T) {
	state, evaluator, now := registrytest.New(t), verdict.NewEvaluator(loadInlineMembers), time.Now()
	evaluator.SetMaxSpanCount(1000)
	state.AddBlocks(2000)
	required := &verdict.Policy{Filter: getNeverLiquidated(t), TargetHeight: 1999}
	sealOneHeightClaims(state, required.Filter, 2000, thirdPartyPatterns["alternating partial filters"])
	state.AdvanceClock(registrytest.WindowMs)
	requireVerdict(t, unknown, historyUnclaimed, readLinearizably(t, evaluator, state, required, registrytest.Borrower))
	lender := newSubscriber(t, *required, []common.Address{registrytest.Borrower, common.MaxAddress})
	lender.evaluator.SetMaxSpanCount(1000)
	lender.checkAllVerdicts(t, state.View(), now)

	definition := state.NewSeriesDefinition() // The claims with its filter have priority.
	definition.Filter, definition.FirstHeight = required.Filter, new(uint64)
	state.MustApply(registry.EncodeAddSeries(definition))
	sealOneHeightClaims(state, required.Filter, 2000, func(_ uint64, statement *claim.Claim) { statement.Bond = registrytest.Bond })
	state.AdvanceClock(registrytest.WindowMs)
	actual := readLinearizably(t, evaluator, state, required, registrytest.Borrower)
	requireVerdict(t, clean, noReason, actual)
	require.Equal(t, (registrytest.Bond+1)/2, actual.GetCoverage().GetBurnIfRefuted())
}

func TestGroupOfRenewalsCountsOnlyFromTheFrontierAndWithTheWindow(t *testing.T) {
	state, filter := registrytest.New(t), getNeverLiquidated(t)
	state.AddBlocks(1000)
	sealOneHeightClaims(state, filter, 1000, func(index uint64, statement *claim.Claim) {
		if index == 100 {
			statement.WindowMs--
		}
	})
	state.AdvanceClock(registrytest.WindowMs)
	actual := getVerdict(t, state, verdict.Policy{Filter: filter, TargetHeight: 999, MinWindowMs: registrytest.WindowMs})
	require.Equal(t, []*bcrv1.HeightRange{{FromHeight: 100, ThroughHeight: 100}}, actual.GetGaps()[0].GetRanges())
	require.EqualValues(t, 997, getVerdict(t, state, verdict.Policy{Filter: filter, FirstHeight: 3, TargetHeight: 999}).GetCoverage().GetClaimCount())
}

// TestGapsOfManyTermsStaySmallAndComplete gives each of the first terms of a policy gaps of its own.
func TestGapsOfManyTermsStaySmallAndComplete(t *testing.T) {
	const throughHeight = 199
	terms := make([]claim.Term, 60)
	for i := range terms {
		terms[i] = claim.Term{Contract: registrytest.DeriveWallet(i), Topic0: common.BytesToHash(registrytest.DeriveWallet(^i).Bytes()), Slot: claim.Topic1}
	}
	for _, expected := range []struct {
		claimedTermCount, claimCount, gapCount int
		isTruncated                            bool
	}{{1, 1, 2, false}, {1, 15, 2, false}, {1, 40, 2, true}, {3, 40, 1, true}, {30, 1, 1, true}} {
		state := registrytest.New(t)
		state.AddBlocks(throughHeight + 1)
		var seals []*registry.Seal
		for termIndex, term := range terms[:expected.claimedTermCount] {
			for i := range expected.claimCount {
				statement := state.NewClaim(uint64(1+termIndex+4*i), uint64(1+termIndex+4*i))
				statement.Filter = state.NewFilter(term)
				seals = append(seals, state.Seal(statement))
			}
		}
		actual := getVerdict(t, state, verdict.Policy{Filter: state.NewFilter(terms[:expected.claimedTermCount+20]...), TargetHeight: throughHeight})
		require.Less(t, getJSONSize(t, actual), 4096)
		require.Len(t, actual.GetGaps(), expected.gapCount, expected)
		require.Equal(t, expected.isTruncated, actual.GetGapsTruncated(), expected)
		for _, gap := range actual.GetGaps() {
			gapTerms := terms
			if gap.GetTerms() != nil {
				filter, err := claim.FilterFromProto(gap.GetTerms())
				require.NoError(t, err)
				gapTerms = filter.Terms()
			}
			for height := range uint64(throughHeight + 1) {
				require.True(t, containsHeight(gap.GetRanges(), height) || isCovered(seals, gapTerms[0], height))
			}
		}
	}
}

func TestTruncatedGapOfOneTermIsReported(t *testing.T) {
	terms := getNeverLiquidated(t).Terms()[:3]
	for _, term := range terms {
		state := registrytest.New(t)
		state.AddBlocks(200)
		sealOneHeightClaims(state, state.NewFilter(term), 100, thirdPartyPatterns["scattered"])
		actual := getVerdict(t, state, verdict.Policy{Filter: state.NewFilter(terms...), TargetHeight: 199})
		require.Len(t, actual.GetGaps(), 2)
		require.True(t, actual.GetGapsTruncated())
	}
}

// TestSearchReadsOnlyTheGroupsThatItNeeds counts work by its yields, of which reading every claim would take over 150.
func TestSearchReadsOnlyTheGroupsThatItNeeds(t *testing.T) {
	const claimCount, maxYieldCount = 20_000, 20
	for _, name := range []string{"adjacent", "scattered", "nested", "ascending bonds", "descending bonds", "nested partial filter"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			state, filter := registrytest.New(t), getNeverLiquidated(t)
			state.AddBlocks(2 * claimCount)
			sealOneHeightClaims(state, filter, claimCount, thirdPartyPatterns[name])
			for _, creditMs := range []uint64{0, registrytest.WindowMs} {
				state.AdvanceClock(creditMs)
				for _, required := range []verdict.Policy{{}, {FirstHeight: claimCount / 2}, {MinBond: 1 << 30}, {MinWindowMs: 1 << 30}} {
					yieldCount := 0
					required.Filter, required.TargetHeight = filter, claimCount-1
					ctx := verdict.WithYield(t.Context(), func() error { yieldCount++; return nil })
					_, err := verdict.NewEvaluator(loadInlineMembers).Evaluate(ctx, state.View(), &required, time.Now(), registrytest.Borrower)
					require.NoError(t, err)
					require.LessOrEqual(t, yieldCount, maxYieldCount)
				}
			}
		})
	}
}

func TestCoverageNamesALongClaimInsteadOfEarlierShortOnes(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(10)
	for height := range uint64(10) {
		state.Seal(state.NewClaim(height, height))
	}
	long := state.Seal(state.NewClaim(0, 9))
	require.Equal(t, []string{long.ID.Hex()}, getVerdict(t, state, verdict.Policy{TargetHeight: 9}).GetCoverage().GetClaimIds())
}
