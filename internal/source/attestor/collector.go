package attestor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	signTimeout = 2 * time.Second
	// Attestors poll their chains independently, so one that is behind is asked again every catchUpInterval. After
	// catchUpTimeout, a collector that has heard from the threshold settles for a lower height.
	catchUpInterval = 25 * time.Millisecond
	catchUpTimeout  = time.Second
)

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

// isBehind reports whether the signer may yet sign at height.
func (r signResult) isBehind(height uint64) bool { return r.err == nil && r.signed.Height < height }

// collectAt asks every signer for the checkpoint at height, and returns as soon as the threshold has signed.
// Otherwise agreedHeights has the highest height that each attestor signed in agreement with the log.
func (c Collector) collectAt(ctx context.Context, set ledger.AttestorSet, height uint64) (_ ledger.SignedCheckpoint, agreedHeights []uint64, _ error) {
	var pollers sync.WaitGroup
	defer pollers.Wait() // A local signer must not write to a data directory that has been closed.
	ctx, cancel := context.WithTimeout(ctx, signTimeout)
	defer cancel()
	results := make(chan signResult)
	for _, signer := range c.Signers {
		pollers.Go(func() { pollSigner(ctx, signer, set.Epoch, height, results) })
	}
	var attestations []ledger.Attestation
	var failures []error
	heightsByKey := make(map[string]uint64)
	catchUpDeadline := time.Now().Add(catchUpTimeout)
	for pendingCount := len(c.Signers); pendingCount > 0 && (len(heightsByKey) < set.Threshold || time.Now().Before(catchUpDeadline)); {
		var result signResult
		select {
		case result = <-results:
		case <-ctx.Done():
			result.err, pendingCount = fmt.Errorf("%d attestors are silent or behind: %w", pendingCount, ctx.Err()), 0
		}
		verified, err := c.verifyResult(set, result, height)
		if !result.isBehind(height) {
			pendingCount--
			failures = append(failures, err)
		}
		for _, attestation := range verified.Attestations {
			if known, isKnown := heightsByKey[string(attestation.PublicKey)]; isKnown && known >= verified.Height {
				continue
			}
			if heightsByKey[string(attestation.PublicKey)] = verified.Height; verified.Height == height {
				attestations = append(attestations, attestation)
			}
			if len(attestations) == set.Threshold {
				return ledger.SignedCheckpoint{Checkpoint: verified.Checkpoint, Attestations: attestations}, nil, nil
			}
		}
	}
	shortfall := apierror.New(apierror.TooFewAttestors, "checkpoint %d has %d attestations of epoch %d; the threshold is %d",
		height, len(attestations), set.Epoch, set.Threshold)
	return ledger.SignedCheckpoint{}, slices.Collect(maps.Values(heightsByKey)), errors.Join(shortfall, errors.Join(failures...))
}

// pollSigner sends the answers of signer to results until it signs at height or fails, or ctx ends.
func pollSigner(ctx context.Context, signer Signer, attestorEpoch, height uint64, results chan<- signResult) {
	for {
		var result signResult
		result.signed, result.err = signer.SignCheckpoint(ctx, attestorEpoch, height)
		select {
		case results <- result:
		case <-ctx.Done():
		}
		if !result.isBehind(height) || wait.Sleep(ctx, catchUpInterval) != nil {
			return
		}
	}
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
