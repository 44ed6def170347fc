package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testLeader proposes ticks to the voters 1, 2 and 3.
type testLeader struct {
	meter    Meter
	now      time.Duration
	creditMs uint64
}

// createTick advances the time by one interval, proposes a tick, and lets reporters answer immediately.
func (l *testLeader) createTick(reporters ...uint64) (sequence uint64) {
	l.now += TickInterval
	sequence, tick := l.meter.CreateTick(l.now)
	l.creditMs += tick.CreditMs
	l.addReports(sequence, reporters...)
	return sequence
}

func (l *testLeader) addReports(sequence uint64, reporters ...uint64) {
	for _, reporter := range reporters {
		l.meter.AddReport(l.now, sequence, reporter, []uint64{1, 2, 3})
	}
}

func TestIntervalNeedsSameMajorityAtBothEnds(t *testing.T) {
	for name, scenario := range map[string]struct {
		first, second []uint64
		expectedMs    uint64
	}{
		"all voters":           {[]uint64{1, 2, 3}, []uint64{1, 2, 3}, 100},
		"same majority":        {[]uint64{1, 2}, []uint64{3, 2, 1}, 100},
		"different majorities": {[]uint64{1, 2}, []uint64{2, 3}, 0},
		"repeated report":      {[]uint64{1, 2}, []uint64{1, 1}, 0},
		"learner":              {[]uint64{1, 4}, []uint64{1, 4}, 0},
	} {
		var leader testLeader
		leader.createTick(scenario.first...)
		leader.createTick(scenario.second...)
		leader.createTick()
		require.Equal(t, scenario.expectedMs, leader.creditMs, name)
	}
}

func TestPauseOfLeaderIsNotCredited(t *testing.T) {
	var leader testLeader
	leader.createTick(1, 2)
	leader.now += MaxReportDelay
	leader.createTick(1, 2)
	leader.createTick(1, 2)
	leader.createTick()
	require.Equal(t, uint64(100), leader.creditMs)
}

func TestEndOfOutageIsNotCreditedAlthoughItsReportsAreInTime(t *testing.T) {
	var leader testLeader
	first := leader.createTick(1, 2) + 1
	for range 10 {
		leader.createTick()
	}
	for i := range uint64(10) {
		leader.addReports(first+i, 1, 2)
	}
	leader.createTick()
	require.Zero(t, leader.creditMs)
}

func TestIntervalInWhichOutageEndsIsNotCredited(t *testing.T) {
	var leader testLeader
	sequence := leader.createTick()
	leader.now += TickInterval / 2
	leader.addReports(sequence, 1, 2)
	leader.createTick(1, 2)
	leader.createTick()
	require.Zero(t, leader.creditMs)
}

func TestStartDelayCoversTimeThatIsStillToBeCredited(t *testing.T) {
	var leader testLeader
	leader.createTick(1, 2)
	leader.createTick()
	_, tick := leader.meter.CreateTick(leader.now + TickInterval)
	require.Equal(t, MaxReportDelay+2*TickInterval, time.Duration(tick.StartDelayMs)*time.Millisecond)
}
