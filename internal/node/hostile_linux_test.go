package node_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/hostile"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var errReceived = errors.New("a message was received")

func stopAtFirstMessage[Message any](*Message) error { return errReceived }

func (c *testCluster) waitForOverload(method string) {
	c.waitUntil(func() bool {
		_, page := getPage(c.t, c.GetReplica(1).ClientURL+"/metrics")
		return strings.Contains(page, `method="`+method+`",result="OVERLOADED"`)
	})
}

func TestClockRunsWhileOneHostStallsRefutationsOnAMajority(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	refutation := cluster.sealFalseClaim(longWindowMs)
	repeatInBackground(t, 3, func(i int) { hostile.Host(2).StallRefutations(t.Context(), cluster.ListClientURLs()[i], 1000) })
	cluster.waitForOverload("Refute")
	cluster.waitForClock(3000)
	cluster.requireRefuted(refutation)
}

func TestWatcherSubscribesWhileTwoHostsHoldSweepStreams(t *testing.T) {
	t.Parallel()
	for name, firstHost := range map[string]int{"designated, from one of their addresses": 1, "anonymous, from another address": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			url := cluster.GetReplica(1).ClientURL
			config := client.Config{ReplicaURLs: []string{url}}
			if firstHost == 1 {
				cluster.runCommand("set-watchers", "--threshold", 0, crypto.PubkeyToAddress(cluster.key.PublicKey))
				config.Key, config.RegistryID = cluster.key, cluster.Genesis.RegistryID
			}
			repeatInBackground(t, 2, func(i int) { hostile.Host(firstHost+i).HoldSweepStreams(t.Context(), url, 1500) })
			cluster.waitForOverload("StreamSweep")
			cluster.waitUntil(func() bool {
				return cluster.getMetric(`bcr_requests_total{method="StreamSweep",result="OVERLOADED"}`) > 2000
			})
			require.ErrorIs(t, cluster.newClient(config).FollowSweep(t.Context(), &bcrv1.StreamSweepRequest{}, stopAtFirstMessage), errReceived)
		})
	}
}

func (c *testCluster) newClientBehindNginx() *client.Client {
	if _, err := exec.LookPath("nginx"); err != nil && os.Getenv("BCR_REQUIRE_NGINX") == "" {
		c.t.Skip("nginx is not installed; set BCR_REQUIRE_NGINX to fail instead")
	}
	url, stop, err := hostile.StartNginx(c.t.Context(), c.GetReplica(1).ClientURL)
	require.NoError(c.t, err)
	c.t.Cleanup(stop)
	return c.newClient(client.Config{ReplicaURLs: []string{url}})
}

func TestFeedsFlowThroughNginx(t *testing.T) {
	t.Parallel()
	proxied := startCluster(t).newClientBehindNginx()
	assert.ErrorIs(t, proxied.FollowSweep(t.Context(), &bcrv1.StreamSweepRequest{}, stopAtFirstMessage), errReceived)
	assert.ErrorIs(t, proxied.FollowDecisions(t.Context(), &bcrv1.StreamDecisionsRequest{}, stopAtFirstMessage), errReceived)
}

func TestClaimOverTheBodyLimitOfNginxIsAnError(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	draft := cluster.draftClaim(largestHistory)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	_, err := client.NewAccount(cluster.newClientBehindNginx(), cluster.key).SubmitClaim(ctx, draft.Claim, draft.proven)
	requireReason(t, apierror.FailedPrecondition, err)
	require.ErrorContains(t, err, "413")
}
