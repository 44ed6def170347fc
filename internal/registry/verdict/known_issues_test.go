package verdict_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Expected to fail: a wallet below 2^96 can get a decided verdict for a term in a data word, by a series or by its own claim.
func TestKnownIssueLowAddressInDataWordStaysUnknown(t *testing.T) {
	state, wallet := registrytest.New(t), common.Address{8: 0xff}
	state.AddBlocks(10)
	definition, statement := state.NewSeriesDefinition(), state.NewSeriesClaim(0, 9)
	statement.Filter = state.NewFilter(claim.Term{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Data0})
	definition.Filter, definition.FirstHeight = statement.Filter, new(uint64)
	state.MustApply(registry.EncodeAddSeries(definition))
	state.Seal(statement)
	state.AdvanceClock(registrytest.WindowMs)
	required := verdict.Policy{Filter: statement.Filter, TargetHeight: 9}
	requireVerdict(t, clean, noReason, getVerdict(t, state, required))

	requireVerdict(t, unknown, historyUnclaimed, readLinearizably(t, verdict.NewEvaluator(loadInlineMembers), state, &required, wallet))
	walletClaim := state.NewClaim(0, 9)
	walletClaim.Subject, walletClaim.Filter = &wallet, required.Filter
	_, err := claim.FromProto(walletClaim.ToProto())
	require.ErrorContains(t, err, "below 2^96")
}

// Expected to fail: no block is so large that an unrelated wallet leaves CLEAN. The parts of a block are sealed in order. Here
// a few slow parts represent the 125 of a block with 500,000 matches.
func TestKnownIssueSlowlyClaimedBlockEndsClean(t *testing.T) {
	const partCount, matchesPerPart = 4, claim.MaxSeriesMatches/2 + 1
	state, evaluator, now := registrytest.New(t, designateWatcher), verdict.NewEvaluator(loadInlineMembers), time.Now()
	state.AddBlocks(10)
	state.AddSeries(0)
	state.Seal(state.NewSeriesClaim(0, 9))
	reportSweep(state, true)
	state.AdvanceClock(registrytest.WindowMs)
	evaluator.RecordHead(state.View(), now)
	var events []ledger.Event
	for _, wallet := range deriveWallets(partCount * matchesPerPart) {
		events = append(events, ledgertest.NewEvent(registrytest.Liquidation, wallet))
	}
	state.AddBlocks(1, events...)
	sealPart := func(index uint32) {
		statement := state.NewSeriesClaim(10, 10)
		statement.FromLogIndex, statement.EndLogIndex = index*matchesPerPart, (index+1)%partCount*matchesPerPart
		state.Seal(statement)
		reportSweep(state, true)
		now = now.Add(maxLag / 2)
		evaluator.RecordHead(state.View(), now)
	}
	sealPart(0)
	sealPart(1)
	requireVerdict(t, clean, noReason, readStale(t, evaluator, state, withTail, now))
	sealPart(2)
	requireVerdict(t, unknown, tailUnclaimed, readStale(t, evaluator, state, withTail, now))
	sealPart(3)
	requireVerdict(t, clean, noReason, readStale(t, evaluator, state, withTail, now))
}

// Expected to fail: a resumed stream reports each verdict that it would have reported without the disconnect.
func TestKnownIssueResumedStreamSkipsIntermediateChanges(t *testing.T) {
	state, now := newCleanRegistry(t), time.Now()
	required := verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetTimestamp: 1}
	wallets := []common.Address{registrytest.Borrower}
	connected, resumed := newSubscriber(t, required, wallets), newSubscriber(t, required, wallets)
	countChanges := func(lender *subscriber) int {
		changedCount, pendingCount := lender.receiveResponse(t, state.View(), now)
		for pendingCount > 0 {
			var count int
			count, pendingCount = lender.receiveResponse(t, state.View(), now)
			changedCount += count
		}
		return changedCount
	}
	require.Equal(t, 1, countChanges(connected))
	require.Equal(t, 1, countChanges(resumed))

	state.Freeze()
	require.Equal(t, 1, countChanges(connected))
	state.Unfreeze(9)
	require.Equal(t, 1, countChanges(connected))
	resumed.resumeOnNewReplica(t)
	require.Zero(t, countChanges(resumed))
}

// Expected to fail: the work of a verdict does not grow in proportion to a third party's claims with different partial filters.
func TestKnownIssueMixedPartialFiltersCostTimeForEachClaim(t *testing.T) {
	countYields := func(pattern string, claimCount uint64) (yieldCount int) {
		state, required := registrytest.New(t), &verdict.Policy{Filter: getNeverLiquidated(t), TargetHeight: 99}
		state.AddBlocks(int(claimCount))
		sealOneHeightClaims(state, required.Filter, claimCount, thirdPartyPatterns[pattern])
		state.AdvanceClock(registrytest.WindowMs)
		ctx := verdict.WithYield(t.Context(), func() error { yieldCount++; return nil }) // A search yields after each fixed amount of work.
		verdicts, err := verdict.NewEvaluator(loadInlineMembers).Evaluate(ctx, state.View(), required, time.Now(), registrytest.Borrower)
		require.NoError(t, err)
		requireVerdict(t, unknown, historyUnclaimed, verdicts[0])
		t.Logf("%d yields for %d claims with pattern %q", yieldCount, claimCount, pattern)
		return yieldCount
	}
	yieldCount := countYields("alternating partial filters", 4000)
	require.Greater(t, yieldCount, 3*countYields("alternating partial filters", 1000))
	require.Greater(t, yieldCount, 3*countYields("nested partial filter", 4000))
}

// Expected to fail: single reads give one verdict while no claim changes and the challenge clock keeps pace with the lender's.
func TestKnownIssueVerdictAlternatesNearClaimDeadline(t *testing.T) {
	const stepMs = 500
	lender := newAgingLender(t)
	lender.sealClaim(0, 9, agingMaxAgeMs+stepMs)
	for step, expected := range []bcrv1.VerdictKind{unknown, pending, unknown, pending} {
		required, err := verdict.PolicyFromProto(&bcrv1.Policy{
			Filter: lender.policy.Filter.ToProto(), AllowNonstandard: true, MaxAgeMs: agingMaxAgeMs, MaxLagOff: true,
			NowTimestamp: lender.state.Chain.Header(9).Timestamp + uint64(step)*stepMs/1000,
		}, lender.state.Chain.Source, lender.now.Add(time.Duration(step)*stepMs*time.Millisecond))
		require.NoError(t, err)
		require.Equal(t, expected, readLinearizably(t, lender.evaluator, lender.state, required, registrytest.Borrower).GetKind(), step)
		lender.state.AdvanceClock(stepMs)
	}
}
