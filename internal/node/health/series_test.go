package health

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestKeepersLinkFailsWhileARetiredSeriesHasALostHeight(t *testing.T) {
	now, retired := time.Now(), &bcrv1.Series{Retired: true, Definition: &bcrv1.SeriesDefinition{Name: "book"}}
	observed := &observation{
		time: now, series: []*bcrv1.Series{retired, {}},
		registry: &bcrv1.GetRegistryResponse{DesignatedAccounts: &bcrv1.DesignatedAccounts{Keepers: []string{common.Address{}.Hex()}}},
		reports:  map[reporter]report{{role: bcrv1.DaemonRole_DAEMON_ROLE_KEEPER}: {receivedAt: now}},
	}
	require.False(t, isFailed(newAssessment([]*observation{observed}).assessKeepers()))
	retired.LostHeight = new(uint64(40))
	link := newAssessment([]*observation{observed}).assessKeepers()
	require.True(t, isFailed(link))
	require.Contains(t, link.GetDetail(), "book has a gap from height 40")
}

func TestKeepersLinkFailsWhileAnAttestedGapOfARetiredSeriesStaysUnclaimed(t *testing.T) {
	for gapHeight, isOverdue := range map[uint64]bool{30: true, 31: false} {
		retired := &bcrv1.Series{SeriesId: 1, Retired: true, AcceptsRepairs: true, Gaps: []*bcrv1.EventRange{{FromHeight: gapHeight, ThroughHeight: 40}}}
		successor := &bcrv1.Series{SeriesId: 2, Definition: &bcrv1.SeriesDefinition{FirstHeight: new(uint64(41))}}
		earlier := observation{series: []*bcrv1.Series{retired, successor}, registry: &bcrv1.GetRegistryResponse{Checkpoint: &bcrv1.Checkpoint{Height: 30}}}
		latest := earlier
		latest.time = earlier.time.Add(overdueAge)
		problem, _ := newAssessment([]*observation{&earlier, &latest}).describeOverdueSeries()
		require.Equal(t, isOverdue, problem != "", problem)
	}
}

func TestNothingIsOverdueBecauseOfARevokedCheckpoint(t *testing.T) {
	revoked := &observation{registry: &bcrv1.GetRegistryResponse{Checkpoint: &bcrv1.Checkpoint{Height: 200}}}
	latest := &observation{time: revoked.time.Add(overdueAge), registry: &bcrv1.GetRegistryResponse{UnfreezeEpoch: 2, Checkpoint: &bcrv1.Checkpoint{Height: 30}}}
	_, isDue := newAssessment([]*observation{revoked, latest}).getDueHeight()
	require.False(t, isDue)
}

func TestSeriesThatStartsAboveTheNextBlockCoversNoPolicy(t *testing.T) {
	filter, err := claim.NewFilter([]claim.Term{{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic1}})
	require.NoError(t, err)
	for firstHeight, isCovered := range map[uint64]bool{31: true, 32: false} {
		definition := claim.SeriesDefinition{Name: "book", Filter: filter, Bond: 2, WindowMs: 100, FirstHeight: &firstHeight}
		observed := &observation{
			series: []*bcrv1.Series{{Definition: definition.ToProto()}}, defaultTerms: filter.Terms(),
			registry: &bcrv1.GetRegistryResponse{Checkpoint: &bcrv1.Checkpoint{Height: 30}},
		}
		require.Equal(t, isCovered, newAssessment([]*observation{observed}).coversDefaultPolicy())
	}
}

func TestChainLinkNamesASourceThatStartsTooLateForTheDefaultPolicy(t *testing.T) {
	for firstHeight, isTooLate := range map[uint64]bool{6_000_000: false, 19_000_000: true} {
		state := registrytest.New(t, func(config *registry.Config) { config.Genesis.Source.FirstHeight = firstHeight })
		observed := &observation{time: time.Now(), headTimestamp: uint64(time.Now().Unix()), registry: state.View().GetRegistry()}
		require.NoError(t, observed.readDefaultPolicy(state.View()))
		detail := newAssessment([]*observation{observed}).assessChain().GetDetail()
		require.Equal(t, isTooLate, strings.Contains(detail, "--first-height 19000000"), detail)
	}
}
