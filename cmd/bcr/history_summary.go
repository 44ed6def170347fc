package main

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/cmd/internal/certificatefile"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/genesis"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/summary"
)

// boundFlags ask for a summary, and limit its count.
type boundFlags struct {
	bounds     summary.Bounds
	hasSummary bool
}

func (f *boundFlags) bindBounds(command *cobra.Command) {
	newParser := func(bound **uint64) func(string) error {
		return func(text string) error {
			count, err := strconv.ParseUint(text, 10, 64)
			*bound = &count
			return err
		}
	}
	command.Flags().BoolVar(&f.hasSummary, "summary", false, "count the events by kind, without a bound")
	command.Flags().Func("at-least", "require this `count` of events or more; it needs no complete coverage", newParser(&f.bounds.AtLeast))
	command.Flags().Func("at-most", "require this `count` of events or fewer, and complete coverage", newParser(&f.bounds.AtMost))
}

func (f *boundFlags) isSummaryRequested() bool { return f.hasSummary || f.bounds != summary.Bounds{} }

func (f *boundFlags) checkBounds() error {
	if atLeast, atMost := f.bounds.AtLeast, f.bounds.AtMost; atLeast != nil && atMost != nil && *atLeast > *atMost {
		return fmt.Errorf("--at-least %d exceeds --at-most %d", *atLeast, *atMost)
	}
	return nil
}

func (f *boundFlags) printSummary(command *cobra.Command, counted *bcrv1.CombinedSummary, policyName string) error {
	if err := printResult(command, counted, display.FormatSummary(counted, f.bounds, policyName)); err != nil {
		return err
	}
	return requireMet(f.bounds.Check(counted))
}

// requireMet gives the other results the exit codes of the verdicts that they correspond to.
func requireMet(result summary.Result) error {
	return requireClean([...]bcrv1.VerdictKind{
		summary.Met: bcrv1.VerdictKind_VERDICT_KIND_CLEAN, summary.NotMet: bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, summary.Unknown: bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN,
	}[result])
}

func (f *historyFlags) printSummaries(command *cobra.Command, registry *client.Client, _ []string) error {
	requirement, policyName, err := f.loadRequirement(command, registry)
	if err != nil {
		return err
	}
	fetchSummaries := func(ctx context.Context, wallets []string) ([]*bcrv1.CombinedSummary, error) {
		response, err := registry.GetSummaries(ctx, &bcrv1.GetSummariesRequest{Wallets: wallets, Policy: book.AdvanceLenderClock(requirement)})
		summaries := make([]*bcrv1.CombinedSummary, len(response.GetSummaries()))
		for i, counted := range response.GetSummaries() {
			summaries[i] = summary.CombineParts(&bcrv1.SummaryPart{CommitIndex: response.GetCommitIndex(), Summary: counted})
		}
		return summaries, err
	}
	switch {
	case command.Flags().Changed("wallets"):
		entries, err := readBook(command, registry, f.walletsPath, f.columns)
		if err != nil {
			return err
		}
		return f.writeSummaries(command, book.Summarizer{FetchSummaries: fetchSummaries, Format: f.getFormat(command)}, entries)
	case f.certificatePath != "":
		return f.certifySummary(command, registry, requirement, policyName)
	}
	summaries, err := fetchSummaries(command.Context(), []string{f.wallet})
	if err != nil {
		return err
	}
	return f.printSummary(command, summaries[0], policyName)
}

func (f *historyFlags) certifySummary(command *cobra.Command, registry *client.Client, requirement *bcrv1.Policy, policyName string) error {
	getRequirements, err := f.loadCertificateTrust(requirement)
	if err != nil {
		return err
	}
	response, err := registry.NewCertificateService().CertifySummary(command.Context(), &bcrv1.CertifySummaryRequest{Wallet: f.wallet, Policy: requirement})
	if err != nil {
		return err
	}
	signed, err := certificate.FromProto(response.GetCertificate())
	if err == nil {
		err = client.VerifyCertifiedSummary(response, getRequirements(signed))
	}
	if err == nil {
		err = writeOutput(command, f.certificatePath, func(output io.Writer) error { return certificatefile.Write(output, response.GetCertificate()) })
	}
	if err != nil {
		return err
	}
	return f.printSummary(command, summary.CombineParts(&bcrv1.SummaryPart{CommitIndex: response.GetCommitIndex(), Summary: response.GetSummary()}), policyName)
}

func (f *historyFlags) printCombinedSummaries(command *cobra.Command, chains []genesis.Chain) error {
	combined, err := client.NewCombined(chains, f.required, client.Config{})
	if err != nil {
		return err
	}
	defer combined.Close()
	switch {
	case command.Flags().Changed("wallets"):
		entries, format, err := f.readCombinedBook(command, chains)
		if err != nil {
			return err
		}
		return f.writeSummaries(command, book.Summarizer{FetchSummaries: combined.GetSummaries, Format: format}, entries)
	case f.certificatePath != "":
		counted, signed, err := combined.CertifySummary(command.Context(), f.wallet)
		if err == nil {
			err = writeOutput(command, f.certificatePath, func(output io.Writer) error { return certificatefile.Write(output, signed) })
		}
		if err != nil {
			return err
		}
		return f.printSummary(command, counted, f.describePolicy(chains))
	}
	summaries, err := combined.GetSummaries(command.Context(), []string{f.wallet})
	if err != nil {
		return err
	}
	return f.printSummary(command, summaries[0], f.describePolicy(chains))
}

// writeSummaries writes the rows of entries to --output, and then the number of each result.
func (f *historyFlags) writeSummaries(command *cobra.Command, summarizer book.Summarizer, entries []book.Entry) error {
	summarizer.Bounds, summarizer.ReportProgress = f.bounds, f.newProgressReporter(len(entries))
	var results book.Results
	err := writeOutput(command, f.outputPath, func(output io.Writer) (err error) {
		results, err = summarizer.WriteSummaries(command.Context(), entries, output)
		return err
	})
	if err != nil {
		return err
	}
	counts := results.Counts
	decided := fmt.Sprint(counts[summary.Met], " ", f.bounds.FormatResult(summary.Met))
	if f.bounds != (summary.Bounds{}) {
		decided += fmt.Sprintf(", %d NOT_MET", counts[summary.NotMet])
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s, %d UNKNOWN, %d INVALID\n", decided, counts[summary.Unknown], results.InvalidCount)
	reportFirstInvalidRow(command, entries)
	switch {
	case results.InvalidCount > 0:
		return requireClean(book.Invalid)
	case counts[summary.NotMet] > 0:
		return requireMet(summary.NotMet)
	case counts[summary.Unknown] > 0:
		return requireMet(summary.Unknown)
	}
	return nil
}

// printCertifiedSummary verifies the summary in file, which must have a part for exactly each of required.
func (f *boundFlags) printCertifiedSummary(
	command *cobra.Command, file *certificatefile.File, required []certificate.Requirements, chains []trustedChain, policyName string,
) error {
	counted, err := file.VerifySummary(required, file.Parts[0].Summary.Wallet)
	if err != nil {
		return explainPolicyMismatch(file, err)
	}
	var lookbacksMs []uint64
	for i, part := range counted.GetParts() {
		part.Chain, lookbacksMs = chains[i].Name, append(lookbacksMs, file.Parts[i].Policy.LookbackMs)
	}
	return f.printSummary(command, summary.CombineParts(counted.GetParts()...), policyName+display.FormatLookbackSuffix(lookbacksMs...))
}
