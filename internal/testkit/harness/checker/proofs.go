package checker

import "github.com/wuyan-lending/bcr/internal/testkit/harness/history"

// checkProofs checks P4: no event without a valid proof enters a claim. No claim with a forged member is sealed,
// no invented event refutes a claim, and each recorded omission is the one that the oracle found on the chain.
func (a *Analysis) checkProofs(result *Result) {
	for i := range a.SealWrites {
		if write := &a.SealWrites[i]; a.Claims[write.Target].Truth == history.Forged {
			result.CheckCondition(!write.IsSuccess(), "the forged claim %v was acknowledged: %+v", &a.Claims[write.Target].ID, write)
		}
	}
	for i := range a.InvalidRefutationWrites {
		write := &a.InvalidRefutationWrites[i]
		result.CheckCondition(!write.IsSuccess(), "an invented event refuted claim %v: %+v", &a.Claims[write.Target].ID, write)
	}
	for i := range a.Outcomes {
		outcome, planned := &a.Outcomes[i], &a.Claims[i]
		if planned.Truth == history.Forged {
			result.CheckCondition(outcome.Seal == nil, "the forged claim %v is sealed: %+v", &planned.ID, outcome.Seal)
		}
		for _, decision := range outcome.listOmissions() {
			result.CheckCondition(planned.Truth.HasOmission() && decision.Omission == planned.Omission,
				"the event of %+v is not an omission from %+v", decision, planned)
		}
	}
}
