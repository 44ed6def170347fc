package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func TestOneHostsLargeEvaluationsStarveNoOtherVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const evaluationTime = time.Second
		gate := admission.NewGate(admission.Config{})
		handler := gate.WrapProcedure(bcrv1connect.RegistryServiceGetVerdictProcedure, false, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			attemptCount := 0
			_, err := runEvaluation(request.Context(), func(context.Context) (any, error) {
				if attemptCount++; request.URL.Path == "/small" {
					return nil, nil
				}
				if attemptCount == 1 {
					return nil, verdict.ErrLargeEvaluation
				}
				time.Sleep(evaluationTime)
				return nil, nil
			})
			assert.NoError(t, err)
		}))
		measureVerdict := func(address, path string) time.Duration {
			request, start := httptest.NewRequest(http.MethodPost, path, nil), time.Now()
			request.RemoteAddr = address
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, request)
			assert.Equal(t, http.StatusOK, response.Code)
			return time.Since(start)
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		for port := range 500 {
			flood.Go(func() { measureVerdict(fmt.Sprint("otherHost:", port), "/large") })
		}
		synctest.Wait()
		require.Zero(t, measureVerdict("otherHost:1", "/small"))
		require.LessOrEqual(t, measureVerdict("lender:1", "/large"), 3*evaluationTime)
	})
}
