package demo_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
)

func TestDemoRunsOutsideTheCheckoutAndLeavesNoFile(t *testing.T) {
	command := exec.Command(devnettest.BuildBinary(t), "demo")
	command.Dir = t.TempDir()
	command.Env = append(os.Environ(), "TMPDIR="+command.Dir, "BCR_GENESIS=of-another-registry.json", "BCR_KEY=of-another-registry.key")

	output, err := command.CombinedOutput()

	require.NoError(t, err, "%s", output)
	for _, expected := range []string{
		"Killed all 6 processes of host", "whose replica was the leader", "500 to watcher", "500 burned", "height 12345", "bond of 1000 is returned", "CLEAN from height 0",
		"UNKNOWN: heights 12345 to", "now EVENTS_FOUND", "10000 members", "supply is unchanged",
	} {
		require.Contains(t, string(output), expected)
	}
	entries, err := os.ReadDir(command.Dir)
	require.NoError(t, err)
	require.Empty(t, entries)
}
