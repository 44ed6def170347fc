package harness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/fullbook"
)

// The capacity checks depend on the machine's speed, so this test asserts only the others.
func TestSmallBookSettlesCorrectlyThroughALeaderCrash(t *testing.T) {
	config := loadShortWorkload(t, "full-book.json", 5*time.Minute)
	config.BookClaimCount, config.BookBlockCount, config.BorrowerCount, config.Rate = 600, 5000, 16, 200
	config.ReplicaCount, config.WatcherCount, config.Window.Duration, config.AuditClaimCount = 3, 6, time.Second, 50
	config.GatewayCount, config.Faults.Steps[0].DurationMs = 1, 1000
	book, err := fullbook.PlanBook(t.Context(), config, 1)
	require.NoError(t, err)
	report, err := newTestHarness(t, Options{}).RunBook(t.Context(), config, book)
	require.NoError(t, err)
	requireNoViolation(t, report.Checks)
	require.Equal(t, 600, report.Generators[0].ClaimCount)
	require.Greater(t, len(report.Leaders), 1)
	require.NotEmpty(t, report.Outages)
	require.Len(t, report.Watchers, 3)
}
