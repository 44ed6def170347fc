package node_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/consensus/clock"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// pauseReplicas needs real processes, and so real time. Its tests keep the replicas' disks in memory instead.
func pauseReplicas(t *testing.T, duration time.Duration, replicas ...*devnet.Replica) {
	for _, replica := range replicas {
		require.NoError(t, replica.Pause())
	}
	time.Sleep(duration)
	for _, replica := range replicas {
		require.NoError(t, replica.Resume())
	}
}

func TestWindowDoesNotRunWithoutAQuorum(t *testing.T) {
	t.Parallel()
	const windowMs, outage = 3000, 3500 * time.Millisecond
	for name, pausedCount := range map[string]int{"the leader keeps running": 3, "the leader is paused too": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, "--memory-disk")
			leader, followers := cluster.splitRoles()
			sealTime := time.Now()
			refutation := cluster.sealFalseClaim(windowMs)
			cluster.waitForClock(1)
			readTime := time.Now()
			initialClockMs := cluster.getRegistry().GetClockMs()
			pauseReplicas(t, outage, append(followers, leader)[:pausedCount]...)
			cluster.waitForClock(1)

			// The first reading lacks the credit that was pending: at most one interval and its reports.
			const maxPendingCredit = 2*clock.MaxReportDelay + clock.TickInterval
			credit := time.Duration(cluster.getRegistry().GetClockMs()-initialClockMs) * time.Millisecond
			require.LessOrEqual(t, credit, time.Since(readTime)-outage+maxPendingCredit)
			if response, err := cluster.client.Refute(t.Context(), refutation); err == nil {
				require.Equal(t, bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED, response.GetSettlement().GetStatus())
			} else {
				requireReason(t, apierror.ClaimSettled, err)
				require.GreaterOrEqual(t, time.Since(sealTime)-outage, windowMs*time.Millisecond+clock.MaxReportDelay,
					"the claim is final, but a quorum was available for less than its start delay and window")
			}
		})
	}
}

func TestResumedLeaderCreditsNoTimeTwice(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--memory-disk")
	leader, _ := cluster.splitRoles()
	draft := cluster.draftClaim(emptyHistory)
	draft.WindowMs = 3000
	start := time.Now()
	sealed := cluster.sealClaim(draft)
	pauseReplicas(t, 2*time.Second, leader)
	_, err := cluster.client.WaitForSettlement(t.Context(), sealed.GetClaimId())
	require.NoError(t, err)
	require.GreaterOrEqual(t, uint64(time.Since(start).Milliseconds()), draft.WindowMs)
}

func TestOverloadIsRefusedExplicitlyAndSparesRefutations(t *testing.T) {
	runOnInjectedTime(t, node.Config{UploadMemoryBytes: 1 << 20}, func(t *testing.T, cluster *memoryCluster) {
		refutation := cluster.sealFalseClaim(longWindowMs)
		draft := cluster.draftClaim(inlineHistory)
		direct := bcrv1connect.NewRegistryServiceClient(cluster.httpClient, cluster.urls[0], client.WithDefaults())
		var sealedCount, overloadedCount atomic.Uint64
		stop := repeatInBackground(t, 40, func(int) {
			request, _ := draft.signRequest()
			_, err := direct.SubmitClaim(t.Context(), request)
			if apierror.ReasonOf(err) == apierror.OutcomeUnknown {
				_, err = cluster.client.SubmitClaim(t.Context(), request)
			}
			if err == nil {
				sealedCount.Add(1)
			} else if assert.True(t, apierror.IsRetryable(err), err) && apierror.ReasonOf(err) == apierror.Overloaded {
				overloadedCount.Add(1)
			}
		})
		cluster.waitUntil(func() bool { return overloadedCount.Load() > 100 && sealedCount.Load() > 50 })
		cluster.requireRefuted(refutation)
		cluster.waitForClock(300)
		stop()
		require.Equal(t, 1+sealedCount.Load(), cluster.getRegistry().GetClaimCount())
	})
}

// listInvalidRefutations returns one variant of valid for each of badRefutations.
func listInvalidRefutations(valid *bcrv1.RefuteRequest) (requests []*bcrv1.RefuteRequest) {
	for _, bad := range badRefutations {
		request := proto.CloneOf(valid)
		bad.change(request)
		requests = append(requests, request)
	}
	return requests
}

func TestInvalidRefutationsReachNeitherTheLogNorTheClock(t *testing.T) {
	const floodCount = 2000
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		refutation := cluster.sealFalseClaim(longWindowMs)
		invalid := listInvalidRefutations(refutation)
		flooder := cluster.newHTTP2Client(nil)
		var refusedCount atomic.Uint64
		startTime := time.Now()
		startIndex := cluster.getRegistry().GetCommitIndex()
		repeatInBackground(t, 100, func(worker int) {
			_, err := flooder.Refute(t.Context(), invalid[worker%len(invalid)])
			assert.Error(t, err)
			refusedCount.Add(1)
		})
		cluster.waitUntil(func() bool { return refusedCount.Load() > floodCount })
		cluster.waitForClock(500)
		entryCount := int(cluster.getRegistry().GetCommitIndex() - startIndex)
		maxTickCount := int(time.Since(startTime) / clock.TickInterval)
		require.Less(t, entryCount-maxTickCount, floodCount/len(invalid)/10)
		// With the flood's payee, its requests for the same event would count as retries of the winning refutation.
		refutation.Payee = "0x" + strings.Repeat("42", common.AddressLength)
		cluster.requireRefuted(refutation)
	})
}

// stallUpload sends half of a claim of byteCount bytes, or as much as the replica reads, and then nothing.
func stallUpload(connection net.Conn, byteCount int) {
	_ = connection.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: replica\r\nContent-Type: application/proto\r\nContent-Length: %d\r\n\r\n",
		bcrv1connect.RegistryServiceSubmitClaimProcedure, byteCount)
	_, _ = connection.Write(make([]byte, byteCount/2))
}

func TestStalledUploadsDoNotHoldCapacity(t *testing.T) {
	runOnInjectedTime(t, node.Config{UploadMemoryBytes: 8 << 20}, func(_ *testing.T, cluster *memoryCluster) {
		for _, url := range cluster.urls {
			runConcurrently(12, func(int) { stallUpload(cluster.dialReplica(url), 1_000_000) })
		}
		cluster.sealClaim(cluster.draftClaim(externalHistory))
		cluster.requireRefuted(cluster.sealFalseClaim(longWindowMs))
		cluster.waitUntil(func() bool { return cluster.getMetric(`bcr_admitted_bytes{class="claims"}`) == 0 })
	})
}

func TestSubscriberThatStopsReadingIsDisconnected(t *testing.T) {
	const streamBytes = `bcr_admitted_bytes{class="streams"}`
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		subscriber := cluster.newHTTP2Client(&http.HTTP2Config{MaxReceiveBufferPerStream: 100})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var decisions *connect.ServerStreamForClient[bcrv1.StreamDecisionsResponse]
		cluster.waitUntil(func() bool { // A stream can be refused, or be disconnected before the metric is read.
			_, err := subscriber.StreamSweep(t.Context(), &bcrv1.StreamSweepRequest{})
			require.NoError(t, err)
			decisions, err = subscriber.StreamDecisions(ctx, &bcrv1.StreamDecisionsRequest{})
			require.NoError(t, err)
			return decisions.Receive() && cluster.getMetric(streamBytes) > 0
		})
		for range 5 {
			cluster.requireRefuted(cluster.sealFalseClaim(longWindowMs))
		}
		cluster.waitUntil(func() bool { return cluster.getMetric(streamBytes) == 0 })

		defer time.AfterFunc(waitTimeout, cancel).Stop()
		for decisions.Receive() { // A stream that is still connected resumes, and never ends.
		}
		require.NoError(t, ctx.Err(), "the replica released the stream's charge without disconnecting it")
		require.Error(t, decisions.Err())
	})
}
