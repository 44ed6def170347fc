package snapshotstream

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// pairCounts includes empty scans, and one that exceeds the buffer of a scan.
var pairCounts = []int{3, 0, 2 * maxBufferedFrameCount * 4, 1, 9, 0}

// scanNumberedPairs numbers the keys across all scans, and reuses their memory.
func scanNumberedPairs(index int, visit Visitor) error {
	first, key, value := 0, make([]byte, 4), make([]byte, targetFrameBytes/4)
	for _, count := range pairCounts[:index] {
		first += count
	}
	for number := first; number < first+pairCounts[index]; number++ {
		binary.BigEndian.PutUint32(key, uint32(number))
		if err := visit(key, append(value[:len(value)-len(key)], key...)); err != nil {
			return err
		}
	}
	return nil
}

func TestConcurrentScansVisitEveryPairInOrder(t *testing.T) {
	expectedCount := 0
	for i, pairCount := range pairCounts {
		visitedCount := 0
		require.NoError(t, ScanConcurrently(i+1, scanNumberedPairs, func(key, value []byte) error {
			require.EqualValues(t, visitedCount, binary.BigEndian.Uint32(key))
			require.Equal(t, key, value[targetFrameBytes/4-len(key):])
			visitedCount++
			return nil
		}))
		expectedCount += pairCount
		require.Equal(t, expectedCount, visitedCount)
	}
}

func TestConcurrentScansEndAtTheFirstErrorAndLeaveNoGoroutine(t *testing.T) {
	for failedIndex := range len(pairCounts) + 1 {
		var runningCount atomic.Int64
		scanErr, visitErr := errors.New("the scan failed"), error(nil)
		expected := scanErr
		if failedIndex == len(pairCounts) {
			expected, visitErr = io.ErrShortWrite, io.ErrShortWrite
		}
		err := ScanConcurrently(len(pairCounts), func(index int, visit Visitor) error {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			if index == failedIndex {
				return scanErr
			}
			return scanNumberedPairs(index, visit)
		}, func([]byte, []byte) error { return visitErr })
		require.ErrorIs(t, err, expected)
		require.NotErrorIs(t, err, context.Canceled)
		require.Zero(t, runningCount.Load())
	}
}
