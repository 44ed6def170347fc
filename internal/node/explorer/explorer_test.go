package explorer_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/explorer"
	"github.com/wuyan-lending/bcr/policy"
)

func sendRequest(method, path string) *httptest.ResponseRecorder {
	mux, response := http.NewServeMux(), httptest.NewRecorder()
	getCatalog := func() (policy.Catalog, error) { return policy.Catalog{Chain: policy.Base}, nil }
	explorer.Register(mux, common.Hash{}, getCatalog, func() ([]genesis.Chain, error) { return nil, nil })
	mux.ServeHTTP(response, httptest.NewRequest(method, path, nil))
	return response
}

func TestFilesHaveTheirContentTypes(t *testing.T) {
	for path, contentType := range map[string]string{
		"/":                      "text/html",
		"/explorer/main.js":      "text/javascript",
		"/explorer/style.css":    "text/css",
		"/explorer/catalog.json": "application/json",
	} {
		response := sendRequest(http.MethodGet, path)
		require.Equal(t, http.StatusOK, response.Code, path)
		require.Contains(t, response.Header().Get("Content-Type"), contentType)
	}
}

func TestCatalogHasThePoliciesOfTheRegistrysChain(t *testing.T) {
	catalog := sendRequest(http.MethodGet, "/explorer/catalog.json").Body.String()
	require.Contains(t, catalog, "No liquidation on Base")
	require.NotContains(t, catalog, "Ethereum mainnet")
}

func TestOtherPathsAndMethodsAreRefused(t *testing.T) {
	require.Equal(t, http.StatusNotFound, sendRequest(http.MethodGet, "/missing").Code)
	require.Equal(t, http.StatusNotFound, sendRequest(http.MethodGet, "/explorer/missing.js").Code)
	require.Equal(t, http.StatusMethodNotAllowed, sendRequest(http.MethodPost, "/").Code)
}
