package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/faults/faultnode"
)

const pollInterval = 5 * time.Millisecond

// fault is one step in progress, owned by one goroutine.
type fault struct {
	injector *Injector
	cluster  *devnet.Cluster
	step     Step
	// endTime is the end of the run.
	endTime time.Time
	random  *rand.Rand
	// targets and others partition the replicas. Both are in random order.
	targets, others []*devnet.Replica
	// groups holds the replicas of Step.RankGroups.
	groups [][]*devnet.Replica
	// keeperIndexes are the targets of a fault of the keepers.
	keeperIndexes []int
	record        Record
}

func (f *fault) selectTargets(ctx context.Context, target Target) error {
	replicas := f.cluster.ListReplicas()
	if len(replicas) < 3 {
		return fmt.Errorf("the cluster has %d replicas, expected at least 3", len(replicas))
	}
	f.random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	if target == Leader || target == Follower {
		leader, err := f.cluster.FindLeader(ctx)
		if err != nil {
			return err
		}
		replicas = append(slices.DeleteFunc(replicas, func(replica *devnet.Replica) bool { return replica == leader }), leader)
		if target == Leader {
			slices.Reverse(replicas)
		}
	}
	count := map[Target]int{
		Leader: 1, Follower: 1, Any: 1, Two: 2, Minority: (len(replicas) - 1) / 2, Majority: len(replicas)/2 + 1, All: len(replicas),
	}[target]
	f.targets, f.others = replicas[:count:count], replicas[count:]
	return nil
}

func (f *fault) isMajorityTargeted() bool { return len(f.others) <= len(f.targets) }

func (f *fault) getHoldDuration() time.Duration {
	return min(convertMilliseconds(f.step.DurationMs), time.Until(f.endTime))
}

// holdFault records the fault as in effect for the step's duration.
func (f *fault) holdFault(ctx context.Context) {
	defer f.recordStart()()
	_ = wait.Sleep(ctx, f.getHoldDuration()) // The caller undoes the fault in either case.
}

func (f *fault) recordStart() (recordEnd func()) {
	f.record.Start = time.Now()
	slog.Info("fault started", "kind", f.record.Kind, "replica_ids", f.record.ReplicaIDs, "detail", f.record.Detail)
	return func() { f.record.End = time.Now() }
}

func (f *fault) createClient() (*client.Client, error) {
	return client.New(client.Config{ReplicaURLs: f.cluster.Genesis.ListClientURLs(), RegistryID: f.cluster.Genesis.RegistryID, RetryTimeout: recoveryTimeout})
}

// conditionsEditor changes the conditions of one replica.
type conditionsEditor func(replica *devnet.Replica, conditions *faultnode.Conditions)

// holdConditions applies inject to replicas for the step's duration, and then undo.
func (f *fault) holdConditions(ctx context.Context, replicas []*devnet.Replica, inject, undo conditionsEditor) error {
	if err := f.editConditions(ctx, replicas, inject); err != nil {
		return err
	}
	f.holdFault(ctx)
	return f.editConditions(ctx, replicas, undo)
}

// editConditions returns once each of the replicas has applied its new conditions, or is not running.
func (f *fault) editConditions(ctx context.Context, replicas []*devnet.Replica, edit conditionsEditor) error {
	for _, replica := range replicas {
		if err := f.injector.writeConditions(replica, edit); err != nil {
			return err
		}
	}
	for _, replica := range replicas {
		for replica.IsRunning() && !faultnode.AreConditionsApplied(replica.Directory) {
			if err := wait.Sleep(ctx, pollInterval); err != nil {
				return fmt.Errorf("wait for %s to apply its conditions: %w", replica.Name, err)
			}
		}
	}
	return nil
}

func (i *Injector) writeConditions(replica *devnet.Replica, edit conditionsEditor) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	conditions := i.conditions[replica.ID]
	edit(replica, &conditions)
	i.conditions[replica.ID] = conditions
	return faultnode.WriteConditions(replica.Directory, conditions)
}

// runOnTargets runs action on every target at the same time.
func (f *fault) runOnTargets(action func(*devnet.Replica) error) error {
	var actions errgroup.Group
	for _, replica := range f.targets {
		actions.Go(func() error { return action(replica) })
	}
	return actions.Wait()
}

func listIDs(replicas []*devnet.Replica) []uint64 {
	ids := make([]uint64, len(replicas))
	for i, replica := range replicas {
		ids[i] = replica.ID
	}
	slices.Sort(ids)
	return ids
}

// injectPeriodically calls inject once for each period of the step, or once if it has no period. One record covers all periods.
func (f *fault) injectPeriodically(ctx context.Context, inject func(*fault, context.Context) error) error {
	if f.step.PeriodMs == 0 {
		return inject(f, ctx)
	}
	f.record.Detail = fmt.Sprintf("%d of every %d ms", f.step.ActiveMs, f.step.PeriodMs)
	defer f.recordStart()()
	for periodStart, end := f.record.Start, f.record.Start.Add(f.getHoldDuration()); periodStart.Before(end); {
		occurrence := *f
		occurrence.step.DurationMs = f.step.ActiveMs
		periodStart = periodStart.Add(convertMilliseconds(f.step.PeriodMs))
		if err := errors.Join(inject(&occurrence, ctx), wait.Sleep(ctx, time.Until(periodStart))); err != nil {
			return err
		}
	}
	return nil
}
