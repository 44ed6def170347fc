package verdict_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// borrower plans claims for registrytest.Borrower, on a chain whose head has the current time.
type borrower struct {
	*registrytest.Registry
	t         require.TestingT
	evaluator *verdict.Evaluator
	request   *bcrv1.PlanClaimsRequest
	// blockTime is the time between two blocks.
	blockTime time.Duration
}

// newBorrower returns a borrower at height 9, whose policy has no tail and a max_age of maxAgeBlocks.
func newBorrower(t registrytest.TB, maxAgeBlocks int) *borrower {
	b := &borrower{Registry: registrytest.New(t), t: t, evaluator: verdict.NewEvaluator(loadInlineMembers)}
	useChainTimes(b.evaluator, b.Registry)
	b.AddBlocks(10)
	b.blockTime = getBlockTime(b.Registry)
	b.request = &bcrv1.PlanClaimsRequest{Policy: &bcrv1.Policy{
		Filter: b.NewFilter(registrytest.Liquidation).ToProto(), AllowNonstandard: true, MaxAgeMs: b.toMs(maxAgeBlocks), MaxLagOff: true,
	}}
	return b
}

func (b *borrower) toMs(blockCount int) uint64 {
	return uint64(blockCount) * uint64(b.blockTime.Milliseconds())
}

func (b *borrower) getTime() time.Time {
	return time.Unix(int64(b.Chain.Header(b.Chain.Head()).Timestamp), 0)
}

func (b *borrower) advanceTime(blockCount int) {
	for range blockCount {
		b.AddBlocks(1)
		b.AdvanceClock(b.toMs(1))
		b.evaluator.RecordHead(b.View(), b.getTime())
	}
}

func (b *borrower) resolvePolicy() *verdict.Policy {
	required, err := verdict.PolicyFromProto(b.request.GetPolicy(), b.Chain.Source, b.getTime())
	require.NoError(b.t, err)
	return required
}

func (b *borrower) tryPlan() (*bcrv1.PlanClaimsResponse, error) {
	b.evaluator.RecordHead(b.View(), b.getTime())
	return b.evaluator.PlanClaims(context.Background(), b.View(), &verdict.PlanRequest{
		PlanClaimsRequest: b.request, Subject: registrytest.Borrower, Claimant: &registrytest.Borrower, Required: b.resolvePolicy(),
		ReserveMemory: func(int) error { return nil },
	}, b.getTime())
}

// planBounds returns the first and last height of each planned range.
func (b *borrower) planBounds() (bounds []uint64) {
	plan, err := b.tryPlan()
	require.NoError(b.t, err)
	for _, planned := range plan.GetRanges() {
		bounds = append(bounds, planned.GetFromHeight(), planned.GetThroughHeight())
	}
	return bounds
}

// sealRange seals a claim with the request's window, which a tick then starts.
func (b *borrower) sealRange(fromHeight, throughHeight uint64) {
	statement := b.NewClaim(fromHeight, throughHeight)
	statement.WindowMs = max(b.request.GetWindowMs(), registrytest.WindowMs)
	b.Seal(statement)
	b.Tick(0)
}

func (b *borrower) finalizeRanges(bounds ...uint64) {
	for pair := range slices.Chunk(bounds, 2) {
		b.Seal(b.NewClaim(pair[0], pair[1]))
	}
	b.AdvanceClock(registrytest.WindowMs)
}

func (b *borrower) getKind() bcrv1.VerdictKind {
	verdicts, err := b.evaluator.Evaluate(context.Background(), b.View(), b.resolvePolicy(), b.getTime(), registrytest.Borrower)
	require.NoError(b.t, err)
	return verdicts[0].GetKind()
}

func TestRepeatedPlansKeepAWalletClean(t *testing.T) {
	const maxAgeBlocks, stepCount = 40, 200
	for _, test := range []struct {
		renewal                    bcrv1.Renewal
		windowBlocks, maxOpenCount int
		maxClaimCount              registry.Sequence
	}{
		{bcrv1.Renewal_RENEWAL_AFTER_SETTLEMENT, 10, 1, 20}, {bcrv1.Renewal_RENEWAL_AFTER_SETTLEMENT, 19, 1, 11},
		{bcrv1.Renewal_RENEWAL_AFTER_SETTLEMENT, 24, 3, 25}, {bcrv1.Renewal_RENEWAL_AFTER_SETTLEMENT, 30, 6, 40},
		{bcrv1.Renewal_RENEWAL_WHEN_DUE, 2, 1, 11}, {bcrv1.Renewal_RENEWAL_WHEN_DUE, 30, 6, 40},
	} {
		b := newBorrower(t, maxAgeBlocks)
		b.request.Renewal, b.request.WindowMs = test.renewal, b.toMs(test.windowBlocks)
		for step := range stepCount {
			for bounds := range slices.Chunk(b.planBounds(), 2) {
				b.sealRange(bounds[0], bounds[1])
			}
			require.LessOrEqual(t, b.View().GetRegistry().GetOpenClaimCount(), uint64(test.maxOpenCount), "%+v", test)
			if b.advanceTime(1); step >= test.windowBlocks {
				require.Equal(t, clean, b.getKind(), "step %d of %+v", step, test)
			}
		}
		require.LessOrEqual(t, b.View().LastSequence(), test.maxClaimCount, "%+v", test)
	}
}

func TestPlanRefusesAWindowThatWouldNeverCount(t *testing.T) {
	b := newBorrower(t, 40)
	b.request.WindowMs = b.toMs(40)
	require.Equal(t, []uint64{0, 9}, b.planBounds())
	b.request.WindowMs++
	_, err := b.tryPlan()
	require.Equal(t, apierror.WindowOutOfRange, apierror.ReasonOf(err))
	require.ErrorContains(t, err, "the longest window that counts is "+(40*b.blockTime).String())

	b.request.ThroughHeight = new(uint64(9))
	require.Equal(t, []uint64{0, 9}, b.planBounds(), "a fixed height")
	b.request.ThroughHeight = nil
	b.AddSeries(10)
	require.Equal(t, []uint64{0, 9}, b.planBounds(), "a series continues the claim, although with a shorter window")
}

func TestPlanLeavesTheNewestBlocksToASeriesThatKeepsUp(t *testing.T) {
	for name, test := range map[string]struct {
		maxLagBlocks, maxAgeBlocks int
		// lagBlocks is the longest lag that the series may have.
		lagBlocks int
	}{
		"max_lag": {3, 40, 3}, "half of max_age": {30, 8, 4},
	} {
		b := newBorrower(t, test.maxAgeBlocks)
		b.request.Policy.MaxLagOff, b.request.Policy.MaxLagMs = false, b.toMs(test.maxLagBlocks)
		b.AddSeries(5)
		b.Seal(b.NewSeriesClaim(5, 9))
		b.evaluator.RecordHead(b.View(), b.getTime())
		b.advanceTime(test.lagBlocks)
		require.Equal(t, []uint64{0, 4}, b.planBounds(), name)
		b.advanceTime(1)
		require.Equal(t, []uint64{0, b.Chain.Head()}, b.planBounds(), name)
	}
}

func TestNewestBlocksAreDueIfTheVerdictLacksOnlyThem(t *testing.T) {
	b := newBorrower(t, 1000)
	b.request.Renewal, b.request.WindowMs = bcrv1.Renewal_RENEWAL_WHEN_DUE, b.toMs(5)
	b.request.Policy.MaxLagOff, b.request.Policy.MaxLagMs = false, b.toMs(8)
	require.Equal(t, []uint64{0, 9}, b.planBounds())
	b.sealRange(0, 9)
	for range 8 {
		b.advanceTime(1)
		require.Empty(t, b.planBounds())
	}
	require.Equal(t, clean, b.getKind())
	b.advanceTime(1)
	require.Equal(t, []uint64{10, 18}, b.planBounds())
}

func TestNewestBlocksAreDueIfThePolicyNamesALaterTime(t *testing.T) {
	for _, isFinal := range []bool{false, true} {
		b := newBorrower(t, 1000)
		b.request.Renewal, b.request.WindowMs = bcrv1.Renewal_RENEWAL_WHEN_DUE, b.toMs(1)
		if b.sealRange(0, 7); isFinal {
			b.AdvanceClock(b.toMs(1))
		}
		b.request.Policy.Target = &bcrv1.Policy_ThroughTimestamp{ThroughTimestamp: b.Chain.Header(7).Timestamp}
		require.Empty(t, b.planBounds())
		b.request.Policy.Target = &bcrv1.Policy_ThroughTimestamp{ThroughTimestamp: b.Chain.Header(8).Timestamp}
		require.Equal(t, []uint64{8, 9}, b.planBounds())
	}
}

func TestPlanSpansAnOpenClaimWithASmallerBond(t *testing.T) {
	b := newBorrower(t, 1000)
	b.request.Renewal = bcrv1.Renewal_RENEWAL_WHEN_DUE
	b.sealRange(0, 7)
	require.Empty(t, b.planBounds())
	b.request.Bond = registrytest.Bond + 1
	require.Equal(t, []uint64{0, 9}, b.planBounds())
}

func TestPlanAsksWhetherARenewalIsTheRestOfASplitHistory(t *testing.T) {
	b := newBorrower(t, 1000)
	b.AddBlocks(2, liquidation, liquidation)
	b.request.Renewal = bcrv1.Renewal_RENEWAL_AFTER_SETTLEMENT
	b.sealRange(0, 10)
	plan, err := b.tryPlan()
	require.NoError(t, err)
	require.True(t, proto.Equal(&bcrv1.PlanClaimsResponse{
		Ranges:        []*bcrv1.PlannedRange{{FromHeight: 11, ThroughHeight: 11, MinMemberCount: claim.MaxMembers - 1}},
		ThroughHeight: 11, WindowMs: plan.GetWindowMs(), CoveringSequences: []uint64{1},
	}, plan), "%v", plan)
}

func TestScatteredClaimsOfAThirdPartyCostOneBond(t *testing.T) {
	const claimCount = 3000
	b := newBorrower(t, 1000)
	b.AddBlocks(2 * claimCount)
	sealOneHeightClaims(b.Registry, b.NewFilter(registrytest.Liquidation), claimCount, thirdPartyPatterns["scattered"])
	b.AdvanceClock(registrytest.WindowMs)
	b.finalizeRanges(0, 0)
	require.Equal(t, []uint64{1, b.Chain.Head()}, b.planBounds())
}

func TestPlanCoversExactlyFromGapToGap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t)
		for range 3 {
			m.addEvent(t)
		}
		actions := m.listActions()
		actions[""] = func(t *rapid.T) {
			wallet, head := rapid.SampledFrom(modelWallets).Draw(t, "wallet"), m.Chain.Head()
			required := &verdict.Policy{Filter: m.drawFilter(t), TargetHeight: head, MinBond: rapid.Uint64Range(0, 6).Draw(t, "minBond")}
			request := &verdict.PlanRequest{
				PlanClaimsRequest: &bcrv1.PlanClaimsRequest{SpansNoEvent: rapid.Bool().Draw(t, "spansNoEvent")},
				Subject:           wallet, Claimant: &registrytest.Borrower, Required: required, ReserveMemory: func(int) error { return nil },
			}
			plan, err := m.evaluator.PlanClaims(context.Background(), m.View(), request, time.Now())
			require.NoError(t, err)
			covering := slices.DeleteFunc(m.listCoverage(wallet, required, bcrv1.ClaimStatus_CLAIM_STATUS_FINAL, bcrv1.ClaimStatus_CLAIM_STATUS_OPEN), func(seal *registry.Seal) bool {
				return seal.Claim.Subject != nil && seal.Claim.Account != registrytest.Borrower && m.GetClaim(seal.ID).GetSettlement() == nil
			})
			isGap := func(height uint64) bool {
				return slices.ContainsFunc(required.Filter.Terms(), func(term claim.Term) bool { return !isCovered(covering, term, height) })
			}
			for height := range head + 1 {
				index := slices.IndexFunc(plan.GetRanges(), func(planned *bcrv1.PlannedRange) bool {
					return planned.GetFromHeight() <= height && height <= planned.GetThroughHeight()
				})
				if isGap(height) {
					require.GreaterOrEqual(t, index, 0, "height %d", height)
				} else if index >= 0 {
					require.NotContains(t, []uint64{plan.GetRanges()[index].GetFromHeight(), plan.GetRanges()[index].GetThroughHeight()}, height)
					hasEvent := slices.ContainsFunc(m.listMatches(wallet, required), func(proof modelProof) bool { return proof.event.Height == height })
					require.False(t, hasEvent && request.GetSpansNoEvent(), "height %d", height)
				}
			}
		}
		t.Repeat(actions)
	})
}
