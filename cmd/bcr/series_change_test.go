package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func startUpgradeCluster(t *testing.T, seriesName, policyReference string) upgradeCluster {
	t.Parallel()
	config := newUpgradeConfig(t, seriesName, policyReference)
	config.ReplicaCount = 1
	return wrapCluster(t, devnettest.Start(t, config))
}

func (c upgradeCluster) requireRefusal(commandLine, expected string) {
	c.Helper()
	output, err := c.tryCommand(devnettest.BuildBinary(c), commandLine)
	require.Error(c, err, output)
	require.Contains(c, output, expected)
}

func TestSeriesWithoutASuccessorIsRetiredOnlyByForce(t *testing.T) {
	cluster := startUpgradeCluster(t, "book", previousVersion)
	cluster.requireRefusal("series retire book", "CLEAN would end")
	cluster.runCommand("series add --policy spark --bond 5000")
	cluster.runCommand("series add --name cheap --bond 10")
	cluster.runCommand("series add --name slow --window 48h")
	cluster.requireRefusal("series retire book", "CLEAN would end")
	require.Contains(t, cluster.runCommand("series retire book --force"), "is retired")
}

func TestPolicyUpgradeCoversTheHistoryOfASuccessorThatWasAddedEarlier(t *testing.T) {
	cluster := startUpgradeCluster(t, policy.NeverLiquidated, previousVersion)
	cluster.runCommand("claim submit --wait")
	versions := cluster.requireCleanDuring(func() {
		cluster.runCommand("series add --policy %s --name newest", newestVersion)
		cluster.runCommand("series retire never-liquidated")
		cluster.runCommand("policy upgrade")
	}, &bcrv1.Policy{Builtin: policy.NeverLiquidated})
	require.Equal(t, []string{previousVersion, newestVersion}, versions)
}

func TestPolicyUpgradeMeetsRaisedLimits(t *testing.T) {
	cluster := startUpgradeCluster(t, policy.NeverLiquidated, previousVersion)
	cluster.runCommand("cluster set-limits --min-bond 6000 --min-window 2s")
	cluster.runCommand("policy upgrade")
	require.Regexp(t, `never-liquidated.v2 +active +6000 +2s`, cluster.runCommand("series list"))
}

func TestPolicyUpgradeKeepsCleanAboveTheBondAndWindowOfTheSeries(t *testing.T) {
	cluster := startUpgradeCluster(t, policy.NeverLiquidated, previousVersion)
	cluster.runCommand("claim submit --bond 9000 --window 2s --wait")
	cluster.requireRefusal("policy upgrade", "--min-bond")
	require.NotContains(t, cluster.runCommand("series list"), ".v2")
	versions := cluster.requireCleanDuring(func() { cluster.runCommand("policy upgrade --min-bond 9000") },
		&bcrv1.Policy{Builtin: policy.NeverLiquidated, MinBond: 9000, MinWindowMs: 2000})
	require.Equal(t, []string{previousVersion, newestVersion}, versions)
}

func TestPolicyUpgradeDoesNotWaitForTheLongWindowOfAThirdParty(t *testing.T) {
	cluster := startUpgradeCluster(t, policy.NeverLiquidated, previousVersion)
	cluster.runCommand("claim submit --window 48h")
	cluster.requireRefusal("policy upgrade", "--min-window")
	require.NotContains(t, cluster.runCommand("series list"), ".v2")
	cluster.runCommand("policy upgrade --min-window 1s")
}

func TestFirstHeightAppliesToEveryTermOfASuccessor(t *testing.T) {
	cluster, policyPath := startUpgradeCluster(t, "lender", "spark"), filepath.Join(t.TempDir(), "lender.yaml")
	require.NoError(t, os.WriteFile(policyPath, []byte("include: [spark, aave-v3]"), 0o600))
	cluster.runCommand("series add --policy %s --first-height 0", policyPath)
	cluster.runCommand("policy upgrade %s", policyPath)
	require.Contains(t, cluster.runCommand("verdict --wallet %s --policy %s", cluster.wallet, policyPath), "CLEAN")
}
