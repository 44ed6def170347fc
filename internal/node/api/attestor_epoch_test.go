package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
)

func TestEpochRefusalIsRetryableOnlyIfTheVerifierIsBehind(t *testing.T) {
	for name, test := range map[string]struct {
		requiredEpoch, verifiedEpoch, latestEpoch uint64
		expected                                  apierror.Reason
	}{
		"no required epoch":  {0, 1, 2, 0},
		"equal epochs":       {2, 2, 2, 0},
		"verifier is behind": {2, 1, 2, apierror.HeadersMissing},
		"claim is behind":    {1, 2, 2, apierror.FailedPrecondition},
		"both are behind":    {2, 1, 3, apierror.FailedPrecondition},
		"future epoch":       {3, 2, 2, apierror.FailedPrecondition},
	} {
		require.Equal(t, test.expected, apierror.ReasonOf(checkAttestorEpoch(test.requiredEpoch, test.verifiedEpoch, test.latestEpoch)), name)
	}
}
