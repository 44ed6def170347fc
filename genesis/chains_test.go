package genesis_test

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
)

func newChains() []genesis.Chain {
	base := newGenesis()
	base.RegistryID, base.Source.ID, base.Source.ChainID = common.Hash{2}, common.Hash{2}, 8453
	return []genesis.Chain{{Name: "ethereum", Genesis: newGenesis()}, {Name: "base", RegistryURLs: []string{"https://bcr6:7601"}, Genesis: base}}
}

func TestChainsSurviveEncoding(t *testing.T) {
	content, err := genesis.EncodeChains(newChains())
	require.NoError(t, err)
	parsed, err := genesis.ParseChains(content)
	require.NoError(t, err)
	require.Equal(t, newChains(), parsed)
	require.Equal(t, newGenesis().ListClientURLs(), parsed[0].ListClientURLs())
	require.Equal(t, []string{"https://bcr6:7601"}, parsed[1].ListClientURLs())
}

func TestGenesisFileIsOneChain(t *testing.T) {
	content, err := newGenesis().Encode()
	require.NoError(t, err)
	parsed, err := genesis.ParseChains(content)
	require.NoError(t, err)
	require.Equal(t, newChains()[:1], parsed)
}

func TestChainIsFoundByNameOrID(t *testing.T) {
	for _, nameOrID := range []string{"base", "8453"} {
		chain, err := genesis.FindChain(newChains(), nameOrID)
		require.NoError(t, err)
		require.Equal(t, "base", chain.Name)
	}
	_, err := genesis.FindChain(newChains(), "optimism")
	require.ErrorContains(t, err, "expected one of: ethereum, base")
}

func TestInvalidChainsFileIsRefused(t *testing.T) {
	content, err := genesis.EncodeChains(newChains())
	require.NoError(t, err)
	first := newGenesis()
	for _, test := range []struct{ original, replacement, expected string }{
		{`"name": "base"`, `"name": "ethereum"`, "the same name"},
		{`"8453"`, `"1"`, "the same name, chain id"},
		{`"registry_id": "` + common.Hash{2}.Hex(), `"registry_id": "` + first.RegistryID.Hex(), "the same name, chain id, registry id"},
		{`"name": "base"`, `"name": "../base"`, "lowercase letter"},
		{`"8453"`, `"0"`, "must have a source.chain_id"},
		{`https://bcr6:7601`, `bcr6:7601`, "registry_urls"},
		{`"name": "base"`, `"title": "base"`, "unknown field"},
		{string(content), `{"format_version": 1, "chains": []}`, "there are 0 chains"},
	} {
		_, err := genesis.ParseChains([]byte(strings.Replace(string(content), test.original, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}
