package registry

import (
	"cmp"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/policy"
)

// GetPolicyCatalog returns the built-in policies under the registry's policy date.
func (r *reader) GetPolicyCatalog() (catalog policy.Catalog, err error) {
	catalog = policy.Catalog{Chain: policy.Chain(r.settings.source.ChainID), Date: r.settings.policyDate}
	if catalog.Date == "" {
		catalog.Date, err = r.inferPolicyDate()
	}
	return catalog, err
}

// inferPolicyDate returns the date of the release whose policies a state without a recorded date has used. It is part of
// rules version 3. The chain id is not replicated, and only Mainnet's policies differ between these releases.
func (r *reader) inferPolicyDate() (string, error) {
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
	date, hasClaims := policy.DateV040, r.counters.LastSequence > 0
	switch {
	case hasUsedV030, hasClaims && len(r.series) > 0: // v0.2.0 had no series.
		date = policy.DateV030
	case hasUsedV020:
		date = policy.DateV020
	case hasClaims:
		date = policy.DateV030
	}
	return date, cmp.Or(v020Err, v030Err)
}

// recordPolicyDate must precede each command that can change the result of inferPolicyDate.
func (t *transaction) recordPolicyDate() error {
	if t.settings.policyDate != "" || !t.followsRules(3) {
		return nil
	}
	date, err := t.inferPolicyDate()
	t.editSettings().policyDate = date
	return err
}

// EncodePolicyDate returns the command that advances the policy date.
func EncodePolicyDate(date string) []byte {
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_PolicyDate{PolicyDate: date}})
}

func (t *transaction) applyPolicyDate(date string) error {
	catalog, err := t.GetPolicyCatalog()
	switch {
	case err != nil || date == catalog.Date:
		return err
	case date < catalog.Date:
		return apierror.New(apierror.FailedPrecondition, "policy_date %.20q precedes the registry's %s, and a bare name never loses terms", date, catalog.Date)
	}
	t.editSettings().policyDate = date
	return nil
}
