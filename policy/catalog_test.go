package policy_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/chainpolicy"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
)

var listedChains = []policy.Chain{policy.Mainnet, policy.OPMainnet, policy.Base, policy.Arbitrum}

// Each line of released-filters.txt was printed by the release that it names. Lines are only ever appended.
func TestEveryVersionHasItsReleasedFilter(t *testing.T) {
	content, err := os.ReadFile("testdata/released-filters.txt")
	require.NoError(t, err)
	releaseDates, isPinned := make(map[string]string), make(map[string]bool)
	for _, release := range policy.ListReleases() {
		releaseDates[release.Name] = release.Date
	}
	for line := range strings.Lines(string(content)) {
		var release, name, hash string
		var chain policy.Chain
		var termCount int
		_, err := fmt.Sscan(line, &release, &chain, &name, &termCount, &hash)
		require.NoError(t, err)
		require.Contains(t, releaseDates, release)
		released, err := policy.Catalog{Chain: chain, Date: releaseDates[release]}.GetBuiltin(name)
		require.NoError(t, err, line)
		require.Equal(t, hash, released.Filter.Hash().Hex(), line)
		require.Len(t, released.Filter.Terms(), termCount, line)
		byVersion, err := chain.GetBuiltin(released.Version)
		require.NoError(t, err, line)
		require.Equal(t, released, byVersion)
		byHash, _ := chain.FindVersion(common.HexToHash(hash))
		require.Equal(t, released, byHash)
		isPinned[fmt.Sprint(chain, released.Version)] = true
	}
	for _, chain := range listedChains {
		for _, builtin := range chain.ListBuiltins() {
			versions := chain.ListVersions(builtin.Name)
			for i, version := range versions {
				require.True(t, isPinned[fmt.Sprint(chain, version.Version)], "%s on chain %d", version.Version, chain)
				require.Subset(t, version.Filter.Terms(), versions[max(i-1, 0)].Filter.Terms())
			}
		}
	}
}

func TestLaterCrvUSDMarketsMatchOnlyTheNewVersion(t *testing.T) {
	wallet := common.Address{7}
	topics := []common.Hash{getBuiltin(t, "crvusd").Filter.Terms()[0].Topic0, {}, common.BytesToHash(wallet[:])}
	for _, controller := range []string{
		"0x652aEa6B22310C89DCc506710CaD24d2Dba56B11", "0xf8C786b1064889fFd3c8A08B48D5e0c159F4cBe3", "0x8aca5A776a878Ea1F8967e70a23b8563008f58Ef",
	} {
		event := ledger.Event{Contract: common.HexToAddress(controller), Topics: topics}
		for name, expected := range map[string]bool{"crvusd": true, "never-liquidated": true, "never-liquidated@2027-01-09": true, "never-liquidated@2027-01-08": false} {
			require.Equal(t, expected, getBuiltin(t, name).Filter.Matches(&event, &wallet), name)
		}
	}
}

func TestRetiredMarketsMatchOnlyTheNewVersion(t *testing.T) {
	wallet := common.Address{7}
	word, other := common.BytesToHash(wallet[:]), common.Hash{31: 9}
	compoundTopics := []common.Hash{common.HexToHash("0x0938b1e79e1fd5816573487e5bd6a1e1329ec26f94f401a7b49d4b71d479657a")}
	aaveTopics := []common.Hash{common.HexToHash("0x56864757fd5b1fc9f38f5f3a981cd8ae512ce41b902cf73fc506ee369c6bc237"), other, other, word}
	curveTopics := []common.Hash{common.HexToHash("0x642dd4d37ddd32036b9797cec464c0045dd2118c549066ae6b0f88e32240c2d0"), other, word}
	for contract, topics := range map[string][]common.Hash{
		"0x2F60C3EB259D63dcCa81fDE7Eaa216D9983D7C60": aaveTopics,
		"0x3FDA67f7583380E67ef93072294a7fAc882FD7E7": compoundTopics,
		"0x73b20D8111db999700Cc12a08B15fD013EbA7e0D": curveTopics,
		"0x00BF1E78eC8668680AD2C5e2ab7EAA28c0B713fD": curveTopics,
		"0x60C7dA1d9Bb55219897af4a19271BF80655ab2BF": curveTopics,
		"0xCdEdbd0AD036C046eDB19576ee65ea96b26075b1": curveTopics,
	} {
		event := ledger.Event{Contract: common.HexToAddress(contract), Topics: topics}
		if len(topics) == 1 {
			event.SetData(append(word[:], bytes.Repeat(other[:], 11)...))
		}
		require.True(t, getBuiltin(t, "never-liquidated").Filter.Matches(&event, &wallet), contract)
		require.False(t, getBuiltin(t, "never-liquidated").Filter.Matches(&event, &common.Address{19: 9}), "the liquidator of %s", contract)
		require.False(t, getBuiltin(t, "never-liquidated@2027-01-09").Filter.Matches(&event, &wallet), contract)
	}
}

func TestCatalogDateAppliesOnlyToBareNames(t *testing.T) {
	catalog := policy.Catalog{Chain: policy.Mainnet, Date: "2027-01-07"}
	for reference, termCount := range map[string]int{"never-liquidated": 53, "never-liquidated@2027-01-08": 75, "crvusd": 6} {
		loaded, err := catalog.Load(reference)
		require.NoError(t, err)
		require.Len(t, loaded.Filter.Terms(), termCount, reference)
		included, err := catalog.Parse([]byte("include: " + reference))
		require.NoError(t, err)
		require.Equal(t, loaded.Filter.Hash(), included.Filter.Hash())
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	for _, reference := range []string{"crvusd@2027-01-07", "crvusd@2099-01-01", "crvusd@"} {
		_, err := policy.GetBuiltin(reference)
		require.ErrorContains(t, err, "(crvusd@2027-01-08, crvusd@2027-01-09, crvusd@2027-01-10)")
	}
	_, err := policy.Catalog{Date: "2099-01-01"}.GetBuiltin("crvusd")
	require.Equal(t, apierror.FailedPrecondition, apierror.ReasonOf(err), "an older filter would miss the added markets")
}

func TestEveryBuiltinContractHasADeploymentHeight(t *testing.T) {
	for _, chain := range listedChains {
		for _, protocol := range chain.ListProtocols() {
			require.Positive(t, protocol.MinDeploymentHeight, "%s on chain %d", protocol.Name, chain)
			require.LessOrEqual(t, protocol.Date, policy.NewestDate)
		}
	}
}

func TestSourceFromAForkCoversEveryProtocolDeployedAfterIt(t *testing.T) {
	const byzantium, bedrock, nitro = 4_370_000, 105_235_063, 22_207_818
	for chain, firstHeight := range map[policy.Chain]uint64{policy.Mainnet: byzantium, policy.OPMainnet: bedrock, policy.Base: 1, policy.Arbitrum: nitro} {
		source := ledger.Source{ChainID: uint64(chain), FirstHeight: firstHeight}
		for _, protocol := range chain.ListProtocols() {
			expected := firstHeight
			if protocol.Name == "aave-v3" && (chain == policy.OPMainnet || chain == policy.Arbitrum) {
				expected = 0
			}
			builtin, err := chain.GetBuiltin(protocol.Name)
			require.NoError(t, err)
			require.Equal(t, expected, chainpolicy.ResolveFirstHeight(source, builtin.Filter, 0), "%s on chain %d", protocol.Name, chain)
		}
	}
}
