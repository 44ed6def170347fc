package registry

import (
	"cmp"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/policy"
)

// GetPolicyCatalog returns the built-in policies under the registry's policy date.
func (r *reader) GetPolicyCatalog() (policy.Catalog, error) {
	return r.getPolicyCatalog(statemachine.RulesVersion)
}

func (r *reader) getPolicyCatalog(rulesVersion uint32) (catalog policy.Catalog, err error) {
	catalog = policy.Catalog{Chain: policy.Chain(r.settings.Source.ChainID), Date: r.settings.PolicyDate}
	if catalog.Date == "" {
		catalog.Date, err = r.inferPolicyDate(rulesVersion)
	}
	return catalog, err
}

// inferPolicyDate returns the date of the release whose policies a state without a recorded date has used. It is part of
// the rules. The chain id is not replicated, and only Mainnet's policies differ between these releases.
//
// A state with only the filter of v0.2.0 may still have served the verdicts of v0.3.0, and a bare name must not lose terms.
// So from rules version 4 on, no inferred date precedes that of v0.3.0.
func (r *reader) inferPolicyDate(rulesVersion uint32) (string, error) {
	hasUsedVersion := func(date string) (bool, error) {
		builtin, err := policy.Catalog{Chain: policy.Mainnet, Date: date}.GetBuiltin(policy.NeverLiquidated)
		if err != nil {
			return false, err
		}
		filterID, err := r.findFilterID(builtin.Filter.Hash())
		return filterID != 0, err
	}
	hasUsedV020, v020Err := hasUsedVersion(policy.DateV020)
	hasUsedV030, v030Err := hasUsedVersion(policy.DateV030)
	hasUsedV040, v040Err := hasUsedVersion(policy.DateV040)
	hasUsedV060, v060Err := hasUsedVersion(policy.DateV060)
	date, hasClaims := policy.DateV040, r.counters.LastSequence > 0
	switch {
	case hasUsedV030, hasClaims && len(r.series) > 0: // v0.2.0 had no series.
		date = policy.DateV030
	case hasUsedV020 && rulesVersion < 4:
		date = policy.DateV020
	case hasClaims:
		date = policy.DateV030
	case hasUsedV060, !hasUsedV040 && rulesVersion >= 5: // Only a series of the genesis can have registered a filter, because any command records the date first.
		date = policy.DateV060
	}
	return date, cmp.Or(v020Err, v030Err, v040Err, v060Err)
}

// recordPolicyDate must precede each command that can change the result of inferPolicyDate.
func (t *transaction) recordPolicyDate() error {
	if t.settings.PolicyDate != "" || !t.followsRules(3) {
		return nil
	}
	date, err := t.inferPolicyDate(t.rulesVersion)
	t.editSettings().PolicyDate = date
	return err
}

// EncodePolicyDate returns the command that advances the policy date.
func EncodePolicyDate(date string) []byte {
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_PolicyDate{PolicyDate: date}})
}

func (t *transaction) applyPolicyDate(date string) error {
	catalog, err := t.getPolicyCatalog(t.rulesVersion)
	switch {
	case err != nil || date == catalog.Date:
		return err
	case date < catalog.Date:
		return apierror.New(apierror.FailedPrecondition, "policy_date %.20q precedes the registry's %s, and a bare name never loses terms", date, catalog.Date)
	}
	t.editSettings().PolicyDate = date
	return nil
}
