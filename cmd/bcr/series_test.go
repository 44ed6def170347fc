package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestOperatorChangesSeriesAndAccountsOfARunningCluster(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Config{ReplicaCount: 1, SourceArgs: []string{"--blocks=100", "--block-interval=1h"}})
	const account = "0x00000000000000000000000000000000000000aa"
	for _, step := range []struct {
		arguments []string
		isRefused bool
		expected  string
	}{
		{[]string{"series", "list"}, false, `no series`},
		{[]string{"series", "add"}, false, `never-liquidated, bond 1000000, window 1s`},
		{[]string{"series", "list"}, false, `1 +never-liquidated +active +1000000 +1s +99 +- +- +-`},
		{[]string{"series", "add", "--first-height", "7"}, false, `never-liquidated`},
		{[]string{"series", "add", "--name", "copy"}, true, `never-liquidated`},
		{[]string{"series", "add", "--name", "cheap", "--bond", "1"}, true, `bond`},
		{[]string{"series", "add", "--name", "own", "--policy", "../../examples/policies/lender.yaml"}, false, `own, bond 1000000, window 1h`},
		{[]string{"series", "retire", "own"}, false, `own is retired`},
		{[]string{"series", "retire", "absent"}, true, `absent`},
		{[]string{"series", "list"}, false, `1 +never-liquidated +active +1000000 +1s +7 .*\n2 +own +retired`},
		{[]string{"cluster", "set-accounts", "--keepers", account}, false, `keepers: 1; designated relays: 1`},
		{[]string{"cluster", "set-accounts", "--relays", "none"}, false, `keepers: 1; designated relays: 0`},
		{[]string{"cluster", "set-accounts", "--keepers", "bob.eth"}, true, `keepers`},
		{[]string{"keeper", "--key", cluster.Layout.FundedKeyPath(), "--index", cluster.SourceURL}, true, `is a source`},
	} {
		command := exec.CommandContext(t.Context(), devnettest.BuildBinary(t), step.arguments...)
		command.Env = append(devnettest.ListClientVariables(cluster), "BCR_TOKEN_FILE="+cluster.Layout.OperatorTokenPath())
		output, err := command.CombinedOutput()
		require.Equal(t, step.isRefused, err != nil, "%v: %s", step.arguments, output)
		require.Regexp(t, step.expected, string(output))
	}
}

func TestSeriesHasTheBuiltinPolicyOfTheRegistrysChain(t *testing.T) {
	t.Parallel()
	binary, sourceDirectory := devnettest.BuildBinary(t), t.TempDir()
	output, err := runBinary(t.Context(), binary, nil, "source", "import", "--chain-id=8453", "--data-dir", sourceDirectory, sourcetest.FindBlockFiles(t, "base-*")[0])
	require.NoError(t, err, output)
	cluster := devnettest.Start(t, devnet.Config{ReplicaCount: 1, SourceDirectory: sourceDirectory})
	variables := devnettest.ListClientVariables(cluster)
	output, err = runBinary(t.Context(), binary, variables, "series", "add", "--token-file", cluster.Layout.OperatorTokenPath())
	require.NoError(t, err, output)
	output, err = runBinary(t.Context(), binary, variables, "series", "list", "--json")
	require.NoError(t, err, output)
	require.Contains(t, output, "0xa238dd80c259a72e81d7e4664a9801593f98d1c5", "Aave's pool on Base")
}

func TestInitFundsKeepersOfASeriesThatMeetsTheExamplePolicy(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runShell(t, []string{"cd " + directory, "bcr source init --data-dir source", "bcr init --dir cluster --source source/source.json"})
	document, err := genesis.Load(filepath.Join(directory, "cluster/genesis.json"))
	require.NoError(t, err)
	example, err := policy.Load("../../examples/policies/lender.yaml")
	require.NoError(t, err)

	require.Len(t, document.Series, 1)
	require.GreaterOrEqual(t, document.Series[0].Bond, example.MinBond)
	require.GreaterOrEqual(t, document.Series[0].WindowMs, uint64(example.MinWindow.Milliseconds()))
	require.Len(t, document.DesignatedAccounts.Relays, 1)
	require.Len(t, document.DesignatedAccounts.Keepers, 2)
	for _, keeper := range document.DesignatedAccounts.Keepers {
		require.Greater(t, document.Balances[keeper]/document.Series[0].Bond, document.Limits.MaxWindowMs/1000)
	}
}

func TestSeriesListNamesALostHeight(t *testing.T) {
	lost := &bcrv1.Series{Definition: &bcrv1.SeriesDefinition{Name: "book"}, LostHeight: new(uint64(40))}
	require.Contains(t, formatLostHeights(&bcrv1.ListSeriesResponse{Series: []*bcrv1.Series{{}, lost}}), "book has a gap from height 40")
	require.Empty(t, formatLostHeights(&bcrv1.ListSeriesResponse{Series: []*bcrv1.Series{{}}}))
}
