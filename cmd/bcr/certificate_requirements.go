package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// trustFlags are what the consumer of a certificate accepts.
type trustFlags struct {
	connectionFlags
	requirementFlags
	maxCertificateAge                  time.Duration
	minRegistryEpoch, minAttestorEpoch uint64
	// isCombined is set by loadTrustedChains.
	isCombined bool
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

func (f *connectionFlags) checkSigners(initial *genesis.Genesis) error {
	if initial.Signers == nil {
		return fmt.Errorf("%s has no signers: ask the registry's operator for the current genesis file", f.genesisPath)
	}
	return nil
}

// trustedChain is a chain that a certificate must cover.
type trustedChain struct {
	genesis.Chain
	// candidates has the requirements for each version that the policy can have in this registry, oldest first.
	candidates []certificate.Requirements
}

func (f *trustFlags) loadTrustedChains(command *cobra.Command) (trusted []trustedChain, _ error) {
	if f.maxCertificateAge < time.Second {
		return nil, fmt.Errorf("--max-certificate-age must be at least 1s, got %s", f.maxCertificateAge)
	}
	chains, err := f.loadCombinedChains(command, &f.connectionFlags)
	if f.isCombined = chains != nil; err == nil && !f.isCombined {
		chains, err = f.loadChains()
	}
	if err != nil {
		return nil, err
	}
	for _, chain := range chains {
		candidates, err := f.listRequirements(command, chain.Genesis)
		if err != nil {
			return nil, err
		}
		trusted = append(trusted, trustedChain{chain, candidates})
	}
	return trusted, nil
}

// resolveRequirements returns the requirements with bare policy names resolved under policyDate.
func (f *trustFlags) resolveRequirements(command *cobra.Command, initial *genesis.Genesis, policyDate string) (required certificate.Requirements, _ error) {
	if err := f.checkSigners(initial); err != nil {
		return required, err
	}
	lenderPolicy, err := f.resolvePolicy(command, initial.RegistryID, policy.Catalog{Chain: policy.Chain(initial.Source.ChainID), Date: policyDate})
	if err != nil {
		return required, err
	}
	requirement, err := f.buildRequirement(command, lenderPolicy)
	if err != nil {
		return required, err
	}
	certified, err := policy.ResolveCertified(requirement, lenderPolicy.Filter)
	required = initial.BuildRequirements(certified)
	required.MaxAge, required.MinRegistryEpoch = f.maxCertificateAge, f.minRegistryEpoch
	if !f.isCombined || f.minAttestorEpoch > required.MinAttestorEpoch { // One chain's epoch must not lower another's minimum.
		overrideIfSet(command, "min-attestor-epoch", &required.MinAttestorEpoch, f.minAttestorEpoch)
	}
	return required, err
}

// listRequirements returns trustedChain.candidates. A registry's policy date only advances, so its genesis file gives the oldest.
func (f *trustFlags) listRequirements(command *cobra.Command, initial *genesis.Genesis) (candidates []certificate.Requirements, _ error) {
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
		required, err := f.resolveRequirements(command, initial, release.Date)
		if err != nil {
			return nil, err
		}
		candidates = append(candidates, required)
	}
	return slices.CompactFunc(candidates, func(a, b certificate.Requirements) bool { return a.PolicyHash == b.PolicyHash }), nil
}

// fetchCurrentRequirements asks the registry for its policy date, unless the result does not depend on that.
func (f *trustFlags) fetchCurrentRequirements(command *cobra.Command, chain trustedChain) (certificate.Requirements, error) {
	if len(chain.candidates) == 1 {
		return chain.candidates[0], nil
	}
	connection := f.connectionFlags
	connection.chainName = chain.Name
	state, err := connection.fetchRegistry(command.Context())
	if err != nil {
		return certificate.Requirements{}, fmt.Errorf("get the registry's version of %s (NAME@DATE needs no registry): %w", f.nameOrPath, err)
	}
	return f.resolveRequirements(command, chain.Genesis, state.GetPolicyDate())
}

// selectRequirements returns the newest of the chain's candidates, which has every term of the others, unless signed has an earlier
// version. Only the registry can tell whether that is still current.
func (f *trustFlags) selectRequirements(command *cobra.Command, chain trustedChain, signed *certificate.Combined) (certificate.Requirements, error) {
	newestIndex := len(chain.candidates) - 1
	for _, part := range signed.Parts {
		isCertified := func(candidate certificate.Requirements) bool {
			return candidate.RegistryID == part.RegistryID && candidate.PolicyHash == part.Policy.Hash()
		}
		if slices.ContainsFunc(chain.candidates[:newestIndex], isCertified) {
			return f.fetchCurrentRequirements(command, chain)
		}
	}
	return chain.candidates[newestIndex], nil
}

func newCertificateRequirementsCommand() *cobra.Command {
	command := &cobra.Command{Use: "requirements", Short: "Print, as JSON, the values that another verifier or a contract needs", Args: cobra.NoArgs}
	flags := bindTrustFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		chains, err := flags.loadTrustedChains(command)
		if err != nil {
			return err
		}
		combined := new(bcrv1.CombinedCertificateRequirements)
		for _, chain := range chains {
			required, err := flags.fetchCurrentRequirements(command, chain)
			if err != nil {
				return err
			}
			for _, change := range required.SignerChanges { // A contract trusts only one set.
				if change.NextSet.Sequence > required.SignerSet.Sequence {
					required.SignerSet = change.NextSet
				}
			}
			combined.Parts = append(combined.Parts, &bcrv1.CertificateRequirements{
				RegistryId: required.RegistryID.Hex(), ChainId: required.ChainID, SignerSet: required.SignerSet.ToProto(), PolicyHash: required.PolicyHash.Hex(),
				MinRegistryEpoch: required.MinRegistryEpoch, MinAttestorEpoch: required.MinAttestorEpoch, MaxAgeSeconds: uint64(required.MaxAge / time.Second),
			})
		}
		if flags.isCombined {
			return writeJSON(command.OutOrStdout(), combined)
		}
		return writeJSON(command.OutOrStdout(), combined.GetParts()[0])
	}
	return command
}
