package faults

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/faults/faultnode"
)

const (
	// signalDeliveryDelay is the allowance for a process to stop after SIGSTOP is sent.
	signalDeliveryDelay = 30 * time.Millisecond
	maxCrashLoopUptime  = 800 * time.Millisecond
	maxWallClockOffset  = 30 * 24 * time.Hour
)

// killReplica fails if the replica has already exited, so that a restart does not hide a crash.
func killReplica(replica *devnet.Replica) error {
	defer replica.Kill()
	return replica.CheckRunning()
}

func restartReplica(replica *devnet.Replica) error {
	if err := killReplica(replica); err != nil {
		return err
	}
	return replica.Start()
}

func pauseReplica(replica *devnet.Replica) error {
	defer time.Sleep(signalDeliveryDelay)
	return replica.Pause()
}

// holdOutage runs stop on the targets, and start after the step's duration.
func (f *fault) holdOutage(ctx context.Context, stop, start func(*devnet.Replica) error) error {
	if err := f.runOnTargets(stop); err != nil {
		return err
	}
	f.record.QuorumLost = f.isMajorityTargeted()
	f.holdFault(ctx)
	return f.runOnTargets(start)
}

func (f *fault) killReplicas(ctx context.Context) error {
	return f.holdOutage(ctx, killReplica, (*devnet.Replica).Start)
}

func (f *fault) pauseReplicas(ctx context.Context) error {
	return f.holdOutage(ctx, pauseReplica, (*devnet.Replica).Resume)
}

// runCrashLoop kills the target at random points of its start and recovery.
func (f *fault) runCrashLoop(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, f.getHoldDuration())
	defer cancel()
	defer f.recordStart()()
	for {
		if err := restartReplica(f.targets[0]); err != nil {
			return err
		}
		if wait.Sleep(ctx, time.Duration(f.random.Int64N(int64(maxCrashLoopUptime)))) != nil {
			return nil
		}
	}
}

// restartSequentially ignores the step's duration.
func (f *fault) restartSequentially(ctx context.Context) error {
	defer f.recordStart()()
	for _, replica := range f.targets {
		replica.Stop()
		if err := replica.Start(); err != nil {
			return err
		}
		if err := f.cluster.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (f *fault) interruptSource(ctx context.Context) error {
	source := f.cluster.Source
	if source == nil {
		return errors.New("the cluster does not run its source")
	}
	if f.random.IntN(2) == 0 {
		f.record.Detail = "killed"
		source.Kill()
		f.holdFault(ctx)
		return source.Start()
	}
	f.record.Detail = "paused"
	if err := source.Pause(); err != nil {
		return err
	}
	f.holdFault(ctx)
	return source.Resume()
}

// pauseWatchers looks like a silent partition to the replicas. It ignores errors, because a workload may stop
// watchers on purpose.
func (f *fault) pauseWatchers(ctx context.Context) error {
	for _, watcher := range f.cluster.Watchers {
		_ = watcher.Pause()
	}
	f.holdFault(ctx)
	for _, watcher := range f.cluster.Watchers {
		_ = watcher.Resume()
	}
	return nil
}

func (f *fault) offsetWallClocks(ctx context.Context) error {
	defer func(startTime time.Time) { f.record.Start, f.record.End = startTime, time.Now() }(time.Now())
	return f.holdConditions(ctx, f.targets, func(replica *devnet.Replica, conditions *faultnode.Conditions) {
		offset := time.Duration(f.random.Int64N(int64(2*maxWallClockOffset))) - maxWallClockOffset
		conditions.WallClockOffset = offset.Round(time.Second)
		f.record.ClockAhead = f.record.ClockAhead || offset > 0
		f.record.Detail += fmt.Sprintf("%s: %s; ", replica.Name, conditions.WallClockOffset)
	}, func(_ *devnet.Replica, conditions *faultnode.Conditions) { conditions.WallClockOffset = 0 })
}
