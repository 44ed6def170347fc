package parallel_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/parallel"
)

func TestHedgedCallStartsAfterAFailureOrTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		result, err := parallel.CallHedged(t.Context(), 4, time.Second, func(ctx context.Context, index int) (int, error) {
			if index == 0 {
				<-ctx.Done()
			}
			if index < 2 {
				return 0, fmt.Errorf("call %d", index)
			}
			return index, nil
		})
		require.NoError(t, err)
		require.Equal(t, 2, result)
		require.Equal(t, time.Second, time.Since(startTime))
	})
}

func TestHedgedCallReportsEveryFailure(t *testing.T) {
	_, err := parallel.CallHedged(t.Context(), 2, time.Hour, func(_ context.Context, index int) (int, error) { return 0, fmt.Errorf("call %d", index) })
	require.EqualError(t, err, "call 0\ncall 1")
}
