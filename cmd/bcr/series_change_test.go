package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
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

func TestConcurrentRetirementsKeepOneSeries(t *testing.T) {
	t.Parallel()
	config := newUpgradeConfig(t, "spark", "spark")
	config.ReplicaCount = 1
	aave := newUpgradeConfig(t, "aave", "aave-v3").Series[0]
	both, err := claim.NewFilter(slices.Concat(config.Series[0].Filter.Terms(), aave.Filter.Terms()))
	require.NoError(t, err)
	config.Series = append(config.Series, aave, claim.SeriesDefinition{Name: "both", Filter: both, Bond: aave.Bond, WindowMs: aave.WindowMs})
	cluster, binary := wrapCluster(t, devnettest.Start(t, config)), devnettest.BuildBinary(t)
	replicaURL, err := url.Parse(cluster.ListClientURLs()[0])
	require.NoError(t, err)
	retireOther := sync.OnceFunc(func() {
		output, err := cluster.tryCommand(binary, "series retire both")
		assert.NoError(t, err, output)
	})
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == bcrv1connect.AdminServiceRetireSeriesProcedure {
			retireOther()
		}
		httputil.NewSingleHostReverseProxy(replicaURL).ServeHTTP(writer, request)
	}))
	proxy.Config.Protocols = new(http.Protocols)
	proxy.Config.Protocols.SetHTTP1(true)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	defer proxy.Close()
	cluster.requireRefusal("series retire spark --registry "+proxy.URL, "CLEAN would end")
	require.Regexp(t, `(?s)spark +active.*both +retired`, cluster.runCommand("series list"))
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
