package harness

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

func TestEachWatcherProcessHasExactlyOneIndex(t *testing.T) {
	var group watcherGroup
	require.NoError(t, group.configureProcesses(&workload.Workload{WatcherCount: 3, WatcherFaults: workload.WatcherFaults{LossyIndex: 1}}))
	defer group.close()
	for name, expectedIndex := range map[string]string{"watcher-1": "http://" + group.lossyIndex.Listener.Addr().String(), "watcher-2": "source/index"} {
		command := exec.Command("bcr", "watcher", "--index", "source/index")
		group.editCommand(name, command)
		require.Equal(t, expectedIndex, command.Args[3])
		require.False(t, slices.Contains(command.Args[3:], "--index"), name)
	}
}
