package policy_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/rpc/chainpolicy"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
)

func TestUnlistedContractsSuitAnyChain(t *testing.T) {
	parsed, err := policy.Chain(1337).Parse(formatClause(unlistedContract, aaveLiquidation, "user"))
	require.NoError(t, err)
	for _, sourceChainID := range []uint64{0, 1, 1337} {
		require.NoError(t, policy.CheckChain(sourceChainID, parsed.ChainID, parsed.Filter))
	}
}

func TestBuiltinFollowsTheSourceChain(t *testing.T) {
	for chainID, pool := range map[uint64]string{
		10:    "0x794a61358D6845594F94dc1DB02A252b5b4814aD",
		8453:  "0xA238Dd80C259a72e81d7e4664a9801593F98d1c5",
		42161: "0x794a61358D6845594F94dc1DB02A252b5b4814aD",
	} {
		filter, err := chainpolicy.ResolveChainFilter(chainID, 0, policy.NeverLiquidated, nil)
		require.NoError(t, err)
		require.NoError(t, policy.CheckChain(chainID, 0, filter), "Morpho Blue has one address on Base and mainnet")
		wallet := common.Address{7}
		event := ledger.Event{Contract: common.HexToAddress(pool), Topics: []common.Hash{common.HexToHash(aaveLiquidationHash), {}, {}, common.BytesToHash(wallet[:])}}
		require.True(t, filter.Matches(&event, &wallet), chainID)
		event.Contract = common.HexToAddress(aaveV2Pool)
		require.False(t, filter.Matches(&event, &wallet), chainID)
	}
}

func TestMainnetClauseDoesNotFollowAnIncludeToAnotherChain(t *testing.T) {
	content := append(formatClause(aaveV2Pool, aaveLiquidation, "user"), "include: never-liquidated\n"...)
	_, err := policy.Base.Parse(content)
	require.ErrorContains(t, err, "the policy is for chain 1, but the source's chain is 8453")
	parsed, err := policy.Parse(append(content, "chain_id: 8453"...))
	require.NoError(t, err)
	require.NoError(t, policy.CheckChain(8453, parsed.ChainID, parsed.Filter))
}

func TestRollupContractIsRefusedOnAnotherListedChain(t *testing.T) {
	const basePool = "0xA238Dd80C259a72e81d7e4664a9801593F98d1c5"
	content := formatClause(basePool, aaveLiquidation, "user")
	parsed, err := policy.Base.Parse(content)
	require.NoError(t, err)
	for _, sourceChain := range []policy.Chain{policy.Mainnet, policy.Arbitrum} {
		require.ErrorContains(t, policy.CheckChain(uint64(sourceChain), 0, parsed.Filter), "the policy is for chain 8453")
		require.NoError(t, policy.CheckChain(uint64(sourceChain), uint64(sourceChain), parsed.Filter))
		_, err := sourceChain.Parse(content)
		require.ErrorContains(t, err, "the file has no chain_id")
	}
	require.NoError(t, policy.CheckChain(137, 0, parsed.Filter), "protocols reuse their rollup addresses on unlisted chains")
	_, err = policy.Parse(content)
	require.NoError(t, err, "the registry decides if the caller names no chain")
}

func TestEveryBuiltinIsStandardOnItsChain(t *testing.T) {
	for _, chain := range []policy.Chain{policy.Mainnet, policy.OPMainnet, policy.Base, policy.Arbitrum} {
		for _, builtin := range chain.ListBuiltins() {
			require.NoError(t, chain.CheckStandard(builtin.Filter), builtin.Name)
			require.NoError(t, policy.CheckChain(uint64(chain), 0, builtin.Filter), builtin.Name)
		}
	}
}
