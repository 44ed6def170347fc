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
	"github.com/wuyan-lending/bcr/internal/testkit/harness/oracle"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/summary"
)

// checkSummary compares the counts of actual with the valid proofs, and its completeness with that of the claims.
func (m *model) checkSummary(t *rapid.T, wallet common.Address, required *verdict.Policy, actual *bcrv1.Summary) {
	plain := *required
	plain.Lookback, plain.FirstHeight = 0, actual.GetFromHeight()
	var positions []ledger.Position
	for _, proof := range m.listMatches(wallet, &plain) {
		positions = append(positions, proof.event.Position)
	}
	slices.SortFunc(positions, ledger.Position.Compare)
	total := summary.ComputeTotal(actual.GetTallies())
	if require.Len(t, slices.Compact(slices.Clone(positions)), int(total.GetCount())); len(positions) > 0 {
		require.Equal(t, m.Chain.Header(positions[0].Height).Timestamp, total.GetFirstTimestamp())
		require.Equal(t, m.Chain.Header(positions[len(positions)-1].Height).Timestamp, total.GetLastTimestamp())
	}
	if decided := readLinearizably(t, m.evaluator, m.Registry, required, wallet); len(positions) > 0 {
		require.Equal(t, eventsFound, decided.GetKind())
	} else if decided.GetKind() == eventsFound { // Only an incomplete summary can start later than the verdict.
		require.False(t, actual.GetComplete())
		require.Less(t, decided.GetEvent().GetPosition().GetHeight(), actual.GetFromHeight())
	} else {
		require.Equal(t, decided.GetKind() == clean, actual.GetComplete())
		require.Equal(t, decided.GetReason(), actual.GetReason())
	}
	if actual.GetComplete() {
		require.Equal(t, m.Chain.Header(actual.GetThroughHeight()).Timestamp, actual.GetTimestamp())
	}
	if startHeight, isInSource := m.findStart(required, actual.GetThroughHeight()); actual.GetComplete() && required.Lookback != 0 {
		require.True(t, isInSource)
		require.Equal(t, startHeight, actual.GetFromHeight())
	} else if required.Lookback != 0 && required.TargetTimestamp != 0 {
		startHeight, _ = m.findStart(required, m.Chain.Head())
		require.Equal(t, startHeight, actual.GetFromHeight())
	}
}

// proveAllOmissions does the work of watchers, and of late evidence.
func (m *model) proveAllOmissions(t *rapid.T) {
	for _, omission := range m.listOmissions() {
		if !slices.ContainsFunc(m.proofs, func(proof modelProof) bool {
			return proof.seal == omission.seal && proof.event.Position == omission.event.Position
		}) {
			m.submitOmission(t, omission)
		}
	}
}

// checkOracle requires actual to count every event of the chain in its complete range, and none that the chain lacks.
func (m *model) checkOracle(t *rapid.T, wallet common.Address, required *verdict.Policy, actual *bcrv1.Summary) (eventCount int) {
	heights := oracle.HeightRange{From: actual.GetFromHeight(), Through: m.Chain.Head()}
	results, err := oracle.ScanBlocks(t.Context(), m.Chain, heights, oracle.Query{Terms: required.Filter.Terms()})
	require.NoError(t, err)
	events, count := results[0][wallet], int(summary.ComputeTotal(actual.GetTallies()).GetCount())
	require.LessOrEqual(t, count, len(events))
	if heights.Through = actual.GetThroughHeight(); heights.Through == 0 {
		return 0
	}
	require.GreaterOrEqual(t, count, len(events.SelectRange(heights)))
	return len(events.SelectRange(heights))
}

func TestSummariesMatchANaiveModelAndTheOracle(t *testing.T) {
	completeEventCount := 0
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t)
		summarize := func(t *rapid.T) (*verdict.Policy, []*bcrv1.Summary) {
			required, view, now := m.drawLookbackPolicy(t), m.View(), time.Now()
			if rapid.Bool().Draw(t, "isWholeHistory") {
				required.Lookback = 0
			}
			m.evaluator.RecordHead(view, now)
			summaries, err := m.evaluator.Summarize(t.Context(), view, required, now, nil, modelWallets...)
			require.NoError(t, err)
			return required, summaries
		}
		actions := m.listActions()
		delete(actions, "renewals")
		actions[""] = func(t *rapid.T) {
			required, summaries := summarize(t)
			for i, wallet := range modelWallets {
				m.checkSummary(t, wallet, required, summaries[i])
			}
		}
		actions["oracle"] = func(t *rapid.T) {
			m.proveAllOmissions(t)
			for range 4 {
				required, summaries := summarize(t)
				for i, wallet := range modelWallets {
					completeEventCount += m.checkOracle(t, wallet, required, summaries[i])
				}
			}
		}
		t.Repeat(actions)
	})
	t.Log("events in complete ranges:", completeEventCount)
	require.Positive(t, completeEventCount)
}

func TestSummaryWithoutNeededMembersFails(t *testing.T) {
	state := registrytest.New(t)
	for range 3 {
		state.AddBlocks(1, liquidation)
	}
	wider, other := state.NewClaim(0, 2), registrytest.Liquidation
	other.Contract[0]++
	wider.Filter = state.NewFilter(registrytest.Liquidation, other) // Its positions do not tell which members match.
	state.Seal(wider)
	evaluator := useChainTimes(verdict.NewEvaluator(func(context.Context, registry.Body) (claim.Members, error) {
		return claim.Members{}, apierror.New(apierror.Unavailable, "the archive is down")
	}), state)
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: 2}
	_, err := evaluator.Summarize(t.Context(), state.View(), required, time.Now(), nil, registrytest.Borrower)
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
}

func TestFrozenRegistryGivesNoSummary(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(2)
	state.AddBlocks(1, liquidation)
	state.Seal(state.NewClaim(0, 2))
	evaluator := useChainTimes(verdict.NewEvaluator(loadInlineMembers), state)
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: 2}
	state.Freeze()
	_, err := evaluator.Summarize(t.Context(), state.View(), required, time.Now(), nil, registrytest.Borrower)
	require.Equal(t, apierror.Frozen, apierror.ReasonOf(err))

	state.Unfreeze(1)
	summaries, err := evaluator.Summarize(t.Context(), state.View(), required, time.Now(), nil, registrytest.Borrower)
	require.NoError(t, err)
	require.Empty(t, summaries[0].GetTallies())
}

func TestIncompleteSummaryCountsBackFromItsDate(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(4)
	state.AddBlocks(1, liquidation)
	state.AddBlocks(8)
	state.Seal(state.NewClaim(2, 9)) // The lookback from its end includes the event, and that from the head does not.
	state.AdvanceClock(registrytest.WindowMs)
	evaluator, required, now := useChainTimes(verdict.NewEvaluator(loadInlineMembers), state), newLookbackPolicy(state, 5), time.Now()
	required.MaxLag = time.Second
	evaluator.RecordHead(state.View(), now)
	summaries, err := evaluator.Summarize(t.Context(), state.View(), required, now, nil, registrytest.Borrower)
	require.NoError(t, err)
	require.Equal(t, bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNCLAIMED, summaries[0].GetReason())
	require.Equal(t, state.Chain.Header(12).Timestamp, summaries[0].GetTimestamp())
	require.Equal(t, []uint64{6, 9}, []uint64{summaries[0].GetFromHeight(), summaries[0].GetThroughHeight()})
	require.Empty(t, summaries[0].GetTallies())
}

func TestSummaryCountsMoreEventsThanOneQueryHolds(t *testing.T) {
	const blockCount, eventsPerBlock = 170, 100
	state := registrytest.New(t)
	state.AddSeries(0)
	for range blockCount {
		state.AddBlocks(1, slices.Repeat([]ledger.Event{liquidation}, eventsPerBlock)...)
	}
	state.Seal(state.NewClaim(0, 99))
	state.Seal(state.NewSeriesClaim(0, 29))
	state.Seal(state.NewClaim(80, blockCount-1))
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: blockCount - 1}
	evaluator, chargedCount := useChainTimes(verdict.NewEvaluator(loadInlineMembers), state), 0
	chargeEvents := func(eventCount int) error {
		if chargedCount += eventCount; chargedCount > blockCount*eventsPerBlock {
			return apierror.New(apierror.LimitExceeded, "too many events")
		}
		return nil
	}
	summaries, err := evaluator.Summarize(t.Context(), state.View(), required, time.Now(), chargeEvents, registrytest.Borrower)
	require.NoError(t, err)
	require.EqualValues(t, blockCount*eventsPerBlock, summary.ComputeTotal(summaries[0].GetTallies()).GetCount())
	_, err = evaluator.Summarize(t.Context(), state.View(), required, time.Now(), chargeEvents, registrytest.Borrower)
	require.Equal(t, apierror.LimitExceeded, apierror.ReasonOf(err))
}
