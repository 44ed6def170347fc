package progress

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleTimeoutRestartsWithEachStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stepCount, err := RunWithIdleTimeout(t.Context(), 5*time.Second, func(ctx context.Context) (stepCount int, _ error) {
			for ; stepCount < 10; stepCount++ {
				time.Sleep(3100 * time.Millisecond)
				GetListener(ctx)()
			}
			return stepCount, nil
		})
		require.NoError(t, err)
		require.Equal(t, 10, stepCount)
	})
}
