package client_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/multiplex"
	"github.com/wuyan-lending/bcr/internal/encoding/multiplexcodec"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// overlapTime is how long a fake server or dial takes, so that concurrent calls overlap.
const overlapTime = 200 * time.Millisecond

// echoReplica returns each claim's signature as its id, or else failure.
type echoReplica struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	failure          error
	multiplexedCount atomic.Int64
}

func (r *echoReplica) SubmitClaim(_ context.Context, request *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
	time.Sleep(overlapTime)
	return &bcrv1.SubmitClaimResponse{ClaimId: request.GetSignature()}, connecterror.Encode(r.failure)
}

func (r *echoReplica) Multiplex(_ context.Context, request *bcrv1.MultiplexRequest, stream *connect.ServerStream[bcrv1.MultiplexResponse]) (err error) {
	r.multiplexedCount.Add(1)
	time.Sleep(overlapTime)
	if apierror.ReasonOf(r.failure) == apierror.OutcomeUnknown {
		return nil // The stream ends without results.
	} else if r.failure != nil {
		return connecterror.Encode(r.failure)
	}
	calls, err := multiplexcodec.DecodeCalls(request)
	for index, call := range slices.Backward(calls) {
		var submission bcrv1.SubmitClaimRequest
		decodeErr := proto.Unmarshal(call.AppendRequest(nil), &submission)
		response, encodeErr := proto.Marshal(&bcrv1.SubmitClaimResponse{ClaimId: submission.GetSignature()})
		result := &bcrv1.CallResult{RequestIndex: uint32(index), Response: response}
		err = errors.Join(err, decodeErr, encodeErr, stream.Send(&bcrv1.MultiplexResponse{Results: []*bcrv1.CallResult{result}}))
	}
	return err
}

// submitConcurrently makes one attempt for each of many claims, and requires the expected reason for all of them.
func (r *echoReplica) submitConcurrently(t *testing.T, config client.Config, expected apierror.Reason) {
	// An admission gate would refuse the requests that a busy machine leaves queued past its timeout.
	_, handler := bcrv1connect.NewRegistryServiceHandler(r, connect.WithReadMaxBytes(multiplex.MaxRequestBytes))
	config.ReplicaURLs, config.RetryTimeout, config.AttemptTimeout = []string{startServer(t, handler)}, time.Nanosecond, time.Minute
	registry := newClient(t, config)
	var group sync.WaitGroup
	for index := range 100 {
		group.Go(func() {
			request := &bcrv1.SubmitClaimRequest{Signature: strconv.Itoa(index), ProvenMembers: make([]byte, 200*index)}
			request.Claim = &bcrv1.Claim{Scope: &bcrv1.Scope{Filter: &bcrv1.Filter{Encoded: bytes.Repeat([]byte{byte(index % 50)}, 3000)}}}
			response, err := registry.SubmitClaim(t.Context(), request)
			if assert.Equal(t, expected, apierror.ReasonOf(err), "error: %v", err) && expected == 0 {
				assert.Equal(t, request.GetSignature(), response.GetClaimId())
			}
		})
	}
	group.Wait()
}

func TestOutcomeOfCoalescedWrites(t *testing.T) {
	for name, failure := range map[string]error{
		"each caller gets its own result":    nil,
		"a refused stream is a refusal":      newError(apierror.NoQuorum),
		"a missing result leaves it unknown": newError(apierror.OutcomeUnknown),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replica := &echoReplica{failure: failure}
			replica.submitConcurrently(t, client.Config{}, apierror.ReasonOf(failure))
			require.Positive(t, replica.multiplexedCount.Load())
		})
	}
}

func TestCoalescedWritesWithoutAConnectionAreRefused(t *testing.T) {
	t.Parallel()
	failDial := func(context.Context, string, string) (net.Conn, error) {
		time.Sleep(overlapTime)
		return nil, net.ErrClosed
	}
	new(echoReplica).submitConcurrently(t, client.Config{DialContext: failDial}, apierror.Unavailable)
}

func TestCallsWithTheirOwnHeadersAreNotCoalesced(t *testing.T) {
	t.Parallel()
	addHeader := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			request.Header().Set("Authorization", "Bearer proxy")
			return next(ctx, request)
		}
	})
	replica := &echoReplica{}
	replica.submitConcurrently(t, client.Config{Interceptors: []connect.Interceptor{addHeader}}, 0)
	require.Zero(t, replica.multiplexedCount.Load())
}

func TestClientResendsABoundedNumberOfOverloadedClaims(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const claimCount, maxResentCount = 1000, 256
		var attemptCount atomic.Int64
		recoveryTime := time.Now().Add(time.Second)
		answer := connect.UnaryInterceptorFunc(func(connect.UnaryFunc) connect.UnaryFunc {
			return func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
				if attemptCount.Add(1); time.Now().Before(recoveryTime) {
					return nil, connecterror.Encode(newError(apierror.Overloaded))
				}
				return connect.NewResponse(&bcrv1.SubmitClaimResponse{}), nil
			}
		})
		registry := newClient(t, client.Config{ReplicaURLs: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}, Interceptors: []connect.Interceptor{answer}})
		var group sync.WaitGroup
		for range claimCount {
			group.Go(func() {
				_, err := registry.SubmitClaim(t.Context(), &bcrv1.SubmitClaimRequest{})
				assert.NoError(t, err)
			})
		}
		synctest.Wait()
		assert.LessOrEqual(t, attemptCount.Load(), int64(claimCount+maxResentCount))
		group.Wait()
	})
}
