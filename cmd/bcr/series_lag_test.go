package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wuyan-lending/bcr/policy"
)

func TestMaxSeriesLagIsAtMostHalfOfMaxAge(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		maxLag, maxAge time.Duration
		expectedMs     uint64
	}{
		{0, 5 * time.Second, 2500},
		{policy.MaxLagOff, 5 * time.Second, 2500},
		{time.Minute, 5 * time.Second, 2500},
		{0, time.Hour, 10_000},
		{policy.MaxLagOff, time.Hour, 10_000},
		{time.Minute, time.Hour, 60_000},
		{time.Minute, 0, 60_000},
		{0, time.Millisecond, 1},
	} {
		assert.Equal(t, testCase.expectedMs, getMaxSeriesLagMs(testCase.maxLag, testCase.maxAge), "max_lag %v, max_age %v", testCase.maxLag, testCase.maxAge)
	}
}
