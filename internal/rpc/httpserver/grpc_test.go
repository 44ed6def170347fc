package httpserver_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func TestReflectionDescribesOnlyTheServedServices(t *testing.T) {
	mux := httpserver.NewMux(httpserver.NewMetrics(), nil)
	mux.Handle(bcrv1connect.NewIndexServiceHandler(bcrv1connect.UnimplementedIndexServiceHandler{}))
	server := httptest.NewUnstartedServer(mux)
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	stream := grpcreflect.NewClient(server.Client(), server.URL, connect.WithGRPC()).NewStream(t.Context())
	names, listErr := stream.ListServices()
	files, fileErr := stream.FileContainingSymbol(bcrv1connect.IndexServiceName)
	_, closeErr := stream.Close()
	require.NoError(t, errors.Join(listErr, fileErr, closeErr))
	require.ElementsMatch(t, []protoreflect.FullName{grpchealth.HealthV1ServiceName, bcrv1connect.IndexServiceName}, names)
	require.NotEmpty(t, files)
}

func TestHealthFollowsReadiness(t *testing.T) {
	var readyErr error
	mux := httpserver.NewMux(httpserver.NewMetrics(), func() error { return readyErr })
	checkHealth := func(body string) string {
		request := httptest.NewRequest(http.MethodPost, "/grpc.health.v1.Health/Check", strings.NewReader(body))
		request.Header.Set("Content-Type", "application/json")
		return serveRequest(mux, request).Body.String()
	}
	require.Contains(t, checkHealth("{}"), "STATUS_SERVING")
	require.Contains(t, checkHealth(`{"service": "other"}`), "not_found")
	readyErr = errors.New("recovering")
	require.Contains(t, checkHealth("{}"), "NOT_SERVING")
}
