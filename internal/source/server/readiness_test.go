package server

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestSourceIsUnreadyWhileItsIndexIsDamaged(t *testing.T) {
	fixture := newFixture(t, []ledger.Event{topicMatch})
	service := newService(fixture.source)
	handler := service.newHandler(prometheus.NewRegistry())
	getReadinessStatus := func() int {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/readyz", nil))
		return response.Code
	}
	coverage, err := fixture.source.Index.GetCoverage(t.Context())
	require.NoError(t, err)
	file, err := os.OpenFile(filepath.Join(fixture.dataDirectory, "index", coverage.Segments[0].Name), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	offset := bytes.Index(content, wallet[:])
	flipBit := func() {
		content[offset] ^= 1
		_, err := file.WriteAt(content, 0)
		require.NoError(t, err)
	}
	flipBit()
	_, err = service.PrepareClaim(t.Context(), fixture.newPrepareRequest(0))
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(err))
	require.Equal(t, http.StatusServiceUnavailable, getReadinessStatus())
	flipBit()
	require.Equal(t, http.StatusOK, getReadinessStatus())
}
