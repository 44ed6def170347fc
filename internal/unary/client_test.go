package unary

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/internal/base/upload"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const procedure = bcrv1connect.RegistryServiceSubmitClaimProcedure

// startServer returns a client of a Connect handler, which is served under a path prefix.
func startServer(t *testing.T, handle func(context.Context, *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error)) *Client {
	return startHTTPServer(t, connect.NewUnaryHandlerSimple(procedure, handle))
}

func startHTTPServer(t *testing.T, handler http.Handler) *Client {
	mux := http.NewServeMux()
	mux.Handle("/prefix"+procedure, handler)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	baseURL, err := url.Parse(server.URL + "/prefix/")
	require.NoError(t, err)
	client := NewClient(baseURL, &http.Transport{DialContext: new(net.Dialer).DialContext})
	t.Cleanup(client.CloseIdle)
	return client
}

func TestUploadsArriveAsOneMessageEachOnOneConnection(t *testing.T) {
	client := startServer(t, func(ctx context.Context, request *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
		call, _ := connect.CallInfoForHandlerContext(ctx)
		return &bcrv1.SubmitClaimResponse{ClaimId: request.GetSignature() + call.Peer().Addr, Sequence: uint64(len(request.GetProvenMembers()))}, nil
	})
	claimIDs := map[string]bool{}
	for _, size := range []int{0, 32 << 10, upload.LargeBytes, 4 << 20, 1} {
		request, response := &bcrv1.SubmitClaimRequest{Signature: "0x01", ProvenMembers: make([]byte, size)}, new(bcrv1.SubmitClaimResponse)
		require.NoError(t, client.Call(t.Context(), procedure, time.Minute, request, response))
		require.Contains(t, response.GetClaimId(), "0x01")
		require.EqualValues(t, size, response.GetSequence())
		claimIDs[response.GetClaimId()] = true
	}
	require.Len(t, claimIDs, 1)
}

// A proxy may send a 1xx response that the client did not ask for.
func TestInformationalResponseDoesNotShiftAnswersToLaterCalls(t *testing.T) {
	echo := connect.NewUnaryHandlerSimple(procedure, func(_ context.Context, request *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
		return &bcrv1.SubmitClaimResponse{ClaimId: request.GetSignature()}, nil
	})
	for status, provenSize := range map[int]int{http.StatusContinue: 0, http.StatusProcessing: 0, http.StatusEarlyHints: upload.LargeBytes} {
		client := startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.WriteHeader(status)
			echo.ServeHTTP(writer, request)
		}))
		signatures := []string{"first", "second"}
		var answers []string
		var errs []error
		for _, signature := range signatures {
			request, response := &bcrv1.SubmitClaimRequest{Signature: signature, ProvenMembers: make([]byte, provenSize)}, new(bcrv1.SubmitClaimResponse)
			errs = append(errs, client.Call(t.Context(), procedure, time.Minute, request, response))
			answers = append(answers, response.GetClaimId())
		}
		require.Equal(t, signatures, answers, "status %d, errors %v", status, errs)
	}
}

func TestErrorKeepsItsDetail(t *testing.T) {
	expected := &apierror.Error{Reason: apierror.InsufficientFunds, Message: "refused", MemberIndex: new(uint32(3)), CommitIndex: 9, Stored: true}
	client := startServer(t, func(context.Context, *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
		return nil, connecterror.Encode(expected)
	})
	err := client.Call(t.Context(), procedure, time.Minute, &bcrv1.SubmitClaimRequest{}, &bcrv1.SubmitClaimResponse{})
	require.Equal(t, expected, connecterror.Decode(err))
}

func TestRefusalOfAnUnreadSmallBodyKeepsItsConnection(t *testing.T) {
	client, request := startServer(t, nil), &bcrv1.SubmitClaimRequest{ProvenMembers: make([]byte, upload.LargeBytes-5)}
	require.ErrorContains(t, client.Call(t.Context(), "/missing", time.Minute, request, nil), "404")
	require.Len(t, client.getPool("/missing").idle, 1)
}

// callSilentServer calls a server that runs received and does not answer.
func callSilentServer(ctx context.Context, t *testing.T, timeout time.Duration, received func()) error {
	client := startServer(t, func(ctx context.Context, _ *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
		received()
		<-ctx.Done()
		return nil, ctx.Err()
	})
	return client.Call(ctx, procedure, timeout, &bcrv1.SubmitClaimRequest{}, &bcrv1.SubmitClaimResponse{})
}

func TestCallEndsAtItsTimeout(t *testing.T) {
	err := callSilentServer(t.Context(), t, 50*time.Millisecond, func() {})
	require.True(t, os.IsTimeout(err), err)
}

func TestCallEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.ErrorIs(t, callSilentServer(ctx, t, time.Hour, cancel), context.Canceled)
}

func TestPageOfAProxyIsNoAnswer(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusBadRequest, http.StatusBadGateway} {
		err := decodeResponse(&http.Response{StatusCode: status, Header: http.Header{"Content-Type": {"text/html"}}}, nil, &bcrv1.SubmitClaimResponse{})
		require.ErrorContains(t, err, fmt.Sprint(status))
		require.Nil(t, connecterror.Decode(err))
	}
}

func FuzzErrorStatusIsAlwaysAnError(f *testing.F) {
	f.Add([]byte(`{"code": "unavailable", "message": "m", "details": [{"type": "bcr.v1.ErrorDetail", "value": "CAE"}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		err := decodeResponse(&http.Response{StatusCode: http.StatusServiceUnavailable}, body, nil)
		require.Error(t, err)
		require.NotPanics(t, func() { _ = connecterror.Decode(err) })
	})
}

func TestHeartbeatsRestartTheTimeoutOfAQueuedUpload(t *testing.T) {
	const timeout = 2 * time.Second
	client := startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for start := time.Now(); time.Since(start) < timeout*5/4; time.Sleep(timeout / 20) {
			if request.Header.Get("Prefer") == upload.HeartbeatPreference {
				writer.WriteHeader(http.StatusProcessing)
			}
		}
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("Content-Type", "application/proto")
	}))
	request := &bcrv1.SubmitClaimRequest{ProvenMembers: make([]byte, upload.LargeBytes)}
	require.NoError(t, client.Call(upload.WithRetryTime(t.Context(), 0), procedure, timeout, request, &bcrv1.SubmitClaimResponse{}))
}
