package node_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/testkit/memnet"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// slowLink opens connections that share one upstream bandwidth.
type slowLink struct {
	network   *memnet.Network
	limiter   *rate.Limiter
	sentBytes atomic.Int64
}

func (c *memoryCluster) newClientOnSlowLink(bytesPerSecond rate.Limit, retryTimeout time.Duration) (*client.Client, *slowLink) {
	link := &slowLink{network: &c.network, limiter: rate.NewLimiter(bytesPerSecond, 64<<10)}
	return c.newClient(client.Config{ReplicaURLs: c.urls[:1], DialContext: link.openConnection, RetryTimeout: retryTimeout}), link
}

// openConnection relays through a buffered connection, so that the link also carries what its sender has abandoned.
func (l *slowLink) openConnection(ctx context.Context, network, address string) (net.Conn, error) {
	receiver, err := l.network.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	var senderNetwork memnet.Network
	listener, _ := senderNetwork.Listen(address) // The dial has validated address.
	go func() {
		sender, _ := listener.Accept() // Only a closed listener fails.
		defer sender.Close()
		go func() {
			defer receiver.Close()
			_, _ = io.Copy(receiver, io.TeeReader(sender, l))
		}()
		_, _ = io.Copy(sender, receiver)
	}()
	return senderNetwork.DialContext(ctx, network, address)
}

// Write waits until the link has carried data.
func (l *slowLink) Write(data []byte) (int, error) {
	time.Sleep(l.limiter.ReserveN(time.Now(), len(data)).Delay())
	l.sentBytes.Add(int64(len(data)))
	return len(data), nil
}

// The replica admits 23 of the claims at once, each of which then takes longer than an attempt's timeout.
func TestCongestedLinkCarriesEachClaimAboutOnce(t *testing.T) {
	const claimCount = 30
	runOnInjectedTime(t, node.Config{UploadMemoryBytes: 40 << 20}, func(t *testing.T, cluster *memoryCluster) {
		sender, link := cluster.newClientOnSlowLink(4<<20, waitTimeout)
		draft := cluster.draftClaim(history{largestHistory.wallet, 2000})
		start := time.Now()
		runConcurrently(claimCount, func(int) {
			request, _ := draft.signRequest()
			_, err := sender.SubmitClaim(t.Context(), request)
			assert.NoError(t, err)
		})
		copyCount := float64(link.sentBytes.Load()) / float64(claimCount*len(draft.proven))
		t.Logf("the link carried each claim of %d bytes %.2f times in %v", len(draft.proven), copyCount, time.Since(start))
		require.Less(t, copyCount, 1.75)
	})
}

// The link needs 5 s for the claims, so the last ones are queued for longer than an attempt's timeout.
func TestUploadQueueAdmitsABoundedBacklogOnASaturatedLink(t *testing.T) {
	const claimCount = 24
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		draft := cluster.draftClaim(largestHistory)
		sender, _ := cluster.newClientOnSlowLink(rate.Limit(claimCount*len(draft.proven)/5), time.Nanosecond)
		runConcurrently(claimCount, func(int) {
			request, _ := draft.signRequest()
			_, err := sender.SubmitClaim(t.Context(), request)
			assert.NoError(t, err)
		})
	})
}

func TestQueuedUploadFailsOverToAnIdleReplica(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		cluster.fillUploadQueue(func() net.Conn { return cluster.dialReplica(cluster.urls[0]) })
		sender := cluster.newClient(client.Config{ReplicaURLs: cluster.urls[:2], DialContext: cluster.network.DialContext, StartsAtFirstReplica: true})
		request, _ := cluster.draftClaim(largestHistory).signRequest()
		_, err := sender.SubmitClaim(t.Context(), request)
		require.NoError(t, err)
	})
}

// fillUploadQueue starts an upload that takes about 100 s.
func (c *testCluster) fillUploadQueue(dial func() net.Conn) {
	admitted, _ := c.announceUpload(dial, http.StatusContinue)
	repeatInBackground(c.t, 1, func(int) {
		_, _ = admitted.Write(make([]byte, 16<<10))
		time.Sleep(100 * time.Millisecond)
	})
}

// announceUpload sends the header of a claim that fills its host's upload queue. It returns once the replica has
// answered with expectedStatus.
func (c *testCluster) announceUpload(dial func() net.Conn, expectedStatus int) (connection net.Conn, responses *bufio.Reader) {
	c.waitUntil(func() bool {
		connection = dial()
		responses = bufio.NewReader(connection)
		fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: replica\r\nContent-Type: application/proto\r\nContent-Length: 16000000\r\n"+
			"Expect: 100-continue\r\nPrefer: processing\r\n\r\n", bcrv1connect.RegistryServiceSubmitClaimProcedure)
		response, err := http.ReadResponse(responses, nil)
		require.NoError(c.t, err)
		defer response.Body.Close()
		return response.StatusCode == expectedStatus
	})
	return connection, responses
}

func (c *testCluster) requireQueuedUploadRefused(dial func() net.Conn, injectFault func()) {
	c.fillUploadQueue(dial)
	_, responses := c.announceUpload(dial, http.StatusProcessing)
	injectFault()
	received, err := io.ReadAll(responses)
	require.NoError(c.t, err)
	require.Contains(c.t, string(received), `{"code":`)
	require.NotContains(c.t, string(received), "this host", "the request waited until the queue's timeout")
}

func TestQueuedUploadIsRefusedWhenItsReplicaShutsDown(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(_ *testing.T, cluster *memoryCluster) {
		cluster.requireQueuedUploadRefused(func() net.Conn { return cluster.dialReplica(cluster.urls[0]) }, cluster.stopReplica[0])
	})
}

// A shutdown hands over leadership, so this test needs processes that it can kill.
func TestQueuedUploadIsRefusedWhenAMajorityIsKilled(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--memory-disk")
	cluster.requireQueuedUploadRefused(func() net.Conn {
		connection, err := net.Dial("tcp", strings.TrimPrefix(cluster.GetReplica(1).ClientURL, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		return connection
	}, func() {
		for _, replica := range cluster.ListReplicas()[2:] {
			replica.Kill()
		}
	})
}

func TestUnreadLargeResponsesReachTheBoundOfTheirHost(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		request := fmt.Sprintf(`{"claimId": %q}`, cluster.sealClaim(cluster.draftClaim(largestHistory)).GetClaimId())
		cluster.waitUntil(func() bool {
			response, err := cluster.httpClient.Post(cluster.urls[0]+bcrv1connect.RegistryServiceListMembersProcedure, "application/json", strings.NewReader(request))
			require.NoError(t, err)
			t.Cleanup(func() { response.Body.Close() })
			start, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
			return strings.Contains(string(start), "already in transit")
		})
	})
}
