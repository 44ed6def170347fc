package client_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// confirmHeadAt returns the error of a call to a source that handler serves.
func confirmHeadAt(t *testing.T, handler http.HandlerFunc) error {
	server := httptest.NewServer(handler)
	defer server.Close()
	sources, err := client.NewSources([]string{server.URL}, "")
	require.NoError(t, err)
	_, err = sources[0].ConfirmHead(t.Context(), &bcrv1.ConfirmHeadRequest{})
	return err
}

func TestSourceCannotMakeItsCallerAllocateMuch(t *testing.T) {
	for name, response := range map[string]struct {
		status      int
		contentType string
		body        []byte
	}{
		"empty elements": {http.StatusOK, "application/proto", bytes.Repeat([]byte{0x0a, 0}, 100_000)},
		"large message":  {http.StatusOK, "application/proto", protowire.AppendBytes([]byte{0x7a}, make([]byte, 2<<20))},
		"large error":    {http.StatusBadRequest, "application/json", []byte(`{"code": "invalid_argument", "details": [{}` + strings.Repeat(",{}", 100_000) + `]}`)},
	} {
		err := confirmHeadAt(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", response.contentType)
			writer.WriteHeader(response.status)
			_, _ = writer.Write(response.body)
		})
		assert.Equal(t, apierror.Unavailable, apierror.ReasonOf(err), name)
	}
}

func TestRedirectOfASourceIsNotFollowed(t *testing.T) {
	target := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the client followed the redirect") }))
	defer target.Close()
	err := confirmHeadAt(t, http.RedirectHandler(target.URL, http.StatusTemporaryRedirect).ServeHTTP)
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
}
