package checker

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	statusAbsent  = bcrv1.ClaimStatus_CLAIM_STATUS_UNSPECIFIED
	statusOpen    = bcrv1.ClaimStatus_CLAIM_STATUS_OPEN
	statusFinal   = bcrv1.ClaimStatus_CLAIM_STATUS_FINAL
	statusRefuted = bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED

	clean       = bcrv1.VerdictKind_VERDICT_KIND_CLEAN
	pending     = bcrv1.VerdictKind_VERDICT_KIND_PENDING
	unknown     = bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN
	eventsFound = bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND
)

// Analysis is a history with the indexes that the checks and the report need. It is immutable.
type Analysis struct {
	*history.History
	*history.Timeline
	history.Availability
	// Outcomes has one element for each planned claim.
	Outcomes []Outcome
	// sealAttempts has one element for each planned claim.
	sealAttempts []attemptSummary
	// appliedTransfers has one element for each planned transfer: its decision, or nil.
	appliedTransfers []*history.Decision
	// unplannedClaims are in seal order.
	unplannedClaims []*unplannedClaim
	// foreignSubjects have other claims that this run did not plan, so the oracle cannot know their verdicts.
	foreignSubjects map[common.Address]bool
	// FirstLiquidationHeights has a key for each wallet of Liquidations.
	FirstLiquidationHeights map[common.Address]uint64
}

// Outcome is the decisions about one claim.
type Outcome struct {
	// Seal and Settlement are the first decisions of their kind, or nil.
	Seal, Settlement *history.Decision
	// evidence is the late evidence, in log order.
	evidence []*history.Decision
}

// listOmissions returns the refutation, if any, and the late evidence.
func (o *Outcome) listOmissions() []*history.Decision {
	if o.IsRefuted() {
		return append([]*history.Decision{o.Settlement}, o.evidence...)
	}
	return o.evidence
}

// IsFinal reports whether the claim became final.
func (o *Outcome) IsFinal() bool { return o.Settlement != nil && o.Settlement.Status == statusFinal }

// IsRefuted reports whether the claim was refuted.
func (o *Outcome) IsRefuted() bool {
	return o.Settlement != nil && o.Settlement.Status == statusRefuted
}

// getStatus returns the claim's status at commitIndex.
func (o *Outcome) getStatus(commitIndex uint64) bcrv1.ClaimStatus {
	switch {
	case isDecidedAt(o.Settlement, commitIndex):
		return o.Settlement.Status
	case isDecidedAt(o.Seal, commitIndex):
		return statusOpen
	default:
		return statusAbsent
	}
}

func isDecidedAt(decision *history.Decision, commitIndex uint64) bool {
	return decision != nil && decision.CommitIndex <= commitIndex
}

// AnalyzeHistory indexes a history.
func AnalyzeHistory(recorded *history.History) *Analysis {
	analysis := &Analysis{
		History:                 recorded,
		Timeline:                history.NewTimeline(recorded),
		Availability:            history.NewAvailability(recorded.QuorumOutages),
		Outcomes:                make([]Outcome, len(recorded.Claims)),
		sealAttempts:            summarizeAttempts(recorded.SealWrites, len(recorded.Claims)),
		appliedTransfers:        make([]*history.Decision, len(recorded.Transfers)),
		foreignSubjects:         map[common.Address]bool{},
		FirstLiquidationHeights: map[common.Address]uint64{},
	}
	for _, liquidation := range slices.Backward(recorded.Liquidations) {
		analysis.FirstLiquidationHeights[liquidation.Wallet] = liquidation.Position.Height
	}
	outcomes := make(map[common.Hash]*Outcome, len(recorded.Claims))
	for i := range recorded.Claims {
		outcomes[recorded.Claims[i].ID] = &analysis.Outcomes[i]
	}
	transfers := map[common.Hash]*history.Decision{}
	for i := range recorded.Decisions {
		decision := &recorded.Decisions[i]
		switch outcome := outcomes[decision.ID]; {
		case decision.Kind == history.AppliedTransfer:
			transfers[decision.ID] = cmp.Or(transfers[decision.ID], decision)
		case outcome == nil && hasKnownMembers(decision):
			outcomes[decision.ID] = analysis.addUnplannedClaim(decision)
		case outcome == nil && decision.Kind == history.Seal:
			analysis.foreignSubjects[decision.Counterparty] = true
		case outcome == nil:
		case decision.Kind == history.Seal:
			outcome.Seal = cmp.Or(outcome.Seal, decision)
		case decision.Kind == history.Settlement:
			outcome.Settlement = cmp.Or(outcome.Settlement, decision)
		case decision.Kind == history.Evidence:
			outcome.evidence = append(outcome.evidence, decision)
		}
	}
	for i := range recorded.Transfers {
		analysis.appliedTransfers[i] = transfers[recorded.Transfers[i].ID]
	}
	return analysis
}
