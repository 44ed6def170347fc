package verdict_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const lookbackPrecedesSource = bcrv1.VerdictReason_VERDICT_REASON_LOOKBACK_PRECEDES_SOURCE

type blockTimesFunc func(height uint64) (uint64, error)

func (f blockTimesFunc) GetTimestamp(height uint64) (uint64, error) { return f(height) }

// useChainTimes gives evaluator the timestamps of the chain of state, without those of missingHeights.
func useChainTimes(evaluator *verdict.Evaluator, state *registrytest.Registry, missingHeights ...uint64) *verdict.Evaluator {
	evaluator.UseBlockTimes(func(context.Context, *registry.View, uint64) (verdict.BlockTimes, error) {
		return blockTimesFunc(func(height uint64) (uint64, error) {
			if slices.Contains(missingHeights, height) {
				return 0, apierror.New(apierror.HeadersMissing, "height %d is missing", height)
			}
			return state.Chain.Header(height).Timestamp, nil
		}), nil
	})
	return evaluator
}

func getBlockTime(state *registrytest.Registry) time.Duration {
	return time.Duration(state.Chain.Header(1).Timestamp-state.Chain.Header(0).Timestamp) * time.Second
}

func newLookbackPolicy(state *registrytest.Registry, blockCount int) *verdict.Policy {
	return &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetTimestamp: 1, Lookback: time.Duration(blockCount) * getBlockTime(state)}
}

func getLookbackVerdict(t *testing.T, state *registrytest.Registry, required *verdict.Policy) *bcrv1.Verdict {
	return readLinearizably(t, useChainTimes(verdict.NewEvaluator(loadInlineMembers), state), state, required, registrytest.Borrower)
}

func TestLookbackCountsBackFromTheLastCoveredBlockAndNotFromTheHead(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(4)
	state.AddBlocks(1, liquidation)
	state.AddBlocks(8)
	required := newLookbackPolicy(state, 5)
	for _, step := range []struct {
		throughHeight, startHeight uint64
		kind                       bcrv1.VerdictKind
	}{{9, 3, eventsFound}, {10, 4, eventsFound}, {11, 5, clean}} {
		state.Seal(state.NewClaim(2, step.throughHeight))
		state.AdvanceClock(registrytest.WindowMs)
		actual := getLookbackVerdict(t, state, required)
		require.Equal(t, step.kind, actual.GetKind())
		require.Equal(t, step.startHeight, actual.GetLookbackHeight())
	}
}

func TestLookbackBeforeTheSourceIsNotClean(t *testing.T) {
	state := newCleanRegistry(t)
	require.Equal(t, clean, getLookbackVerdict(t, state, newLookbackPolicy(state, 8)).GetKind())
	requireVerdict(t, unknown, lookbackPrecedesSource, getLookbackVerdict(t, state, newLookbackPolicy(state, 9)))

	state.AddBlocks(3) // Only the lookback from the head now starts within the source.
	requireVerdict(t, unknown, lookbackPrecedesSource, getLookbackVerdict(t, state, newLookbackPolicy(state, 9)))
}

func TestLookbackWithoutTheHeaderOfItsStartFails(t *testing.T) {
	state := newCleanRegistry(t)
	evaluator := useChainTimes(verdict.NewEvaluator(loadInlineMembers), state, 3)
	_, err := evaluator.Evaluate(t.Context(), state.View(), newLookbackPolicy(state, 5), time.Now(), registrytest.Borrower)
	require.Equal(t, apierror.HeadersMissing, apierror.ReasonOf(err))
}

func TestLookbackFindsTheEventThatAnUnfreezeUncovers(t *testing.T) {
	state := registrytest.New(t)
	for range 3 { // The events are at the heights 0, 10 and 20.
		state.AddBlocks(1, liquidation)
		state.AddBlocks(9)
	}
	state.Seal(state.NewClaim(0, 0))
	state.Seal(state.NewClaim(0, 29))
	state.Freeze()
	state.Unfreeze(15)
	state.AddBlocks(1)
	actual := getLookbackVerdict(t, state, newLookbackPolicy(state, 25))
	require.Equal(t, eventsFound, actual.GetKind())
	require.EqualValues(t, 10, actual.GetEvent().GetPosition().GetHeight())
}

func TestPlanUnderALookbackClaimsOnlyWhatTheVerdictNeeds(t *testing.T) {
	b := newBorrower(t, 100)
	b.request.Policy.LookbackMs = b.toMs(4)
	require.Equal(t, []uint64{4, 9}, b.planBounds())
	b.Seal(b.NewClaim(4, 9))
	b.AdvanceClock(registrytest.WindowMs)
	b.advanceTime(3)
	require.Equal(t, clean, readLinearizably(t, b.evaluator, b.Registry, b.resolvePolicy(), registrytest.Borrower).GetKind())
	require.Equal(t, []uint64{10, 12}, b.planBounds())
}

func TestPlanRefusesAWindowThatOutlastsTheLookback(t *testing.T) {
	b := newBorrower(t, 100)
	b.request.Policy.LookbackMs, b.request.WindowMs = b.toMs(4), b.toMs(4)
	_, err := b.tryPlan()
	require.Equal(t, apierror.WindowOutOfRange, apierror.ReasonOf(err))
	b.request.WindowMs = b.toMs(3)
	require.Equal(t, []uint64{4, 9}, b.planBounds())
}

func TestHistoryKeepsTheStartOfItsFirstPage(t *testing.T) {
	state := registrytest.New(t)
	for range 10 {
		state.AddBlocks(1, liquidation)
	}
	state.Seal(state.NewClaim(0, 9))
	state.AdvanceClock(registrytest.WindowMs)
	evaluator, required := useChainTimes(verdict.NewEvaluator(loadInlineMembers), state), newLookbackPolicy(state, 3)
	first, err := evaluator.ReadHistory(t.Context(), state.View(), required, registrytest.Borrower, verdict.HistoryCursor{}, 1)
	require.NoError(t, err)
	state.AddBlocks(10)
	last, err := evaluator.ReadHistory(t.Context(), state.View(), required, registrytest.Borrower, *first.Next, 10)
	require.NoError(t, err)
	require.Equal(t, []uint64{5, 5, 4}, []uint64{first.FirstHeight, last.FirstHeight, uint64(len(last.Events))})
	require.NotNil(t, last.TargetHeight)
}

func (m *model) drawLookbackPolicy(t *rapid.T) *verdict.Policy {
	return &verdict.Policy{
		Filter: m.drawFilter(t), FirstHeight: rapid.SampledFrom([]uint64{0, 0, 3}).Draw(t, "firstHeight"),
		TargetTimestamp: m.Chain.Header(rapid.Uint64Range(0, m.Chain.Head()).Draw(t, "targetHeight")).Timestamp,
		Lookback:        time.Duration(rapid.IntRange(1, 12).Draw(t, "halfBlockCount")) * getBlockTime(m.Registry) / 2,
		MinBond:         rapid.Uint64Range(0, 4).Draw(t, "minBond"), MaxLag: rapid.SampledFrom([]time.Duration{time.Nanosecond, 0}).Draw(t, "maxLag"),
	}
}

// findStart returns the start of the lookback from the block at endHeight, and whether the source has it.
func (m *model) findStart(required *verdict.Policy, endHeight uint64) (uint64, bool) {
	for height := endHeight; height > 0; height-- {
		if time.Duration(m.Chain.Header(endHeight).Timestamp-m.Chain.Header(height-1).Timestamp)*time.Second > required.Lookback {
			return max(height-1, required.FirstHeight), true
		}
	}
	return required.FirstHeight, false
}

// checkLookback requires actual to be the verdict of the same policy with its start as the first height, and a clean one to
// count back from its own last block.
func (m *model) checkLookback(t *rapid.T, wallet common.Address, required *verdict.Policy, actual *bcrv1.Verdict) {
	headStart, _ := m.findStart(required, m.Chain.Head())
	require.LessOrEqual(t, actual.GetLookbackHeight(), headStart)
	plain := *required
	plain.Lookback, plain.FirstHeight, plain.TargetHeight = 0, actual.GetLookbackHeight(), headStart
	require.Equal(t, len(m.listMatches(wallet, &plain)) > 0, actual.GetKind() == eventsFound)
	if expected := readLinearizably(t, m.evaluator, m.Registry, &plain, wallet); actual.GetReason() != lookbackPrecedesSource {
		requireVerdict(t, expected.GetKind(), expected.GetReason(), actual)
	}
	if actual.GetKind() == clean {
		endHeight := actual.GetSweptHeight()
		if required.MaxLag == 0 {
			endHeight = actual.GetFinalHeight()
		}
		startHeight, isInSource := m.findStart(required, endHeight)
		require.True(t, isInSource)
		require.Equal(t, startHeight, actual.GetCoverage().GetFromHeight())
	}
}

func TestLookbacksMatchANaiveModel(t *testing.T) {
	reasonCounts := make(map[bcrv1.VerdictReason]int)
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t)
		actions := m.listActions()
		delete(actions, "renewals")
		actions[""] = func(t *rapid.T) {
			required := m.drawLookbackPolicy(t)
			for _, wallet := range modelWallets {
				actual := readLinearizably(t, m.evaluator, m.Registry, required, wallet)
				m.checkLookback(t, wallet, required, actual)
				reasonCounts[actual.GetReason()]++
			}
			m.checkBatch(t, required)
		}
		t.Repeat(actions)
	})
	t.Log("verdicts checked:", reasonCounts)
	require.Len(t, reasonCounts, 7)
}

func TestMonitorReportsAnEventThatAgesOutAndReadsNoOtherWallet(t *testing.T) {
	const walletCount = 3000
	state, now := registrytest.New(t), time.Now()
	state.AddBlocks(8)
	state.AddBlocks(1, liquidation)
	state.AddSeries(0)
	wallets := append(deriveWallets(walletCount), registrytest.Borrower)
	var index int
	state.Append(state.BuildSealEntries(state.NewClaim(0, 7), walletCount/2, func(statement *claim.Claim) { statement.Subject, index = &wallets[index], index+1 })...)
	state.Seal(state.NewSeriesClaim(0, 8))
	state.AdvanceClock(registrytest.WindowMs)
	book := newSubscriber(t, *newLookbackPolicy(state, 3), wallets)
	useChainTimes(book.evaluator, state)
	book.checkAllVerdicts(t, state.View(), now)
	for _, expectedCount := range []int{0, 0, 0, 0, 1, 0} {
		state.AddBlocks(1)
		state.Seal(state.NewSeriesClaim(state.Chain.Head(), state.Chain.Head()))
		state.AdvanceClock(registrytest.WindowMs)
		changedCount, pendingCount := book.receiveResponse(t, state.View(), now)
		require.Equal(t, []int{expectedCount, 0}, []int{changedCount, pendingCount})
	}
	require.Equal(t, clean, book.checkAllVerdicts(t, state.View(), now)[walletCount].GetKind())
}
