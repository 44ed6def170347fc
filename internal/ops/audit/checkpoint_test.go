package audit_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/ops/audit"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// repeatedAudit runs audits of one mock in one data directory, each with its own tamper function.
type repeatedAudit struct {
	config    audit.Config
	tamper    atomic.Pointer[func(proto.Message) error]
	bodyCount atomic.Int64
}

func newRepeatedAudit(t *testing.T, dataDirectory string) *repeatedAudit {
	r := new(repeatedAudit)
	r.config = startMock(t, func(message proto.Message) error {
		if _, isBody := message.(*bcrv1.GetBodyResponse); isBody {
			r.bodyCount.Add(1)
		}
		return (*r.tamper.Load())(message)
	})
	r.config.DataDirectory, r.config.Client.RetryTimeout = dataDirectory, time.Millisecond
	return r
}

func (r *repeatedAudit) runAudit(t *testing.T, tamper func(proto.Message) error) *cliv1.AuditReport {
	r.tamper.Store(&tamper)
	r.bodyCount.Store(0)
	report, err := audit.Run(t.Context(), r.config)
	require.NoError(t, err)
	return report
}

func keepResponse(proto.Message) error { return nil }

func TestAuditContinuesFromTheCheckpointOfAnInterruptedOne(t *testing.T) {
	r := newRepeatedAudit(t, t.TempDir())
	refuseBalances := func(message proto.Message) error {
		if _, isBalance := message.(*bcrv1.GetBalanceResponse); isBalance {
			return apierror.New(apierror.Unavailable, "the replica is shutting down")
		}
		return nil
	}
	r.tamper.Store(&refuseBalances)
	_, err := audit.Run(t.Context(), r.config)
	require.ErrorContains(t, err, "read balances")

	continued, repeated := r.runAudit(t, keepResponse), r.runAudit(t, keepResponse)
	require.Zero(t, r.bodyCount.Load())
	r.config.DataDirectory = ""
	expected := r.runAudit(t, keepResponse)
	require.EqualValues(t, 2, r.bodyCount.Load())
	require.Empty(t, expected.GetViolations())
	require.Equal(t, expected.String(), continued.String())
	require.Equal(t, expected.String(), repeated.String())
}

func TestContinuedAuditStillChecksTheState(t *testing.T) {
	r := newRepeatedAudit(t, t.TempDir())
	r.runAudit(t, keepResponse)
	for expected, tamper := range map[string]func(proto.Message) error{
		"but the feed gives": editResponse(func(r *bcrv1.GetBalanceResponse) { r.Available++ }),
		"supply is":          editResponse(func(r *bcrv1.GetSupplyResponse) { r.Burned-- }),
		"covers height 3":    editResponse(func(r *bcrv1.ListSeriesResponse) { r.Series[0].FinalHeight = r.Series[0].TipHeight }),
	} {
		require.Contains(t, strings.Join(r.runAudit(t, tamper).GetViolations(), "\n"), expected)
	}
	require.Empty(t, r.runAudit(t, keepResponse).GetViolations())
}

func TestUnreadableBodyIsReportedUntilItReturns(t *testing.T) {
	r := newRepeatedAudit(t, t.TempDir())
	for range 2 {
		require.EqualValues(t, 2, r.runAudit(t, editResponse(func(r *bcrv1.GetBodyResponse) { r.Body = r.Body[:len(r.Body)-1] })).GetViolationCount())
	}
	for _, expectedBodyCount := range []int64{2, 0} {
		require.Empty(t, r.runAudit(t, keepResponse).GetViolations())
		require.Equal(t, expectedBodyCount, r.bodyCount.Load())
	}
}

func TestViolationOfTheFeedOutlastsItsAudit(t *testing.T) {
	r := newRepeatedAudit(t, t.TempDir())
	expected := r.runAudit(t, editDecision(refutationIndex, func(d *bcrv1.Decision) { d.GetSettlement().PaidAmount++ })).GetViolations()
	require.Len(t, expected, 1)
	require.Equal(t, expected, r.runAudit(t, keepResponse).GetViolations())
}

func TestAnotherHistoryOfTheSameEpochIsAViolation(t *testing.T) {
	dataDirectory := t.TempDir()
	newRepeatedAudit(t, dataDirectory).runAudit(t, keepResponse)
	other := newRepeatedAudit(t, dataDirectory) // Its account has another key.
	for range 2 {
		require.Contains(t, strings.Join(other.runAudit(t, keepResponse).GetViolations(), "\n"), "an earlier audit ended")
	}
}
