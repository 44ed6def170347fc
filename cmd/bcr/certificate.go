package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/cmd/internal/certificatefile"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func init() { registerCommand(newCertificateCommand) }

func newCertificateCommand() *cobra.Command {
	command := &cobra.Command{Use: "certificate", Short: "Check the signed verdicts of bcr verdict --certificate, offline"}
	bindJSONFlag(command)
	command.AddCommand(newVerifyCertificateCommand(), newExtractCertificateCommand(), newCertificateRequirementsCommand())
	return command
}

// trustFlags are what the consumer of a certificate accepts.
type trustFlags struct {
	connectionFlags
	requirementFlags
	maxCertificateAge                  time.Duration
	minRegistryEpoch, minAttestorEpoch uint64
}

func bindTrustFlags(command *cobra.Command) *trustFlags {
	f := new(trustFlags)
	f.bindFlags(command)
	cobra.CheckErr(command.PersistentFlags().MarkHidden("registry"))
	f.bindRequirement(command)
	command.Flags().DurationVar(&f.maxCertificateAge, "max-certificate-age", certificate.DefaultMaxAge, "the swept block of a CLEAN verdict must be at most this `duration` old")
	command.Flags().Uint64Var(&f.minRegistryEpoch, "min-registry-epoch", 0, "refuse a registry `epoch` below this; raise it after a restore")
	command.Flags().Uint64Var(&f.minAttestorEpoch, "min-attestor-epoch", 0, "refuse an attestor `epoch` below this (default: that of the last unfreeze in the genesis file)")
	return f
}

func (f *connectionFlags) loadGenesisWithSigners() (*genesis.Genesis, error) {
	initial, err := f.loadGenesis()
	if err == nil && initial.Signers == nil {
		return nil, fmt.Errorf("%s has no signers: ask the registry's operator for the current genesis file", f.genesisPath)
	}
	return initial, err
}

// loadRequirements returns the requirements with bare policy names resolved under policyDate.
func (f *trustFlags) loadRequirements(command *cobra.Command, policyDate string) (required certificate.Requirements, _ error) {
	initial, err := f.loadGenesisWithSigners()
	switch {
	case err != nil:
		return required, err
	case f.maxCertificateAge < time.Second:
		return required, fmt.Errorf("--max-certificate-age must be at least 1s, got %s", f.maxCertificateAge)
	}
	lenderPolicy, err := policy.Catalog{Chain: policy.Chain(initial.Source.ChainID), Date: policyDate}.LoadForSource(f.nameOrPath)
	if err != nil {
		return required, err
	}
	overrideIfSet(command, "first-height", &lenderPolicy.FirstHeight, f.firstHeight)
	requirement, err := f.buildRequirement(command, lenderPolicy)
	if err != nil {
		return required, err
	}
	certified, err := policy.ResolveCertified(requirement, lenderPolicy.Filter)
	required = initial.BuildRequirements(certified)
	required.MaxAge, required.MinRegistryEpoch = f.maxCertificateAge, f.minRegistryEpoch
	overrideIfSet(command, "min-attestor-epoch", &required.MinAttestorEpoch, f.minAttestorEpoch)
	return required, err
}

// listRequirements returns the requirements for each version that the policy can have in this registry, oldest first.
// A registry's policy date only advances, so its genesis file gives the oldest.
func (f *trustFlags) listRequirements(command *cobra.Command) (candidates []certificate.Requirements, _ error) {
	initial, err := f.loadGenesis()
	if err != nil {
		return nil, err
	}
	oldestDate := policy.DateV030
	for _, series := range initial.Series {
		if builtin, found := policy.Chain(initial.Source.ChainID).FindVersion(series.Filter.Hash()); found && builtin.Name == policy.NeverLiquidated {
			oldestDate = builtin.Date
			break
		}
	}
	for _, release := range policy.ListReleases() {
		if release.Date < oldestDate {
			continue
		}
		required, err := f.loadRequirements(command, release.Date)
		if err != nil {
			return nil, err
		}
		candidates = append(candidates, required)
	}
	return slices.CompactFunc(candidates, func(a, b certificate.Requirements) bool { return a.PolicyHash == b.PolicyHash }), nil
}

// loadCurrentRequirements asks the registry for its policy date, unless the result does not depend on that.
func (f *trustFlags) loadCurrentRequirements(command *cobra.Command) (certificate.Requirements, error) {
	candidates, err := f.listRequirements(command)
	if err != nil {
		return certificate.Requirements{}, err
	}
	if len(candidates) == 1 {
		return candidates[0], nil
	}
	state, err := f.fetchRegistry(command.Context())
	if err != nil {
		return certificate.Requirements{}, fmt.Errorf("get the registry's version of %s (NAME@DATE needs no registry): %w", f.nameOrPath, err)
	}
	return f.loadRequirements(command, policy.GetRegistryCatalog(state).Date)
}

// selectRequirements returns the newest of candidates, which has every term of the others, unless signed has an earlier version.
// Only the registry can tell whether that is still current.
func (f *trustFlags) selectRequirements(
	command *cobra.Command, candidates []certificate.Requirements, signed *certificate.Certificate,
) (certificate.Requirements, error) {
	newestIndex := len(candidates) - 1
	isCertified := func(candidate certificate.Requirements) bool { return candidate.PolicyHash == signed.Policy.Hash() }
	if slices.ContainsFunc(candidates[:newestIndex], isCertified) {
		return f.loadCurrentRequirements(command)
	}
	return candidates[newestIndex], nil
}

func newCertificateRequirementsCommand() *cobra.Command {
	command := &cobra.Command{Use: "requirements", Short: "Print, as JSON, the values that another verifier or a contract needs", Args: cobra.NoArgs}
	flags := bindTrustFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		required, err := flags.loadCurrentRequirements(command)
		if err != nil {
			return err
		}
		for _, change := range required.SignerChanges { // A contract trusts only one set.
			if change.NextSet.Sequence > required.SignerSet.Sequence {
				required.SignerSet = change.NextSet
			}
		}
		return writeJSON(command.OutOrStdout(), &bcrv1.CertificateRequirements{
			RegistryId: required.RegistryID.Hex(), ChainId: required.ChainID, SignerSet: required.SignerSet.ToProto(), PolicyHash: required.PolicyHash.Hex(),
			MinRegistryEpoch: required.MinRegistryEpoch, MinAttestorEpoch: required.MinAttestorEpoch, MaxAgeSeconds: uint64(required.MaxAge / time.Second),
		})
	}
	return command
}

func newVerifyCertificateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Verify the certificate of a wallet or a book from the genesis file; exit 0 only for CLEAN",
		Long: `Verify the certificate of a wallet or a book from the genesis file.

Give the policy flags with which it was requested. The exit code is that of bcr verdict, and 1 for an invalid certificate.`,
		Example: "  bcr certificate verify loan-17.json --genesis genesis.json --wallet 0x... --policy lender.yaml",
		Args:    cobra.ExactArgs(1),
	}
	flags := bindTrustFlags(command)
	wallet := command.Flags().String("wallet", "", "the `address` that the certificate must be about (default: every wallet in it)")
	now := command.Flags().Time("at", time.Time{}, []string{time.RFC3339}, "check the date and age as of this RFC 3339 `time`, such as that of a past loan (default: now)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		candidates, err := flags.listRequirements(command)
		if err != nil {
			return err
		}
		signed, leaves, err := loadCertificate(command, arguments[0], *wallet)
		if err != nil {
			return err
		}
		required, err := flags.selectRequirements(command, candidates, signed)
		if err != nil {
			return err
		}
		required.Now = *now
		if signed.Verdict != nil {
			leaves = []certificate.Verdict{*signed.Verdict}
		}
		if err = verifyCertificate(signed, required, leaves); errors.Is(err, certificate.ErrPolicy) {
			return fmt.Errorf("%w; --policy and its overrides must match what it states: %+v", err, signed.Policy)
		}
		if err = cmp.Or(err, checkEventsPrecede(*now, leaves)); err != nil {
			return err
		}
		return printCertificateReport(command, signed, leaves)
	}
	return command
}

// verifyCertificate fails unless signed is a valid certificate of exactly verdicts, which may be of any kind.
func verifyCertificate(signed *certificate.Certificate, required certificate.Requirements, verdicts []certificate.Verdict) error {
	if signed.Verdict == nil {
		return signed.VerifyBook(required, verdicts)
	}
	if !slices.Equal(verdicts, []certificate.Verdict{*signed.Verdict}) {
		return fmt.Errorf("it signs the verdict %+v, expected %+v", *signed.Verdict, verdicts)
	}
	if err := signed.Verify(required, signed.Verdict.Wallet); !errors.Is(err, certificate.ErrNotClean) {
		return err
	}
	return nil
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
		signed, _, err := loadCertificate(command, arguments[0], *wallet)
		if err != nil {
			return err
		}
		return certificatefile.Write(command.OutOrStdout(), signed.ToProto(), nil)
	}
	return command
}

// loadCertificate reads the file at path. If --wallet is set, it returns the certificate of walletText alone.
func loadCertificate(command *cobra.Command, path, walletText string) (_ *certificate.Certificate, leaves []certificate.Verdict, _ error) {
	signed, err := readTextInput(command, path, func(input io.Reader) (signed *certificate.Certificate, err error) {
		signed, leaves, err = certificatefile.Read(input)
		return signed, err
	})
	if err != nil || !command.Flags().Changed("wallet") {
		return signed, leaves, err
	}
	wallet, err := hexfield.ParseAddress("--wallet", walletText)
	if err == nil {
		signed, err = signed.ExtractWallet(leaves, wallet)
	}
	return signed, nil, err
}
