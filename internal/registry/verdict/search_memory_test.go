package verdict_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// removeClaimIDs removes the part of a verdict that depends on the order of its search.
func removeClaimIDs(actual *bcrv1.Verdict) *bcrv1.Verdict {
	if coverage := actual.GetCoverage(); coverage != nil {
		coverage.ClaimIds, coverage.ClaimCount, coverage.IdsTruncated = nil, 0, false
	}
	return actual
}

func TestVerdictIsTheSameWithMemoryForFewOfTheClaims(t *testing.T) {
	const heightCount, claimCount = 400, 2000
	kinds := make(map[bcrv1.VerdictKind]bool)
	for _, maxLength := range []uint64{2, 10, 300} {
		state, limited, random := registrytest.New(t), verdict.NewEvaluator(loadInlineMembers), rand.New(rand.NewPCG(maxLength, 0))
		limited.SetMaxSpanCount(100)
		state.AddBlocks(heightCount)
		filters := []*claim.Filter{state.NewFilter(modelTerms[0]), state.NewFilter(modelTerms[1]), state.NewFilter(modelTerms[1:]...)}
		sealOneHeightClaims(state, filters[0], claimCount, func(_ uint64, statement *claim.Claim) {
			statement.FromHeight, statement.Filter = random.Uint64N(heightCount), filters[random.IntN(len(filters))]
			statement.ThroughHeight = min(statement.FromHeight+random.Uint64N(maxLength), heightCount-1)
			statement.Bond, statement.WindowMs = 2+random.Uint64N(1000), registrytest.WindowMs+random.Uint64N(5)/4
		})
		state.AdvanceClock(registrytest.WindowMs)
		for range 8 {
			required := verdict.Policy{Filter: state.NewFilter(modelTerms...), FirstHeight: 200 + random.Uint64N(150), MinBond: random.Uint64N(300)}
			required.TargetHeight = required.FirstHeight + random.Uint64N(50)
			expected, actual := getVerdict(t, state, required), readLinearizably(t, limited, state, &required, registrytest.Borrower)
			require.True(t, proto.Equal(removeClaimIDs(expected), removeClaimIDs(actual)), "expected %v, actual %v", expected, actual)
			kinds[actual.GetKind()] = true
		}
	}
	require.True(t, kinds[clean] && kinds[unknown])
}

func TestVerdictSkipsGroupsWhoseWindowsHaveNotEnded(t *testing.T) {
	const longWindowMs = 1 << 20
	state := newCleanRegistry(t)
	state.AddBlocks(10)
	required := verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: 9}
	sealOneHeightClaims(state, required.Filter, 5000, func(_ uint64, statement *claim.Claim) {
		statement.FromHeight, statement.ThroughHeight, statement.WindowMs = 0, 19, longWindowMs
	})
	state.Seal(state.NewClaim(0, 0))
	state.AdvanceClock(registrytest.WindowMs)
	yieldCount := 0
	ctx := verdict.WithYield(t.Context(), func() error { yieldCount++; return nil })
	verdicts, err := verdict.NewEvaluator(loadInlineMembers).Evaluate(ctx, state.View(), &required, time.Now(), registrytest.Borrower)
	require.NoError(t, err)
	requireVerdict(t, clean, noReason, verdicts[0])
	require.Less(t, yieldCount, 10)
}

func TestGroupedClaimsCountAtTheirDeadlineBehindAnOpenClaim(t *testing.T) {
	const longWindowMs = 1 << 20
	state := registrytest.New(t)
	state.AddBlocks(500)
	older := state.NewClaim(0, 0)
	older.WindowMs = 2 * longWindowMs
	state.Seal(older)
	sealOneHeightClaims(state, older.Filter, 500, func(_ uint64, statement *claim.Claim) { statement.WindowMs = longWindowMs })
	state.AdvanceClock(longWindowMs)
	requireVerdict(t, clean, noReason, getVerdict(t, state, verdict.Policy{TargetHeight: 499}))
	require.NoError(t, state.Store.BeginEpoch(2, false))
	requireVerdict(t, clean, noReason, getVerdict(t, state, verdict.Policy{TargetHeight: 499}))
}

func TestVerdictCountsEachClaimBeyondItsMemoryLimit(t *testing.T) {
	const claimCount = registry.GroupSize - 1
	state, limited, terms := registrytest.New(t), verdict.NewEvaluator(loadInlineMembers), deriveTerms(claimCount)
	limited.SetMaxSpanCount(claimCount)
	state.AddBlocks(1)
	for _, term := range terms {
		sealTermRanges(state, term, 0, 0)
	}
	state.AdvanceClock(registrytest.WindowMs)
	requireVerdict(t, clean, noReason, readLinearizably(t, limited, state, &verdict.Policy{Filter: state.NewFilter(terms...)}, registrytest.Borrower))
}

func TestOpenClaimAmongFinalRenewalsOfItsGroupIsNotClean(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(500)
	sealOneHeightClaims(state, state.NewFilter(registrytest.Liquidation), 500, func(index uint64, statement *claim.Claim) {
		if index == 100 {
			statement.WindowMs++
		}
	})
	state.AdvanceClock(registrytest.WindowMs)
	actual := getVerdict(t, state, verdict.Policy{TargetHeight: 499})
	requireVerdict(t, pending, historyOpen, actual)
	require.EqualValues(t, 99, actual.GetFinalHeight())
}
