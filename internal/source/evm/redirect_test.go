package evm

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRedirectOfAnEndpointIsNotFollowed(t *testing.T) {
	target := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the client followed the redirect") }))
	defer target.Close()
	redirector := httptest.NewServer(http.RedirectHandler(target.URL, http.StatusTemporaryRedirect))
	defer redirector.Close()
	endpoint, err := NewEndpoint(redirector.URL, 0, slog.Default())
	require.NoError(t, err)
	defer endpoint.Close()
	require.Error(t, endpoint.postJSON(t.Context(), nil, new(bytes.Buffer)))
}
