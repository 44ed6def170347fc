package display

import (
	"strings"

	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// FormatEventWithAmounts is FormatEvent, followed by the amounts of an event of a built-in protocol.
func FormatEventWithAmounts(event *bcrv1.Event) string {
	if amounts := formatAmounts(event); amounts != "" {
		return FormatEvent(event) + ": " + amounts
	}
	return FormatEvent(event)
}

func formatAmounts(message *bcrv1.Event) string {
	event, err := ledger.EventFromProto(message)
	if err != nil {
		return ""
	}
	var texts []string
	for _, amount := range policy.DecodeAmounts(&event) {
		texts = append(texts, amount.String())
	}
	return strings.Join(texts, ", ")
}

// addEvent explains an event on the chain chainID. timestamp is that of its block, or 0 if unknown.
func (t *table) addEvent(event *bcrv1.Event, chainID, timestamp uint64) {
	t.addRow("Event\t%s", FormatEvent(event))
	if timestamp != 0 {
		t.addRow("Event block\t%s", formatTimestampWithAge(timestamp))
	}
	if amounts := formatAmounts(event); amounts != "" {
		t.addRow("Amounts\t%s", amounts)
	}
	t.addRow("Contract\t%s", event.GetContract())
	if url := policy.Chain(chainID).GetBlockURL(event.GetPosition().GetHeight()); url != "" {
		t.addRow("Block explorer\t%s", url)
	}
}

func formatEventEvidence(report *cliv1.EvidenceReport) string {
	role := "as its borrower"
	if !report.GetIsBorrower() {
		role = "but not as the borrower of a built-in protocol"
	}
	rows := table{"Evidence\tVALID: the event is attested, and names the wallet " + role}
	rows.addRow("Wallet\t%s", report.GetWallet())
	rows.addRow("Chain\t%d", report.GetChainId())
	rows.addEvent(report.GetOmittedEvent(), report.GetChainId(), report.GetTimestamp())
	rows.addRow("Checkpoint\theight %d, attestor epoch %d", report.GetCheckpoint().GetHeight(), report.GetCheckpoint().GetAttestorEpoch())
	return rows.String()
}
