package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
)

var shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")

// The shell blocks of each page run as one script, in which every command must succeed.
func TestDocumentedExamples(t *testing.T) {
	t.Parallel()
	skipWithoutShellTools(t)
	cluster := devnettest.Start(t, devnet.Config{SourceArgs: []string{"--blocks=3000"}, KeeperCount: 1})
	require.NoError(t, cluster.WaitForSeries(t.Context()))
	for page, expectedOutput := range map[string]string{
		"api.md":      `burnIfRefuted.*CLAIM_STATUS_OPEN.*VERDICT_KIND_PENDING.*CLAIM_STATUS_REFUTED.*REASON_NOT_FOUND.*"cursor"`,
		"borrower.md": `Status +FINAL.*Status +REFUTED.*VALID`,
		"lender.md":   `Verdict +CLEAN.*Complete +at heights 0 to.*Events +0.*,CLEAN,.*"verdict":"CLEAN"`,
		"policies.md": `never-liquidated`,
	} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			runShellBlocks(t, page, devnettest.ListClientVariables(cluster), expectedOutput)
		})
	}
}

func TestDocumentedExamplesOfSeveralChains(t *testing.T) {
	t.Parallel()
	skipWithoutShellTools(t)
	deployment := devnettest.StartChains(t, devnet.Config{ReplicaCount: 1, SourceArgs: []string{"--blocks=200"}, KeeperCount: 1}, "ethereum", "base")
	variables := []string{"BCR_GENESIS=" + deployment.Path, "BCR_TOKEN_FILE=" + deployment.Clusters[0].Layout.OperatorTokenPath()}
	runShellBlocks(t, "chains.md", variables, `Verdict +CLEAN.*ethereum: CLEAN.*base: CLEAN.*"VERDICT_KIND_CLEAN"`)
}

func skipWithoutShellTools(t *testing.T) {
	for _, program := range []string{"bash", "curl", "jq"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("the examples need", program)
		}
	}
}

func runShellBlocks(t *testing.T, page string, variables []string, expectedOutput string) {
	content, err := os.ReadFile(filepath.Join("../../docs", page))
	require.NoError(t, err)
	var script strings.Builder
	for _, match := range shellBlockPattern.FindAllSubmatch(content, -1) {
		script.Write(match[1])
	}
	shell := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script.String())
	shell.Dir = t.TempDir()
	shell.Env = append(variables, "PATH="+filepath.Dir(devnettest.BuildBinary(t))+":"+os.Getenv("PATH"))
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, "(?s)"+expectedOutput, string(output))
}

func TestEmptyClaimIsRefutedAtHeightsThatASeriesCovers(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Config{SourceArgs: []string{"--blocks=3000"}, WatcherCount: 1, DesignatedCount: 1, SweepThreshold: 1, KeeperCount: 1})
	runCommand := func(arguments ...string) ([]byte, error) {
		command := exec.CommandContext(t.Context(), devnettest.BuildBinary(t), arguments...)
		command.Env = devnettest.ListClientVariables(cluster)
		return command.CombinedOutput()
	}
	output, err := runCommand("series", "add", "--first-height=0", "--token-file", cluster.Layout.OperatorTokenPath())
	require.NoError(t, err, "%s", output)
	require.NoError(t, cluster.WaitForSeries(t.Context()))

	const liquidatedWallet = "0x5eeb8dcdb81d6e40fce82bceb8b16ab6f44075ec"
	output, err = runCommand("claim", "submit", "--wallet", liquidatedWallet, "--through-height=2999")
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "Nothing to claim")
	output, err = runCommand("claim", "submit", "--wallet", liquidatedWallet, "--through-height=2999", "--empty", "--wait")
	require.EqualError(t, err, "exit status 2", "%s", output)
	require.Regexp(t, `Status +REFUTED`, string(output))
}
