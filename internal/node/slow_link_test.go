package node_test

import (
	"bufio"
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
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// slowLink is a TCP proxy whose connections share one upstream bandwidth.
type slowLink struct {
	url       string
	limiter   *rate.Limiter
	sentBytes atomic.Int64
}

func startSlowLink(t *testing.T, targetURL string, bytesPerSecond rate.Limit) *slowLink {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	link := &slowLink{url: "http://" + listener.Addr().String(), limiter: rate.NewLimiter(bytesPerSecond, 64<<10)}
	go func() {
		for sender, err := listener.Accept(); err == nil; sender, err = listener.Accept() {
			go link.forward(sender, strings.TrimPrefix(targetURL, "http://"))
		}
	}()
	return link
}

func (l *slowLink) forward(sender net.Conn, address string) {
	defer sender.Close()
	receiver, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		defer receiver.Close()
		_, _ = io.Copy(receiver, io.TeeReader(sender, l))
	}()
	_, _ = io.Copy(sender, receiver)
}

// Write waits until the link has carried data.
func (l *slowLink) Write(data []byte) (int, error) {
	time.Sleep(l.limiter.ReserveN(time.Now(), len(data)).Delay())
	l.sentBytes.Add(int64(len(data)))
	return len(data), nil
}

// The replica admits 20 of the claims at once, each of which then takes longer than an attempt's timeout.
func TestCongestedLinkCarriesEachClaimAboutOnce(t *testing.T) {
	t.Parallel()
	const claimCount = 30
	cluster := startCluster(t, "--upload-memory-bytes=41943040")
	link := startSlowLink(t, cluster.GetReplica(1).ClientURL, 4<<20)
	sender, err := client.New(client.Config{ReplicaURLs: []string{link.url}, RetryTimeout: waitTimeout})
	require.NoError(t, err)
	defer sender.Close()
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
}

// The link needs 5 s for the claims, so the last ones are queued for longer than an attempt's timeout.
func TestUploadQueueAdmitsABoundedBacklogOnASaturatedLink(t *testing.T) {
	t.Parallel()
	const claimCount = 24
	cluster := startCluster(t)
	draft := cluster.draftClaim(largestHistory)
	link := startSlowLink(t, cluster.GetReplica(1).ClientURL, rate.Limit(claimCount*len(draft.proven)/5))
	sender, err := client.New(client.Config{ReplicaURLs: []string{link.url}, RetryTimeout: time.Nanosecond})
	require.NoError(t, err)
	defer sender.Close()
	runConcurrently(claimCount, func(int) {
		request, _ := draft.sign()
		_, err := sender.SubmitClaim(t.Context(), request)
		assert.NoError(t, err)
	})
}

func TestQueuedUploadFailsOverToAnIdleReplica(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.fillUploadQueue()
	sender, err := client.New(client.Config{ReplicaURLs: []string{cluster.GetReplica(1).ClientURL, cluster.GetReplica(2).ClientURL}, StartsAtFirstReplica: true})
	require.NoError(t, err)
	defer sender.Close()
	request, _ := cluster.draftClaim(largestHistory).sign()
	_, err = sender.SubmitClaim(t.Context(), request)
	require.NoError(t, err)
}

// fillUploadQueue starts an upload to replica 1 that takes about 100 s.
func (c *testCluster) fillUploadQueue() {
	admitted, _ := c.announceUpload(http.StatusContinue)
	repeatInBackground(c.t, 1, func(int) {
		_, _ = admitted.Write(make([]byte, 16<<10))
		time.Sleep(100 * time.Millisecond)
	})
}

// announceUpload sends the header of a claim that fills its host's upload queue. It returns once the replica has
// answered with expectedStatus.
func (c *testCluster) announceUpload(expectedStatus int) (connection net.Conn, responses *bufio.Reader) {
	c.waitUntil(func() bool {
		opened, err := net.Dial("tcp", strings.TrimPrefix(c.GetReplica(1).ClientURL, "http://"))
		require.NoError(c.t, err)
		c.t.Cleanup(func() { opened.Close() })
		connection, responses = opened, bufio.NewReader(opened)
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
	for name, injectFault := range map[string]func([]*devnet.Replica){
		"shutdown": func(replicas []*devnet.Replica) { replicas[0].Stop() },
		"no quorum": func(replicas []*devnet.Replica) {
			for _, replica := range replicas[2:] {
				replica.Kill()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			cluster.fillUploadQueue()
			_, responses := cluster.announceUpload(http.StatusProcessing)
			injectFault(cluster.ListReplicas())
			received, err := io.ReadAll(responses)
			require.NoError(t, err)
			require.Contains(t, string(received), `{"code":`)
			require.NotContains(t, string(received), "this host", "the request waited until the queue's timeout")
		})
	}
}

func TestUnreadLargeResponsesReachTheBoundOfTheirHost(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	request := fmt.Sprintf(`{"claimId": %q}`, cluster.sealClaim(cluster.draftClaim(largestHistory)).GetClaimId())
	cluster.waitUntil(func() bool {
		response, err := http.Post(cluster.GetReplica(1).ClientURL+bcrv1connect.RegistryServiceListMembersProcedure, "application/json", strings.NewReader(request))
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		start, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
		return strings.Contains(string(start), "already in transit")
	})
}
