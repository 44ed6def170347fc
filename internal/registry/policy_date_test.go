package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/policy"
)

func getPolicyDate(t *testing.T, state *registrytest.Registry) string {
	catalog, err := state.View().GetPolicyCatalog()
	require.NoError(t, err)
	return catalog.Date
}

func getVersionFilter(t *testing.T, date string) *claim.Filter {
	builtin, err := policy.GetBuiltin(policy.NeverLiquidated + "@" + date)
	require.NoError(t, err)
	return builtin.Filter
}

func sealVersion(t *testing.T, state *registrytest.Registry, date string) {
	statement := state.NewClaim(0, 20)
	statement.Filter = getVersionFilter(t, date)
	state.Seal(statement)
}

func TestRegistryKeepsThePolicyDateOfItsRelease(t *testing.T) {
	for name, test := range map[string]struct {
		claimedDates []string
		hasSeries    bool
		expected     string
	}{
		"new, without a series in its genesis":     {nil, false, policy.DateV060},
		"v0.2.0, or v0.3.0 without its own claims": {[]string{policy.DateV020}, false, policy.DateV030},
		"v0.3.0":                {[]string{policy.DateV030}, false, policy.DateV030},
		"v0.2.0, then v0.3.0":   {[]string{policy.DateV020, policy.DateV030}, false, policy.DateV030},
		"v0.2.0, then a series": {[]string{policy.DateV020}, true, policy.DateV030},
		"v0.3.0, newer client":  {[]string{policy.DateV040}, false, policy.DateV030},
	} {
		state := newRegistryWithRules(t, 2)
		for _, date := range test.claimedDates {
			sealVersion(t, state, date)
		}
		if test.hasSeries {
			state.AddSeries(0)
		}
		require.Equal(t, test.expected, getPolicyDate(t, state), name)

		state.RulesVersion = statemachine.RulesVersion
		for _, release := range policy.ListReleases() {
			sealVersion(t, state, release.Date)
		}
		state.Restart(func() {})
		require.Equal(t, test.expected, getPolicyDate(t, state), "%s, after claims under every version", name)
	}
}

func TestNewRegistryHasThePolicyDateOfItsGenesisSeries(t *testing.T) {
	for _, date := range []string{policy.DateV030, policy.DateV040, policy.NewestDate} {
		state := newRegistryWithRules(t, statemachine.RulesVersion, func(config *registry.Config) {
			config.Genesis.Series = []claim.SeriesDefinition{{Name: "all", Filter: getVersionFilter(t, date), Bond: registrytest.Bond, WindowMs: registrytest.WindowMs}}
		})
		require.Equal(t, date, getPolicyDate(t, state))
		sealVersion(t, state, policy.NewestDate)
		state.Restart(func() {})
		require.Equal(t, date, getPolicyDate(t, state))
	}
}

func TestEntriesOfRulesVersion3StillRecordTheDateOfV020(t *testing.T) {
	state := newRegistryWithRules(t, 2)
	sealVersion(t, state, policy.DateV020)
	state.RulesVersion = 3
	state.MustApply(registry.EncodePolicyDate(policy.DateV020))
	sealVersion(t, state, policy.DateV020)
	require.Equal(t, policy.DateV020, getPolicyDate(t, state))
}

func TestPolicyDateOnlyAdvances(t *testing.T) {
	state := newRegistryWithRules(t, 2)
	sealVersion(t, state, policy.DateV030)
	state.RulesVersion = statemachine.RulesVersion
	state.MustApply(registry.EncodePolicyDate(policy.DateV040))
	require.Equal(t, apierror.FailedPrecondition, state.Apply(registry.EncodePolicyDate(policy.DateV030)).Err.Reason)
	require.Equal(t, policy.DateV040, getPolicyDate(t, state))
}
