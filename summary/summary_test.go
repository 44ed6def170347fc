package summary_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/summary"
)

const liquidation, repayment = bcrv1.EventKind_EVENT_KIND_LIQUIDATION, bcrv1.EventKind_EVENT_KIND_REPAYMENT

func TestOnlyCompleteCoverageBoundsACountFromAbove(t *testing.T) {
	one, two, three := new(uint64(1)), new(uint64(2)), new(uint64(3))
	tallies := []*bcrv1.EventTally{{Kind: liquidation, Count: 1}, {Kind: repayment, Count: 1, UncountedCount: 5}}
	for index, test := range []struct {
		bounds               summary.Bounds
		complete, incomplete summary.Result
	}{
		{summary.Bounds{}, summary.Met, summary.Unknown},
		{summary.Bounds{AtMost: one}, summary.NotMet, summary.NotMet},
		{summary.Bounds{AtMost: two}, summary.Met, summary.Unknown},
		{summary.Bounds{AtLeast: two}, summary.Met, summary.Met},
		{summary.Bounds{AtLeast: three}, summary.NotMet, summary.Unknown},
		{summary.Bounds{AtLeast: one, AtMost: three}, summary.Met, summary.Unknown},
	} {
		require.Equal(t, test.complete, test.bounds.Check(&bcrv1.Summary{Complete: true, Tallies: tallies}), index)
		require.Equal(t, test.incomplete, test.bounds.Check(&bcrv1.Summary{Tallies: tallies}), index)
	}
}

func TestCombinedSummaryAddsEachKindAndNamesTheFirstIncompleteChain(t *testing.T) {
	const unclaimed = bcrv1.VerdictReason_VERDICT_REASON_HISTORY_UNCLAIMED
	parts := []*bcrv1.SummaryPart{
		{Chain: "ethereum", Summary: &bcrv1.Summary{Complete: true, Timestamp: 90, Tallies: []*bcrv1.EventTally{{Kind: repayment, UncountedCount: 1}}}},
		{Chain: "base", Summary: &bcrv1.Summary{Reason: unclaimed, Timestamp: 80, Tallies: []*bcrv1.EventTally{
			{Kind: liquidation, Count: 1, FirstTimestamp: 5, LastTimestamp: 5}, {Kind: repayment, Count: 2, FirstTimestamp: 20, LastTimestamp: 60},
		}}},
		{Chain: "arbitrum", Summary: &bcrv1.Summary{Timestamp: 99, Tallies: []*bcrv1.EventTally{{Kind: repayment, Count: 3, FirstTimestamp: 10, LastTimestamp: 30}}}},
	}
	expected := &bcrv1.CombinedSummary{Chain: "base", Reason: unclaimed, Timestamp: 80, Parts: parts, Tallies: []*bcrv1.EventTally{
		{Kind: liquidation, Count: 1, FirstTimestamp: 5, LastTimestamp: 5}, {Kind: repayment, Count: 5, FirstTimestamp: 10, LastTimestamp: 60, UncountedCount: 1},
	}}
	require.True(t, proto.Equal(expected, summary.CombineParts(parts...)))
	require.EqualValues(t, 2, parts[1].GetSummary().GetTallies()[1].GetCount(), "a part was modified")
	require.False(t, summary.CombineParts().GetComplete())
}
