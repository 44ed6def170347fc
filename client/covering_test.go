package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const finalityDelay = 15 * time.Minute

// simulateVerdicts returns the verdicts on a wallet that is liquidated at liquidationTime.
func simulateVerdicts(liquidationTime time.Time) func() (*bcrv1.GetVerdictResponse, error) {
	return func() (*bcrv1.GetVerdictResponse, error) {
		finalizedTime := time.Now().Add(-finalityDelay)
		verdict := &bcrv1.Verdict{Kind: bcrv1.VerdictKind_VERDICT_KIND_CLEAN, SweptTimestamp: uint64(finalizedTime.Unix())}
		if finalizedTime.After(liquidationTime) {
			verdict = &bcrv1.Verdict{Kind: bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND}
		}
		return &bcrv1.GetVerdictResponse{Verdict: verdict}, nil
	}
}

func TestWaitUntilCoveredSeesALiquidationThatWasNotYetFinal(t *testing.T) {
	for offset, expected := range map[time.Duration]bcrv1.VerdictKind{
		-time.Minute: bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, 0: bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, time.Minute: bcrv1.VerdictKind_VERDICT_KIND_CLEAN,
	} {
		synctest.Test(t, func(t *testing.T) {
			response, err := client.WaitUntilCovered(t.Context(), time.Now(), simulateVerdicts(time.Now().Add(offset)))
			require.NoError(t, err)
			require.Equal(t, expected, response.GetVerdict().GetKind(), offset)
		})
	}
}

func TestWaitUntilCoveredReturnsNoEarlierVerdictOnFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		response, err := client.WaitUntilCovered(ctx, time.Now(), simulateVerdicts(time.Now()))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Nil(t, response)
		_, err = client.WaitUntilCovered(t.Context(), time.Now().Add(time.Hour), simulateVerdicts(time.Now()))
		require.ErrorContains(t, err, "is in the future")
	})
}
