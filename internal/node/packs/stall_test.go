package packs

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
)

func TestStallDetectorEndsOnlyAWaitThatCannotSucceed(t *testing.T) {
	getTime := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	onlyResponsive := func(expectedID uint64) func(uint64) bool { return func(id uint64) bool { return id == expectedID } }
	blockedErr := apierror.New(packcore.BlockedReason, "no space")

	detector := newStallDetector([]uint64{1}, 1, time.Minute, getTime(0))
	require.NoError(t, detector.checkProgress(getTime(59), onlyResponsive(0)), "a late start")
	detector.recordResult(1, getTime(59), blockedErr)
	require.NoError(t, detector.checkProgress(getTime(9000), onlyResponsive(1)), "a long copy")
	detector.recordResult(1, getTime(9000), context.DeadlineExceeded)
	detector.recordResult(1, getTime(9001), blockedErr)
	require.NoError(t, detector.checkProgress(getTime(9001), onlyResponsive(1)), "a new failure")
	detector.recordResult(1, getTime(9061), blockedErr)
	require.ErrorContains(t, detector.checkProgress(getTime(9061), onlyResponsive(1)), "replica 1: no space")

	detector = newStallDetector(allVoters, 2, time.Minute, getTime(0))
	detector.recordResult(1, getTime(1), nil)
	require.NoError(t, detector.checkProgress(getTime(100), onlyResponsive(2)), "a complete and a responsive replica")
	require.NoError(t, detector.checkProgress(getTime(159), onlyResponsive(0)))
	require.ErrorContains(t, detector.checkProgress(getTime(160), onlyResponsive(0)), "replica 2 is unreachable; replica 3 is unreachable")
}
