package faults

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/faults/faultnode"
)

const maxRandomRoundTripMs = 300

// holdPartition blocks the connections that isBlocked selects by their dialing and accepting replica. A replica
// sends messages and requests only on connections that it dialed, and gets the responses on them.
func (f *fault) holdPartition(ctx context.Context, isBlocked func(from, to *devnet.Replica) bool) error {
	replicas := f.cluster.ListReplicas()
	return f.holdConditions(ctx, replicas, func(from *devnet.Replica, conditions *faultnode.Conditions) {
		conditions.LosesBlockedData = f.step.Kind == LossyPartition
		for _, to := range replicas {
			if isBlocked(from, to) {
				conditions.BlockedPeers = append(conditions.BlockedPeers, to.ID)
			}
		}
	}, func(_ *devnet.Replica, conditions *faultnode.Conditions) { conditions.BlockedPeers = nil })
}

func (f *fault) isTarget(replica *devnet.Replica) bool { return slices.Contains(f.targets, replica) }

// partitionBothWays separates the groups, or else the targets from the others and, if they are a majority, also from each other.
func (f *fault) partitionBothWays(ctx context.Context) error {
	if len(f.groups) > 1 {
		return f.holdPartition(ctx, f.areInDifferentGroups)
	}
	f.record.QuorumLost = f.isMajorityTargeted()
	return f.holdPartition(ctx, func(from, to *devnet.Replica) bool {
		return f.isTarget(from) != f.isTarget(to) || (f.record.QuorumLost && f.isTarget(from))
	})
}

func (f *fault) partitionOneWay(ctx context.Context) error {
	if f.random.IntN(2) == 0 {
		f.record.Detail = "cannot send"
		return f.holdPartition(ctx, func(from, _ *devnet.Replica) bool { return f.isTarget(from) })
	}
	f.record.Detail = "cannot receive"
	return f.holdPartition(ctx, func(_, to *devnet.Replica) bool { return f.isTarget(to) })
}

// partitionPartially separates the target from some, but not all, of the others.
func (f *fault) partitionPartially(ctx context.Context) error {
	separated := f.others[:1+f.random.IntN(len(f.others)-1)]
	f.record.Detail = fmt.Sprintf("separated from %v", listIDs(separated))
	return f.holdPartition(ctx, func(from, to *devnet.Replica) bool {
		return (f.isTarget(from) && slices.Contains(separated, to)) || (f.isTarget(to) && slices.Contains(separated, from))
	})
}

// delayConnections delays every peer connection between two groups, or else every one that has a target at either end.
func (f *fault) delayConnections(ctx context.Context) error {
	delay := convertMilliseconds(cmp.Or(f.step.RoundTripMs, 1+f.random.IntN(maxRandomRoundTripMs)))
	f.record.Detail = fmt.Sprintf("round trip %s", delay)
	replicas := f.cluster.ListReplicas()
	return f.holdConditions(ctx, replicas, func(from *devnet.Replica, conditions *faultnode.Conditions) {
		conditions.RoundTripDelays = make(map[uint64]time.Duration)
		for _, to := range replicas {
			if f.areInDifferentGroups(from, to) || len(f.groups) <= 1 && (f.isTarget(from) || f.isTarget(to)) {
				conditions.RoundTripDelays[to.ID] = delay
			}
		}
	}, func(_ *devnet.Replica, conditions *faultnode.Conditions) { conditions.RoundTripDelays = nil })
}

func (f *fault) shedRefutations(ctx context.Context) error {
	return f.holdConditions(ctx, f.targets,
		func(_ *devnet.Replica, conditions *faultnode.Conditions) { conditions.IsShedding = true },
		func(_ *devnet.Replica, conditions *faultnode.Conditions) { conditions.IsShedding = false })
}
