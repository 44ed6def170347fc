package load

import (
	"encoding/pem"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// startDriver returns a driver of one replica that handler implements.
func startDriver(t *testing.T, retryTimeout time.Duration, handler http.HandlerFunc) (*Driver, *httptest.Server) {
	t.Helper()
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	cluster, err := Connect([]string{server.URL}, "", &genesis.Genesis{CACertificate: string(certificate)})
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	driver := &Driver{
		Cluster:  cluster,
		workload: &workload.Workload{RetryTimeout: workload.Duration{Duration: retryTimeout}},
		logger:   slog.New(slog.DiscardHandler),
		history:  &history.History{Setup: history.Setup{StartTime: time.Now()}},
	}
	require.NoError(t, driver.createClients())
	t.Cleanup(driver.client.Close)
	return driver, server
}

func refuseRequest(writer http.ResponseWriter, request *http.Request) {
	_ = connect.NewErrorWriter().Write(writer, request, connecterror.Encode(apierror.New(apierror.Overloaded, "overloaded")))
}

func requireReason(t *testing.T, expected apierror.Reason, driver *Driver, provenSize int) {
	t.Helper()
	_, attempt := sendOnce(t.Context(), driver.replicas[0], 0, driver.client.SubmitClaim, &bcrv1.SubmitClaimRequest{ProvenMembers: make([]byte, provenSize)})
	require.Equal(t, expected, attempt.Reason)
}

func listAttempts(t *testing.T, driver *Driver, scheduled time.Duration) (attempts []history.Call) {
	sendWithRetries(t.Context(), driver, 0, scheduled, driver.client.SubmitClaim, &bcrv1.SubmitClaimRequest{}, func(_ *bcrv1.SubmitClaimResponse, attempt history.Call) {
		attempts = append(attempts, attempt)
	})
	return attempts
}

func TestRefusalBeforeTheUploadEndsIsNotAnUnknownOutcome(t *testing.T) {
	driver, _ := startDriver(t, 0, refuseRequest)
	for _, size := range []int{8 << 20, 0, 200 << 10, 8 << 20} {
		requireReason(t, apierror.Overloaded, driver, size)
	}
}

func TestOnlyAFailedDialCountsAsNotSent(t *testing.T) {
	driver, server := startDriver(t, 0, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	requireReason(t, apierror.OutcomeUnknown, driver, 1)
	server.Close()
	requireReason(t, apierror.Unavailable, driver, 1)
}

func TestRetryTimeoutCountsFromTheScheduledTime(t *testing.T) {
	driver, _ := startDriver(t, time.Minute, refuseRequest)
	require.Len(t, listAttempts(t, driver, -time.Minute), 1)
}

func TestUnknownOutcomeIsResentPastTheRetryTimeoutAndEveryAttemptIsRecorded(t *testing.T) {
	var requestCount atomic.Int32
	driver, _ := startDriver(t, 0, func(writer http.ResponseWriter, request *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			panic(http.ErrAbortHandler)
		case 2:
			refuseRequest(writer, request)
		default:
			writer.Header().Set("Content-Type", "application/proto")
		}
	})
	var reasons []apierror.Reason
	for _, attempt := range listAttempts(t, driver, 0) {
		reasons = append(reasons, attempt.Reason)
	}
	require.Equal(t, []apierror.Reason{apierror.OutcomeUnknown, apierror.Overloaded, 0}, reasons)
}
