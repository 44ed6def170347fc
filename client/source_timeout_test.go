package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
)

func TestSourceCallEndsWithinItsTimeout(t *testing.T) {
	type answer struct {
		delay time.Duration
		err   error
	}
	lost := answer{delay: time.Hour}
	for name, test := range map[string]struct {
		first, later     answer
		expectedReason   apierror.Reason
		expectedDuration time.Duration
	}{
		"one response is lost":        {lost, answer{}, 0, 15 * time.Second},
		"every response is lost":      {lost, lost, apierror.Unavailable, 90 * time.Second},
		"slow source refuses repeats": {answer{delay: 70 * time.Second}, answer{err: newError(apierror.Overloaded)}, 0, 70 * time.Second},
		"source refuses":              {answer{err: newError(apierror.InvalidScope)}, answer{}, apierror.InvalidScope, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var callCount atomic.Int64
				startTime := time.Now()
				_, _, err := client.CallSourcesWithTimeout(t.Context(), client.NewSourceSet(omittingSource{}), 0, func(ctx context.Context, _ client.Source) (any, error) {
					next := test.later
					if callCount.Add(1) == 1 {
						next = test.first
					}
					if wait.Sleep(ctx, next.delay) != nil {
						return nil, newError(apierror.Unavailable)
					}
					return nil, next.err
				})
				require.Equal(t, test.expectedReason, apierror.ReasonOf(err))
				require.Equal(t, test.expectedDuration, time.Since(startTime))
			})
		})
	}
}
