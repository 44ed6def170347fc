package fullbook

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const sampledSeconds = 60

// observeCluster returns one sample a second of a registry that commits 100 entries and claims a second, with one replica and one
// process of 3 watchers. Each keeps up unless edit changes its sample.
func observeCluster(edit func(second int, replica *ReplicaSample, watchers *WatcherSample)) *observations {
	result := &Result{ReplicaSamples: map[string][]ReplicaSample{}, WatcherSamples: map[string][]WatcherSample{}}
	for second := range sampledSeconds {
		at, count := time.Duration(second)*time.Second, uint64(100*second)
		replica := ReplicaSample{Time: at, ID: 1, Term: 1, AppliedIndex: count, IsReady: true, IsLeader: true}
		watchers := WatcherSample{Time: at, WatcherCount: 3, MinCheckedCount: count}
		edit(second, &replica, &watchers)
		result.RegistrySamples = append(result.RegistrySamples, RegistrySample{Time: at, CommitIndex: count, ClaimCount: count})
		result.ReplicaSamples["replica"] = append(result.ReplicaSamples["replica"], replica)
		result.WatcherSamples["watchers"] = append(result.WatcherSamples["watchers"], watchers)
	}
	return mergeObservations([]*Result{result}, []time.Duration{0})
}

func TestReplicaMustReturnToServiceAfterACrashAndNeverLeaveItOtherwise(t *testing.T) {
	for name, test := range map[string]struct {
		// The replica is silent from second 10 to silentEnd, and then not ready to unreadyEnd, and applies nothing to stalledEnd.
		silentEnd, unreadyEnd, stalledEnd, crashCount, expectedViolationCount int
	}{
		"no fault":             {},
		"short election":       {unreadyEnd: 12},
		"crash and rejoin":     {silentEnd: 30, unreadyEnd: 35, crashCount: 1},
		"slow rejoin":          {silentEnd: 30, unreadyEnd: 45, crashCount: 1, expectedViolationCount: 1},
		"no restart":           {silentEnd: sampledSeconds, crashCount: 1, expectedViolationCount: 1},
		"unplanned crash":      {silentEnd: 30, expectedViolationCount: 1},
		"missing crash":        {unreadyEnd: 12, crashCount: 1, expectedViolationCount: 1},
		"healthy but unready":  {unreadyEnd: 25, expectedViolationCount: 1},
		"ready but far behind": {stalledEnd: 30, expectedViolationCount: 1},
	} {
		observed := observeCluster(func(second int, replica *ReplicaSample, _ *WatcherSample) {
			switch {
			case second < 10:
			case second < test.silentEnd:
				*replica = ReplicaSample{Time: replica.Time}
			case second < test.unreadyEnd:
				replica.IsReady = false
			case second < test.stalledEnd:
				replica.AppliedIndex = 1000
			}
		})
		require.Equal(t, test.expectedViolationCount, checkReplicas(observed.listOutages(), test.crashCount, 50_000).ViolationCount, name)
	}
}

func TestWatcherThatFallsBehindOrIsMissingIsAViolation(t *testing.T) {
	countViolations := func(lagSeconds, expectedWatcherCount int, slowestRefutationMs float64) int {
		observed := observeCluster(func(second int, _ *ReplicaSample, watchers *WatcherSample) {
			watchers.MinCheckedCount = uint64(100 * max(second-lagSeconds, 0))
		})
		return checkWatchers(observed.listWatcherProcesses(), expectedWatcherCount, slowestRefutationMs).ViolationCount
	}
	require.Zero(t, countViolations(4, 3, 2000))
	require.Equal(t, 1, countViolations(8, 3, 2000))
	require.Equal(t, 1, countViolations(0, 4, 2000))
	require.Equal(t, 1, countViolations(0, 3, 2001))
}

func TestReportSaysWhenAWatcherLaggedAndWhyAReplicaWasOut(t *testing.T) {
	observed := observeCluster(func(second int, replica *ReplicaSample, watchers *WatcherSample) {
		if second > 20 && second <= 24 {
			replica.IsReady, replica.Refusal, watchers.MinCheckedCount = false, "no leader", 2000
		}
	})
	require.Equal(t, []WatcherProcess{{URL: "watchers", WatcherCount: 3, MaxLagMs: 3000, MaxLagAtMs: 24_000}}, observed.listWatcherProcesses())
	require.Equal(t, []Outage{{URL: "replica", StartMs: 21_000, AnsweringMs: 21_000, EndMs: 25_000, WasLeader: true, HasEnded: true, Refusal: "no leader"}}, observed.listOutages())
}

func TestBacklogsCountFromTheLastSeal(t *testing.T) {
	observed := observeCluster(func(second int, replica *ReplicaSample, watchers *WatcherSample) {
		replica.AppliedIndex, replica.MissingBodies = uint64(100*max(second-2, 0)), uint64(max(47-second, 0))
		watchers.MinCheckedCount = min(watchers.MinCheckedCount, 3000)
	})
	backlogs := observed.listProcessBacklogs(40 * time.Second)
	require.Equal(t, []Backlog{
		{"unapplied entries of replica", 200, 2000, true}, {"missing bodies of replica", 7, 7000, true}, {"uncounted claims of watchers", 1000, 0, false},
	}, backlogs)
	require.Equal(t, 1, checkBacklogs(backlogs).ViolationCount)
}
