package fullbook

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

// A run that exceeds one of these does not show capacity.
const (
	maxRefutationLatency = 2 * time.Second
	// maxLag is how far a watcher, or a replica in service, may be behind the registry.
	maxLag = 5 * time.Second
	// maxOutage is how long a replica that answers may be out of service, and one that has not crashed may be silent.
	maxOutage = 10 * time.Second
)

// observations holds the samples of all generators, in the order of their times since the start of the run. Those times rely
// on the machines' wall clocks.
type observations struct {
	registry        []RegistrySample
	replicas        map[string][]ReplicaSample
	watchers        map[string][]WatcherSample
	commits, claims progress
}

func mergeObservations(results []*Result, offsets []time.Duration) *observations {
	merged := &observations{replicas: map[string][]ReplicaSample{}, watchers: map[string][]WatcherSample{}}
	for generatorIndex, result := range results {
		offset := offsets[generatorIndex]
		merged.registry = mergeSamples(merged.registry, result.RegistrySamples, offset, func(s *RegistrySample) *time.Duration { return &s.Time })
		for url, samples := range result.ReplicaSamples {
			merged.replicas[url] = mergeSamples(merged.replicas[url], samples, offset, func(s *ReplicaSample) *time.Duration { return &s.Time })
		}
		for url, samples := range result.WatcherSamples {
			merged.watchers[url] = mergeSamples(merged.watchers[url], samples, offset, func(s *WatcherSample) *time.Duration { return &s.Time })
		}
	}
	merged.commits, merged.claims = trackRegistry(merged.registry, getCommitIndex), trackRegistry(merged.registry, getClaimCount)
	return merged
}

// mergeSamples returns merged with added, whose times it moves by offset.
func mergeSamples[Sample any](merged, added []Sample, offset time.Duration, getTime func(*Sample) *time.Duration) []Sample {
	for _, sample := range added {
		*getTime(&sample) += offset
		merged = append(merged, sample)
	}
	slices.SortStableFunc(merged, func(left, right Sample) int { return cmp.Compare(*getTime(&left), *getTime(&right)) })
	return merged
}

// Leader is a replica's first sighting as the leader of a term.
type Leader struct {
	ReplicaID uint64  `json:"replica_id"`
	Term      uint64  `json:"term"`
	StartMs   float64 `json:"start_ms"`
}

// Outage is an interval in which a replica was silent, not ready, or over 5 s behind.
type Outage struct {
	URL     string  `json:"url"`
	StartMs float64 `json:"start_ms"`
	// The replica has answered every status request since AnsweringMs, which after a crash is the time of its restart.
	AnsweringMs float64 `json:"answering_ms"`
	EndMs       float64 `json:"end_ms"`
	WasLeader   bool    `json:"was_leader"`
	// HasEnded is false if the replica was still out of service at EndMs.
	HasEnded bool `json:"has_ended"`
	// Refusal is the last reason that the replica gave for not being ready.
	Refusal string `json:"refusal,omitempty"`
}

func (o *observations) listLeaders() []Leader {
	leadersByTerm := map[uint64]Leader{}
	for _, samples := range o.replicas {
		for _, sample := range samples {
			if _, isKnown := leadersByTerm[sample.Term]; sample.IsLeader && !isKnown {
				leadersByTerm[sample.Term] = Leader{sample.ID, sample.Term, latency.ToMilliseconds(sample.Time)}
			}
		}
	}
	return slices.SortedFunc(maps.Values(leadersByTerm), func(left, right Leader) int { return cmp.Compare(left.Term, right.Term) })
}

func (o *observations) isInService(sample ReplicaSample) bool {
	return sample.IsReady && o.commits.measureLag(sample.AppliedIndex, sample.Time) <= maxLag
}

func (o *observations) listOutages() (outages []Outage) {
	for url, samples := range o.replicas {
		wasLeader, isOut := false, false
		for _, sample := range samples {
			isInService, timeMs := o.isInService(sample), latency.ToMilliseconds(sample.Time)
			if !isOut && !isInService {
				isOut, outages = true, append(outages, Outage{URL: url, StartMs: timeMs, AnsweringMs: timeMs, WasLeader: wasLeader})
			}
			if isOut {
				outage := &outages[len(outages)-1]
				outage.Refusal = cmp.Or(sample.Refusal, outage.Refusal)
				if outage.EndMs, outage.HasEnded = timeMs, isInService; sample.ID == 0 {
					outage.AnsweringMs = timeMs
				}
			}
			wasLeader, isOut = sample.IsLeader, !isInService
		}
	}
	slices.SortFunc(outages, func(left, right Outage) int { return cmp.Compare(left.StartMs, right.StartMs) })
	return outages
}

// checkReplicas requires crashCount crashes of a leader before lastSealMs, and otherwise that every replica stays in service.
func checkReplicas(outages []Outage, crashCount int, lastSealMs float64) checker.Result {
	result, maxOutageMs := checker.Result{Name: "replicas"}, latency.ToMilliseconds(maxOutage)
	// The longest silences of a leader are the crashes.
	outages = slices.SortedFunc(slices.Values(outages), func(left, right Outage) int {
		return cmp.Compare(right.AnsweringMs-right.StartMs, left.AnsweringMs-left.StartMs)
	})
	foundCount := 0
	for _, outage := range outages {
		startMs := outage.StartMs
		if foundCount < crashCount && outage.WasLeader && outage.AnsweringMs > outage.StartMs && outage.StartMs < lastSealMs {
			foundCount, startMs = foundCount+1, outage.AnsweringMs
		}
		result.CheckCondition(outage.HasEnded && outage.EndMs-startMs <= maxOutageMs, "a replica stayed out of service for over %v: %+v", maxOutage, outage)
	}
	result.CheckCondition(foundCount == crashCount, "a leader crashed %d times before the last seal, expected %d", foundCount, crashCount)
	return result
}

// WatcherProcess is the progress of the slowest watcher of one process.
type WatcherProcess struct {
	URL          string `json:"url"`
	WatcherCount int    `json:"watcher_count"`
	// MaxLagMs is the greatest age of the oldest claim that it had not counted, which was at MaxLagAtMs.
	MaxLagMs   float64 `json:"max_lag_ms"`
	MaxLagAtMs float64 `json:"max_lag_at_ms"`
}

// trackWatchers returns how many of the registry's claims the slowest watcher of a process was done with.
func (o *observations) trackWatchers(samples []WatcherSample) progress {
	points, earlierCount := make(progress, len(samples)), countEarlierClaims(o.registry[0], samples[0])
	for i, sample := range samples {
		points[i] = progressPoint{sample.Time, earlierCount + sample.MinCheckedCount}
	}
	return points.sortPoints()
}

func (o *observations) listWatcherProcesses() (processes []WatcherProcess) {
	for _, url := range slices.Sorted(maps.Keys(o.watchers)) {
		process, checked := WatcherProcess{URL: url}, o.trackWatchers(o.watchers[url])
		for _, sample := range o.watchers[url] {
			process.WatcherCount = max(process.WatcherCount, sample.WatcherCount)
			if lagMs := latency.ToMilliseconds(o.claims.measureLag(checked.findValue(sample.Time), sample.Time)); lagMs > process.MaxLagMs {
				process.MaxLagMs, process.MaxLagAtMs = lagMs, latency.ToMilliseconds(sample.Time)
			}
		}
		processes = append(processes, process)
	}
	return processes
}

// checkWatchers requires that expectedCount watchers kept up, and that the slowest refutation was in time.
func checkWatchers(processes []WatcherProcess, expectedCount int, slowestRefutationMs float64) checker.Result {
	result, watcherCount := checker.Result{Name: "watchers"}, 0
	for _, process := range processes {
		watcherCount += process.WatcherCount
		result.CheckCondition(process.MaxLagMs <= latency.ToMilliseconds(maxLag), "a watcher fell over %v behind: %+v", maxLag, process)
	}
	result.CheckCondition(watcherCount >= expectedCount, "the generators saw %d watchers, expected %d", watcherCount, expectedCount)
	result.CheckCondition(slowestRefutationMs <= latency.ToMilliseconds(maxRefutationLatency),
		"the slowest refutation committed %.0f ms after its seal, expected at most %v", slowestRefutationMs, maxRefutationLatency)
	return result
}

// CountCrashes returns the number of crashes of the leader that config asks for. Each of its scripted faults must be one.
func CountCrashes(config *workload.Workload) int {
	if config.Faults == nil {
		return 0
	}
	return len(config.Faults.Steps)
}
