package main

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
)

// runUntilExit ends a daemon that starts although it should not.
func runUntilExit(t *testing.T, arguments ...string) (string, error) {
	binary := devnettest.BuildBinary(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return runBinary(ctx, binary, []string{}, arguments...)
}

func TestCommandsRefuseURLsOfTwoRegistriesOrSources(t *testing.T) {
	t.Parallel()
	startCluster := func(seed string) *devnet.Cluster {
		return devnettest.Start(t, devnet.Config{ReplicaCount: 1, HasHosts: true, GatewayCount: 1, SourceArgs: []string{"--blocks=100", "--seed", seed}})
	}
	first, second := startCluster("1"), startCluster("2")
	for _, cluster := range []*devnet.Cluster{first, second} {
		require.NoError(t, cluster.WaitForSourceIndexes(t.Context()))
	}
	for _, clusters := range [][2]*devnet.Cluster{{first, second}, {second, first}} {
		joinURLs := func(getURL func(*devnet.Cluster) string) string {
			return getURL(clusters[0]) + "," + getURL(clusters[1])
		}
		replacer := strings.NewReplacer(
			"$REPLICAS", joinURLs(func(c *devnet.Cluster) string { return c.ListClientURLs()[0] }),
			"$GATEWAYS", joinURLs(func(c *devnet.Cluster) string { return c.GatewayURLs[0] }),
			"$SOURCES", joinURLs(func(c *devnet.Cluster) string { return c.SourceURL }),
			"$ATTESTORS", joinURLs(func(c *devnet.Cluster) string { return c.Hosts[0].AttestorURL }),
			"$OTHER_INDEX", second.SourceURL, "$SOURCE", first.SourceURL, "$GENESIS", first.Layout.GenesisPath(), "$KEY", first.Layout.FundedKeyPath(),
			"$WALLET", common.Address{1}.Hex(), "$DIRECTORY", t.TempDir(), "$TOKEN", first.Layout.OperatorTokenPath(),
			"$REPLICA_DIRECTORY", first.GetReplica(1).Directory, "$GATEWAY_DIRECTORY", first.Layout.GatewayDirectory(1),
		)
		for kind, commandLines := range map[string][]string{
			"registry": {
				"verdict --wallet $WALLET --registry $REPLICAS",
				"verdict --wallet $WALLET --registry $REPLICAS --genesis $GENESIS",
				"history --wallet $WALLET --registry $REPLICAS",
				"policy list --registry $REPLICAS",
				"series list --registry $REPLICAS",
				"cluster status --registry $REPLICAS",
				"cluster transfer-leader 1 --registry $REPLICAS --token-file $TOKEN",
				"audit --registry $REPLICAS --genesis $GENESIS",
				"claim submit --wallet $WALLET --genesis $GENESIS --key $KEY --source $SOURCE --gateway $GATEWAYS",
				"watcher --payee $WALLET --genesis $GENESIS --source $SOURCE --registry $REPLICAS",
				"keeper --key $KEY --genesis $GENESIS --source $SOURCE --registry $REPLICAS",
				"gateway --data-dir $GATEWAY_DIRECTORY --registry $REPLICAS",
				"source serve --data-dir $DIRECTORY --genesis $GENESIS --registry $REPLICAS",
			},
			"source": {
				"policy check spark --source $SOURCES",
				"claim submit --wallet $WALLET --genesis $GENESIS --key $KEY --source $SOURCES",
				"node --data-dir $REPLICA_DIRECTORY --source $SOURCES",
				"watcher --payee $WALLET --genesis $GENESIS --source $SOURCES",
				"watcher --payee $WALLET --genesis $GENESIS --source $SOURCE --index $OTHER_INDEX",
				"keeper --key $KEY --genesis $GENESIS --source $SOURCE --index $OTHER_INDEX",
				"index build --data-dir $DIRECTORY --genesis $GENESIS --source $SOURCES",
				"source serve --data-dir $DIRECTORY --attestor $ATTESTORS",
			},
		} {
			for _, commandLine := range commandLines {
				output, err := runUntilExit(t, strings.Fields(replacer.Replace(commandLine))...)
				assert.Error(t, err, commandLine)
				assert.Contains(t, output, "the URLs are not of one "+kind, commandLine)
			}
		}
	}
}

func TestVerdictFailsOverFromAStoppedMemberWithoutGenesis(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Config{ReplicaCount: 3, SourceArgs: []string{"--blocks=100"}})
	urls := strings.Join(cluster.ListClientURLs(), ",")
	cluster.GetReplica(1).Kill()
	output, _ := runUntilExit(t, "verdict", "--wallet", common.Address{1}.Hex(), "--registry", urls)
	require.Regexp(t, "Verdict +UNKNOWN", output)
}
