package registry_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

func newSplitClaim(state *registrytest.Registry, fromHeight uint64, fromLogIndex uint32, throughHeight uint64, endLogIndex uint32) *claim.Claim {
	statement := state.NewSeriesClaim(fromHeight, throughHeight)
	statement.FromLogIndex, statement.EndLogIndex = fromLogIndex, endLogIndex
	return statement
}

// listSeriesLags returns bcr_series_lag_heights for the stages final, open and swept.
func listSeriesLags(t *testing.T, metrics *prometheus.Registry) (lags []float64) {
	families, err := metrics.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "bcr_series_lag_heights" {
			for _, metric := range family.GetMetric() {
				lags = append(lags, metric.GetGauge().GetValue())
			}
		}
	}
	return lags
}

func TestSplitBlockHasTheStageOfItsWeakestPart(t *testing.T) {
	metrics := prometheus.NewRegistry()
	state := newSeriesRegistry(t, func(config *registry.Config) { config.Metrics = metrics })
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
	require.Equal(t, []float64{26, 0, 5}, listSeriesLags(t, metrics))

	requireRefusal(t, apierror.OutOfScope, state.Refute(middle, members[0]))
	requireRefusal(t, apierror.OutOfScope, state.Refute(middle, members[len(members)-1]))
	require.Nil(t, state.Refute(middle, members[1]).Err)
	reportSeriesSweep(state, 0, 1)
	state.AdvanceClock(windowMs)
	requireCoverage("final 0-20, final 22-25")
	require.Equal(t, []float64{1, 1, 1}, listSeriesLags(t, metrics))
	listed, err := state.View().ListSeries()
	require.NoError(t, err)
	require.Equal(t, middle.Claim.GetRange(), claim.RangeFromProto(listed.GetSeries()[0].GetGaps()[0]))

	state.Seal(newSplitClaim(state, 21, 3000, 21, 6000))
	requireCoverage("final 0-20, open 21-21, final 22-25")
	require.Equal(t, []float64{1, 0, 1}, listSeriesLags(t, metrics))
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
	state.Seal(newSplitClaim(state, 21, 0, 21, claim.MaxBlockMatches+1))
	state.Seal(newSplitClaim(state, 21, claim.MaxBlockMatches+1, 21, 0))
	reportSweep(state, 0, 1)
	state.AdvanceClock(windowMs)
	requireRanges(t, state, "final 0-25")
}

// modelPart is a claim of TestSplitCoverageAgreesWithAModel.
type modelPart struct {
	claim.Range
	seal                      *registry.Seal
	omitted                   []ledger.Position
	isSwept, hasWindowElapsed bool
}

// getModelStage returns the lowest stage of the ascending parts that cover the block at height.
func getModelStage(parts []*modelPart, height uint64) (stage registry.Stage, isCovered bool) {
	next, stage := claim.Bound{Height: height}, registry.StageFinal
	for _, part := range parts {
		if next.Height != height || next.IsBefore(part.From) || !next.IsBefore(part.End) {
			continue
		}
		switch next = part.End; {
		case !part.isSwept:
			stage = registry.StageOpen
		case !part.hasWindowElapsed:
			stage = min(stage, registry.StageSwept)
		}
	}
	return stage, next.Height > height
}

// splitModel is a series of split claims over the blocks below modelEndHeight.
type splitModel struct {
	state  *registrytest.Registry
	random *rand.Rand
	events []claim.Bound
	parts  []*modelPart
}

const modelEndHeight = 28

// sealPart claims the start of a random unclaimed range. Half of the claims omit their first event.
func (m *splitModel) sealPart() {
	index, unclaimed := 0, claim.Range{End: claim.Bound{Height: modelEndHeight}}
	for ; index < len(m.parts) && (m.parts[index].From == unclaimed.From || m.random.IntN(3) == 0); index++ {
		unclaimed.From = m.parts[index].End
	}
	if index < len(m.parts) {
		unclaimed.End = m.parts[index].From
	}
	first, _ := slices.BinarySearchFunc(m.events, unclaimed.From, claim.Bound.Compare)
	if end := first + claim.MaxBlockMatches + 2 + m.random.IntN(claim.MaxBlockMatches-1); end < len(m.events) {
		unclaimed.End = unclaimed.Clamp(m.events[end])
	}
	statement := m.state.NewSeriesClaim(0, 0)
	if statement.SetRange(unclaimed); unclaimed.IsEmpty() || !statement.IsSplit() {
		return
	}
	part := &modelPart{Range: unclaimed}
	if first < len(m.events) && m.events[first].IsBefore(unclaimed.End) && m.random.IntN(2) == 0 {
		position := ledger.Position{Height: m.events[first].Height, LogIndex: m.events[first].LogIndex}
		part.omitted = []ledger.Position{m.state.Chain.ProveEvent(position, modelEndHeight-1).Event.Position}
	}
	part.seal = m.state.Seal(statement, part.omitted...)
	m.parts = slices.Insert(m.parts, index, part)
}

func (m *splitModel) applyRandomAction(t *testing.T) {
	switch action := m.random.IntN(8); {
	case action < 4 || len(m.parts) == 0:
		m.sealPart()
	case action < 6:
		index := m.random.IntN(len(m.parts))
		if part := m.parts[index]; part.omitted != nil && (!part.isSwept || !part.hasWindowElapsed) {
			require.Nil(t, m.state.Refute(part.seal, part.omitted[0]).Err)
			m.parts = slices.Delete(m.parts, index, index+1)
		}
	case action == 6:
		reportSeriesSweep(m.state, 0, 1)
		m.state.AdvanceClock(1)
		for _, part := range m.parts {
			part.isSwept = true
		}
	default:
		m.state.AdvanceClock(windowMs)
		for _, part := range m.parts {
			part.hasWindowElapsed = true
		}
	}
}

func (m *splitModel) requireAgreement(t *testing.T) {
	expected, actual := map[uint64]registry.Stage{}, map[uint64]registry.Stage{}
	for height := range uint64(modelEndHeight) {
		if stage, isCovered := getModelStage(m.parts, height); isCovered {
			expected[height] = stage
		}
	}
	for _, covered := range getCoverage(t, m.state).Ranges {
		require.Equal(t, m.state.Chain.Header(covered.ThroughHeight).Timestamp, covered.ThroughTimestamp)
		for height := covered.FromHeight; height <= covered.ThroughHeight; height++ {
			require.NotContains(t, actual, height)
			actual[height] = covered.Stage
		}
	}
	require.Equal(t, expected, actual)
}

func TestSplitCoverageAgreesWithAModel(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			model := splitModel{state: newSeriesRegistry(t), random: rand.New(rand.NewPCG(seed, 0))}
			for i, eventCount := range []int{9000, 1, 2500, 0, 4100, 7000, 2} {
				model.state.AddBlocks(1, newLiquidations(0, eventCount)...)
				for logIndex := range eventCount {
					model.events = append(model.events, claim.Bound{Height: uint64(21 + i), LogIndex: uint32(logIndex)})
				}
			}
			for range 60 {
				model.applyRandomAction(t)
				model.requireAgreement(t)
			}
		})
	}
}
