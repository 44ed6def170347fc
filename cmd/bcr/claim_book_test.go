package main

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
)

var bookWalletCount = flag.Int("book-wallets", 2_000_000, "wallets of BenchmarkClaimBook")

// BenchmarkClaimBook times `bcr claim submit --wallets` for the wallets of the medium chain, on the cluster of `bcr dev`.
func BenchmarkClaimBook(b *testing.B) {
	config := devnet.Config{SourceDirectory: b.TempDir(), WatcherCount: 3, DesignatedCount: 3, SweepThreshold: 2, KeeperCount: 2}
	binary, path := devnettest.BuildBinary(b), filepath.Join(b.TempDir(), "book.csv")
	output, err := runBinary(b.Context(), binary, nil, "source", "build", "--preset", "medium", "--data-dir", config.SourceDirectory)
	require.NoError(b, err, output)
	cluster := devnettest.Start(b, config)
	chain, err := simulated.Load(config.SourceDirectory)
	require.NoError(b, err)
	var rows bytes.Buffer
	for rank := range *bookWalletCount {
		fmt.Fprintln(&rows, chain.Wallet(rank))
	}
	require.NoError(b, os.WriteFile(path, rows.Bytes(), 0o600))
	for bond := 1000; b.Loop(); bond++ {
		output, err := runBinary(b.Context(), binary, devnettest.ListClientVariables(cluster),
			"claim", "submit", "--wallets", path, "--window", "1h", "--bond", fmt.Sprint(bond))
		require.NoError(b, err, output)
		require.Contains(b, output, "0 already covered, 0 failed")
	}
}
