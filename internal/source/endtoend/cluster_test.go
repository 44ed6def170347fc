// Package endtoend tests EVM sources and attestors on clusters of real processes, through the command line.
package endtoend

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	testTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond

	// liquidatedWallet is liquidated on Aave v2 in mainnet block 13004256.
	liquidatedWallet   = "0xa6bf7fcebc4b4148c0c54324b190aaa7a779362e"
	unliquidatedWallet = "0x1111111111111111111111111111111111111111"
)

// cluster runs bcr commands, after startProcesses against a running cluster.
type cluster struct {
	*devnet.Cluster
	t           *testing.T
	environment []string
	registry    *client.Client
}

func (c *cluster) startProcesses(sourceDirectory string, sourceArguments ...string) {
	c.Cluster = devnettest.Start(c.t, devnet.Config{
		SourceDirectory: sourceDirectory,
		SourceArgs:      sourceArguments,
		WatcherCount:    1,
		DesignatedCount: 1,
		SweepThreshold:  1,
	})
	c.environment = append(devnettest.ListClientVariables(c.Cluster), "BCR_TOKEN_FILE="+c.Layout.OperatorTokenPath())
	c.registry = devnettest.NewClient(c.t, c.Cluster)
}

func (c *cluster) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), devnettest.BuildBinary(c.t), arguments...)
	command.Env, command.Stderr = append(command.Environ(), c.environment...), c.t.Output()
	return command
}

// runCommand returns the output of a command that must succeed.
func (c *cluster) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.newCommand(arguments...).Output()
	require.NoError(c.t, err, "bcr %v: %s", arguments, output)
	return strings.TrimSpace(string(output))
}

func (c *cluster) runJSONCommand(result proto.Message, arguments ...string) {
	c.t.Helper()
	require.NoError(c.t, protojson.Unmarshal([]byte(c.runCommand(append(arguments, "--json")...)), result))
}

func addDefaultPolicy(arguments []string) []string {
	if slices.Contains(arguments, "--policy") {
		return arguments
	}
	return append([]string{"--policy", "aave-v2"}, arguments...)
}

// submitClaim returns the id of the one claim that bcr claim submit seals for wallet, by default under the Aave v2 policy.
func (c *cluster) submitClaim(wallet string, arguments ...string) string {
	c.t.Helper()
	var report cliv1.SubmissionReport
	c.runJSONCommand(&report, append([]string{"claim", "submit", "--wallet", wallet}, addDefaultPolicy(arguments)...)...)
	require.Len(c.t, report.GetClaims(), 1)
	return report.GetClaims()[0].GetClaimId()
}

func (c *cluster) waitForSettlement(claimID string, expected bcrv1.ClaimStatus) *bcrv1.Settlement {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	settled, err := c.registry.WaitForSettlement(ctx, claimID)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, settled.GetStatus())
	return settled.GetSettlement()
}

// requireVerdict checks the output and the exit code of bcr verdict under the Aave v2 policy.
func (c *cluster) requireVerdict(expected bcrv1.VerdictKind, wallet string, throughHeight uint64, arguments ...string) {
	c.t.Helper()
	arguments = append([]string{"verdict", "--json", "--wallet", wallet, "--through-height", fmt.Sprint(throughHeight)}, addDefaultPolicy(arguments)...)
	output, err := c.newCommand(arguments...).Output()
	var response bcrv1.GetVerdictResponse
	require.NoError(c.t, protojson.Unmarshal(output, &response), "%s", output)
	require.Equal(c.t, expected, response.GetVerdict().GetKind())
	require.Equal(c.t, expected == bcrv1.VerdictKind_VERDICT_KIND_CLEAN, err == nil)
}

func (c *cluster) waitForRegistry(isReached func(*bcrv1.GetRegistryResponse) bool) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		state, err := c.registry.GetRegistry(c.t.Context(), &bcrv1.GetRegistryRequest{})
		return err == nil && isReached(state)
	}, testTimeout, pollInterval)
}

func (c *cluster) waitForCheckpoint(attestorEpoch, height uint64) {
	c.t.Helper()
	c.waitForRegistry(func(state *bcrv1.GetRegistryResponse) bool {
		return state.GetCheckpoint().GetAttestorEpoch() == attestorEpoch && state.GetCheckpoint().GetHeight() == height
	})
}
