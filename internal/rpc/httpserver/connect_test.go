package httpserver_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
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

// largeRegistry has a response that net/http sends in several chunks.
type largeRegistry struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
}

func (largeRegistry) GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
	return &bcrv1.GetRegistryResponse{RegistryId: strings.Repeat("a", 1<<20)}, nil
}

func TestBinaryUnaryResponseStatesItsLength(t *testing.T) {
	_, handler := admission.NewGate(admission.Config{}).WrapService(bcrv1connect.NewRegistryServiceHandler(largeRegistry{}, httpserver.WithDefaults()))
	server := httptest.NewServer(handler)
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+bcrv1connect.RegistryServiceGetRegistryProcedure, http.NoBody)
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/proto")
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Greater(t, len(body), 1<<20)
	require.EqualValues(t, len(body), response.ContentLength)
}
