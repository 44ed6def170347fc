package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
)

func TestBackupReportsProgressDuringLongStepsOfASearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stepCount, reportTime := 0, time.Now()
		body, err := waitForFetch(t.Context(), func(context.Context) ([]byte, error) {
			time.Sleep(maxFetchStepDuration - time.Minute)
			if stepCount++; stepCount < 3 {
				return nil, packstore.ErrIndexing
			}
			return []byte{1}, nil
		}, func() error {
			require.LessOrEqual(t, time.Since(reportTime), backupProgressInterval)
			reportTime = time.Now()
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, []byte{1}, body)
		require.LessOrEqual(t, time.Since(reportTime), backupProgressInterval)
	})
}

func TestBackupEndsIfAStepOfTheSearchHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := waitForFetch(t.Context(), func(ctx context.Context) ([]byte, error) { return nil, wait.Sleep(ctx, time.Hour) }, func() error { return nil })
		require.ErrorContains(t, err, "did not advance")
	})
}
