package registry_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func listFirstPage(t *testing.T, state *registrytest.Registry, query registry.ClaimQuery) (sequences []uint64) {
	page, err := state.View().ListClaims(query)
	require.NoError(t, err)
	for _, listed := range page.GetClaims() {
		sequences = append(sequences, listed.GetSequence())
	}
	return sequences
}

func TestFirstPageByStatusReachesPastManyNewerClaims(t *testing.T) {
	for _, rulesVersion := range []uint32{2, statemachine.RulesVersion} {
		t.Run(fmt.Sprint("sealed under rules version ", rulesVersion), func(t *testing.T) {
			t.Parallel()
			state := newRegistryWithRules(t, rulesVersion)
			require.Nil(t, state.Refute(state.Seal(state.NewClaim(0, 20), firstEvent), firstEvent).Err)
			disproved := state.Seal(state.NewClaim(0, 20), firstEvent)
			open := state.NewClaim(0, 20)
			open.WindowMs *= 10
			state.Seal(open)
			sealEmptyClaims(state, 11_000)
			state.AdvanceClock(windowMs)
			require.Nil(t, state.SubmitEvidence(disproved, firstEvent).Err)
			state.Restart(func() { state.RulesVersion = statemachine.RulesVersion })
			for range 20 { // These ticks migrate and settle the claims.
				state.Tick(0)
			}
			require.Equal(t, []uint64{1}, listFirstPage(t, state, registry.ClaimQuery{NewestFirst: true, Status: statusRefuted}))
			require.Equal(t, []uint64{2}, listFirstPage(t, state, registry.ClaimQuery{NewestFirst: true, HasLateEvidence: new(true)}))
			require.Equal(t, []uint64{3}, listFirstPage(t, state, registry.ClaimQuery{NewestFirst: true, Status: statusOpen}))
		})
	}
}

func TestFirstPageOutsideSeriesReachesPastManySeriesClaims(t *testing.T) {
	t.Parallel()
	const seriesClaimCount = 10_500
	state := newSeriesRegistry(t)
	sealEmptyClaims(state, 1)
	state.Seal(state.NewSeriesClaim(0, state.Chain.Head()))
	for range seriesClaimCount {
		state.AddBlocks(1)
		state.Seal(state.NewSeriesClaim(state.Chain.Head(), state.Chain.Head()))
	}
	for _, status := range []bcrv1.ClaimStatus{0, statusOpen} {
		require.Equal(t, []uint64{1}, listFirstPage(t, state, registry.ClaimQuery{NewestFirst: true, ExcludeSeries: true, Status: status}))
	}
}

// requireListsMatchClaims compares the list of each combination of conditions with a scan of all claims.
func requireListsMatchClaims(t *testing.T, state *registrytest.Registry) {
	var claims []*bcrv1.SealedClaim
	for sequence := range state.View().LastSequence() {
		sealed, err := state.View().GetClaim(sequence + 1)
		require.NoError(t, err)
		claims = append(claims, sealed)
	}
	for combination := range len(bcrv1.ClaimStatus_name) * 8 {
		query := registry.ClaimQuery{
			Status: bcrv1.ClaimStatus(combination / 8), NewestFirst: combination&1 != 0, ExcludeSeries: combination&2 != 0, PageSize: 50,
		}
		if combination&4 != 0 {
			query.HasLateEvidence = new(true)
		}
		var expected []uint64
		for _, sealed := range claims {
			if (query.Status == 0 || sealed.GetStatus() == query.Status) && (!query.ExcludeSeries || sealed.GetSeriesId() == 0) &&
				(query.HasLateEvidence == nil || sealed.GetHasLateEvidence()) {
				expected = append(expected, sealed.GetSequence())
			}
		}
		if query.NewestFirst {
			slices.Reverse(expected)
		}
		require.Equal(t, expected[:min(len(expected), 50)], listFirstPage(t, state, query), "%+v", query)
	}
}

func TestListsByStatusAreExactAcrossTheUpgrade(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			original := newRegistry(t)
			applyBursts(original, rand.New(rand.NewPCG(seed, 2)))
			upgraded := registrytest.New(t)
			upgraded.RulesVersion = 2
			for i, batch := range slices.Collect(slices.Chunk(original.Log, len(original.Log)/8)) {
				if uint64(i) == 2*seed {
					upgraded.RulesVersion = statemachine.RulesVersion
				}
				upgraded.ReplayEntries(batch)
				requireListsMatchClaims(t, upgraded)
			}
		})
	}
}
