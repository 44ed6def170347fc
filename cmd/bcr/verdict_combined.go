package main

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/cmd/internal/certificatefile"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// loadCombinedChains returns the chains that a combined verdict requires, or none if the verdict is about one chain: the policy
// pins no chain, and --genesis and --chain give at most one. The requirements then have the flags' overrides.
func (f *requirementFlags) loadCombinedChains(command *cobra.Command, connection *connectionFlags) (chains []genesis.Chain, _ error) {
	required, err := f.loadRequirements()
	if err != nil {
		return nil, err
	}
	if connection.genesisPath != "" || len(required.PinnedChains) > 0 {
		if chains, err = connection.loadChains(); err != nil {
			return nil, err
		}
		connection.loadedChains = chains // The file may be a pipe.
	}
	if len(chains) < 2 && len(required.PinnedChains) == 0 {
		return nil, nil
	}
	for _, name := range []string{"first-height", "through-height"} {
		if command.Flags().Changed(name) {
			return nil, fmt.Errorf("--%s is about one chain: set --chain, or first_height in that chain's entry of the policy file", name)
		}
	}
	if err := f.applyOverrides(command, new(policy.Policy)); err != nil {
		return nil, err
	}
	required.Override = func(lenderPolicy *policy.Policy) { _ = f.applyOverrides(command, lenderPolicy) } // It fails only for invalid flags.
	if chains, err = client.SelectRequiredChains(chains, required); err != nil || len(connection.registryURLs) == 0 {
		return chains, err
	}
	if len(chains) > 1 {
		return nil, fmt.Errorf("--registry (BCR_REGISTRY) names the replicas of one chain, but the verdict needs these: %s", genesis.JoinChainNames(chains))
	}
	return []genesis.Chain{{Name: chains[0].Name, RegistryURLs: connection.registryURLs, Genesis: chains[0].Genesis}}, nil
}

// describePolicy returns the name and the lookback of the policy on chains, which are a result of loadCombinedChains.
func (f *requirementFlags) describePolicy(chains []genesis.Chain) string {
	var lookbacksMs []uint64
	for _, chain := range chains {
		// loadCombinedChains has resolved it without an error.
		resolved, _ := f.required.Resolve(chain.Genesis.RegistryID, policy.Catalog{Chain: policy.Chain(chain.Genesis.Source.ChainID)})
		lookbacksMs = append(lookbacksMs, resolved.ToCertified().LookbackMs)
	}
	return f.nameOrPath + display.FormatLookbackSuffix(lookbacksMs...)
}

func (f *verdictFlags) printCombinedVerdicts(command *cobra.Command, chains []genesis.Chain) error {
	combined, err := client.NewCombined(chains, f.required, client.Config{})
	if err != nil {
		return err
	}
	defer combined.Close()
	if f.walletsPath == "" {
		return f.printCombinedVerdict(command, combined)
	}
	entries, format, err := f.readCombinedBook(command, chains)
	if err != nil {
		return err
	}
	if f.shouldFollow {
		return f.followCombinedBook(command, combined, format, entries)
	}
	underwriter := book.Underwriter{Combined: combined, Format: format}
	return f.writeBook(command, underwriter, entries, func(underwriter book.Underwriter, output io.Writer) (book.Summary, error) {
		return f.certifyCombinedBook(command, underwriter, entries, output)
	})
}

func (f *verdictFlags) printCombinedVerdict(command *cobra.Command, combined *client.Combined) error {
	ctx, reportAttempt := command.Context(), f.newWaitReporter(command)
	response, err := client.WaitUntilAllCovered(ctx, f.coveredTime, func() (*bcrv1.GetCombinedVerdictResponse, error) {
		if reportAttempt(); f.certificatePath != "" {
			return combined.CertifyVerdict(ctx, f.wallet)
		}
		verdict, err := combined.GetVerdict(ctx, f.wallet)
		return &bcrv1.GetCombinedVerdictResponse{Verdict: verdict}, err
	})
	if err != nil {
		return err
	}
	if signed := response.GetCertificate(); signed != nil {
		err = writeOutput(command, f.certificatePath, func(output io.Writer) error { return certificatefile.Write(output, signed) })
	} else if f.certificatePath != "" {
		f.reportMissingCertificate(command, client.ErrPartUnavailable)
	}
	if err != nil {
		return err
	}
	verdict := response.GetVerdict()
	eventTimestamps := make([]uint64, len(verdict.GetParts()))
	var reads sync.WaitGroup
	for i, part := range verdict.GetParts() {
		reads.Go(func() {
			eventTimestamps[i] = fetchEventTimestamp(ctx, combined.GetClient(part.GetChain()), part.GetVerdict().GetEvent())
		})
	}
	reads.Wait()
	text := display.FormatCombinedVerdict(verdict, f.describePolicy(combined.ListChains()), eventTimestamps)
	if err := printResult(command, &bcrv1.GetCombinedVerdictResponse{Verdict: verdict}, text); err != nil {
		return err
	}
	return requireClean(verdict.GetKind())
}

// reportMissingCertificate accompanies a verdict that is not CLEAN, whose exit code therefore stands.
func (f *verdictFlags) reportMissingCertificate(command *cobra.Command, cause error) {
	fmt.Fprintf(command.ErrOrStderr(), "%s was not written: %v\n", f.certificatePath, cause)
}

func (f *verdictFlags) certifyCombinedBook(command *cobra.Command, underwriter book.Underwriter, entries []book.Entry, output io.Writer) (_ book.Summary, err error) {
	if underwriter.CombinedCertifier, err = underwriter.Combined.NewBookCertifier(countWallets(entries)); err != nil {
		return nil, err
	}
	summary, err := underwriter.WriteVerdicts(command.Context(), entries, output)
	if err != nil {
		return nil, err
	}
	merged, leaves, err := underwriter.CombinedCertifier.MergeBatches(command.Context())
	if errors.Is(err, client.ErrPartUnavailable) {
		f.reportMissingCertificate(command, err)
		return summary, nil
	} else if err != nil {
		return nil, err
	}
	return summary, writeOutput(command, f.certificatePath, func(output io.Writer) error { return certificatefile.Write(output, merged, leaves...) })
}

// formatChainSuffix returns the text that follows a policy's name in an answer about the chain of --chain.
func (f *connectionFlags) formatChainSuffix() string {
	if f.chainName == "" {
		return ""
	}
	return ", on the chain " + f.chainName + " alone"
}
