package parallel_test

import (
	"context"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/parallel"
)

func TestEachIndexIsVisitedOnce(t *testing.T) {
	for _, count := range []int{0, 1, 1000} {
		visitCounts := make([]int, count)
		require.NoError(t, parallel.ForEach(t.Context(), count, func(index int) error {
			visitCounts[index]++
			return nil
		}))
		require.Equal(t, slices.Repeat([]int{1}, count), visitCounts)
	}
}

func TestFirstErrorStopsEveryWorker(t *testing.T) {
	require.ErrorIs(t, parallel.ForEach(t.Context(), math.MaxInt, func(index int) error {
		if index == 100 {
			return io.EOF
		}
		return nil
	}), io.EOF)
}

func TestCancellationIsAnError(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.ErrorIs(t, parallel.ForEach(ctx, math.MaxInt, func(int) error {
		cancel()
		return nil
	}), context.Canceled)
}
