package display

import (
	"cmp"
	"fmt"
	"strings"

	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const claimStatusPrefix = "CLAIM_STATUS_"

// ParseClaimStatus parses a status such as "open", in any letter case, into the conditions of ListClaims. The empty name
// sets neither.
func ParseClaimStatus(name string) (_ bcrv1.ClaimStatus, hasLateEvidence *bool, _ error) {
	status := bcrv1.ClaimStatus(bcrv1.ClaimStatus_value[claimStatusPrefix+strings.ToUpper(name)])
	switch isDisproved := strings.EqualFold(name, "disproved"); {
	case isDisproved, status == bcrv1.ClaimStatus_CLAIM_STATUS_FINAL:
		return bcrv1.ClaimStatus_CLAIM_STATUS_FINAL, &isDisproved, nil
	case status == 0 && name != "":
		return 0, nil, fmt.Errorf("unknown status %q; expected open, final, disproved, refuted or void", name)
	default:
		return status, nil, nil
	}
}

// formatStatus never calls a claim with late evidence FINAL.
func formatStatus(sealed *bcrv1.SealedClaim) string {
	if sealed.GetHasLateEvidence() && sealed.GetStatus() == bcrv1.ClaimStatus_CLAIM_STATUS_FINAL {
		return "DISPROVED"
	}
	return strings.TrimPrefix(sealed.GetStatus().String(), claimStatusPrefix)
}

// describeBond names the amount at stake only while the bond is in escrow.
func describeBond(sealed *bcrv1.SealedClaim) string {
	text := fmt.Sprintf("%d from %s", sealed.GetClaim().GetBond(), sealed.GetClaim().GetAuthorization().GetAccount())
	if sealed.GetSettlement() != nil {
		return text
	}
	return fmt.Sprintf("%s; a refutation burns %d", text, sealed.GetBurnIfRefuted())
}

// FormatClaims describes each claim in full.
func FormatClaims(claims ...*bcrv1.SealedClaim) string {
	texts := make([]string, len(claims))
	for i, sealed := range claims {
		var rows table
		statement := sealed.GetClaim()
		rows.addRow("Claim\t%s", sealed.GetClaimId())
		rows.addRow("Status\t%s", describeStatus(sealed))
		rows.addStatement(statement)
		rows.addRow("Last block\t%s", formatTimestamp(sealed.GetThroughTimestamp()))
		rows.addRow("Bond\t%s", describeBond(sealed))
		rows.addRow("Window\t%s", formatMilliseconds(statement.GetWindowMs()))
		rows.addRow("Sealed\tas sequence %d, at commit index %d", sealed.GetSequence(), sealed.GetSealIndex())
		if settlement := sealed.GetSettlement(); settlement != nil {
			rows.addRow("Settled\tat commit index %d: %s", settlement.GetCommitIndex(), describeSettlement(settlement))
		}
		if omission := cmp.Or(sealed.GetSettlement().GetOmission(), sealed.GetLateEvidence()); omission != nil {
			rows.addRow("Omitted\t%s", FormatEvent(omission.GetEvent()))
		}
		texts[i] = rows.String()
	}
	return strings.Join(texts, "\n\n")
}

func (t *table) addStatement(statement *bcrv1.Claim) {
	scope := statement.GetScope()
	t.addRow("Wallet\t%s", cmp.Or(scope.GetSubject(), "any"))
	t.addRow("Filter\t%s", formatFilter(scope.GetFilter()))
	t.addRow("Members\t%d", statement.GetMemberCount())
	t.addRow("Heights\t%s", formatHeights(scope))
	if scope.GetFromLogIndex() != 0 {
		t.addRow("First log index\t%d, in block %d", scope.GetFromLogIndex(), scope.GetFromHeight())
	}
	if scope.GetEndLogIndex() != 0 {
		t.addRow("Last log index\t%d, in block %d", scope.GetEndLogIndex()-1, scope.GetThroughHeight())
	}
}

func describeStatus(sealed *bcrv1.SealedClaim) string {
	name := formatStatus(sealed)
	switch {
	case sealed.GetAwaitingSweep():
		return fmt.Sprintf("%s, awaiting the sweep of %s", name, strings.Join(sealed.GetLaggingWatchers(), ", "))
	case sealed.GetStatus() == bcrv1.ClaimStatus_CLAIM_STATUS_OPEN:
		return fmt.Sprintf("%s, with %s of its window left", name, formatMilliseconds(sealed.GetRemainingWindowMs()))
	case sealed.GetHasLateEvidence():
		return name + ", with late evidence of an omission"
	}
	return name
}

func describeSettlement(settlement *bcrv1.Settlement) string {
	if settlement.GetStatus() == bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED {
		return fmt.Sprintf("%d paid to %s, %d burned", settlement.GetPaidAmount(), settlement.GetPayee(), settlement.GetBurnedAmount())
	}
	return fmt.Sprintf("%d returned", settlement.GetReturnedAmount())
}

// FormatClaimList describes each claim in one row.
func FormatClaimList(list *bcrv1.ListClaimsResponse) string {
	if len(list.GetClaims()) == 0 {
		return "No claims."
	}
	rows := table{"SEQUENCE\tSTATUS\tWALLET\tFILTER\tHEIGHTS\tMEMBERS\tBOND"}
	for _, sealed := range list.GetClaims() {
		statement, scope := sealed.GetClaim(), sealed.GetClaim().GetScope()
		rows.addRow("%d\t%s\t%s\t%s\t%s\t%d\t%d", sealed.GetSequence(), formatStatus(sealed), cmp.Or(scope.GetSubject(), "any"),
			formatFilter(scope.GetFilter()), formatHeights(scope), statement.GetMemberCount(), statement.GetBond())
	}
	if list.GetNextSequence() != 0 {
		rows.addRow("For more, add --from-sequence %d.", list.GetNextSequence())
	}
	return rows.String()
}

// FormatMembers describes each member of a page, whose first member has the index offset, in one row.
func FormatMembers(page *bcrv1.ListMembersResponse, offset uint32) string {
	if len(page.GetMembers()) == 0 {
		return fmt.Sprintf("The claim has %s.", formatCount(int(page.GetMemberCount()), "member"))
	}
	rows := table{"INDEX\tHEIGHT\tTRANSACTION\tLOG\tCONTRACT\tEVENT"}
	for i, member := range page.GetMembers() {
		position := member.GetPosition()
		rows.addRow("%d\t%d\t%d\t%d\t%s\t%s", int(offset)+i, position.GetHeight(), position.GetTxIndex(), position.GetLogIndex(),
			member.GetContract(), formatEventName(member))
	}
	return rows.String()
}

// FormatRefutation describes the outcome of an attempt to refute a claim.
func FormatRefutation(report *cliv1.RefutationReport) string {
	var rows table
	rows.addRow("Claim\t%s", report.GetClaimId())
	switch {
	case report.GetSettlement() != nil:
		rows.addRow("Result\tREFUTED: %s", describeSettlement(report.GetSettlement()))
	case len(report.GetOmittedEvents()) > 0:
		rows.addRow("Result\tstored as late evidence, because the claim is already settled")
	default:
		rows.addRow("Result\tthe source finds no omitted event")
	}
	for _, event := range report.GetOmittedEvents() {
		rows.addRow("Omitted\t%s", FormatEvent(event))
	}
	return rows.String()
}

// FormatEvidence describes a verified evidence bundle.
func FormatEvidence(report *cliv1.EvidenceReport) string {
	if report.GetWallet() != "" {
		return formatEventEvidence(report)
	}
	rows := table{"Evidence\tVALID: the claim omits an event of its scope"}
	rows.addRow("Claim\t%s", report.GetClaimId())
	rows.addStatement(report.GetClaim())
	rows.addRow("Omitted\t%s", FormatEvent(report.GetOmittedEvent()))
	rows.addRow("Checkpoint\theight %d, attestor epoch %d", report.GetCheckpoint().GetHeight(), report.GetCheckpoint().GetAttestorEpoch())
	return rows.String()
}
