package harness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
)

func TestCleanContinuesWithoutTwoWholeHosts(t *testing.T) {
	report := runWorkload(t, loadWorkload(t, "host-kills.json"), Options{})
	requireNoViolation(t, report.Checks)
	require.Len(t, report.Faults, 1)
	require.Len(t, report.Faults[0].ReplicaIDs, 2)
	// Had any link stopped, CLEAN would have ended 10 s into the fault.
	stoppedLinkGapMs := report.Faults[0].EndMs - report.Faults[0].StartMs - latency.ToMilliseconds(history.PromisedMaxLag)
	t.Logf("verdicts: %+v; certificates: %+v", report.Book.Verdicts, report.Book.Certificates)
	require.Less(t, report.Book.Verdicts.LongestGapMs, stoppedLinkGapMs-1000)
	require.Less(t, report.Book.Certificates.LongestGapMs, stoppedLinkGapMs-1000)
}

func TestAvailabilityCountsTheGapsAtBothEndsOfTheLoad(t *testing.T) {
	const ms = time.Millisecond
	lenders := []history.Lender{
		{CleanTimes: []time.Duration{300 * ms, 400 * ms, 500 * ms, 5000 * ms}},
		{ReplicaIndex: 1, CleanTimes: []time.Duration{200 * ms, 400 * ms, 600 * ms, 800 * ms}},
		{IsCertified: true},
	}
	require.Equal(t, Availability{0.6, 500, []Gap{{0, 500, 500}, {0, 0, 300}}}, measureAvailability(lenders, false, time.Second))
	require.Equal(t, Availability{0, 1000, []Gap{{0, 0, 1000}}}, measureAvailability(lenders, true, time.Second))
}
