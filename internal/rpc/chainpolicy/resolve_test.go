package chainpolicy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/chainpolicy"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
)

func getBuiltin(t *testing.T, name string) policy.Policy {
	t.Helper()
	builtin, err := policy.GetBuiltin(name)
	require.NoError(t, err)
	return builtin
}

func TestPolicyOfAnotherChainIsRefused(t *testing.T) {
	mainnetFilter := getBuiltin(t, "aave-v3").Filter.ToEncodedProto()
	for _, sourceChainID := range []uint64{0, 1337, 8453} {
		for _, policyChainID := range []uint64{0, 1} {
			_, err := chainpolicy.ResolveChainFilter(sourceChainID, policyChainID, "", mainnetFilter)
			require.Equal(t, apierror.FailedPrecondition, apierror.ReasonOf(err), "source %d, policy %d", sourceChainID, policyChainID)
		}
	}
	for _, chainIDs := range [][2]uint64{{0, 0}, {1337, 0}, {1337, 1337}, {8453, 1}, {1, 8453}} {
		_, err := chainpolicy.ResolveChainFilter(chainIDs[0], chainIDs[1], policy.NeverLiquidated, nil)
		require.Equal(t, apierror.FailedPrecondition, apierror.ReasonOf(err), chainIDs)
	}
}

func TestCoverageIsWaivedOnlyBelowBothSourceAndDeployment(t *testing.T) {
	const mergeHeight = 15_537_394
	for _, test := range []struct {
		name     string
		source   ledger.Source
		expected uint64
	}{
		{"aave-v3", ledger.Source{ChainID: 1, FirstHeight: mergeHeight}, mergeHeight},
		{"aave-v3", ledger.Source{ChainID: 1, FirstHeight: 17_000_000}, 0},
		{"aave-v3", ledger.Source{ChainID: 1}, 0},
		{"aave-v3", ledger.Source{FirstHeight: mergeHeight}, 0},
		{"aave-v3", ledger.Source{ChainID: 8453, FirstHeight: mergeHeight}, 0},
		{"morpho-blue", ledger.Source{ChainID: 8453, FirstHeight: mergeHeight}, 0},
		{"compound-v3", ledger.Source{ChainID: 1, FirstHeight: mergeHeight}, 0},
		{policy.NeverLiquidated, ledger.Source{ChainID: 1, FirstHeight: mergeHeight}, 0},
	} {
		require.Equal(t, test.expected, chainpolicy.ResolveFirstHeight(test.source, getBuiltin(t, test.name).Filter, 0), test)
	}
}
