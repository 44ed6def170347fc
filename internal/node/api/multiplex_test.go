package api

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/multiplexcodec"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// sendAfterDelays adds one result after each delay, like a handler, and returns the error of the last flush.
func sendAfterDelays(send func(*bcrv1.MultiplexResponse) error, delays ...time.Duration) error {
	results := &resultSender{send: send, maxDelay: maxResultDelay}
	for _, delay := range delays {
		time.Sleep(delay)
		results.addResult(&bcrv1.CallResult{})
	}
	return results.flushResults()
}

func TestSlowCallDoesNotDelayOtherResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, resultCounts := time.Now(), map[time.Duration]int{}
		require.NoError(t, sendAfterDelays(func(response *bcrv1.MultiplexResponse) error {
			resultCounts[time.Since(startTime)] = len(response.GetResults())
			return nil
		}, 0, time.Millisecond, time.Second-time.Millisecond))
		require.Equal(t, map[time.Duration]int{maxResultDelay: 2, time.Second: 1}, resultCounts)
	})
}

func TestFailedStreamWaitsForItsCallsAndIsNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		err := sendAfterDelays(func(*bcrv1.MultiplexResponse) error { return io.ErrClosedPipe }, 0, time.Second)
		require.Equal(t, apierror.OutcomeUnknown, apierror.ReasonOf(err))
		require.Equal(t, time.Second, time.Since(startTime))
	})
}

func TestPanicFailsOnlyItsCall(t *testing.T) {
	handler := newUnaryHandler(func(_ context.Context, request *bcrv1.GetClaimRequest) (*bcrv1.GetClaimResponse, error) {
		return &bcrv1.GetClaimResponse{CommitIndex: 1 / request.GetSequence()}, nil
	})
	var calls []multiplexedCall
	var reasons [2]apierror.Reason
	for i := range reasons {
		request, err := proto.Marshal(&bcrv1.GetClaimRequest{Sequence: uint64(i)})
		require.NoError(t, err)
		calls = append(calls, multiplexedCall{t.Context(), multiplexcodec.Call{Remainder: request}, func(_ proto.Message, err error) { reasons[i] = apierror.ReasonOf(err) }})
	}
	handler(t.Context(), calls)
	require.Equal(t, [2]apierror.Reason{apierror.Internal, 0}, reasons)
}

// verdictOutcome has the times, since the start of its batch, of a call's response and from which it measured the head's lag.
type verdictOutcome struct {
	latency, headLag time.Duration
	reason           apierror.Reason
}

// evaluateThreeCalls evaluates a batch whose second call runs evaluateSecond.
func evaluateThreeCalls(t *testing.T, evaluateSecond func()) (outcomes [3]verdictOutcome) {
	synctest.Test(t, func(*testing.T) {
		startTime, calls := time.Now(), make([]sharedCall, len(outcomes))
		for i := range calls {
			calls[i].respond = func(_ proto.Message, err error) {
				outcomes[i].latency, outcomes[i].reason = time.Since(startTime), apierror.ReasonOf(err)
			}
			calls[i].read = func(_ context.Context, _ *registry.View, now time.Time) (proto.Message, error) {
				if outcomes[i].headLag = now.Sub(startTime); i == 1 {
					evaluateSecond()
				}
				return &bcrv1.GetVerdictResponse{}, nil
			}
		}
		evaluateCalls(calls, nil, time.Now())
	})
	return outcomes
}

func TestLargeVerdictDoesNotBlockTheRestOfItsBatch(t *testing.T) {
	outcomes := evaluateThreeCalls(t, func() { time.Sleep(time.Minute) })
	require.Equal(t, [3]verdictOutcome{{}, {latency: time.Minute}, {latency: maxResultDelay}}, outcomes)
}

func TestEarlierVerdictsOfABatchDoNotCountAgainstMaxLag(t *testing.T) {
	const duration = maxResultDelay / 2
	outcomes := evaluateThreeCalls(t, func() { time.Sleep(duration) })
	require.Equal(t, [3]verdictOutcome{{}, {latency: duration}, {latency: duration}}, outcomes)
}

func TestPanicFailsOnlyItsVerdict(t *testing.T) {
	outcomes := evaluateThreeCalls(t, func() { panic("injected") })
	require.Equal(t, [3]verdictOutcome{{}, {reason: apierror.Internal}, {}}, outcomes)
}

func TestGoroutinesOfASlowBatchDouble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, calls, delays := time.Now(), make([]sharedCall, 8), make([]time.Duration, 8)
		for i := range calls {
			calls[i].respond = func(proto.Message, error) {}
			calls[i].read = func(context.Context, *registry.View, time.Time) (proto.Message, error) {
				delays[i] = time.Since(startTime) / maxResultDelay
				time.Sleep(time.Minute)
				return &bcrv1.GetVerdictResponse{}, nil
			}
		}
		evaluateCalls(calls, nil, startTime)
		require.Equal(t, []time.Duration{0, 1, 2, 2, 3, 3, 3, 3}, delays)
	})
}
