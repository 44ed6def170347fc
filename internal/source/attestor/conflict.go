package attestor

import (
	"context"
	"maps"
	"slices"

	"github.com/wuyan-lending/bcr/ledger"
)

// FindConflict returns a checkpoint of another chain that the threshold of set signs at the height of checkpoint, or
// nil. It does not depend on the log, which may be of either chain. Without a conflict, lowerHeights has in descending order each head below
// checkpoint that a threshold of the attestors which do not sign checkpoint has reached. Any of those heads may be of a false chain.
func (c Collector) FindConflict(ctx context.Context, set ledger.AttestorSet, checkpoint ledger.Checkpoint) (_ *ledger.SignedCheckpoint, lowerHeights []uint64) {
	ctx, cancel := context.WithTimeout(ctx, signTimeout)
	defer cancel()
	checkpoint.AttestorEpoch = set.Epoch
	results := make(chan signResult, len(c.Signers))
	for _, signer := range c.Signers {
		go func() {
			signed, err := signer.SignCheckpoint(ctx, set.Epoch, checkpoint.Height)
			results <- signResult{signed, err}
		}()
	}
	attestations := make(map[ledger.Checkpoint][]ledger.Attestation)
	heightsByKey := make(map[string]uint64)
	for range c.Signers {
		result := <-results
		other := result.signed.Checkpoint
		if result.err != nil || other.Height > checkpoint.Height || other == checkpoint {
			continue
		}
		for _, attestation := range result.signed.Attestations {
			hasSameKey := func(counted ledger.Attestation) bool { return counted.PublicKey.Equal(attestation.PublicKey) }
			if set.VerifyAttestation(other, attestation) == nil && !slices.ContainsFunc(attestations[other], hasSameKey) {
				attestations[other] = append(attestations[other], attestation)
				heightsByKey[string(attestation.PublicKey)] = max(heightsByKey[string(attestation.PublicKey)], other.Height)
			}
		}
		conflicting := ledger.SignedCheckpoint{Checkpoint: other, Attestations: attestations[other]}
		if other.Height == checkpoint.Height && set.VerifyCheckpoint(checkpoint.SourceID, conflicting) == nil {
			return &conflicting, nil
		}
	}
	heights := slices.Sorted(maps.Values(heightsByKey))
	slices.Reverse(heights)
	heights = slices.Compact(heights[min(set.Threshold-1, len(heights)):])
	return nil, slices.DeleteFunc(heights, func(height uint64) bool { return height == checkpoint.Height })
}
