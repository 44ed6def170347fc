package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/cmd/internal/certificatefile"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func init() { registerCommand(newCertificateCommand) }

func newCertificateCommand() *cobra.Command {
	command := &cobra.Command{Use: "certificate", Short: "Check the signed answers of bcr verdict and bcr history, offline"}
	bindJSONFlag(command)
	command.AddCommand(newVerifyCertificateCommand(), newExtractCertificateCommand(), newCertificateRequirementsCommand())
	return command
}

func newVerifyCertificateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Verify the certificate of a wallet or a book from the genesis file; exit 0 only for CLEAN",
		Long: `Verify the certificate of a wallet or a book from the genesis file.

Give the policy flags with which it was requested. The exit code is that of bcr verdict, and 1 for an invalid certificate.
A summary needs --at-least, --at-most or --summary, and has the exit code of bcr history.`,
		Example: "  bcr certificate verify loan-17.json --genesis genesis.json --wallet 0x... --policy lender.yaml",
		Args:    cobra.ExactArgs(1),
	}
	flags := bindTrustFlags(command)
	wallet := command.Flags().String("wallet", "", "the `address` that the certificate must be about (default: every wallet in it)")
	now := command.Flags().Time("at", time.Time{}, []string{time.RFC3339}, "check the date and age as of this RFC 3339 `time`, such as that of a past loan (default: now)")
	var counts boundFlags
	counts.bindBounds(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		chains, err := flags.loadTrustedChains(command)
		if err = cmp.Or(err, counts.checkBounds()); err != nil {
			return err
		}
		file, err := loadCertificate(command, arguments[0], *wallet)
		if err != nil {
			return err
		}
		required := make([]certificate.Requirements, len(chains))
		for i, chain := range chains {
			if required[i], err = flags.selectRequirements(command, chain, &file.Combined); err != nil {
				return err
			}
			required[i].Now = *now
		}
		switch isSummary := file.Parts[0].IsSummary(); {
		case isSummary != counts.isSummaryRequested(): // Exit code 0 of a summary must not pass for CLEAN.
			return errors.New("a summary needs --at-least, --at-most or --summary, and a verdict takes none of them")
		case isSummary:
			return counts.printCertifiedSummary(command, file, required, chains, flags.nameOrPath)
		}
		if err := verifyCertificateFile(file, required, *now); err != nil {
			return err
		}
		if flags.isCombined || file.IsCombined {
			return printCombinedCertificateReport(command, file, chains)
		}
		return printCertificateReport(command, file.Parts[0], file.Verdicts[0])
	}
	return command
}

// verifyCertificateFile fails unless file is valid, and has a part for exactly each of required. Its verdicts may be of any kind.
func verifyCertificateFile(file *certificatefile.File, required []certificate.Requirements, checkTime time.Time) (err error) {
	if len(required) == 1 && !file.IsCombined {
		err = file.Parts[0].VerifyVerdicts(required[0], file.Verdicts[0])
	} else {
		err = file.VerifyVerdicts(required, file.Verdicts)
	}
	for _, verdicts := range file.Verdicts {
		err = cmp.Or(err, checkEventsPrecede(checkTime, verdicts))
	}
	return explainPolicyMismatch(file, err)
}

// explainPolicyMismatch returns err, with the policies that file states if those are its cause.
func explainPolicyMismatch(file *certificatefile.File, err error) error {
	if !errors.Is(err, certificate.ErrPolicy) {
		return err
	}
	var stated []string
	for _, part := range file.Parts {
		stated = append(stated, fmt.Sprintf("%+v", part.Policy))
	}
	return fmt.Errorf("%w; --policy and its overrides must match what it states: %s", err, strings.Join(stated, ", "))
}

// checkEventsPrecede refuses an EVENTS_FOUND that is dated after a nonzero checkTime. Unlike Certificate.Verify it allows no
// clock skew, within which the event may not have happened yet.
func checkEventsPrecede(checkTime time.Time, verdicts []certificate.Verdict) error {
	for _, verdict := range verdicts {
		if !checkTime.IsZero() && verdict.Kind == bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND && int64(verdict.SweptTimestamp) > checkTime.Unix() {
			return fmt.Errorf("%w: the verdict on %s is as of %s, which is after --at", certificate.ErrFromFuture, verdict.Wallet, formatUnixTime(verdict.SweptTimestamp))
		}
	}
	return nil
}

func newExtractCertificateCommand() *cobra.Command {
	command := &cobra.Command{Use: "extract BOOK_FILE --wallet ADDRESS", Short: "Print one wallet's certificate, with its proof, from a book's", Args: cobra.ExactArgs(1)}
	wallet := command.Flags().String("wallet", "", "the wallet's `address` (required)")
	requireFlags(command, "wallet")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		file, err := loadCertificate(command, arguments[0], *wallet)
		if err != nil {
			return err
		}
		if file.IsCombined {
			return certificatefile.Write(command.OutOrStdout(), file.ToProto())
		}
		return certificatefile.Write(command.OutOrStdout(), file.Parts[0].ToProto())
	}
	return command
}

// loadCertificate reads the file at path. If --wallet is set, it returns the certificate of walletText alone.
func loadCertificate(command *cobra.Command, path, walletText string) (*certificatefile.File, error) {
	file, err := readTextInput(command, path, certificatefile.Read)
	if err != nil || !command.Flags().Changed("wallet") {
		return file, err
	}
	wallet, err := hexfield.ParseAddress("--wallet", walletText)
	if err != nil {
		return nil, err
	}
	return file.ExtractWallet(wallet)
}
