package httpserver_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// newReadHandler serves method in the class of single reads.
func newReadHandler(method func(*bcrv1.StreamVerdictsRequest) error) http.Handler {
	handler := connect.NewUnaryHandlerSimple("/", func(_ context.Context, request *bcrv1.StreamVerdictsRequest) (*bcrv1.StreamVerdictsResponse, error) {
		return new(bcrv1.StreamVerdictsResponse), method(request)
	}, httpserver.WithDefaults())
	return admission.NewGate(admission.Config{}).WrapProcedure(bcrv1connect.RegistryServiceGetVerdictProcedure, false, handler)
}

func postBody(handler http.Handler, contentType string, body []byte) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body))
	request.Header.Set("Content-Type", contentType)
	return serveRequest(handler, request)
}

func TestRequestThatWouldExpandInMemoryIsRefusedBeforeItsHandler(t *testing.T) {
	handler := newReadHandler(func(*bcrv1.StreamVerdictsRequest) error { return nil })
	request := &bcrv1.StreamVerdictsRequest{Policy: &bcrv1.Policy{Filter: &bcrv1.Filter{Clauses: make([]*bcrv1.Clause, 400)}}}
	for contentType, marshal := range map[string]func(proto.Message) ([]byte, error){"application/proto": proto.Marshal, "application/json": protojson.Marshal} {
		body, err := marshal(request)
		require.NoError(t, err)
		response := postBody(handler, contentType, body)
		require.Equal(t, http.StatusBadRequest, response.Code, contentType)
		require.Contains(t, response.Body.String(), "too many elements")
	}
}

func TestWaitingRequestsAreChargedForTheirDecodedSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cursorCount, decodedBytes, budgetBytes = 500_000, 8 * 500_000, 128 * mebibyte
		body, err := proto.Marshal(&bcrv1.StreamVerdictsRequest{Cursors: slices.Repeat([]uint64{1000}, cursorCount)})
		require.NoError(t, err)
		handler := newReadHandler(func(*bcrv1.StreamVerdictsRequest) error {
			<-t.Context().Done()
			return nil
		})
		var isRefused atomic.Bool
		for admittedCount := 0; !isRefused.Load(); admittedCount++ {
			require.LessOrEqual(t, admittedCount*decodedBytes, budgetBytes)
			go func() {
				isRefused.Store(postBody(handler, "application/proto", body).Code == http.StatusTooManyRequests)
			}()
			synctest.Wait()
		}
	})
}

func TestSmallBodiesAreDecodedOnWorkers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		var decodedCount atomic.Int32
		handler := newAdmittedHandler(bytes.Clone, connect.WithCodec(slowCodec{func() {
			decodedCount.Add(1)
			<-t.Context().Done()
		}}))
		startRequests(func() { serveRequest(handler, newRequest(t, 8000)) })
		require.EqualValues(t, 2, decodedCount.Load())
	})
}

func TestErrorThatQuotesTheRequestIsTruncated(t *testing.T) {
	handler := newReadHandler(func(request *bcrv1.StreamVerdictsRequest) error {
		return apierror.New(apierror.InvalidArgument, "invalid wallets %s", request.GetWallets())
	})
	for _, format := range []string{`{"%s": 1}`, `{"wallets": ["%s"]}`} {
		message := fmt.Sprintf(format, strings.Repeat("é", 100_000))
		response := postBody(handler, "application/grpc+json", append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...))
		trailers := fmt.Sprint(response.Header())
		require.Less(t, len(trailers), 32<<10)
		require.Contains(t, trailers, "Grpc-Status:[3]")
	}
}
