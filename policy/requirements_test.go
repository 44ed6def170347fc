package policy_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/policy"
)

var ethereumID, baseID = common.Hash{1}, common.Hash{2}

// loadRequirements replaces ETHEREUM and BASE in content with registry ids.
func loadRequirements(t *testing.T, content string) (*policy.Requirements, error) {
	path := filepath.Join(t.TempDir(), "lender.yaml")
	content = strings.NewReplacer("ETHEREUM", "registry_id: "+ethereumID.Hex(), "BASE", "registry_id: "+baseID.Hex()).Replace(content)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return policy.LoadRequirements(path)
}

func TestChainEntryAddsTermsAndReplacesLimits(t *testing.T) {
	required, err := loadRequirements(t, "include: aave-v3\nmin_bond: 10\nchains: {ethereum: {ETHEREUM}, base: {BASE, include: morpho-blue, min_bond: 20, first_height: 5}}")
	require.NoError(t, err)
	onEthereum, err := required.Resolve(ethereumID, policy.Catalog{Chain: policy.Mainnet})
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 10, 0}, []uint64{onEthereum.ChainID, onEthereum.MinBond, onEthereum.FirstHeight})
	onBase, err := required.Resolve(baseID, policy.Catalog{Chain: policy.Base})
	require.NoError(t, err)
	require.Equal(t, []uint64{8453, 20, 5}, []uint64{onBase.ChainID, onBase.MinBond, onBase.FirstHeight})
	expected, err := policy.Base.Parse([]byte("include: [aave-v3, morpho-blue]"))
	require.NoError(t, err)
	require.Equal(t, expected.Filter.Hash(), onBase.Filter.Hash())
	_, err = required.Resolve(common.Hash{3}, policy.Catalog{Chain: policy.Base})
	require.ErrorContains(t, err, "none of its chains")
}

func TestInvalidChainsAreRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"chains:":                             "expected a mapping",
		"chains: {}":                          "expected a mapping",
		"chains: [base]":                      "expected a mapping",
		"chains: {base: }":                    "has no registry_id",
		"chains: {base: {registry_id: 0x02}}": "64 hex digits",
		"chains: {base: {BASE}, base: {ETHEREUM}}":               "repeats",
		"chains: {base: {BASE}, other: {BASE}}":                  "repeats",
		"chains: {base: {BASE}}\nchains: {ethereum: {ETHEREUM}}": "repeated",
		"chains: {base: {BASE}}\nfirst_height: 5":                "belongs in a chain's entry",
		"chains: {base: {BASE, min_bnod: 5}}":                    "unknown key",
		"chains: {base: {BASE, BASE}}":                           "unknown key",
		"chains: {base: {BASE, ethereum: {ETHEREUM}}}":           "unknown key",
		"chains: {base: {BASE}}\nethereum: {ETHEREUM}":           "unknown key",
		"chains: {base: {BASE, chain_id: 1}}":                    "for chain 1",
		"chains: {base: {BASE, min_window: 2d}}\nmax_age: 1d":    "below max_age",
	} {
		required, err := loadRequirements(t, "include: never-liquidated\n"+content)
		if err == nil {
			_, err = required.Resolve(baseID, policy.Catalog{Chain: policy.Base})
		}
		require.ErrorContains(t, err, expected, content)
	}
}

func TestLoaderOfOneChainRefusesAFileWithChains(t *testing.T) {
	_, err := policy.Parse([]byte("include: never-liquidated\nchains: {base: {registry_id: " + baseID.Hex() + "}}"))
	require.ErrorIs(t, err, policy.ErrPinsChains)
}
