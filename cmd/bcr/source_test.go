package main

import (
	"context"
	"os/exec"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
)

// Each wallet can be claimed through exactly one of two shards, and the other shard names the right one.
func TestShardedSourcePreparesOnlyItsOwnScopes(t *testing.T) {
	t.Parallel()
	const walletCount = 6
	binary := devnettest.BuildBinary(t)
	var claimedWallets, expectedWallets []string
	for i := range walletCount {
		expectedWallets = append(expectedWallets, common.Address{byte(i + 1)}.Hex())
	}
	for shard, otherShard := range map[string]string{"0/2": "1/2", "1/2": "0/2"} {
		directory := t.TempDir()
		output, err := runBinary(t.Context(), binary, nil, "source", "build", "--data-dir", directory, "--blocks=100", "--shard", shard)
		require.NoError(t, err, output)
		output, _ = runBinary(t.Context(), binary, nil, "source", "build", "--data-dir", directory, "--shard", otherShard)
		require.Contains(t, output, "is of shard "+shard)

		cluster := devnettest.Start(t, devnet.Config{SourceDirectory: directory, SourceArgs: []string{"--blocks=100", "--shard", shard}})
		refusedCount := 0
		for _, wallet := range expectedWallets {
			if output, err := runBinary(t.Context(), binary, devnettest.ListClientVariables(cluster), "claim", "submit", "--wallet", wallet); err == nil {
				claimedWallets = append(claimedWallets, wallet)
			} else {
				require.Contains(t, output, "belongs to shard "+otherShard)
				refusedCount++
			}
		}
		require.Positive(t, refusedCount)
	}
	require.ElementsMatch(t, expectedWallets, claimedWallets)
}

func runBinary(ctx context.Context, binary string, environment []string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Env = environment
	output, err := command.CombinedOutput()
	return string(output), err
}
