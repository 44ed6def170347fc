package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

func newSplitClaim(state *registrytest.Registry, fromHeight uint64, fromLogIndex uint32, throughHeight uint64, endLogIndex uint32) *claim.Claim {
	statement := state.NewSeriesClaim(fromHeight, throughHeight)
	statement.FromLogIndex, statement.EndLogIndex = fromLogIndex, endLogIndex
	return statement
}

func TestSplitBlockHasTheStageOfItsWeakestPart(t *testing.T) {
	state := newSeriesRegistry(t)
	state.AddBlocks(1, newLiquidations(0, 7000)...)
	state.AddBlocks(4)
	requireCoverage := func(expected string) {
		t.Helper()
		requireRanges(t, state, expected)
		for _, covered := range getCoverage(t, state).Ranges {
			require.Equal(t, state.Chain.Header(covered.ThroughHeight).Timestamp, covered.ThroughTimestamp)
		}
	}
	requireRefusal(t, apierror.FailedPrecondition, submitClaim(state, newSplitClaim(state, 0, 0, 21, 100)))
	requireRefusal(t, apierror.TooManyMembers, submitClaim(state, newSplitClaim(state, 0, 0, 21, 4001)))
	state.Seal(newSplitClaim(state, 0, 0, 21, 3000))
	requireCoverage("open 0-20")
	requireRefusal(t, apierror.FailedPrecondition, submitClaim(state, newSplitClaim(state, 21, 3001, 21, 6000)))

	members, err := state.BuildSeal(newSplitClaim(state, 21, 2999, 21, 6001)).Members.Positions.Decode()
	require.NoError(t, err)
	middle := state.Seal(newSplitClaim(state, 21, 3000, 21, 6000), members[1])
	reportSeriesSweep(state, 0, 1)
	state.Seal(newSplitClaim(state, 21, 6000, 25, 0))
	requireCoverage("swept 0-20, open 21-21, open 22-25")

	requireRefusal(t, apierror.OutOfScope, state.Refute(middle, members[0]))
	requireRefusal(t, apierror.OutOfScope, state.Refute(middle, members[len(members)-1]))
	require.Nil(t, state.Refute(middle, members[1]).Err)
	reportSeriesSweep(state, 0, 1)
	state.AdvanceClock(windowMs)
	requireCoverage("final 0-20, final 22-25")
	listed, err := state.View().ListSeries()
	require.NoError(t, err)
	require.Equal(t, middle.Claim.GetRange(), claim.RangeFromProto(listed.GetSeries()[0].GetGaps()[0]))

	state.Seal(newSplitClaim(state, 21, 3000, 21, 6000))
	requireCoverage("final 0-20, open 21-21, final 22-25")
	reportSeriesSweep(state, 0, 1)
	state.AdvanceClock(windowMs)
	requireCoverage("final 0-25")
}

func TestUnfreezeRevokesEveryPartOfABlock(t *testing.T) {
	state := newSeriesRegistry(t)
	state.Seal(state.NewSeriesClaim(0, 20))
	state.AddBlocks(1, newLiquidations(0, 5000)...)
	state.Seal(newSplitClaim(state, 21, 0, 21, 3000))
	state.Seal(newSplitClaim(state, 21, 3000, 21, 0))
	requireRanges(t, state, "open 0-21")
	state.Freeze()
	state.Unfreeze(20)
	state.AddBlocks(1)
	requireRanges(t, state, "open 0-20")
	state.Seal(newSplitClaim(state, 21, 0, 21, 3500))
	state.Seal(newSplitClaim(state, 21, 3500, 22, 0))
	reportSeriesSweep(state, 0, 1)
	state.AdvanceClock(windowMs)
	requireRanges(t, state, "final 0-22")
}

func TestBlockSkippedByAnEarlierReleaseBecomesAGap(t *testing.T) {
	state := newSeriesRegistry(t)
	state.RulesVersion = 2
	state.AddBlocks(1, newLiquidations(0, claim.MaxBlockMatches+1)...)
	state.AddBlocks(4)
	skipCommand, err := proto.Marshal(&registrypb.Command{Kind: &registrypb.Command_OversizedBlock{
		OversizedBlock: &registrypb.OversizedBlock{SeriesId: 1, Height: 21, AttestorEpoch: 1},
	}})
	require.NoError(t, err)
	state.MustApply(skipCommand)
	state.Seal(state.NewSeriesClaim(0, 20))
	state.Seal(state.NewSeriesClaim(22, 25))
	reportSweep(state, 0, 1)
	state.AdvanceClock(windowMs)
	requireRanges(t, state, "final 0-20, final 22-25")

	state.RulesVersion = 3
	state.AdvanceClock(1)
	requireRefusal(t, apierror.TooManyMembers, submitClaim(state, state.NewSeriesClaim(21, 21)))
	state.Seal(newSplitClaim(state, 21, 0, 21, claim.MaxBlockMatches+1))
	state.Seal(newSplitClaim(state, 21, claim.MaxBlockMatches+1, 21, 0))
	reportSweep(state, 0, 1)
	state.AdvanceClock(windowMs)
	requireRanges(t, state, "final 0-25")
}
