package api

import "github.com/wuyan-lending/bcr/apierror"

// checkAttestorEpoch refuses a claim that was verified under a checkpoint of another epoch than requiredEpoch, unless that is 0.
// The refusal is retryable if the registry's latest checkpoint has requiredEpoch, since the verifier's headers are then behind.
func checkAttestorEpoch(requiredEpoch, verifiedEpoch, latestEpoch uint64) error {
	switch requiredEpoch {
	case 0, verifiedEpoch:
		return nil
	case latestEpoch:
		return apierror.New(apierror.HeadersMissing, "attestor_epoch is %d, but this server's headers are still of epoch %d", requiredEpoch, verifiedEpoch)
	default:
		return apierror.New(apierror.FailedPrecondition, "attestor_epoch is %d, but the latest checkpoint is of epoch %d", requiredEpoch, latestEpoch)
	}
}
