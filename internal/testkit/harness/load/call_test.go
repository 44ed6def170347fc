package load

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func startReplica(t *testing.T, handler http.Handler) (*replica, *httptest.Server) {
	t.Helper()
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	cluster, err := Connect([]string{server.URL}, "", string(certificate))
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	return cluster.replicas[0], server
}

func requireReason(t *testing.T, expected apierror.Reason, target *replica, provenSize int) {
	t.Helper()
	err := target.sendRequest(t.Context(), &bcrv1.SubmitClaimRequest{ProvenMembers: make([]byte, provenSize)}, new(bcrv1.SubmitClaimResponse))
	reason, _ := classifyError(err)
	require.Equal(t, expected, reason, err)
}

func TestRefusalBeforeTheUploadEndsIsNotAnUnknownOutcome(t *testing.T) {
	target, _ := startReplica(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = connect.NewErrorWriter().Write(writer, request, connecterror.Encode(apierror.New(apierror.Overloaded, "overloaded")))
	}))
	for _, size := range []int{8 << 20, 0, 200 << 10, 8 << 20} {
		requireReason(t, apierror.Overloaded, target, size)
	}
}

func TestOnlyAFailedDialCountsAsNotSent(t *testing.T) {
	target, server := startReplica(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	requireReason(t, apierror.OutcomeUnknown, target, 1)
	server.Close()
	requireReason(t, apierror.Unavailable, target, 1)
}
