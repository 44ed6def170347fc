package feeds

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
)

func newNumberedFilter(t *testing.T, number uint64, termCount int) *claim.Filter {
	terms := make([]claim.Term, termCount)
	for i := range terms {
		binary.BigEndian.PutUint64(terms[i].Topic0[:], number)
		binary.BigEndian.PutUint64(terms[i].Contract[:], uint64(i))
	}
	filter, err := claim.NewFilter(terms)
	require.NoError(t, err)
	return filter
}

func tryAdmission(throttle *sealThrottle, filter *claim.Filter, commitIndex, watermark registry.CommitIndex) error {
	_, err := throttle.admitSeal(filter, commitIndex, watermark)
	return err
}

func TestShortStallOfTheSweepRefusesNoSeal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle, filter := newSealThrottle(), newNumberedFilter(t, 0, 1)
		var watermark registry.CommitIndex
		for commitIndex := range registry.CommitIndex(10_000) {
			if isStalled := commitIndex > 5000 && commitIndex < 6100; commitIndex%100 == 0 && !isStalled {
				watermark = commitIndex
			} else if commitIndex%100 == 0 {
				watermark++
			}
			require.NoError(t, tryAdmission(throttle, filter, commitIndex, watermark), commitIndex)
			time.Sleep(900 * time.Microsecond)
		}
	})
}

func TestSealRateFollowsTheLeadingWatcher(t *testing.T) {
	const offeredRate = 1000
	for name, test := range map[string]struct{ sweepRate, expectedRate uint64 }{
		"fast watcher":      {5000, offeredRate},
		"slow watcher":      {500, 500},
		"very slow watcher": {50, 50},
		"dead watcher":      {0, offeredRate},
	} {
		synctest.Test(t, func(t *testing.T) {
			const seconds = 100
			throttle, filter := newSealThrottle(), newNumberedFilter(t, 0, 1)
			var sealCount, watermark uint64
			for i := range seconds * offeredRate {
				if i%(offeredRate/10) == 0 {
					watermark = min(watermark+test.sweepRate/10, sealCount)
				}
				if tryAdmission(throttle, filter, registry.CommitIndex(sealCount), registry.CommitIndex(watermark)) == nil {
					sealCount++
				}
				time.Sleep(time.Second / offeredRate)
			}
			require.InEpsilon(t, test.expectedRate, sealCount/seconds, 0.1, name)
		})
	}
}

func TestClaimsAreSweptWithinTwoSecondsWhenSealsOutpaceTheSweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offeredRate, sweepRate, reportsPerSecond = 16000, 10000, 10
		throttle, filter := newSealThrottle(), newNumberedFilter(t, 0, 1)
		var sealTimes []time.Time
		watermark := 0
		for i := 1; i <= 10*offeredRate; i++ {
			if tryAdmission(throttle, filter, registry.CommitIndex(len(sealTimes)), registry.CommitIndex(watermark)) == nil {
				sealTimes = append(sealTimes, time.Now())
			}
			if i%(offeredRate/reportsPerSecond) == 0 {
				require.Less(t, time.Since(sealTimes[watermark]), 2*time.Second)
				watermark = min(watermark+sweepRate/reportsPerSecond, len(sealTimes))
			}
			time.Sleep(time.Second / offeredRate)
		}
	})
}

func TestFloodOfLargeFiltersIsLimitedAndSparesOtherClaims(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle, repeated := newSealThrottle(), newNumberedFilter(t, 0, claim.MaxTerms)
		largeCount := 0
		for number := range uint64(2000) {
			require.NoError(t, tryAdmission(throttle, repeated, 0, 0))
			require.NoError(t, tryAdmission(throttle, newNumberedFilter(t, number, 3), 0, 0))
			if number%10 == 1 && tryAdmission(throttle, newNumberedFilter(t, number, claim.MaxTerms), 0, 0) == nil {
				largeCount++
			}
			time.Sleep(time.Millisecond)
		}
		require.InDelta(t, 44, largeCount, 5)
	})
}
