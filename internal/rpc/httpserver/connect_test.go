package httpserver_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func TestMisspelledJSONFieldIsRefused(t *testing.T) {
	_, handler := admission.NewGate(admission.Config{}).WrapService(
		bcrv1connect.NewRegistryServiceHandler(bcrv1connect.UnimplementedRegistryServiceHandler{}, httpserver.WithDefaults()))
	for _, contentType := range []string{"application/json", "application/json; charset=UTF-8"} {
		request := httptest.NewRequest(http.MethodPost, bcrv1connect.RegistryServiceGetVerdictProcedure, strings.NewReader(`{"policy":{"minbond":1000}}`))
		request.Header.Set("Content-Type", contentType)
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		require.Equal(t, http.StatusBadRequest, recorder.Code)
		require.Contains(t, recorder.Body.String(), "minbond")
	}
}
