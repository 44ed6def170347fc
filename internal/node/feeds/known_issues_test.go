package feeds

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Expected to fail: every claim should be swept within 2 s. The test passes while the throttle admits a whole surge until the lag shows it.
func TestKnownIssueSurgeIsAdmittedBeforeTheSweepLags(t *testing.T) {
	const sweepRate = 500
	_, maxLag := simulateSweep(t, 7*sweepRate, 0, func(_ time.Duration, _ []time.Duration, watermark int) int { return watermark + sweepRate/10 })
	t.Logf("lag %v", maxLag)
	require.Greater(t, maxLag, 3*time.Second)
}
