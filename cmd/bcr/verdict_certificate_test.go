package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
)

func saveGenesis(t *testing.T, document genesis.Genesis) string {
	path := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, document.Save(path))
	return path
}

func TestVerdictReportsNothingIfItsCertificateFailsVerification(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Config{ReplicaCount: 1, SourceArgs: []string{"--blocks=100"}})
	beforeRestore := *cluster.Genesis // A restore keeps the registry id, and replaces the signers.
	beforeRestore.Signers = genesis.Signers{1: common.Address{9}}
	wallet, directory := common.Address{1}.Hex(), t.TempDir()
	bookPath, certificatePath := filepath.Join(directory, "book.csv"), filepath.Join(directory, "certificate")
	require.NoError(t, os.WriteFile(bookPath, []byte(wallet), 0o600))
	for _, subject := range [][]string{{"--wallet", wallet}, {"--wallets", bookPath}} {
		arguments := slices.Concat([]string{"verdict", "--certificate", certificatePath}, subject)
		output, err := runUntilExit(t, append(arguments, "--genesis", saveGenesis(t, beforeRestore))...)
		require.ErrorContains(t, err, "exit status 1")
		require.Contains(t, output, "ask the operator for the current genesis file")
		require.NotContains(t, output, "UNKNOWN")
		require.NoFileExists(t, certificatePath)

		output, _ = runUntilExit(t, append(arguments, "--registry", cluster.ListClientURLs()[0])...)
		require.Contains(t, output, "UNKNOWN")
		require.NoError(t, os.Remove(certificatePath))
	}
}
