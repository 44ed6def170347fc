package node_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
	"github.com/wuyan-lending/bcr/internal/testkit/memnet"
	"github.com/wuyan-lending/bcr/internal/testkit/racedetector"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const bubbleVariable = "BCR_TEST_IN_BUBBLE"

// memoryCluster is a testCluster without processes. Its disks and network are in memory and its time is injected, so the
// machine's load cannot change a result.
type memoryCluster struct {
	*testCluster
	network memnet.Network
	urls    []string
	// stopReplica[i] shuts down the replica at urls[i], and startReplica[i] starts it again.
	stopReplica, startReplica []func()
	httpClient                *http.Client
	// fileSystems[i] is the disk of the replica at urls[i].
	fileSystems []vfs.FS
	// configs[i] is the configuration of that replica.
	configs []node.Config
	// failsStateReads[i] makes the reads of that replica's state tables fail with EIO.
	failsStateReads [provision.DefaultReplicaCount]atomic.Bool
}

// runOnInjectedTime runs test in a synctest bubble. That needs a process of its own, because libraries keep channels and
// wait groups in global pools, which two bubbles cannot share.
func runOnInjectedTime(t *testing.T, config node.Config, test func(*testing.T, *memoryCluster)) {
	t.Parallel()
	if os.Getenv(bubbleVariable) != "" {
		defer racedetector.LimitProcessors()()
		synctest.Test(t, func(t *testing.T) { test(t, startMemoryCluster(t, config)) })
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	if deadline, ok := t.Deadline(); ok { // A hung child times out before this process does, so its stacks are reported.
		command.Args = append(command.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)*9/10))
	}
	command.Env = append(command.Environ(), bubbleVariable+"=1")
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	require.Contains(t, string(output), "--- PASS: "+t.Name())
}

func startMemoryCluster(t *testing.T, config node.Config) *memoryCluster {
	t.Cleanup(func() { time.Sleep(time.Hour) }) // Every timer of the bubble must end.
	c := &memoryCluster{testCluster: &testCluster{t: t, Cluster: &devnet.Cluster{Layout: provision.Layout(t.TempDir())}}}
	var replicas []genesis.Replica
	for id := uint64(1); id <= provision.DefaultReplicaCount; id++ {
		c.urls = append(c.urls, fmt.Sprint("http://127.0.0.1:", 7500+id))
		replicas = append(replicas, genesis.Replica{ID: id, PeerAddress: fmt.Sprint("127.0.0.1:", 7600+id), ClientURL: c.urls[id-1]})
	}
	var err error
	c.Genesis, err = provision.InitializeCluster(c.Layout, provision.Config{
		Source: getChain().Source, Attestors: getChain().Attestors, Replicas: replicas, FundedBalance: provision.DefaultFundedBalance,
		Limits: claim.Limits{MinBond: 2, MinWindowMs: minWindowMs, MaxWindowMs: longWindowMs},
	})
	require.NoError(t, err)
	if config.Network = &c.network; config.Sources == nil {
		config.Sources = []bcrv1connect.SourceServiceClient{headerSource{}}
	}
	config.Dial = func(ctx context.Context, _ uint64, address string) (net.Conn, error) {
		return c.network.DialContext(ctx, "tcp", address)
	}
	c.stopReplica = make([]func(), len(replicas))
	for index, replica := range replicas {
		config := config
		config.DataDirectory, config.FS = c.Layout.ReplicaDirectory(replica.ID), failReads(vfs.NewMem(), "generation-1-", c.failsStateReads[index].Load)
		c.fileSystems, c.configs = append(c.fileSystems, config.FS), append(c.configs, config)
		c.startReplica = append(c.startReplica, func() {
			c.stopReplica[index] = load.StartTask(t.Context(), func(ctx context.Context) { assert.NoError(t, node.Run(ctx, config)) })
			t.Cleanup(c.stopReplica[index])
		})
		c.startReplica[index]()
	}
	c.key, c.httpClient = devnettest.LoadFundedKey(t, c.Cluster), &http.Client{Transport: &http.Transport{DialContext: c.network.DialContext}}
	c.client = c.newClient(client.Config{ReplicaURLs: c.urls, DialContext: c.network.DialContext, RetryTimeout: waitTimeout})
	_, err = c.client.SubmitCheckpoint(t.Context(), &bcrv1.SubmitCheckpointRequest{Checkpoint: getChain().SignCheckpoint(getChain().Head()).ToProto()})
	require.NoError(t, err)
	token, err := provision.ReadOperatorToken(c.Layout.OperatorTokenPath())
	require.NoError(t, err)
	c.admin = c.client.NewAdmin(token)
	c.waitForClock(500)
	return c
}

// newDirectClient returns a client that sends each request once, to the replica at urls[index].
func (c *memoryCluster) newDirectClient(index int) bcrv1connect.RegistryServiceClient {
	return bcrv1connect.NewRegistryServiceClient(c.httpClient, c.urls[index], client.WithDefaults())
}

// stopFollowers shuts down followerCount followers, and returns a direct client of the leader.
func (c *memoryCluster) stopFollowers(followerCount int) bcrv1connect.RegistryServiceClient {
	status, err := c.client.GetReplicaStatus(c.t.Context(), &bcrv1.GetReplicaStatusRequest{})
	require.NoError(c.t, err)
	leaderIndex := int(status.GetLeaderId()) - 1
	runConcurrently(followerCount, func(i int) { c.stopReplica[(leaderIndex+1+i)%len(c.urls)]() })
	return c.newDirectClient(leaderIndex)
}

func (c *memoryCluster) dialReplica(url string) net.Conn {
	connection, err := c.network.DialContext(c.t.Context(), "tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	return connection
}

func (c *memoryCluster) newHTTP2Client(config *http.HTTP2Config) bcrv1connect.RegistryServiceClient {
	return newHTTP2Client(c.t, c.urls[0], &http.Transport{HTTP2: config, DialContext: c.network.DialContext})
}

func (c *memoryCluster) getMetric(series string) float64 {
	return c.readMetric(c.httpClient, c.urls[0], series)
}
