package node_test

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestConcurrentCommandsKeepTheSettingsThatTheyDoNotName(t *testing.T) {
	t.Parallel()
	devnettest.BuildBinary(t)
	cluster := startCluster(t)
	for round := uint64(2); round <= 9; round++ {
		account := hexfield.FormatAddress(common.Address{byte(round)})
		commands := [][]any{
			{"set-limits", "--min-bond", round},
			{"set-limits", "--min-window", fmt.Sprint(round, "s")},
			{"set-accounts", "--keepers", account},
			{"set-accounts", "--relays", account},
		}
		runConcurrently(len(commands), func(index int) { cluster.runCommand(commands[index]...) })
		state, err := cluster.client.GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{})
		require.NoError(t, err)
		require.Equal(t, []uint64{round, round * 1000}, []uint64{state.GetLimits().GetMinBond(), state.GetLimits().GetMinWindowMs()})
		require.Equal(t, []string{account}, state.GetDesignatedAccounts().GetKeepers())
		require.Equal(t, []string{account}, state.GetDesignatedAccounts().GetRelays())
	}
}
