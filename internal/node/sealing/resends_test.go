package sealing

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

// failedClaimCount bodies of 1 MiB are three times the burst.
const failedClaimCount = 3 * refusedBytesBurst >> 20

var (
	largeBody   = make([]byte, 1<<20)
	failedWrite = Outcome{Err: apierror.New(apierror.NoQuorum, "injected"), WasProposed: true}
)

func newLargeCandidate(index int) *Candidate {
	statement := &claim.Claim{Scope: claim.Scope{Subject: new(common.Address)}}
	return &Candidate{Seal: registry.Seal{ID: common.Hash{byte(index)}, Claim: statement, Members: claim.VerifiedMembers{Body: largeBody}}}
}

// runAfterQuorumLoss calls test once the first failedClaimCount claims have failed. No time passes.
func runAfterQuorumLoss(t *testing.T, test func(context.Context, *testing.T, writeQuotas)) {
	synctest.Test(t, func(t *testing.T) {
		admission.NewGate(admission.Config{}).WrapProcedure("", false, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			ctx, quotas := request.Context(), newWriteQuotas()
			for i := range failedClaimCount {
				quotas.chargeOutcome(ctx, newLargeCandidate(i), failedWrite)
			}
			require.ErrorIs(t, quotas.checkBody(ctx, newLargeCandidate(failedClaimCount)), errBodyQuota)
			test(ctx, t, quotas)
		})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil))
	})
}

func TestResendsPassAnExhaustedQuotaAndTheirSealsRestoreIt(t *testing.T) {
	runAfterQuorumLoss(t, func(ctx context.Context, t *testing.T, quotas writeQuotas) {
		for i := range failedClaimCount {
			resend := newLargeCandidate(i)
			require.NoError(t, quotas.checkBody(ctx, resend))
			quotas.chargeOutcome(ctx, resend, Outcome{Sequence: 1, WasProposed: true})
			quotas.chargeOutcome(ctx, newLargeCandidate(i), Outcome{Sequence: 1})
			require.Equal(t, i >= 2*failedClaimCount/3, quotas.checkBody(ctx, newLargeCandidate(failedClaimCount)) == nil, "after seal %d", i)
		}
	})
}

func TestOnlyResendsThatWriteUseTheBoundedExemptions(t *testing.T) {
	runAfterQuorumLoss(t, func(ctx context.Context, t *testing.T, quotas writeQuotas) {
		for range maxExemptResends + resentBytesBurst/len(largeBody) {
			for _, outcome := range []Outcome{{Err: failedWrite.Err}, failedWrite} {
				resend := newLargeCandidate(0)
				require.NoError(t, quotas.checkBody(ctx, resend))
				quotas.chargeOutcome(ctx, resend, outcome)
			}
		}
		require.ErrorIs(t, quotas.checkBody(ctx, newLargeCandidate(0)), errBodyQuota)
	})
}

func TestResendsAreSealedAfterRepeatedFaultsUsedTheirExemptions(t *testing.T) {
	runAfterQuorumLoss(t, func(ctx context.Context, t *testing.T, quotas writeQuotas) {
		const faultSeconds = 8
		writeCount := 0
		for range faultSeconds {
			for i := range failedClaimCount {
				if resend := newLargeCandidate(i); quotas.checkBody(ctx, resend) == nil {
					quotas.chargeOutcome(ctx, resend, failedWrite)
					writeCount++
				}
			}
			time.Sleep(time.Second)
		}
		prepaidBytes := (writeCount - maxExemptResends*failedClaimCount) * len(largeBody)
		require.LessOrEqual(t, prepaidBytes, resentBytesBurst+faultSeconds*refusedBytesPerSecond)
		for i := range failedClaimCount {
			resend := newLargeCandidate(i)
			require.NoError(t, quotas.checkBody(ctx, resend), "claim %d", i)
			quotas.chargeOutcome(ctx, resend, Outcome{Sequence: 1, WasProposed: true})
		}
		require.NoError(t, quotas.checkBody(ctx, newLargeCandidate(failedClaimCount)))
	})
}
