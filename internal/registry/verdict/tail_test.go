package verdict_test

import (
	"slices"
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

const (
	noReason           = bcrv1.VerdictReason_VERDICT_REASON_UNSPECIFIED
	eventProven        = bcrv1.VerdictReason_VERDICT_REASON_EVENT_PROVEN
	awaitingCheckpoint = bcrv1.VerdictReason_VERDICT_REASON_AWAITING_CHECKPOINT
	headUnconfirmed    = bcrv1.VerdictReason_VERDICT_REASON_HEAD_UNCONFIRMED
	headTooOld         = bcrv1.VerdictReason_VERDICT_REASON_HEAD_TOO_OLD
	historyUnclaimed   = bcrv1.VerdictReason_VERDICT_REASON_HISTORY_UNCLAIMED
	tailUnclaimed      = bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNCLAIMED
	historyOpen        = bcrv1.VerdictReason_VERDICT_REASON_HISTORY_OPEN
	tailUnswept        = bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNSWEPT

	maxLag = 10 * time.Second
)

// withTail accepts final coverage of any age.
var withTail = verdict.Policy{TargetTimestamp: 1, MaxLag: maxLag}

func requireVerdict(t require.TestingT, kind bcrv1.VerdictKind, reason bcrv1.VerdictReason, actual *bcrv1.Verdict) {
	require.Equal(t, []string{kind.String(), reason.String()}, []string{actual.GetKind().String(), actual.GetReason().String()}, actual)
	require.Equal(t, kind == pending || kind == unknown, actual.GetRemedy() != "")
}

func designateWatcher(config *registry.Config) {
	config.Genesis.Sweep = claim.SweepQuorum{Watchers: []common.Address{registrytest.Watcher}, Threshold: 1}
}

func reportSweep(state *registrytest.Registry, isSeriesOnly bool) {
	state.MustApply(registry.EncodeWatermark(&claim.Watermark{
		Watcher: registrytest.Watcher, RegistryID: state.Config.Genesis.RegistryID, RegistryEpoch: state.View().Epoch(),
		CommitIndex: uint64(state.View().CommitIndex()), SeriesOnly: isSeriesOnly,
	}))
}

// readStale evaluates required for the borrower at now, without recording a head.
func readStale(t *testing.T, evaluator *verdict.Evaluator, state *registrytest.Registry, required verdict.Policy, now time.Time) *bcrv1.Verdict {
	required.Filter = state.NewFilter(registrytest.Liquidation)
	verdicts, err := evaluator.Evaluate(t.Context(), state.View(), &required, now, registrytest.Borrower)
	require.NoError(t, err)
	return verdicts[0]
}

func TestClaimThatEndsBeforeALiquidationIsNotClean(t *testing.T) {
	state := newCleanRegistry(t)
	state.AddSeries(10)
	state.AddBlocks(2, liquidation)
	actual := getVerdict(t, state, withTail)
	requireVerdict(t, unknown, tailUnclaimed, actual)
	require.Equal(t, []uint64{9, 9, 11}, []uint64{actual.GetFinalHeight(), actual.GetSweptHeight(), actual.GetRequiredHeight()})
	require.Equal(t, []*bcrv1.HeightRange{{FromHeight: 10, ThroughHeight: 11}}, actual.GetGaps()[0].GetRanges())

	state.Seal(state.NewSeriesClaim(10, 11))
	requireVerdict(t, eventsFound, eventProven, getVerdict(t, state, withTail))
}

func TestTailIsPendingUntilSweptAndAgainUnderNewWatchers(t *testing.T) {
	state := registrytest.New(t, designateWatcher)
	state.AddBlocks(10)
	state.AddSeries(0)
	state.Seal(state.NewSeriesClaim(0, 9))
	reportSweep(state, true)
	requireVerdict(t, pending, historyOpen, getVerdict(t, state, withTail))
	state.AdvanceClock(registrytest.WindowMs)
	state.AddBlocks(1)
	state.Seal(state.NewSeriesClaim(10, 10))
	requireVerdict(t, pending, tailUnswept, getVerdict(t, state, withTail))
	reportSweep(state, true)
	actual := getVerdict(t, state, withTail)
	requireVerdict(t, clean, noReason, actual)
	require.Equal(t, []uint64{9, 10, 10}, []uint64{actual.GetFinalHeight(), actual.GetSweptHeight(), actual.GetRequiredHeight()})
	require.Equal(t, []uint64{1}, actual.GetCoverage().GetSeriesIds())

	state.MustApply(registry.EncodeSweepQuorum(claim.SweepQuorum{Watchers: []common.Address{{1}}, Threshold: 1}))
	requireVerdict(t, pending, tailUnswept, getVerdict(t, state, withTail))
}

func TestOpenClaimCountsAfterThreeSecondsAtThresholdZero(t *testing.T) {
	state := newCleanRegistry(t)
	state.AddBlocks(1)
	statement := state.NewClaim(10, 10)
	statement.WindowMs = 60_000
	state.Seal(statement)
	state.AdvanceClock(2999)
	requireVerdict(t, pending, tailUnswept, getVerdict(t, state, withTail))
	state.AdvanceClock(1)
	requireVerdict(t, clean, noReason, getVerdict(t, state, withTail))
}

func TestHeadExpiresAfterMaxLag(t *testing.T) {
	state, evaluator, start := newCleanRegistry(t), verdict.NewEvaluator(loadInlineMembers), time.Now()
	requireVerdict(t, unknown, headUnconfirmed, readStale(t, evaluator, state, withTail, start))
	earlierView := state.View()
	state.AddBlocks(1)
	evaluator.RecordHead(state.View(), start.Add(time.Second))
	evaluator.RecordHead(earlierView, start)
	requireVerdict(t, clean, noReason, readStale(t, evaluator, state, withTail, start.Add(maxLag)))
	requireVerdict(t, unknown, tailUnclaimed, readStale(t, evaluator, state, withTail, start.Add(maxLag+1)))
	actual := readStale(t, evaluator, state, withTail, start.Add(time.Second+maxLag+1))
	requireVerdict(t, unknown, headUnconfirmed, actual)
	require.Nil(t, actual.RequiredHeight)
}

func TestViewOfALongBatchExpiresWhileTheReplicaStaysCurrent(t *testing.T) {
	state, evaluator, start := newCleanRegistry(t), verdict.NewEvaluator(loadInlineMembers), time.Now()
	view, err := state.Store.View()
	require.NoError(t, err)
	defer view.Release()
	evaluator.RecordHead(view, start)
	state.AddBlocks(1, liquidation)
	evaluator.RecordHead(state.View(), start.Add(maxLag))
	required := withTail
	required.Filter = state.NewFilter(registrytest.Liquidation)
	verdicts, err := evaluator.Evaluate(t.Context(), view, &required, start.Add(maxLag+1), registrytest.Borrower)
	require.NoError(t, err)
	requireVerdict(t, unknown, headUnconfirmed, verdicts[0])
}

func TestOldHeadIsUnknownUntilANewerOneIsSwept(t *testing.T) {
	state, evaluator, now := newCleanRegistry(t), verdict.NewEvaluator(loadInlineMembers), time.Now()
	evaluator.RecordHead(state.View(), now)
	required := withTail
	required.MinHeadTimestamp = state.Chain.Header(9).Timestamp
	requireVerdict(t, clean, noReason, readStale(t, evaluator, state, required, now))
	required.MinHeadTimestamp++
	requireVerdict(t, unknown, headTooOld, readStale(t, evaluator, state, required, now))
	state.AddBlocks(1)
	requireVerdict(t, unknown, tailUnclaimed, readStale(t, evaluator, state, required, now))
	state.Seal(state.NewClaim(10, 10))
	requireVerdict(t, pending, tailUnswept, readStale(t, evaluator, state, required, now))
	state.AdvanceClock(registrytest.WindowMs)
	requireVerdict(t, clean, noReason, readStale(t, evaluator, state, required, now))
}

func TestUnsweptClaimOnAnOldHeadIsNotPending(t *testing.T) {
	state, evaluator, now := newCleanRegistry(t), verdict.NewEvaluator(loadInlineMembers), time.Now()
	state.AddBlocks(1)
	state.Seal(state.NewClaim(10, 10))
	evaluator.RecordHead(state.View(), now)
	state.AddBlocks(1)
	required := withTail
	requireVerdict(t, pending, tailUnswept, readStale(t, evaluator, state, required, now))
	required.MinHeadTimestamp = state.Chain.Header(11).Timestamp + 1
	requireVerdict(t, unknown, tailUnclaimed, readStale(t, evaluator, state, required, now))
}

func TestCleanWaitsForANewerCheckpoint(t *testing.T) {
	for name, discardHead := range map[string]func(*registrytest.Registry){
		"restore": func(state *registrytest.Registry) { require.NoError(t, state.Store.BeginEpoch(2, false)) },
		"unfreeze": func(state *registrytest.Registry) {
			state.Freeze()
			state.Unfreeze(9)
		},
	} {
		t.Run(name, func(t *testing.T) {
			state, evaluator, now := newCleanRegistry(t), verdict.NewEvaluator(loadInlineMembers), time.Now()
			readVerdict := func() *bcrv1.Verdict {
				evaluator.RecordHead(state.View(), now)
				return readStale(t, evaluator, state, withTail, now)
			}
			if name == "unfreeze" { // A restored replica is a new process, which has recorded no head.
				requireVerdict(t, clean, noReason, readVerdict())
			}
			discardHead(state)
			requireVerdict(t, unknown, awaitingCheckpoint, readVerdict())
			state.AddBlocks(1)
			requireVerdict(t, unknown, tailUnclaimed, readVerdict())
			state.Seal(state.NewClaim(10, 10))
			state.AdvanceClock(registrytest.WindowMs)
			requireVerdict(t, clean, noReason, readVerdict())
		})
	}
}

func TestSeriesDoesNotCoverDataSlotsOfALowAddress(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(10)
	dataTerm := claim.Term{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Data0}
	definition, statement := state.NewSeriesDefinition(), state.NewSeriesClaim(0, 9)
	statement.Filter = state.NewFilter(registrytest.Liquidation, dataTerm)
	definition.Filter, definition.FirstHeight = statement.Filter, new(uint64(0))
	state.MustApply(registry.EncodeAddSeries(definition))
	state.Seal(statement)
	state.AdvanceClock(registrytest.WindowMs)
	evaluator, required := verdict.NewEvaluator(loadInlineMembers), &verdict.Policy{Filter: statement.Filter, TargetHeight: 9}
	verdicts, err := evaluator.Evaluate(t.Context(), state.View(), required, time.Now(), common.Address{7: 1}, common.Address{8: 0xff})
	require.NoError(t, err)
	requireVerdict(t, clean, noReason, verdicts[0])
	requireVerdict(t, unknown, historyUnclaimed, verdicts[1])
	require.Equal(t, state.NewFilter(dataTerm).ToProto(), verdicts[1].GetGaps()[0].GetTerms())
}

func TestSplitBlockIsCleanOnlyWhileAllItsPartsAreSwept(t *testing.T) {
	state, now, other := registrytest.New(t, designateWatcher), time.Now(), registrytest.DeriveWallet(0)
	state.AddBlocks(10)
	state.AddSeries(0)
	state.Seal(state.NewSeriesClaim(0, 9))
	reportSweep(state, true)
	state.AdvanceClock(registrytest.WindowMs)
	state.AddBlocks(1, slices.Repeat([]ledger.Event{ledgertest.NewEvent(registrytest.Liquidation, other)}, 5000)...)
	sealPart := func(fromLogIndex, endLogIndex uint32, omitted ...ledger.Position) *registry.Seal {
		statement := state.NewSeriesClaim(10, 10)
		statement.FromLogIndex, statement.EndLogIndex = fromLogIndex, endLogIndex
		return state.Seal(statement, omitted...)
	}
	lender := newLender(t, state, state.Chain.Header(10).Timestamp, now)
	omitted := ledger.Position{Height: 10, LogIndex: 7}
	first := sealPart(0, 3000, omitted)
	reportSweep(state, true)
	lender.requireReason(t, state, now, tailUnclaimed)
	sealPart(3000, 0)
	lender.requireReason(t, state, now, tailUnswept)
	reportSweep(state, true)
	lender.requireReason(t, state, now, noReason)
	require.Nil(t, state.Refute(first, omitted).Err)
	lender.requireReason(t, state, now, tailUnclaimed)
}

func TestSeriesOfOtherTermsDoesNotCoverALowAddress(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(10)
	state.AddSeries(0)
	state.Seal(state.NewSeriesClaim(0, 9))
	state.AdvanceClock(registrytest.WindowMs)
	other := claim.Term{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic1}
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation, other), TargetHeight: 9}
	requireVerdict(t, unknown, historyUnclaimed, readLinearizably(t, verdict.NewEvaluator(loadInlineMembers), state, required, common.Address{19: 1}))
}

func TestOldHeadOfASeriesIsReportedForAWalletWithoutHistory(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(10)
	state.AddSeries(9)
	state.Seal(state.NewSeriesClaim(9, 9))
	required := withTail
	required.MinHeadTimestamp = state.Chain.Header(9).Timestamp + 1
	requireVerdict(t, unknown, headTooOld, getVerdict(t, state, required))
	state.AddBlocks(1)
	requireVerdict(t, unknown, historyUnclaimed, getVerdict(t, state, required))
}

func TestHeadsDoNotCrossAnUnfreeze(t *testing.T) {
	state, evaluator, now := newCleanRegistry(t), verdict.NewEvaluator(loadInlineMembers), time.Now()
	earlierView, err := state.Store.View()
	require.NoError(t, err)
	defer earlierView.Release()
	evaluator.RecordHead(earlierView, now)
	state.Freeze()
	state.Unfreeze(9)
	state.AddBlocks(1)
	requireVerdict(t, unknown, headUnconfirmed, readStale(t, evaluator, state, withTail, now))
	evaluator.RecordHead(state.View(), now)
	evaluator.RecordHead(earlierView, now)
	requireVerdict(t, unknown, tailUnclaimed, readStale(t, evaluator, state, withTail, now))
}

func TestSlowReadOfAHigherHeadDoesNotHideAConfirmedOne(t *testing.T) {
	state, evaluator, start := newCleanRegistry(t), verdict.NewEvaluator(loadInlineMembers), time.Now()
	evaluator.RecordHead(state.View(), start.Add(maxLag))
	state.AddBlocks(1)
	evaluator.RecordHead(state.View(), start)
	requireVerdict(t, clean, noReason, readStale(t, evaluator, state, withTail, start.Add(maxLag+1)))
}

func TestRecentUnsweptTailAfterAnOldOneNeedsOnlyTheHeadOfMaxLag(t *testing.T) {
	state, evaluator, now, required := newCleanRegistry(t), verdict.NewEvaluator(loadInlineMembers), time.Now(), withTail
	state.AddBlocks(2)
	evaluator.RecordHead(state.View(), now)
	state.AddBlocks(1)
	required.MinHeadTimestamp = state.Chain.Header(11).Timestamp
	require.EqualValues(t, 11, readStale(t, evaluator, state, required, now).GetRequiredHeight())
	state.Seal(state.NewClaim(10, 11))
	requireVerdict(t, pending, tailUnswept, readStale(t, evaluator, state, required, now))
}

func TestFirstHeightAboveARecentHeadIsUnclaimed(t *testing.T) {
	required := withTail
	required.FirstHeight, required.MinHeadTimestamp = 20, 1
	requireVerdict(t, unknown, historyUnclaimed, getVerdict(t, newCleanRegistry(t), required))
}

func TestHeadIsTooOldByTheFurthestSeriesOfThePolicysTerms(t *testing.T) {
	windowsMs := []uint64{50_000, 60_000}
	for furthestIndex := range windowsMs {
		lender := newAgingLender(t)
		state := lender.state
		for _, windowMs := range windowsMs {
			lender.addSeries(5, windowMs)
		}
		lender.sealSeriesClaim(5, 9, windowsMs[1-furthestIndex])
		state.AddBlocks(1)
		lender.sealSeriesClaim(5, 10, windowsMs[furthestIndex])
		required := verdict.Policy{TargetTimestamp: 1, MaxLag: maxLag, MinHeadTimestamp: state.Chain.Header(10).Timestamp}
		requireVerdict(t, unknown, historyUnclaimed, getVerdict(t, state, required))
		required.MinHeadTimestamp++
		requireVerdict(t, unknown, headTooOld, getVerdict(t, state, required))
		required.Filter = state.NewFilter(unrelatedTerm)
		requireVerdict(t, unknown, historyUnclaimed, getVerdict(t, state, required))
	}
}

func TestSeriesWithoutAFirstHeightCoversNothing(t *testing.T) {
	state := registrytest.New(t)
	state.MustApply(registry.EncodeAddSeries(state.NewSeriesDefinition()))
	requireVerdict(t, unknown, historyUnclaimed, getVerdict(t, state, verdict.Policy{}))
}

func TestFinalClaimWithALowBondStaysInTheTailUnderNewWatchers(t *testing.T) {
	state := newCleanRegistry(t)
	state.AddBlocks(1)
	older, tail := state.NewClaim(0, 0), state.NewClaim(10, 10)
	older.WindowMs, tail.Bond = 1<<20, 2
	state.Seal(older) // It stays open, and unswept under the new watchers.
	state.Seal(tail)
	state.AdvanceClock(registrytest.WindowMs)
	state.MustApply(registry.EncodeSweepQuorum(claim.SweepQuorum{Watchers: []common.Address{{1}}, Threshold: 1}))
	requireVerdict(t, clean, noReason, getVerdict(t, state, verdict.Policy{TargetTimestamp: 1, MinBond: 3, MaxLag: maxLag}))
}

func TestSweptClaimCountsInAGroupOfUnsweptOnes(t *testing.T) {
	state := registrytest.New(t, designateWatcher)
	state.AddBlocks(10)
	first := state.NewClaim(0, 9)
	first.WindowMs = 1 << 20
	state.Seal(first)
	reportSweep(state, false)
	sealOneHeightClaims(state, first.Filter, 500, func(_ uint64, statement *claim.Claim) {
		statement.FromHeight, statement.ThroughHeight, statement.WindowMs = 0, 9, first.WindowMs
	})
	require.Equal(t, new(uint64(9)), getVerdict(t, state, verdict.Policy{TargetHeight: 9}).SweptHeight)
}
