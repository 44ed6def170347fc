package harness

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/faults"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

const (
	// A slow or crashing watcher runs for up to maxWatcherUptime, and is then down for up to maxWatcherDowntime.
	maxWatcherUptime   = 500 * time.Millisecond
	maxWatcherDowntime = 30 * time.Second
	// A restarting watcher is never down for as long as the lag that default verdicts allow.
	maxRestartInterval, maxRestartDowntime = 5 * time.Second, time.Second
	// stalledWindowCount is the number of windows after the load for which the faulty watchers stay faulty.
	stalledWindowCount = 2
)

// faultLog is what was injected during a run.
type faultLog struct {
	records []faults.Record
	// lacksSweepQuorum is set if that quorum was missing for the whole run.
	lacksSweepQuorum bool
}

// selectFaults returns the workload's fault schedule. With sweep threshold 0, a false claim rightly becomes final
// when no watcher can refute it, so the random draws then leave out the faults of the watchers and their source.
func selectFaults(config *workload.Workload) faults.Config {
	if config.Faults == nil {
		return faults.Config{}
	}
	selected := *config.Faults
	if config.SweepThreshold == 0 && selected.MeanGapMs > 0 && len(selected.Kinds) == 0 {
		selected.Kinds = slices.DeleteFunc(faults.ListKinds(), func(kind faults.Kind) bool {
			return slices.Contains([]faults.Kind{faults.WatchersCutOff, faults.SourceOutage, faults.AttestorOutage, faults.EndpointOutage}, kind)
		})
	}
	if config.SweepThreshold == 0 && len(selected.KeeperKinds) == 0 { // P6 assumes a sweep quorum.
		selected.KeeperKinds = slices.DeleteFunc(faults.ListKeeperKinds(), func(kind faults.Kind) bool { return kind == faults.LyingKeeper })
	}
	return selected
}

// injectFaults runs the fault schedule and the watcher faults, and undoes all of them before it returns.
func (c *cluster) injectFaults(ctx context.Context, config *workload.Workload) (faultLog, error) {
	if c.local == nil {
		return faultLog{}, nil
	}
	stall := faults.Record{Kind: faults.WatchersCutOff, End: time.Now().Add(config.Duration.Duration + stalledWindowCount*config.Window.Duration)}
	watcherCtx, cancel := context.WithDeadline(ctx, stall.End)
	defer cancel()
	var watcherFaults errgroup.Group
	var pauseErr error
	sweepingCount := min(countDesignatedWatchers(config), config.WatcherCount)
	for index, process := range c.watchers.processes {
		if process.fault == stalledWatcher {
			pauseErr = errors.Join(pauseErr, c.local.Watchers[index].Pause())
			if index < countDesignatedWatchers(config) {
				sweepingCount--
			}
		}
		watcherFaults.Go(func() error { return injectWatcherFault(watcherCtx, c.local.Watchers[index], process.fault) })
	}
	stall.Start = time.Now()
	records, err := c.injector.Run(ctx, c.local, config.Duration.Duration)
	if config.WatcherFaults.Stalled > 0 && sweepingCount < config.SweepThreshold {
		records = append(records, stall)
	}
	return faultLog{records, c.lacksSweepQuorum}, errors.Join(err, pauseErr, watcherFaults.Wait())
}

// injectWatcherFault keeps a fault in effect until ctx ends, and leaves the process running.
func injectWatcherFault(ctx context.Context, process *devnet.Process, fault watcherFault) error {
	interrupt, restore := process.Pause, process.Resume
	maxUptime, maxDowntime := maxWatcherUptime, maxWatcherDowntime
	switch fault {
	case noWatcherFault, lossyIndexWatcher:
		return nil
	case stalledWatcher:
		<-ctx.Done()
		return restore()
	case restartingWatcher:
		maxUptime, maxDowntime = maxRestartInterval, maxRestartDowntime
		fallthrough
	case crashingWatcher:
		interrupt, restore = func() error { process.Kill(); return nil }, process.Start
	case slowWatcher:
	}
	for wait.Sleep(ctx, rand.N(maxUptime)) == nil {
		if err := interrupt(); err != nil {
			return err
		}
		_ = wait.Sleep(ctx, rand.N(maxDowntime)) // The process is restored at the end of ctx too.
		if err := restore(); err != nil {
			return err
		}
	}
	return nil
}

// addTo adds the outages to recorded, and returns the faults for the report.
func (l faultLog) addTo(recorded *history.History, sweepThreshold int) (reports []Fault) {
	if l.lacksSweepQuorum {
		recorded.SweepOutages = append(recorded.SweepOutages, history.Interval{End: history.Never})
	}
	for _, record := range l.records {
		interval := history.Interval{Start: record.Start.Sub(recorded.Setup.StartTime), End: record.End.Sub(recorded.Setup.StartTime)}
		if record.QuorumLost {
			recorded.QuorumOutages = append(recorded.QuorumOutages, interval)
		}
		if record.Kind == faults.WatchersCutOff && sweepThreshold > 0 {
			recorded.SweepOutages = append(recorded.SweepOutages, interval)
		}
		if record.ClockAhead {
			recorded.ClockSkews = append(recorded.ClockSkews, interval)
		}
		reports = append(reports, Fault{
			Kind: record.Kind, ReplicaIDs: record.ReplicaIDs, Detail: record.Detail, QuorumLost: record.QuorumLost,
			StartMs: latency.ToMilliseconds(interval.Start), EndMs: latency.ToMilliseconds(interval.End),
		})
	}
	return reports
}
