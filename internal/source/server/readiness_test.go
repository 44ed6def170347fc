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
	"github.com/wuyan-lending/bcr/internal/source/groups"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func getReadinessStatus(handler http.Handler) int {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/readyz", nil))
	return response.Code
}

func TestSourceIsUnreadyWhileItsIndexIsDamaged(t *testing.T) {
	fixture := newFixture(t, []ledger.Event{topicMatch})
	service := newService(fixture.source)
	handler := service.newHandler(prometheus.NewRegistry())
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
	require.Equal(t, http.StatusServiceUnavailable, getReadinessStatus(handler))
	flipBit()
	require.Equal(t, http.StatusOK, getReadinessStatus(handler))
}

// damagedChain returns its blocks without their events while isDamaged is set.
type damagedChain struct {
	sourcetest.Chain
	isDamaged bool
}

func (c *damagedChain) ReadBlock(height uint64, block *ledger.Block) error {
	err := c.Chain.ReadBlock(height, block)
	if c.isDamaged {
		block.Events = nil
	}
	return err
}

func (c *damagedChain) ReadGroup(location groups.Location, group *groups.Group) error {
	if c.isDamaged {
		return apierror.New(apierror.StorageFailure, "block %d is unreadable", location.Height)
	}
	return c.Chain.ReadGroup(location, group)
}

func TestSourceIsUnreadyWhileARequestedBlockIsDamaged(t *testing.T) {
	fixture := newFixture(t, []ledger.Event{topicMatch})
	require.NoError(t, fixture.source.Close())
	chain := &damagedChain{Chain: fixture.chain}
	built := sourcetest.Build(t, fixture.dataDirectory, chain)
	for name, sendRequest := range map[string]func(monitoredService) (any, error){
		"PrepareClaim": func(s monitoredService) (any, error) {
			return s.PrepareClaim(t.Context(), fixture.newPrepareRequest(0))
		},
		"ProveEvents": func(s monitoredService) (any, error) {
			return s.ProveEvents(t.Context(), &bcrv1.ProveEventsRequest{Scope: fixture.scope.ToProto()})
		},
		"FindOmissions": func(s monitoredService) (any, error) {
			return s.FindOmissions(t.Context(), &bcrv1.FindOmissionsRequest{Scope: fixture.scope.ToProto()})
		},
	} {
		service := newService(built)
		handler := service.newHandler(prometheus.NewRegistry())
		chain.isDamaged = true
		_, err := sendRequest(monitoredService{service})
		require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(err), name)
		require.Equal(t, http.StatusServiceUnavailable, getReadinessStatus(handler), name)
		chain.isDamaged = false
		require.Equal(t, http.StatusOK, getReadinessStatus(handler), name)
	}
}
