package main

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
)

func TestRaisedLimitsApplyOnlyToNewClaimsOfSubmit(t *testing.T) {
	t.Parallel()
	cluster := upgradeCluster{t, devnettest.Start(t, devnet.Config{ReplicaCount: 1, SourceArgs: []string{"--blocks=100"}}), common.Address{1}.Hex()}
	const submitCommand = "claim submit --wallet %s --through-height %s"
	cluster.runCommand(submitCommand, cluster.wallet, "20 --wait")
	cluster.runCommand(submitCommand, cluster.wallet, "40 --first-height 21 --window 1h")
	cluster.runCommand("cluster set-limits --min-bond 777 --min-window 2h")
	require.Contains(t, cluster.runCommand(submitCommand, cluster.wallet, "40"), "Nothing to claim")
	output := cluster.runCommand(submitCommand, cluster.wallet, "50 --json")
	for _, expected := range []string{`"from_height":\s*"41"`, `"bond":\s*"777"`, `"window_ms":\s*"7200000"`} {
		require.Regexp(t, expected, output)
	}
	require.Contains(t, cluster.runCommand(submitCommand, cluster.wallet, "40 --bond 777"), "Sealed claim")
}
