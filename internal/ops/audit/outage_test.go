package audit_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/ops/audit"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Each run is interrupted one read later than the previous one, until a run finishes before its interruption.
func TestInterruptionAtAnyReadOfAClaimLeavesNoViolation(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		t.Run(fmt.Sprint("canceled ", isCanceled), func(t *testing.T) {
			var remainingReads atomic.Int64
			var cancelRun atomic.Pointer[context.CancelFunc]
			config := startMock(t, func(message proto.Message) error {
				switch message.(type) {
				case *bcrv1.GetBodyResponse, *bcrv1.GetClaimResponse:
					if remainingReads.Add(-1) >= 0 {
						return nil
					}
					if isCanceled {
						(*cancelRun.Load())()
					}
					return apierror.New(apierror.Unavailable, "the replica is shutting down")
				}
				return nil
			})
			config.Client.RetryTimeout = time.Nanosecond
			for readCount, isInterrupted := int64(0), true; isInterrupted; readCount++ {
				ctx, cancel := context.WithCancel(t.Context())
				cancelRun.Store(&cancel)
				remainingReads.Store(readCount)
				config.DataDirectory = t.TempDir()
				report, err := audit.Run(ctx, config)
				isInterrupted = remainingReads.Swap(1000) < 0
				require.Equal(t, isInterrupted, err != nil, "after %d reads: %v", readCount, err)
				require.Empty(t, report.GetViolations(), "after %d reads", readCount)

				report, err = audit.Run(t.Context(), config)
				require.NoError(t, err)
				require.Empty(t, report.GetViolations(), "continued after %d reads", readCount)
				require.EqualValues(t, 2, report.GetBodyCount())
			}
		})
	}
}
