package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	revocationCheckTimeout = 5 * time.Second
	// requiredRevocationCheckTimeout replaces it if the command fails without an answer.
	requiredRevocationCheckTimeout = 20 * time.Second
)

// importRevocations precedes a command whose genesis files the operator distributes. It copies the revocations of --genesis
// to layout, and fails if the registry has one that no file records. If isPublished, a registry that does not answer is an error
// unless the command line names the published file. Otherwise that holds only for one that lists its unfreezes but not its signers,
// because a stopped registry may need the command's files to start.
func (f *connectionFlags) importRevocations(command *cobra.Command, layout provision.Layout, isPublished bool) error {
	var copies []*genesis.Genesis
	if f.genesisPath != "" {
		published, err := f.loadGenesis()
		if err != nil {
			return err
		}
		copies = append(copies, published)
	}
	merged, err := provision.MergeRevocations(layout, copies...)
	if err != nil {
		return err
	}
	for _, published := range copies {
		reportDiscardedUnfreezes(command, merged, published)
	}
	cluster := connectionFlags{genesisPath: layout.GenesisPath(), registryURLs: f.registryURLs}
	hasGenesisFlag := command.Flags().Changed("genesis")
	requiresAnswer, timeout := isPublished && !hasGenesisFlag, revocationCheckTimeout
	if requiresAnswer {
		timeout = requiredRevocationCheckTimeout
	}
	listed, certified, err := cluster.fetchRevocations(command.Context(), timeout)
	if err != nil && listed != nil && !hasGenesisFlag {
		return fmt.Errorf("the registry issued no certificate, so the new genesis file could lack the removal of a signer: repeat the command, "+
			"or pass --genesis with the file that the last bcr cluster remove updated (%s if there was none): %w", layout.GenesisPath(), err)
	}
	if err != nil && requiresAnswer {
		return fmt.Errorf("the registry did not report its revocations, so the new genesis file could lack one: start it or set --registry, "+
			"or pass --genesis with the file that the last bcr cluster remove or unfreeze updated (%s if there was none): %w", layout.GenesisPath(), err)
	}
	if err != nil {
		fmt.Fprintln(command.ErrOrStderr(), "The registry did not answer, so the revocations are those of the genesis files in --dir and of --genesis.")
	} else if err := provision.RecordStart(layout); err != nil {
		return err
	}
	if err := checkUnfreezes(merged, layout.GenesisPath(), listed); err != nil {
		return err
	}
	if unfreezeEpoch := listed.GetUnfreezeEpoch(); !merged.HasUnfreeze(unfreezeEpoch) { // An earlier release reports only this one.
		return fmt.Errorf("%s lacks the unfreeze to attestor epoch %d: set --genesis to the file that bcr cluster unfreeze updated, or repeat that command", layout.GenesisPath(), unfreezeEpoch)
	}
	return checkRemovals(merged, layout.GenesisPath(), certified.Successions)
}

// checkRemovals returns an error unless document, the content of path, records each removal among successions.
func checkRemovals(document *genesis.Genesis, path string, successions []certificate.Succession) error {
	if signer, isUnrecorded := document.FindUnrecordedRemoval(successions); isUnrecorded {
		return fmt.Errorf("%s lacks the removal of signer %s: set --genesis to the file that bcr cluster remove updated, or repeat that command", path, signer)
	}
	return nil
}

// checkPublishable returns an error unless document, the content of --genesis, has the registry's signers and all its revocations.
func (f *connectionFlags) checkPublishable(ctx context.Context, document *genesis.Genesis) error {
	listed, certified, err := f.fetchRevocations(ctx, requiredRevocationCheckTimeout)
	if err != nil {
		return fmt.Errorf("the registry did not report its signers, so repeat the command: %w", err)
	}
	current, err := document.Signers.BuildSet(0).ApplySuccessions(document.RegistryID, certified.Successions)
	if len(certified.SignerSet.Signers) > 0 && (err != nil || current.Hash() != certified.SignerSet.Hash()) {
		return fmt.Errorf("%s has other signers than the registry: set --genesis to the file of the last bcr rotate signers or restore", f.genesisPath)
	}
	return cmp.Or(checkUnfreezes(document, f.genesisPath, listed), checkRemovals(document, f.genesisPath, certified.Successions))
}

// checkUnfreezes returns an error unless document, the content of path, records every unfreeze of listed.
func checkUnfreezes(document *genesis.Genesis, path string, listed *bcrv1.ListSeriesResponse) error {
	missing := document.FindUnrecordedUnfreeze(listed.GetUnfreezes())
	if missing == nil {
		return nil
	}
	return fmt.Errorf("%s lacks the unfreeze to attestor epoch %d: set --genesis to the file that bcr cluster unfreeze updated, "+
		"or repeat that command with --epoch %[2]d --last-good-height %d", path, missing.GetAttestorEpoch(), missing.GetLastGoodHeight())
}

// editGenesisWithUnfreezes is editGenesis after addReportedUnfreezes. It returns the saved genesis.
func (f *connectionFlags) editGenesisWithUnfreezes(
	command *cobra.Command, listed *bcrv1.ListSeriesResponse, edit func(*genesis.Genesis) error,
) (saved *genesis.Genesis, err error) {
	err = f.editGenesis(command, func(document *genesis.Genesis) error {
		saved = document
		return cmp.Or(addReportedUnfreezes(document, listed), edit(document))
	})
	return saved, err
}

// addReportedUnfreezes adds to document each unfreeze of listed whose attestors the registry knows.
func addReportedUnfreezes(document *genesis.Genesis, listed *bcrv1.ListSeriesResponse) error {
	for _, record := range listed.GetUnfreezes() {
		if record.GetAttestors() == nil {
			continue
		}
		attestors, err := ledger.AttestorSetFromProto(record.GetAttestors())
		if err != nil {
			return err
		}
		document.MergeUnfreeze(genesis.Unfreeze{LastGoodHeight: record.GetLastGoodHeight(), Attestors: attestors})
	}
	return nil
}

func (f *connectionFlags) fetchSeries(ctx context.Context) (*bcrv1.ListSeriesResponse, error) {
	registry, err := f.newClient()
	if err != nil {
		return nil, err
	}
	defer registry.Close()
	return registry.ListSeries(ctx, &bcrv1.ListSeriesRequest{})
}

// reportDiscardedUnfreezes names each unfreeze of published that merged lacks because of a restore.
func reportDiscardedUnfreezes(command *cobra.Command, merged, published *genesis.Genesis) {
	for _, unfreeze := range published.Unfreezes {
		if published.RegistryID == merged.RegistryID && !merged.HasUnfreeze(unfreeze.Attestors.Epoch) {
			fmt.Fprintf(command.ErrOrStderr(), "--genesis has other signers and another authority than --dir, as after a restore. "+
				"Its unfreeze to attestor epoch %d with last good height %d was not copied. If it is still needed, restore with --freeze and repeat it.\n",
				unfreeze.Attestors.Epoch, unfreeze.LastGoodHeight)
		}
	}
}

// fetchRevocations returns the zero certificate if the registry has no signers. If only the certificate fails, it returns the list with the error.
func (f *connectionFlags) fetchRevocations(ctx context.Context, timeout time.Duration) (*bcrv1.ListSeriesResponse, certificate.Certificate, error) {
	registry, err := f.newClient()
	if err != nil {
		return nil, certificate.Certificate{}, err
	}
	defer registry.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	listed, listErr := registry.ListSeries(ctx, &bcrv1.ListSeriesRequest{})
	filter, filterErr := claim.NewFilter([]claim.Term{{Slot: claim.Topic1}})
	if err := cmp.Or(listErr, filterErr); err != nil {
		return nil, certificate.Certificate{}, err
	}
	// The certificate of any verdict has the successions.
	certified, err := registry.NewCertificateService().CertifyBook(ctx,
		&bcrv1.CertifyBookRequest{Wallets: []string{common.MaxAddress.Hex()}, Policy: &bcrv1.Policy{Filter: filter.ToProto()}})
	if apierror.ReasonOf(err) == apierror.FailedPrecondition { // The registry has no signers.
		return listed, certificate.Certificate{}, nil
	} else if err != nil {
		return listed, certificate.Certificate{}, err
	}
	parsed, err := certificate.FromProto(certified.GetCertificate())
	return listed, *cmp.Or(parsed, new(certificate.Certificate)), err
}
