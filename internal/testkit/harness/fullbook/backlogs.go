package fullbook

import (
	"maps"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
)

// Backlog is work that remained when the last claim was sealed.
type Backlog struct {
	Name  string `json:"name"`
	Count uint64 `json:"count"`
	// DrainMs counts from the last seal. For open claims and unread verdicts it includes the window.
	DrainMs    float64 `json:"drain_ms"`
	HasDrained bool    `json:"has_drained"`
}

// measureClaimBacklog counts the claims that reach getEnd after lastSeal, or never.
func measureClaimBacklog(name string, courses [][]course, offsets []time.Duration, lastSeal time.Duration, getEnd func(*course) time.Duration) Backlog {
	backlog := Backlog{Name: name, HasDrained: true}
	for generatorIndex, part := range courses {
		for i := range part {
			end := getEnd(&part[i])
			if delay := offsets[generatorIndex] + end - lastSeal; end == 0 || delay > 0 {
				backlog.Count++
				backlog.DrainMs, backlog.HasDrained = max(backlog.DrainMs, latency.ToMilliseconds(delay)), backlog.HasDrained && end > 0
			}
		}
	}
	return backlog
}

// measureCounterBacklog returns how far done was below target at lastSeal.
func measureCounterBacklog(name string, done progress, target uint64, lastSeal time.Duration) Backlog {
	drainedAt, hasDrained := done.findTime(target)
	return Backlog{name, target - min(done.findValue(lastSeal), target), latency.ToMilliseconds(max(drainedAt-lastSeal, 0)), hasDrained}
}

// listProcessBacklogs returns the backlogs of each replica and watcher process. A count comes from the last sample before lastSeal.
func (o *observations) listProcessBacklogs(lastSeal time.Duration) (backlogs []Backlog) {
	for _, url := range slices.Sorted(maps.Keys(o.replicas)) {
		var applied progress
		bodies := Backlog{Name: "missing bodies of " + url}
		for _, sample := range o.replicas[url] {
			applied = append(applied, progressPoint{sample.Time, sample.AppliedIndex})
			if sample.Time <= lastSeal {
				bodies.Count = sample.MissingBodies
			} else if !bodies.HasDrained {
				bodies.DrainMs, bodies.HasDrained = latency.ToMilliseconds(sample.Time-lastSeal), o.isInService(sample) && sample.MissingBodies == 0
			}
		}
		backlogs = append(backlogs, measureCounterBacklog("unapplied entries of "+url, applied.sortPoints(), o.commits.findValue(lastSeal), lastSeal), bodies)
	}
	for _, url := range slices.Sorted(maps.Keys(o.watchers)) {
		backlogs = append(backlogs, measureCounterBacklog("uncounted claims of "+url, o.trackWatchers(o.watchers[url]), o.claims.findValue(lastSeal), lastSeal))
	}
	return backlogs
}

func checkBacklogs(backlogs []Backlog) checker.Result {
	result := checker.Result{Name: "backlogs"}
	for _, backlog := range backlogs {
		result.CheckCondition(backlog.HasDrained, "a backlog did not drain: %+v", backlog)
	}
	return result
}
