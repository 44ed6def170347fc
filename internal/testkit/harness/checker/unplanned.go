package checker

import (
	"slices"
	"sort"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
)

// unplannedClaim is a claim that the checker knows from the feed and the oracle alone: a keeper's, or an empty one of
// a borrower. The checks of this file apply the promises to it.
type unplannedClaim struct {
	Outcome
	// events are those that the oracle finds in its scope.
	events []history.Liquidation
}

// hasKnownMembers reports whether decision seals an unplannedClaim. A series claim has all of its events or none.
func hasKnownMembers(decision *history.Decision) bool {
	return decision.Class == history.SeriesClaim || (decision.Class == history.WalletClaim && decision.MemberCount == 0)
}

func (a *Analysis) addUnplannedClaim(seal *history.Decision) *Outcome {
	countBelow := func(height uint64) int {
		return sort.Search(len(a.Liquidations), func(i int) bool { return a.Liquidations[i].Position.Height >= height })
	}
	added := &unplannedClaim{Outcome: Outcome{Seal: seal}}
	if firstHeight, isLiquidated := a.FirstLiquidationHeights[seal.Counterparty]; seal.Class == history.SeriesClaim || (isLiquidated && firstHeight <= seal.ThroughHeight) {
		for _, event := range a.Liquidations[countBelow(seal.FromHeight):countBelow(seal.ThroughHeight+1)] {
			if seal.Class == history.SeriesClaim || event.Wallet == seal.Counterparty {
				added.events = append(added.events, event)
			}
		}
	}
	a.unplannedClaims = append(a.unplannedClaims, added)
	return &added.Outcome
}

func (u *unplannedClaim) isComplete() bool { return int(u.Seal.MemberCount) == len(u.events) }

// findOmission returns the index in events of the omission of decision, or -1.
func (u *unplannedClaim) findOmission(decision *history.Decision) int {
	return slices.IndexFunc(u.events, func(event history.Liquidation) bool { return event.Position == decision.Omission })
}

func (a *Analysis) checkUnplannedSeals(result *Result) {
	for _, sealed := range a.unplannedClaims {
		result.CheckCondition(sealed.Seal.StatementID == sealed.Seal.ID, "the statement of %+v is not the signed one", sealed.Seal)
	}
}

func (a *Analysis) checkUnplannedWindows(result *Result) {
	for _, sealed := range a.unplannedClaims {
		if !sealed.IsFinal() {
			continue
		}
		requireElapsedWindow(result, &sealed.Outcome, sealed.Seal.WindowMs)
		if sendTime := a.FindCommitInterval(sealed.Seal.CommitIndex).Start; sendTime >= 0 {
			a.requireFullWindow(result, sealed.Seal, sendTime, sealed.Seal.WindowMs, "became final", sealed.Settlement.CommitIndex)
		}
	}
}

func (a *Analysis) checkUnplannedSettlements(result *Result) {
	for _, sealed := range a.unplannedClaims {
		if !a.Setup.AllowsOpenClaims && sealed.Seal.CommitIndex <= a.Setup.SettledCommitIndex && sealed.Seal.WindowMs <= a.Setup.WindowMs {
			result.CheckCondition(sealed.IsFinal() || sealed.IsRefuted(), "the bond of %+v has the settlement %+v", sealed.Seal, sealed.Settlement)
		}
	}
}

func (a *Analysis) checkUnplannedProofs(result *Result) {
	for _, sealed := range a.unplannedClaims {
		result.CheckCondition(int(sealed.Seal.MemberCount) <= len(sealed.events) && sealed.Seal.ThroughHeight <= a.Setup.OracleHeight,
			"%+v exceeds the oracle, which finds %d events through height %d", sealed.Seal, len(sealed.events), a.Setup.OracleHeight)
		for _, decision := range sealed.listOmissions() {
			result.CheckCondition(!sealed.isComplete() && sealed.findOmission(decision) >= 0, "the event of %+v is not an omission from %+v", decision, sealed.Seal)
		}
	}
}

func (a *Analysis) checkUnplannedSweep(result *Result) {
	for _, sealed := range a.unplannedClaims {
		if sealed.Seal.Class != history.SeriesClaim {
			continue
		}
		result.CheckCondition(sealed.isComplete() || !sealed.IsFinal(), "the series claim %+v became final, but its scope has %d events", sealed.Seal, len(sealed.events))
		result.CheckCondition(sealed.isComplete() || !slices.Contains(a.Setup.Keepers, sealed.Seal.Account),
			"a keeper process bonded %+v, but its scope has %d events", sealed.Seal, len(sealed.events))
		a.requireSweepQuorum(result, &sealed.Outcome)
	}
}
