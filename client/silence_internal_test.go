package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/testkit/racedetector"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestDataFromAReplicaCountsForEveryClientWithTheDefaultDialer(t *testing.T) {
	createDetector := func(dial dialFunc, urls ...string) *silenceDetector {
		created, err := New(Config{ReplicaURLs: urls, DialContext: dial})
		require.NoError(t, err)
		created.SkipURLCheck()
		return &created.replicas.silence
	}
	const answeringURL, silentURL = "http://127.0.0.1:1/answering", "http://127.0.0.1:1/silent"
	startTime := time.Now()
	createDetector(nil, answeringURL).recordData(0)
	other := createDetector(nil, silentURL, answeringURL)
	require.False(t, other.isHeardSince(0, startTime))
	require.True(t, other.isHeardSince(1, startTime))
	require.False(t, createDetector(new(net.Dialer).DialContext, answeringURL).isHeardSince(0, startTime))
}

// silenceTimes is a transport that answers for a host until its time, and for any other host always.
type silenceTimes map[string]time.Time

func (s silenceTimes) RoundTrip(request *http.Request) (*http.Response, error) {
	if silenceTime, ok := s[request.URL.Host]; ok && !time.Now().Before(silenceTime) {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	body, err := proto.Marshal(&bcrv1.GetClaimResponse{Claim: &bcrv1.SealedClaim{}})
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/proto"}}, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestTwoReplicasThatBecomeSilentInTurnDelayACallByUnderOneSecond(t *testing.T) {
	defer racedetector.LimitProcessors()()
	for offset := time.Duration(0); offset <= 500*time.Millisecond; offset += 20 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			created, err := New(Config{
				ReplicaURLs: []string{"http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:3"},
				DialContext: new(net.Dialer).DialContext, StartsAtFirstReplica: true,
			})
			require.NoError(t, err)
			created.SkipURLCheck()
			startTime, replicas := time.Now(), created.replicas
			transport := silenceTimes{"127.0.0.1:1": startTime, "127.0.0.1:2": startTime.Add(offset)}
			replicas.httpClient.Transport, replicas.silence.httpClient.Transport = transport, transport
			time.AfterFunc(offset-time.Millisecond, func() { replicas.silence.recordData(1) })

			_, err = created.GetClaim(t.Context(), &bcrv1.GetClaimRequest{})
			require.NoError(t, err)
			expectedDelay := 850 * time.Millisecond
			if offset <= 300*time.Millisecond {
				expectedDelay = 500 * time.Millisecond
			}
			assert.Equal(t, expectedDelay, time.Since(startTime), "offset %v", offset)
			time.Sleep(dialTimeout) // The probes must end inside the bubble.
		})
	}
}

// electingCluster is a transport whose replicas have no leader until electionTime. As real ones do, they hold a call
// until refusalTime, and then refuse it with NO_QUORUM.
type electingCluster struct {
	silenceTimes
	refusalTime, electionTime time.Time
}

func (c electingCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	if _, isSilent := c.silenceTimes[request.URL.Host]; !isSilent && request.URL.Path != "/readyz" {
		if time.Sleep(time.Until(c.refusalTime)); time.Now().Before(c.electionTime) {
			recorder := httptest.NewRecorder()
			err := connect.NewErrorWriter().Write(recorder, request, connecterror.Encode(apierror.New(apierror.NoQuorum, "no leader")))
			return recorder.Result(), err
		}
	}
	return c.silenceTimes.RoundTrip(request)
}

// measureElectionDelay returns the duration of a call that starts at replica firstIndex of five, while two are silent.
func measureElectionDelay(t *testing.T, firstIndex int, electionDelay time.Duration) (callDuration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var urls []string
		for offset := range 5 {
			urls = append(urls, fmt.Sprint("http://127.0.0.1:", 1+(firstIndex+offset)%5))
		}
		created, err := New(Config{ReplicaURLs: urls, DialContext: new(net.Dialer).DialContext, StartsAtFirstReplica: true})
		require.NoError(t, err)
		created.SkipURLCheck()
		startTime, replicas := time.Now(), created.replicas
		transport := electingCluster{
			silenceTimes{"127.0.0.1:2": startTime, "127.0.0.1:4": startTime}, startTime.Add(750 * time.Millisecond), startTime.Add(electionDelay),
		}
		replicas.httpClient.Transport, replicas.silence.httpClient.Transport = transport, transport

		_, err = created.GetClaim(t.Context(), &bcrv1.GetClaimRequest{})
		require.NoError(t, err)
		callDuration = time.Since(startTime)
		time.Sleep(dialTimeout) // The probes must end inside the bubble.
	})
	return callDuration
}

func TestCallAfterNoQuorumWaitsForSilentReplicasOnlyOnce(t *testing.T) {
	defer racedetector.LimitProcessors()()
	const probedDelay = 750*time.Millisecond + probeDelay + probeTimeout
	for firstIndex := range 5 {
		for electionDelay := 800 * time.Millisecond; electionDelay <= 2*time.Second; electionDelay += 100 * time.Millisecond {
			maxDuration := max(probedDelay+3*minBackoff, electionDelay+3*maxBackoff/2) // A backoff has up to 50% of jitter.
			assert.LessOrEqual(t, measureElectionDelay(t, firstIndex, electionDelay), maxDuration, "first index %d, election after %v", firstIndex, electionDelay)
		}
	}
}

// Expected to fail: a call is answered within 1 s if three hosts of seven fail. Each one fails after it has answered the
// probes that found the previous one silent.
func TestKnownIssueThreeHostsThatFailInTurnDelayACall(t *testing.T) {
	defer racedetector.LimitProcessors()()
	synctest.Test(t, func(t *testing.T) {
		var urls []string
		for port := 1; port <= 7; port++ {
			urls = append(urls, fmt.Sprint("http://127.0.0.1:", port))
		}
		created, err := New(Config{ReplicaURLs: urls, DialContext: new(net.Dialer).DialContext, StartsAtFirstReplica: true})
		require.NoError(t, err)
		created.SkipURLCheck()
		startTime, replicas := time.Now(), created.replicas
		transport := silenceTimes{
			"127.0.0.1:1": startTime, "127.0.0.1:2": startTime.Add(400 * time.Millisecond), "127.0.0.1:3": startTime.Add(800 * time.Millisecond),
		}
		replicas.httpClient.Transport, replicas.silence.httpClient.Transport = transport, transport

		_, err = created.GetClaim(t.Context(), &bcrv1.GetClaimRequest{})
		require.NoError(t, err)
		require.Greater(t, time.Since(startTime), time.Second)
		time.Sleep(dialTimeout) // The probes must end inside the bubble.
	})
}

// distantMajority is a transport whose first replica answers at once, without a quorum. The others are roundTripTime away.
type distantMajority struct{ roundTripTime time.Duration }

func (d distantMajority) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == "127.0.0.1:1" {
		return electingCluster{electionTime: time.Now().Add(time.Hour)}.RoundTrip(request)
	}
	if err := wait.Sleep(request.Context(), d.roundTripTime); err != nil {
		return nil, err
	}
	return silenceTimes{}.RoundTrip(request)
}

func TestCallReachesADistantMajorityPastANearReplicaWithoutQuorum(t *testing.T) {
	defer racedetector.LimitProcessors()()
	for _, roundTripTime := range []time.Duration{400 * time.Millisecond, 1200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var urls []string
			for port := 1; port <= 5; port++ {
				urls = append(urls, fmt.Sprint("http://127.0.0.1:", port))
			}
			created, err := New(Config{ReplicaURLs: urls, DialContext: new(net.Dialer).DialContext, StartsAtFirstReplica: true})
			require.NoError(t, err)
			created.SkipURLCheck()
			created.replicas.httpClient.Transport, created.replicas.silence.httpClient.Transport = distantMajority{roundTripTime}, distantMajority{roundTripTime}
			startTime := time.Now()
			_, err = created.GetClaim(t.Context(), &bcrv1.GetClaimRequest{})
			assert.NoError(t, err)
			assert.Less(t, time.Since(startTime), time.Second+3*roundTripTime)
			time.Sleep(dialTimeout) // The probes must end inside the bubble.
		})
	}
}

func TestAttemptOnAReplicaThatAnsweredLateIsMonitoredAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		created, err := New(Config{ReplicaURLs: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}, DialContext: new(net.Dialer).DialContext})
		require.NoError(t, err)
		created.SkipURLCheck()
		silence := &created.replicas.silence
		silence.httpClient.Transport = silenceTimes{"127.0.0.1:1": time.Now()}
		silence.silentAt[0].Store(new(time.Now()))
		silence.recordData(0)
		ctx, cancel := context.WithCancelCause(t.Context())
		defer (&failover{replicas: created.replicas, failureCount: 1}).cancelOnSilence(ctx, cancel, probeDelay)()
		time.Sleep(lateAnswerLifetime - time.Second)
		require.NoError(t, ctx.Err())
		time.Sleep(2*time.Second + dialTimeout) // The probes must end inside the bubble.
		require.Error(t, ctx.Err())
	})
}
