package feeds

import (
	"encoding/binary"
	"slices"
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
		"fast watcher":         {5000, offeredRate},
		"slow watcher":         {500, 500},
		"very slow watcher":    {50, 50},
		"watcher at the floor": {10, 10},
		"dead watcher":         {0, offeredRate},
	} {
		synctest.Test(t, func(t *testing.T) {
			const seconds = 50
			throttle, filter := newSealThrottle(), newNumberedFilter(t, 0, 1)
			var sealCount, watermark, warmUpCount uint64
			for i := range 2 * seconds * offeredRate {
				if i == seconds*offeredRate {
					warmUpCount = sealCount
				}
				if i%(offeredRate/10) == 0 {
					watermark = min(watermark+test.sweepRate/10, sealCount)
				}
				if tryAdmission(throttle, filter, registry.CommitIndex(sealCount), registry.CommitIndex(watermark)) == nil {
					sealCount++
				}
				time.Sleep(time.Second / offeredRate)
			}
			require.InEpsilon(t, test.expectedRate, (sealCount-warmUpCount)/seconds, 0.1, name)
			// The seals of the first second precede any lag, and are almost as many as a watcher at the floor sweeps in the whole run.
			if test.sweepRate != minSealsPerSecond {
				require.InEpsilon(t, test.expectedRate, sealCount/(2*seconds), 0.1, "%s, with the warm-up", name)
			}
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

// simulateSweep offers seals for 30 s. Every 100 ms, getWatermark returns how many of the seals are swept. The results are the
// number of seals that were refused or delayed, and the longest wait of a seal for the watermark from measuredFrom on.
func simulateSweep(
	t *testing.T, offeredRate int, measuredFrom time.Duration, getWatermark func(elapsed time.Duration, sealTimes []time.Duration, watermark int) int,
) (throttledCount int, maxLag time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		throttle, filter, startTime := newSealThrottle(), newNumberedFilter(t, 0, 1), time.Now()
		var sealTimes []time.Duration
		for i, watermark := 1, 0; i <= 30*offeredRate; i++ {
			elapsed := time.Since(startTime)
			delay, err := throttle.admitSeal(filter, registry.CommitIndex(1+len(sealTimes)), registry.CommitIndex(1+watermark))
			if err == nil {
				sealTimes = append(sealTimes, elapsed+delay)
			}
			if err != nil || delay > 0 {
				throttledCount++
			}
			if i%(offeredRate/10) == 0 {
				if watermark < len(sealTimes) && elapsed >= measuredFrom {
					maxLag = max(maxLag, elapsed-sealTimes[watermark])
				}
				watermark = min(getWatermark(elapsed, sealTimes, watermark), len(sealTimes))
			}
			time.Sleep(time.Second / time.Duration(offeredRate))
		}
	})
	return throttledCount, maxLag
}

func TestSweepWithAConstantDelayThrottlesNoSealFromTheStartAndThroughAnElection(t *testing.T) {
	const electionStart, electionEnd = 10 * time.Second, 10500 * time.Millisecond
	for _, delay := range []time.Duration{700 * time.Millisecond, 800 * time.Millisecond, 900 * time.Millisecond} {
		throttledCount, _ := simulateSweep(t, 2000, 0, func(elapsed time.Duration, sealTimes []time.Duration, watermark int) int {
			isInElection := func(moment time.Duration) bool { return moment >= electionStart && moment < electionEnd }
			if isInElection(elapsed) || isInElection(elapsed-delay) { // Neither watermarks nor seals commit.
				return watermark
			}
			sweptCount, _ := slices.BinarySearch(sealTimes, elapsed-delay)
			return sweptCount
		})
		require.Zero(t, throttledCount, delay)
	}
}

func TestDelayThatRisesWithAStepOfTheLoadThrottlesLittle(t *testing.T) {
	const offeredRate = 2000
	for finalDelay, maxThrottledCount := range map[time.Duration]int{700 * time.Millisecond: 0, 900 * time.Millisecond: 2 * offeredRate} {
		throttledCount, _ := simulateSweep(t, offeredRate, 0, func(elapsed time.Duration, sealTimes []time.Duration, _ int) int {
			sweptCount, _ := slices.BinarySearch(sealTimes, elapsed-min(finalDelay, 100*time.Millisecond+elapsed*6/10))
			return sweptCount
		})
		require.LessOrEqual(t, throttledCount, maxThrottledCount, finalDelay)
	}
}

func TestLagDoesNotOscillateWhenSealsFarOutpaceTheSweep(t *testing.T) {
	const sweepRate = 500
	// At the higher rates, the first backlog is long before the lag shows it.
	for offeredRate, measuredFrom := range map[int]time.Duration{800: 0, 1000: 0, 3000: 10 * time.Second, 10_000: 20 * time.Second} {
		_, maxLag := simulateSweep(t, offeredRate, measuredFrom, func(_ time.Duration, _ []time.Duration, watermark int) int { return watermark + sweepRate/10 })
		t.Logf("offered rate %d: lag %v", offeredRate, maxLag)
		require.Less(t, maxLag, 2*time.Second, offeredRate)
	}
}

func TestWatermarkThatAdvancesInJumpsDoesNotRaiseTheSealRate(t *testing.T) {
	const sweepRate = 500
	// A watcher that works out of order has swept more than its watermark shows, until it finishes the oldest claims.
	sweptCount := 0
	_, maxLag := simulateSweep(t, 3*sweepRate, 10*time.Second, func(elapsed time.Duration, sealTimes []time.Duration, watermark int) int {
		sweptCount = min(sweptCount+sweepRate/10, len(sealTimes))
		if elapsed/(100*time.Millisecond)%9 == 0 || sweptCount == len(sealTimes) {
			return sweptCount
		}
		return min(watermark+sweepRate/50, sweptCount)
	})
	t.Logf("lag %v", maxLag)
	require.Less(t, maxLag, 2*time.Second)
}

func TestStandingWatermarkSlowsSealsOnlyWhileRefutationsAreSlow(t *testing.T) {
	const stallStart, stallEnd = 2000, 6000
	for refutationDelayMs, isThrottled := range map[uint64]bool{300: false, 900: true} {
		synctest.Test(t, func(t *testing.T) {
			throttle, filter, refusalCount := newSealThrottle(), newNumberedFilter(t, 0, 1), 0
			for sequence := refutationDelayMs + 1; sequence < stallEnd; sequence++ {
				throttle.recordBatch(&sweepBatch{nextSequence: registry.Sequence(sequence), refutedSequences: []uint64{sequence - refutationDelayMs}})
				if tryAdmission(throttle, filter, registry.CommitIndex(sequence), registry.CommitIndex(min(sequence, stallStart))) != nil {
					refusalCount++
				}
				time.Sleep(time.Millisecond)
			}
			require.Equal(t, isThrottled, refusalCount > 0, "refutations take %d ms", refutationDelayMs)
		})
	}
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
