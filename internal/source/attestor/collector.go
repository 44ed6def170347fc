package attestor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/ledger"
)

const signTimeout = 2 * time.Second

// Collector gathers attestations for the checkpoints of Log. It trusts no signer.
type Collector struct {
	Log     *headerlog.Log
	Signers []Signer
}

// CollectAttestations returns the highest checkpoint, at or below height, that the threshold of set signs.
func (c Collector) CollectAttestations(ctx context.Context, set ledger.AttestorSet, height uint64) (ledger.SignedCheckpoint, error) {
	signed, agreedHeights, err := c.collectAt(ctx, set, height)
	if err != nil && len(agreedHeights) >= set.Threshold {
		slices.Sort(agreedHeights)
		signed, _, err = c.collectAt(ctx, set, agreedHeights[len(agreedHeights)-set.Threshold])
	}
	return signed, err
}

type signResult struct {
	signed ledger.SignedCheckpoint
	err    error
}

// collectAt asks every signer for the checkpoint at height, and returns as soon as the threshold has signed.
// Otherwise agreedHeights has the height that each attestor signed in agreement with the log.
func (c Collector) collectAt(ctx context.Context, set ledger.AttestorSet, height uint64) (_ ledger.SignedCheckpoint, agreedHeights []uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, signTimeout)
	defer cancel()
	results := make(chan signResult, len(c.Signers))
	for _, signer := range c.Signers {
		go func() {
			signed, err := signer.SignCheckpoint(ctx, set.Epoch, height)
			results <- signResult{signed, err}
		}()
	}
	var attestations []ledger.Attestation
	var failures []error
	isCounted := make(map[string]bool)
	for range c.Signers {
		verified, err := c.verifyResult(set, <-results, height)
		failures = append(failures, err)
		for _, attestation := range verified.Attestations {
			if isCounted[string(attestation.PublicKey)] {
				continue
			}
			isCounted[string(attestation.PublicKey)] = true
			agreedHeights = append(agreedHeights, verified.Height)
			if verified.Height == height {
				attestations = append(attestations, attestation)
			}
			if len(attestations) == set.Threshold {
				return ledger.SignedCheckpoint{Checkpoint: verified.Checkpoint, Attestations: attestations}, nil, nil
			}
		}
	}
	shortfall := apierror.New(apierror.TooFewAttestors, "checkpoint %d has %d attestations of epoch %d; the threshold is %d",
		height, len(attestations), set.Epoch, set.Threshold)
	return ledger.SignedCheckpoint{}, agreedHeights, errors.Join(shortfall, errors.Join(failures...))
}

// verifyResult returns the log's checkpoint at the height of result, at most maxHeight, with those of the
// result's attestations that are valid for it under set.
func (c Collector) verifyResult(set ledger.AttestorSet, result signResult, maxHeight uint64) (verified ledger.SignedCheckpoint, err error) {
	if result.err != nil {
		return verified, result.err
	}
	if verified.Checkpoint, err = c.Log.BuildCheckpoint(set.Epoch, min(result.signed.Height, maxHeight)); err != nil {
		return verified, err
	}
	for _, attestation := range result.signed.Attestations {
		if result.signed.Checkpoint != verified.Checkpoint {
			return verified, fmt.Errorf("attestor %#x signs a different checkpoint at height %d", []byte(attestation.PublicKey), result.signed.Height)
		}
		if set.VerifyAttestation(verified.Checkpoint, attestation) == nil {
			verified.Attestations = append(verified.Attestations, attestation)
		}
	}
	return verified, nil
}
