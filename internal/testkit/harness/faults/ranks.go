package faults

import (
	"context"
	"fmt"
	"slices"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
)

// rankReplicas sets rankedReplicas if a step needs it.
func (i *Injector) rankReplicas(ctx context.Context, cluster *devnet.Cluster) error {
	var ranks []int
	for _, step := range i.config.Steps {
		ranks = append(ranks, slices.Concat(step.RankGroups...)...)
	}
	if len(ranks) == 0 {
		return nil
	}
	replicas := cluster.ListReplicas()
	if slices.Min(ranks) < 0 || slices.Max(ranks) >= len(replicas) {
		return fmt.Errorf("rank_groups has the ranks %v, expected 0 to %d", ranks, len(replicas)-1)
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	leader, err := cluster.FindLeader(ctx)
	i.rankedReplicas = slices.Insert(slices.DeleteFunc(replicas, func(replica *devnet.Replica) bool { return replica == leader }), 0, leader)
	return err
}

func (f *fault) selectGroups() {
	f.groups = make([][]*devnet.Replica, len(f.step.RankGroups))
	for index, ranks := range f.step.RankGroups {
		for _, rank := range ranks {
			f.groups[index] = append(f.groups[index], f.injector.rankedReplicas[rank])
		}
	}
	f.targets = f.groups[0]
	f.others = slices.DeleteFunc(f.cluster.ListReplicas(), f.isTarget)
}

// areInDifferentGroups is false if either replica is in no group.
func (f *fault) areInDifferentGroups(first, second *devnet.Replica) bool {
	findGroup := func(replica *devnet.Replica) int {
		return slices.IndexFunc(f.groups, func(group []*devnet.Replica) bool { return slices.Contains(group, replica) })
	}
	firstIndex, secondIndex := findGroup(first), findGroup(second)
	return firstIndex != secondIndex && min(firstIndex, secondIndex) >= 0
}
