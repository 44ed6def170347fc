package claim_test

import (
	"math"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
)

func TestDefaultLimitsAreInclusive(t *testing.T) {
	limits, err := claim.LimitsFromProto(claim.DefaultLimits().ToProto())
	require.NoError(t, err)
	require.NoError(t, limits.Check(2, 3_600_000))
	require.NoError(t, limits.Check(math.MaxUint64, 604_800_000))
	requireReason(t, apierror.BondOutOfRange, limits.Check(1, 3_600_000))
	requireReason(t, apierror.WindowOutOfRange, limits.Check(2, 3_599_999))
	requireReason(t, apierror.WindowOutOfRange, limits.Check(2, 604_800_001))
}

func TestInvalidLimitsAreRefused(t *testing.T) {
	for _, limits := range []claim.Limits{
		{MinBond: 1, MinWindowMs: 1, MaxWindowMs: 1},
		{MinBond: 2, MaxWindowMs: 1},
		{MinBond: 2, MinWindowMs: 2, MaxWindowMs: 1},
		{MinBond: 2, MinWindowMs: 1, MaxWindowMs: math.MaxUint64},
	} {
		requireReason(t, apierror.InvalidArgument, limits.Validate())
	}
}

func TestSweepQuorumNeedsEnoughDistinctWatchers(t *testing.T) {
	quorum := claim.SweepQuorum{Watchers: []common.Address{wallet, otherWallet}, Threshold: 2}
	decoded, err := claim.SweepQuorumFromProto(quorum.ToProto())
	require.NoError(t, err)
	require.Equal(t, quorum, decoded)
	require.NoError(t, claim.SweepQuorum{}.Validate())
	require.Error(t, claim.SweepQuorum{Threshold: 1}.Validate())
	require.Error(t, claim.SweepQuorum{Watchers: []common.Address{wallet, wallet}, Threshold: 2}.Validate())
}

func TestOddBondBurnsTheLargerHalf(t *testing.T) {
	paid, burned := claim.SplitBond(math.MaxUint64)
	require.Equal(t, []uint64{1<<63 - 1, 1 << 63}, []uint64{paid, burned})
}
