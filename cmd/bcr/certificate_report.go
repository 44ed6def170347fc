package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/cmd/internal/certificatefile"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/encoding/verdictrank"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// printCertificateReport states what a verified certificate is about, and as of when.
func printCertificateReport(command *cobra.Command, signed *certificate.Certificate, verdicts []certificate.Verdict) error {
	report, summary, text := describeCertificate(signed, verdicts)
	if err := printResult(command, report, text); err != nil {
		return err
	}
	return requireClean(summary.GetWorstKind())
}

// printCombinedCertificateReport is printCertificateReport for a verified file with one part for each of chains.
func printCombinedCertificateReport(command *cobra.Command, file *certificatefile.File, chains []trustedChain) error {
	summary := book.Summary{}
	for walletIndex := range file.Verdicts[0] {
		kind, _ := verdictrank.SelectWorst(len(file.Parts), func(partIndex int) bcrv1.VerdictKind { return file.Verdicts[partIndex][walletIndex].Kind })
		summary[kind]++
	}
	report, text := &bcrv1.CombinedCertificateReport{VerdictCounts: formatCounts(summary), Parts: map[string]*bcrv1.CertificateReport{}}, summary.String()
	if verdict := file.Parts[0].Verdict; verdict != nil {
		text = display.FormatVerdictKind(summary.GetWorstKind()) + " " + hexfield.FormatAddress(verdict.Wallet)
	}
	for _, chain := range chains {
		index := slices.IndexFunc(file.Parts, func(part *certificate.Certificate) bool { return part.RegistryID == chain.Genesis.RegistryID })
		partReport, _, partText := describeCertificate(file.Parts[index], file.Verdicts[index])
		report.Parts[chain.Name], text = partReport, text+"\n\n"+chain.Name+": "+partText
	}
	if err := printResult(command, report, text); err != nil {
		return err
	}
	return requireClean(summary.GetWorstKind())
}

func formatCounts(summary book.Summary) map[string]uint64 {
	counts := map[string]uint64{}
	for kind, count := range summary {
		counts[kind.String()] = uint64(count)
	}
	return counts
}

func describeCertificate(signed *certificate.Certificate, verdicts []certificate.Verdict) (*bcrv1.CertificateReport, book.Summary, string) {
	report := &bcrv1.CertificateReport{RegistryEpoch: signed.RegistryEpoch, AttestorEpoch: signed.AttestorEpoch}
	summary := book.Summary{}
	for _, verdict := range verdicts {
		summary[verdict.Kind]++
		if timestamp := verdict.SweptTimestamp; timestamp == 0 {
			report.UndatedCount++
		} else {
			report.OldestTimestamp, report.NewestTimestamp = min(cmp.Or(report.OldestTimestamp, timestamp), timestamp), max(report.NewestTimestamp, timestamp)
		}
	}
	report.VerdictCounts = formatCounts(summary)
	text := summary.String() + formatBookDates(report)
	if signed.Verdict != nil {
		report.Verdict, text = signed.Verdict.ToProto(), formatCertifiedVerdict(*signed.Verdict)
	}
	text += fmt.Sprintf("\nSigned by %d of %d replicas in registry epoch %d and attestor epoch %d",
		len(signed.Signatures), len(signed.SignerSet.Signers), signed.RegistryEpoch, signed.AttestorEpoch)
	policyName := "with the filter hash " + signed.Policy.FilterHash.Hex()
	if builtin, found := policy.Chain(signed.ChainID).FindVersion(signed.Policy.FilterHash); found {
		policyName = builtin.Version
	}
	return report, summary, text + fmt.Sprintf("\nPolicy %s\nChain %d, from height %d%s",
		policyName, signed.ChainID, signed.Policy.FirstHeight, display.FormatLookbackSuffix(signed.Policy.LookbackMs))
}

func formatCertifiedVerdict(verdict certificate.Verdict) string {
	subject, date := display.FormatVerdictKind(verdict.Kind)+" "+hexfield.FormatAddress(verdict.Wallet), formatUnixTime(verdict.SweptTimestamp)
	switch {
	case verdict.Kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN:
		return fmt.Sprintf("%s: final through height %d, swept through height %d (%s)", subject, verdict.FinalHeight, verdict.SweptHeight, date)
	case verdict.SweptTimestamp == 0:
		return subject + ": undated, so it is no evidence about any particular time"
	case verdict.Kind == bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND:
		return fmt.Sprintf("%s: an event at height %d, as of %s", subject, verdict.FinalHeight, date)
	default:
		return subject + ": as of " + date
	}
}

func formatBookDates(report *bcrv1.CertificateReport) (text string) {
	if report.GetNewestTimestamp() != 0 {
		text = fmt.Sprintf("\nAs of %s to %s", formatUnixTime(report.GetOldestTimestamp()), formatUnixTime(report.GetNewestTimestamp()))
	}
	if report.GetUndatedCount() != 0 {
		text += fmt.Sprintf("\n%d undated, which are no evidence about any particular time", report.GetUndatedCount())
	}
	return text
}

func formatUnixTime(timestamp uint64) string {
	return time.Unix(int64(timestamp), 0).UTC().Format(time.RFC3339)
}
