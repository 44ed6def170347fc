package watcher_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/watcher"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func getCheckedCount(t *testing.T, metrics prometheus.Gatherer) int {
	families, err := metrics.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "bcr_watcher_checked_claims_total" {
			return int(family.GetMetric()[0].GetCounter().GetValue())
		}
	}
	return 0
}

// measureBackupLag returns how far a backup's counts are behind the seals after intervalCount intervals of load. The filter
// is about that of the whole book. Other watchers refute every false claim, and the feed announces that after sealInterval,
// except for the first missedCount claims.
func measureBackupLag(t *testing.T, missedCount, intervalCount, claimsPerInterval int) (lag time.Duration) {
	const sealInterval, claimsPerFalseClaim = 100 * time.Millisecond, 32
	runWithFixture(t, func(f *fixture) {
		builtin, err := policy.GetBuiltin(policy.NeverLiquidated)
		require.NoError(f, err)
		f.registry.filter, err = claim.NewFilter(slices.Concat(builtin.Filter.Terms(), f.registry.filter.Terms()))
		require.NoError(f, err)
		metrics := prometheus.NewRegistry()
		f.config.Metrics, f.registry.assignedCount = watcher.NewMetrics(metrics), math.MaxInt
		f.startWatchers(1)
		for range missedCount {
			f.sealClaim(bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED, 2)
		}
		for range intervalCount {
			var falseSequences []uint64
			for range claimsPerInterval / claimsPerFalseClaim {
				f.sealClaim(bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED, 2)
				falseSequences = append(falseSequences, uint64(len(f.registry.claims)))
				for range claimsPerFalseClaim - 1 {
					f.sealClaim(statusOpen, 1)
				}
			}
			time.Sleep(sealInterval)
			f.registry.mutex.Lock()
			f.registry.refuted = append(f.registry.refuted, falseSequences...)
			f.registry.mutex.Unlock()
		}
		uncountedCount := missedCount + intervalCount*claimsPerInterval - getCheckedCount(f.T, metrics)
		lag = sealInterval * time.Duration(uncountedCount) / time.Duration(claimsPerInterval)
	})
	return lag
}

func TestBackupKeepsCountingAfterMissedAnnouncements(t *testing.T) {
	require.Zero(t, measureBackupLag(t, 30, 120, 1792))
}

// Each message adds a wait, so their weight would exceed maxBackupWeight long before the pauses end.
func TestAnnouncedWaitsEndWhileABackupPauses(t *testing.T) {
	require.Zero(t, measureBackupLag(t, 1000, 1200, 32))
}

func TestWaitsOf60000ClaimsASecondDeferNoCount(t *testing.T) {
	require.Zero(t, measureBackupLag(t, 30, 30, 6016))
}
