package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	previousVersion = policy.NeverLiquidated + "@" + policy.DateV030
	newestVersion   = policy.NeverLiquidated + "@" + policy.NewestDate
	// explorerDatePattern precedes the date of never-liquidated in the explorer's catalog.
	explorerDatePattern = `"name":"never-liquidated","description":"[^"]*","date":"`
)

// upgradeCluster is a cluster with a growing chain, whose series starts at its first checkpoint.
type upgradeCluster struct {
	*testing.T
	*devnet.Cluster
	// wallet has no event.
	wallet string
}

func newUpgradeConfig(t *testing.T, seriesName, policyReference string) devnet.Config {
	builtin, err := policy.GetBuiltin(policyReference)
	require.NoError(t, err)
	return devnet.Config{
		ReplicaCount: 3, DesignatedCount: 1, SweepThreshold: 1, WatcherCount: 1, KeeperCount: 1,
		SourceArgs: []string{"--blocks=2000", "--block-interval=200ms"},
		Series:     []claim.SeriesDefinition{{Name: seriesName, Filter: builtin.Filter, Bond: 5000, WindowMs: 1000}},
	}
}

func wrapCluster(t *testing.T, cluster *devnet.Cluster) upgradeCluster {
	require.NoError(t, cluster.WaitForSeries(t.Context()))
	return upgradeCluster{t, cluster, crypto.PubkeyToAddress(devnettest.LoadFundedKey(t, cluster).PublicKey).Hex()}
}

func (c upgradeCluster) tryCommand(binary, commandLine string) (string, error) {
	return runBinary(c.Context(), binary, append(devnettest.ListClientVariables(c.Cluster), "BCR_TOKEN_FILE="+c.Layout.OperatorTokenPath()), strings.Fields(commandLine)...)
}

func (c upgradeCluster) runCommand(format string, arguments ...any) string {
	c.Helper()
	output, err := c.tryCommand(devnettest.BuildBinary(c), fmt.Sprintf(format, arguments...))
	require.NoError(c, err, output)
	return output
}

func (c upgradeCluster) fetchPage(path string) string {
	request, err := http.NewRequestWithContext(c.Context(), http.MethodGet, c.ListClientURLs()[0]+path, nil)
	require.NoError(c, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c, err)
	return string(content)
}

// requireCleanDuring reads the wallet's verdict under each of required, without a pause, from its first CLEAN until change
// has returned and two more blocks are swept. It returns the versions that the verdicts under the first policy stated.
func (c upgradeCluster) requireCleanDuring(change func(), required ...*bcrv1.Policy) (versions []string) {
	registry := devnettest.NewClient(c, c.Cluster)
	fetchVerdict := func(message *bcrv1.Policy) (*bcrv1.Verdict, error) {
		response, err := registry.GetVerdict(c.Context(), &bcrv1.GetVerdictRequest{Wallet: c.wallet, Policy: message})
		if err == nil && response.GetVerdict().GetKind() != bcrv1.VerdictKind_VERDICT_KIND_CLEAN {
			err = fmt.Errorf("expected CLEAN, got %v", response)
		}
		return response.GetVerdict(), err
	}
	waitForHeight := func(height uint64) (sweptHeight uint64) {
		ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
		defer cancel()
		for {
			verdict, err := fetchVerdict(required[0])
			if err == nil && verdict.GetSweptHeight() >= height {
				return verdict.GetSweptHeight()
			}
			require.NoError(c, wait.Sleep(ctx, 20*time.Millisecond), "last error: %v", err)
		}
	}
	waitForHeight(0)
	ctx, stopReading := context.WithCancel(c.Context())
	defer stopReading()
	var readers errgroup.Group
	for i, message := range required {
		readers.Go(func() error {
			for ctx.Err() == nil {
				verdict, err := fetchVerdict(message)
				if err != nil {
					return err
				}
				if i == 0 && (len(versions) == 0 || versions[len(versions)-1] != verdict.GetPolicyVersion()) {
					versions = append(versions, verdict.GetPolicyVersion())
				}
			}
			return nil
		})
	}
	change()
	waitForHeight(waitForHeight(0) + 2)
	stopReading()
	require.NoError(c, readers.Wait())
	return versions
}

// checkBuiltinUpgrade moves a registry from the policies of v0.3.0, under which the wallet has claimed its history.
func (c upgradeCluster) checkBuiltinUpgrade() {
	directory := c.TempDir()
	versions := c.requireCleanDuring(func() {
		require.Contains(c, c.runCommand("verdict --wallet %s --certificate %s/previous.json", c.wallet, directory), previousVersion)
		require.Contains(c, c.runCommand("policy show never-liquidated"), "75 terms")
		require.Contains(c, c.fetchPage("/metrics"), "bcr_policy_upgrade_outstanding 1")
		require.Regexp(c, explorerDatePattern+policy.DateV030, c.fetchPage("/explorer/catalog.json"))
		require.Contains(c, c.runCommand("certificate verify %s/previous.json", directory), previousVersion)
		previousRequirements := c.runCommand("certificate requirements")

		c.runCommand("policy upgrade --prepare")
		require.Contains(c, c.runCommand("verdict --wallet %s", c.wallet), previousVersion)
		c.runCommand("policy upgrade")
		c.runCommand("series retire never-liquidated")

		require.Contains(c, c.runCommand("verdict --wallet %s --certificate %s/newest.json", c.wallet, directory), newestVersion)
		require.Contains(c, c.fetchPage("/metrics"), "bcr_policy_upgrade_outstanding 0")
		require.Regexp(c, explorerDatePattern+policy.NewestDate, c.fetchPage("/explorer/catalog.json"))
		require.NotEqual(c, previousRequirements, c.runCommand("certificate requirements"))
	}, &bcrv1.Policy{Builtin: policy.NeverLiquidated}, &bcrv1.Policy{Builtin: previousVersion})
	require.Equal(c, []string{previousVersion, newestVersion}, versions)

	require.Regexp(c, `never-liquidated.v2.history +retired +\d+ +\S+ +0 .*\n3 +never-liquidated.v2 +active`, c.runCommand("series list"))
	require.Contains(c, c.runCommand("policy upgrade"), "already")
	require.Contains(c, c.runCommand("certificate verify %s/previous.json --policy %s", directory, previousVersion), previousVersion)
	refusal, err := c.tryCommand(devnettest.BuildBinary(c), fmt.Sprintf("certificate verify %s/previous.json", directory))
	require.Error(c, err, refusal)
	require.Contains(c, refusal, "--policy and its overrides must match")
	require.Contains(c, c.runCommand("certificate verify %s/newest.json", directory), newestVersion)
	output, err := c.tryCommand(devnettest.BuildBinary(c), fmt.Sprintf("certificate verify %s/previous.json --policy %s", directory, newestVersion))
	require.Error(c, err, output)
}

func TestBuiltinPolicyUpgradeDoesNotInterruptClean(t *testing.T) {
	t.Parallel()
	cluster := wrapCluster(t, devnettest.Start(t, newUpgradeConfig(t, policy.NeverLiquidated, previousVersion)))
	cluster.runCommand("claim submit --wait")
	cluster.checkBuiltinUpgrade()
}

func TestRegistryOfThePreviousReleaseKeepsItsPoliciesUntilTheUpgrade(t *testing.T) {
	t.Parallel()
	previousBinary := os.Getenv("BCR_PREVIOUS_BINARY")
	if previousBinary == "" {
		t.Skip("set BCR_PREVIOUS_BINARY to the bcr executable of v0.3.0")
	}
	config := newUpgradeConfig(t, policy.NeverLiquidated, previousVersion)
	config.Binary, config.Directory = previousBinary, t.TempDir()
	started, err := devnet.StartWhenPortsAreFree(t.Context(), config)
	require.NoError(t, err)
	output, err := wrapCluster(t, started).tryCommand(previousBinary, "claim submit --wait")
	require.NoError(t, started.Close())
	require.NoError(t, err, output)

	cluster := wrapCluster(t, devnettest.Start(t, config))
	cluster.checkBuiltinUpgrade()
	output, err = cluster.tryCommand(previousBinary, "verdict --wallet "+cluster.wallet)
	require.NoError(t, err, output)
}

func TestPolicyFileGainsContractsWithoutNewClaims(t *testing.T) {
	t.Parallel()
	config := newUpgradeConfig(t, "lender", "spark")
	config.SourceDirectory = t.TempDir()
	cluster, directory := wrapCluster(t, devnettest.Start(t, config)), t.TempDir()
	policyPath, bookPath := filepath.Join(directory, "lender.yaml"), filepath.Join(directory, "book.csv")
	affectedWallet := cluster.findWalletOnlyIn(config.SourceDirectory, "aave-v3", "spark")
	require.NoError(t, os.WriteFile(policyPath, []byte("include: [spark, aave-v3]"), 0o600))
	require.NoError(t, os.WriteFile(bookPath, []byte(cluster.wallet+"\n"+affectedWallet+"\n"), 0o600))
	cluster.runCommand("claim submit --policy spark --wait")
	cluster.runCommand("claim submit --policy spark --wait --wallet %s", affectedWallet)

	cluster.requireCleanDuring(func() {
		require.Contains(t, cluster.runCommand("series add --policy %s", policyPath), "lender.v2, bond 5000")
		output := cluster.runCommand("policy upgrade %s --wallets %s", policyPath, bookPath)
		require.Contains(t, output, "next_reason\n2,"+affectedWallet+",CLEAN,EVENTS_FOUND,EVENT_PROVEN\n")
		require.Contains(t, output, "1 of 2 rows")
		cluster.runCommand("series retire lender")
	}, &bcrv1.Policy{Builtin: "spark"})
	cluster.runCommand("verdict --wallet %s --policy %s", cluster.wallet, policyPath)
	require.Contains(t, cluster.runCommand("verdict --wallet %s --policy spark", cluster.wallet), "spark@")
}

// findWalletOnlyIn returns a simulated wallet with a liquidation in one protocol, and none in another.
func (c upgradeCluster) findWalletOnlyIn(sourceDirectory, protocol, otherProtocol string) string {
	chain, err := simulated.Load(sourceDirectory)
	require.NoError(c, err)
	filters := make([]*claim.Filter, 2)
	for i, name := range []string{protocol, otherProtocol} {
		builtin, err := policy.GetBuiltin(name)
		require.NoError(c, err)
		filters[i] = builtin.Filter
	}
	var candidates []string
	isExcluded := map[string]bool{}
	for height := range uint64(3000) {
		var block ledger.Block
		require.NoError(c, chain.ReadBlock(height, &block))
		for _, event := range block.Events {
			for _, match := range filters[0].AppendWalletMatches(nil, &event) {
				candidates = append(candidates, strings.ToLower(match.Subject.Hex()))
			}
			for _, match := range filters[1].AppendWalletMatches(nil, &event) {
				isExcluded[strings.ToLower(match.Subject.Hex())] = true
			}
		}
	}
	for _, candidate := range candidates {
		if !isExcluded[candidate] {
			return candidate
		}
	}
	require.FailNow(c, "the chain has no wallet that only "+protocol+" has liquidated")
	return ""
}
