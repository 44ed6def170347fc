// Package revocation keeps a published genesis file consistent with its registry. Offline verifiers learn of an unfreeze
// or a removed signer only from that file, so no command may write one that lacks a revocation.
package revocation

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	fetchTimeout = 5 * time.Second
	// requiredFetchTimeout replaces it if the command fails without an answer.
	requiredFetchTimeout = 20 * time.Second
)

// CheckPublishable returns an error unless document, the content of path, has the signers and all revocations of registry.
func CheckPublishable(ctx context.Context, registry *client.Client, document *genesis.Genesis, path string) error {
	listed, certified, err := fetchRevocations(ctx, registry, requiredFetchTimeout)
	if err != nil {
		return fmt.Errorf("the registry did not report its signers, so repeat the command: %w", err)
	}
	current, err := document.Signers.BuildSet(0).ApplySuccessions(document.RegistryID, certified.Successions)
	if len(certified.SignerSet.Signers) > 0 && (err != nil || current.Hash() != certified.SignerSet.Hash()) {
		return fmt.Errorf("%s has other signers than the registry: set --genesis to the file of the last bcr rotate signers or restore", path)
	}
	return cmp.Or(CheckUnfreezes(document, path, listed), checkRemovals(document, path, certified.Successions))
}

// CheckUnfreezes returns an error unless document, the content of path, records every unfreeze of listed.
func CheckUnfreezes(document *genesis.Genesis, path string, listed *bcrv1.ListSeriesResponse) error {
	missing := document.FindUnrecordedUnfreeze(listed.GetUnfreezes())
	if missing == nil {
		return nil
	}
	return fmt.Errorf("%s lacks the unfreeze to attestor epoch %d: set --genesis to the file that bcr cluster unfreeze updated, "+
		"or repeat that command with --epoch %[2]d --last-good-height %d", path, missing.GetAttestorEpoch(), missing.GetLastGoodHeight())
}

// checkRemovals returns an error unless document, the content of path, records each removal among successions.
func checkRemovals(document *genesis.Genesis, path string, successions []certificate.Succession) error {
	if signer, isUnrecorded := document.FindUnrecordedRemoval(successions); isUnrecorded {
		return fmt.Errorf("%s lacks the removal of signer %s: set --genesis to the file that bcr cluster remove updated, or repeat that command", path, signer)
	}
	return nil
}

// AddUnfreezes adds to document each unfreeze of listed whose attestors the registry knows.
func AddUnfreezes(document *genesis.Genesis, listed *bcrv1.ListSeriesResponse) error {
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

// AddSignerChange records in document that the last set of messages replaced its signers at changeTime.
func AddSignerChange(document *genesis.Genesis, messages []*bcrv1.Succession, changeTime time.Time) error {
	successions, err := certificate.SuccessionsFromProto(messages)
	if err != nil {
		return err
	}
	current, err := document.Signers.BuildSet(0).ApplySuccessions(document.RegistryID, successions)
	if err == nil {
		document.AddSignerChange(genesis.SignerChange{Sequence: current.Sequence, Signers: current.Signers, Timestamp: uint64(changeTime.Unix())})
	}
	return err
}

// fetchRevocations returns the zero certificate if the registry has no signers. If only the certificate fails, it returns the list with the error.
func fetchRevocations(ctx context.Context, registry *client.Client, timeout time.Duration) (*bcrv1.ListSeriesResponse, certificate.Certificate, error) {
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
