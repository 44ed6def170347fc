package sealing

import (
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

func TestEveryUnsealedBodyIsChargedAndStopsOnlyLargeClaims(t *testing.T) {
	filter, err := claim.NewFilter([]claim.Term{{Slot: claim.Topic1}})
	require.NoError(t, err)
	newCandidate := func(subject *common.Address, bodyBytes int) *Candidate {
		statement := &claim.Claim{Scope: claim.Scope{Subject: subject, Filter: filter}}
		return &Candidate{Seal: registry.Seal{Claim: statement, Members: claim.VerifiedMembers{Body: make([]byte, bodyBytes)}}}
	}
	small, large, series := newCandidate(new(common.Address), 100), newCandidate(new(common.Address), 1<<20), newCandidate(nil, 1<<20)
	synctest.Test(t, func(t *testing.T) {
		admission.NewGate(admission.Config{}).WrapProcedure("", false, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			ctx, quotas := request.Context(), newWriteQuotas()
			reasons := []apierror.Reason{apierror.NoQuorum, apierror.Overloaded, apierror.OutcomeUnknown, apierror.FailedPrecondition}
			for _, candidate := range []*Candidate{large, series} {
				for i := range refusedBytesBurst >> 20 {
					require.NoError(t, quotas.checkBody(ctx, candidate))
					failure := apierror.New(reasons[i%len(reasons)], "injected")
					for j, outcome := range []Outcome{{Err: failure, WasProposed: true}, {Err: failure}, {Sequence: 1, WasProposed: true}} {
						candidate.ID = common.Hash{byte(i), byte(j)}
						quotas.chargeOutcome(ctx, candidate, outcome)
					}
				}
				require.ErrorIs(t, quotas.checkBody(ctx, candidate), errBodyQuota)
			}
			require.NoError(t, quotas.checkClaim(ctx, small))
			require.NoError(t, quotas.checkBody(ctx, small))
			time.Sleep(time.Second)
			require.NoError(t, quotas.checkBody(ctx, large))
		})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil))
	})
}

func TestSmallBodyIsChargedUnlessTheRegistryIsToBlame(t *testing.T) {
	for reason, expected := range map[apierror.Reason]error{apierror.NoQuorum: nil, apierror.Superseded: errRefusalQuota} {
		synctest.Test(t, func(t *testing.T) {
			admission.NewGate(admission.Config{}).WrapProcedure("", false, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				ctx, quotas, small := request.Context(), newWriteQuotas(), createCandidate(1, maxSmallBodyBytes)
				for range refusedBytesBurst / maxSmallBodyBytes {
					quotas.chargeOutcome(ctx, small, Outcome{Err: apierror.New(reason, "injected"), WasProposed: true})
				}
				require.ErrorIs(t, quotas.checkClaim(ctx, small), expected)
			})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil))
		})
	}
}
