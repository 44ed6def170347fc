package admission

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/wuyan-lending/bcr/internal/base/credential"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	claimProcedure  = bcrv1connect.RegistryServiceSubmitClaimProcedure
	refuteProcedure = bcrv1connect.RegistryServiceRefuteProcedure
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newRequest(ctx context.Context, address string) *http.Request {
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil)
	request.RemoteAddr = address
	return request
}

// waitForCancellation is a handler that holds its capacity.
var waitForCancellation = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })

// startRequest reports whether handler blocked, and returns a channel that is closed when it returns.
func startRequest(handler http.Handler, request *http.Request) (isAdmitted bool, done chan struct{}) {
	done = make(chan struct{})
	go func() {
		defer close(done)
		handler.ServeHTTP(httptest.NewRecorder(), request)
	}()
	synctest.Wait()
	select {
	case <-done:
		return false, done
	default:
		return true, done
	}
}

func countAdmitted(handler http.Handler, request *http.Request) (admittedCount int) {
	for isAdmitted, _ := startRequest(handler, request); isAdmitted; isAdmitted, _ = startRequest(handler, request) {
		admittedCount++
	}
	return admittedCount
}

func TestOnlyADesignatedCredentialForThisRegistryHasReservedCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watcherKey, otherKey := crypto.ToECDSAUnsafe([]byte{1}), crypto.ToECDSAUnsafe([]byte{2})
		designated, registryID := crypto.PubkeyToAddress(watcherKey.PublicKey), common.Hash{1}
		gate := NewGate(Config{Audience: registryID, IsDesignated: func(account common.Address) bool { return account == designated }})
		handler := gate.WrapProcedure("", true, waitForCancellation)
		countAdmitted(handler, newRequest(t.Context(), "shared:1"))
		isAdmitted := func(issuer *credential.Issuer, age time.Duration) bool {
			token, err := issuer.GetToken()
			require.NoError(t, err)
			time.Sleep(age)
			request := newRequest(t.Context(), "shared:1")
			request.Header.Set(credential.Header, token)
			isAdmitted, _ := startRequest(handler, request)
			return isAdmitted
		}
		watcher := &credential.Issuer{Key: watcherKey, Audience: registryID}
		require.True(t, isAdmitted(watcher, 0))
		require.False(t, isAdmitted(watcher, 2*time.Hour), "expired")
		require.False(t, isAdmitted(&credential.Issuer{Key: otherKey, Audience: registryID}, 0))
		require.False(t, isAdmitted(&credential.Issuer{Key: watcherKey, Audience: common.Hash{2}}, 0))
		require.True(t, isAdmitted(watcher, 0))
		designated = common.Address{}
		require.False(t, isAdmitted(watcher, 0), "no longer designated")
	})
}

func TestReplayedCredentialLeavesTheShareOfItsOwnersHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{SeparatesHosts: true, IsDesignated: func(common.Address) bool { return true }})
		handler, issuer := gate.WrapProcedure("", false, waitForCancellation), &credential.Issuer{Key: crypto.ToECDSAUnsafe([]byte{1})}
		for _, address := range []string{"replayer:1", "keeper:1"} {
			request := newRequest(t.Context(), address)
			require.NoError(t, issuer.SetHeader(request.Header))
			require.Positive(t, countAdmitted(handler, request), address)
		}
	})
}

func TestOnlyAHostWithManyStreamsWaitsForItsFeedReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, readTime = 100, time.Millisecond
		gate := NewGate(Config{})
		gate.feedBytes = newPacer(feedBytesPerProcessor, mib)
		reader := gate.WrapProcedure("", true, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			for range readCount {
				_ = RunFeedRead(request.Context(), func() error { return wait.Sleep(t.Context(), readTime) })
			}
		}))
		measureReads := func(address string) time.Duration {
			start := time.Now()
			reader.ServeHTTP(httptest.NewRecorder(), newRequest(t.Context(), address))
			return time.Since(start)
		}
		for range 100 {
			startRequest(gate.WrapProcedure("", true, waitForCancellation), newRequest(t.Context(), "flooder:1"))
		}
		require.Greater(t, measureReads("flooder:2"), 6*readCount*readTime)
		require.Equal(t, readCount*readTime, measureReads("auditor:1"))
	})
}

func TestStreamOfAnotherHostEndsTheOldestOfTheLargestHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := NewGate(Config{}).WrapProcedure("", true, waitForCancellation)
		_, oldestDone := startRequest(handler, newRequest(t.Context(), "first:1"))
		firstCount := countAdmitted(handler, newRequest(t.Context(), "first:1"))
		require.GreaterOrEqual(t, countAdmitted(handler, newRequest(t.Context(), "second:1")), firstCount/2)
		<-oldestDone
	})
}

func TestFloodOfRefutationsFromTwoHostsIsNotShedding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{})
		handler := gate.WrapProcedure(refuteProcedure, false, waitForCancellation)
		for _, address := range []string{"first:1", "second:1", "refuter:1"} {
			require.Greater(t, countAdmitted(handler, newRequest(t.Context(), address)), 16)
		}
		require.False(t, gate.IsShedding(refuteProcedure))
		for i := range shareCount {
			countAdmitted(handler, newRequest(t.Context(), newHost(i).name+":1"))
		}
		require.True(t, gate.IsShedding(refuteProcedure))
		time.Sleep(shedDuration)
		require.False(t, gate.IsShedding(refuteProcedure))
	})
}

func TestWorkerProbeFailsOnlyIfANewHostWouldWait(t *testing.T) {
	for name, test := range map[string]struct {
		procedure    string
		taskDuration time.Duration
		isLate       bool
	}{
		"stuck claims":           {claimProcedure, time.Hour, false},
		"backlog of refutations": {refuteProcedure, 100 * time.Millisecond, false},
		"stuck refutations":      {refuteProcedure, time.Hour, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate := NewGate(Config{})
			handler := gate.WrapProcedure(test.procedure, false, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				_ = RunTask(request.Context(), func() error { return wait.Sleep(request.Context(), test.taskDuration) })
			}))
			countAdmitted(handler, newRequest(t.Context(), "host:1"))
			ctx, cancel := context.WithTimeout(t.Context(), 250*time.Millisecond)
			defer cancel()
			require.Equal(t, test.isLate, gate.ProbeWorkers(ctx, refuteProcedure) != nil, name)
		})
	}
}

type discardedResponse struct{ http.ResponseWriter }

func (discardedResponse) Write(data []byte) (int, error) { return len(data), nil }

func (discardedResponse) Header() http.Header { return http.Header{} }

func TestHostsShareTheBandwidthOfFeedsEqually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		message, sentBytes := make([]byte, mib), map[string]*atomic.Int64{"many:1": {}, "few:1": {}}
		handler := NewGate(Config{}).WrapProcedure("", true, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			for _, err := writer.Write(message); err == nil; _, err = writer.Write(message) {
				sentBytes[request.RemoteAddr].Add(mib)
			}
		}))
		for address, streamCount := range map[string]int{"many:1": 100, "few:1": 2} {
			for range streamCount {
				go handler.ServeHTTP(discardedResponse{}, newRequest(t.Context(), address))
			}
		}
		time.Sleep(2 * time.Second)
		for _, byteCount := range sentBytes {
			require.InEpsilon(t, feedBytesPerProcessor*runtime.GOMAXPROCS(0), byteCount.Load(), 0.15)
		}
	})
}

func TestFeedMethodsOfAHostShareItsBandwidthEqually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		message, sentBytes := make([]byte, mib), map[string]*atomic.Int64{"/sweep": {}, "/decisions": {}}
		handler := NewGate(Config{}).WrapProcedure("", true, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			for _, err := writer.Write(message); err == nil; _, err = writer.Write(message) {
				sentBytes[request.URL.Path].Add(mib)
			}
		}))
		for path, streamCount := range map[string]int{"/sweep": 100, "/decisions": 2} {
			for index := range streamCount {
				request := newRequest(t.Context(), "host:"+strconv.Itoa(streamCount+index))
				request.URL.Path = path
				go handler.ServeHTTP(discardedResponse{}, request)
			}
		}
		time.Sleep(2 * time.Second)
		for _, byteCount := range sentBytes {
			require.InEpsilon(t, feedBytesPerProcessor*runtime.GOMAXPROCS(0), byteCount.Load(), 0.15)
		}
	})
}

// BenchmarkAdmitClaim measures all that a Gate adds to a small claim.
func BenchmarkAdmitClaim(b *testing.B) {
	content := make([]byte, 1000)
	handler := NewGate(Config{}).WrapProcedure(claimProcedure, false, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = RunTask(request.Context(), func() error { return nil })
		_, _ = writer.Write(content[:100])
	}))
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		request, body := newRequest(b.Context(), "host:1"), bytes.NewReader(nil)
		request.Body, request.ContentLength = io.NopCloser(body), int64(len(content))
		for iterations.Next() {
			body.Reset(content)
			handler.ServeHTTP(discardedResponse{}, request)
		}
	})
}

func TestScopesAreParsedOnWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startedCount atomic.Int32
		handler := NewGate(Config{}).WrapProcedure(bcrv1connect.SourceServiceProveEventsProcedure, false, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, _ = ParseOnWorker(request.Context(), func(ctx context.Context) (any, error) {
				startedCount.Add(1)
				return <-ctx.Done(), nil
			}, t.Context())
		}))
		for range runtime.GOMAXPROCS(0) + 1 {
			startRequest(handler, newRequest(t.Context(), "host:1"))
		}
		require.EqualValues(t, runtime.GOMAXPROCS(0), startedCount.Load())
	})
}
