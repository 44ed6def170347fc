package admission

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func TestMultiplexedCallsAreLimitedByTheirOwnClass(t *testing.T) {
	gate := NewGate(Config{UploadMemoryBytes: 8 * callOverheadBytes})
	gate.WrapProcedure(api.RegistryServiceSubmitClaimProcedure, false, nil)
	var calls []*Call
	handler := gate.WrapProcedure(api.RegistryServiceMultiplexProcedure, true, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		for range 10 {
			if _, call, err := StartCall(request.Context(), api.RegistryServiceSubmitClaimProcedure, 0); err == nil {
				calls = append(calls, call)
			}
		}
		require.NoError(t, calls[0].FinishCall(maxTransitBytes))
		require.ErrorIs(t, calls[1].FinishCall(mib), errFull)
		for _, call := range calls[2:] {
			require.NoError(t, call.FinishCall(100), "the response of a write must not be refused")
		}
	}))
	handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil))
	require.Len(t, calls, 6)
	for _, opened := range gate.classes {
		usedBytes, _ := opened.memory.public.getUsage()
		require.Zero(t, usedBytes, opened.name)
	}
}
