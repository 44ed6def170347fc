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
			request, _ := draft.sign()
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
			request, _ := draft.sign()
			_, err := sender.SubmitClaim(t.Context(), request)
			assert.NoError(t, err)
		})
	})
}

func TestQueuedUploadFailsOverToAnIdleReplica(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		cluster.fillUploadQueue()
		sender := cluster.newClient(client.Config{ReplicaURLs: cluster.urls[:2], DialContext: cluster.network.DialContext, StartsAtFirstReplica: true})
		request, _ := cluster.draftClaim(largestHistory).sign()
		_, err := sender.SubmitClaim(t.Context(), request)
		require.NoError(t, err)
	})
}

// fillUploadQueue starts an upload to replica 1 that takes about 100 s.
func (c *memoryCluster) fillUploadQueue() {
	admitted, _ := c.announceUpload(http.StatusContinue)
	repeatInBackground(c.t, 1, func(int) {
		_, _ = admitted.Write(make([]byte, 16<<10))
		time.Sleep(100 * time.Millisecond)
	})
}

// announceUpload sends the header of a claim that fills its host's upload queue. It returns once the replica has
// answered with expectedStatus.
func (c *memoryCluster) announceUpload(expectedStatus int) (connection net.Conn, responses *bufio.Reader) {
	c.waitUntil(func() bool {
		connection = c.dialReplica(c.urls[0])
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

func TestQueuedUploadIsRefusedWhenItsReplicaCannotSeal(t *testing.T) {
	t.Parallel()
	for name, stoppedIndexes := range map[string][]int{"shutdown": {0}, "no quorum": {2, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
				cluster.fillUploadQueue()
				_, responses := cluster.announceUpload(http.StatusProcessing)
				runConcurrently(len(stoppedIndexes), func(i int) { cluster.stopReplica[stoppedIndexes[i]]() })
				received, err := io.ReadAll(responses)
				require.NoError(t, err)
				require.Contains(t, string(received), `{"code":`)
				require.NotContains(t, string(received), "this host", "the request waited until the queue's timeout")
			})
		})
	}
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
