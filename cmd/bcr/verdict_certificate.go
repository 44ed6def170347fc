package main

import (
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/cmd/internal/certificatefile"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// loadCertificateTrust returns a function that gives the requirements for a certificate of requested. Without a genesis file, they
// trust the registry and signers that the certificate names.
func (f *lenderFlags) loadCertificateTrust(requested *bcrv1.Policy) (func(*certificate.Certificate) certificate.Requirements, error) {
	filter, err := claim.FilterFromProto(requested.GetFilter())
	if err != nil {
		return nil, err
	}
	certified, err := policy.ResolveCertified(requested, filter)
	if err != nil {
		return nil, err
	}
	var initial *genesis.Genesis
	if f.connection.genesisPath != "" {
		if initial, err = f.connection.loadGenesis(); err == nil {
			err = f.connection.checkSigners(initial)
		}
		if err != nil {
			return nil, err
		}
	}
	return func(signed *certificate.Certificate) certificate.Requirements {
		if initial != nil {
			return initial.BuildRequirements(certified)
		}
		return certificate.Requirements{RegistryID: signed.RegistryID, ChainID: signed.ChainID, SignerSet: signed.SignerSet, PolicyHash: certified.Hash()}
	}, nil
}

// newCertificateCheck returns a function that fails unless its certificate signs exactly its verdicts, and bcr certificate verify
// accepts it at some maximum age.
func (f *verdictFlags) newCertificateCheck(requested *bcrv1.Policy) (func(*bcrv1.Certificate, []certificate.Verdict) error, error) {
	getRequirements, err := f.loadCertificateTrust(requested)
	return func(message *bcrv1.Certificate, verdicts []certificate.Verdict) error {
		signed, err := certificate.FromProto(message)
		if err != nil {
			return err
		}
		required := getRequirements(signed)
		required.MaxAge = math.MaxInt64
		switch err = signed.VerifyVerdicts(required, verdicts); {
		case f.connection.genesisPath != "" && (errors.Is(err, certificate.ErrSignerSet) || errors.Is(err, certificate.ErrSignatures)):
			return fmt.Errorf("the registry's certificate does not verify against %s; after a restore or a rotation of the signers, "+
				"ask the operator for the current genesis file: %w", f.connection.genesisPath, err)
		case err != nil:
			return fmt.Errorf("the registry's certificate does not verify: %w", err)
		}
		return nil
	}, err
}

// checkCertifiedVerdict fails unless the certificate of response verifies, and signs the verdict beside it.
func (f *verdictFlags) checkCertifiedVerdict(requested *bcrv1.Policy, response *bcrv1.CertifyVerdictResponse) error {
	check, err := f.newCertificateCheck(requested)
	if err != nil {
		return err
	}
	signedTimestamp := response.GetCertificate().GetVerdict().GetSweptTimestamp()
	verdicts, err := certificate.DateVerdicts([]*bcrv1.Verdict{response.GetVerdict()}, signedTimestamp)
	if err != nil {
		return err
	}
	return check(response.GetCertificate(), verdicts)
}

// certifyBook is underwriter.WriteVerdicts, and writes the certificate of the same verdicts to --certificate.
func (f *verdictFlags) certifyBook(
	command *cobra.Command, registry *client.Client, underwriter book.Underwriter, entries []book.Entry, output io.Writer,
) (summary book.Summary, err error) {
	if underwriter.Certifier, err = registry.NewBookCertifier(countWallets(entries)); err != nil {
		return nil, err
	}
	if underwriter.Certifier.VerifyBatch, err = f.newCertificateCheck(underwriter.Policy); err != nil {
		return nil, err
	}
	if summary, err = underwriter.WriteVerdicts(command.Context(), entries, output); err != nil {
		return nil, err
	}
	merged, leaves, err := underwriter.Certifier.MergeBatches(command.Context())
	if err == nil {
		err = underwriter.Certifier.VerifyBatch(merged, leaves)
	}
	if err != nil {
		return nil, err
	}
	return summary, writeOutput(command, f.certificatePath, func(output io.Writer) error { return certificatefile.Write(output, merged, leaves) })
}

func countWallets(entries []book.Entry) (walletCount int) {
	for _, entry := range entries {
		if entry.Err == nil {
			walletCount++
		}
	}
	return walletCount
}
