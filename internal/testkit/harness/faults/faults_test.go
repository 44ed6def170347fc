package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func drawFirstRound(seed uint64) (steps []Step, kinds []Kind) {
	for step := range (Config{MeanGapMs: 100, MaxDurationMs: 100}).drawSteps(seed) {
		if steps, kinds = append(steps, step), append(kinds, step.Kind); len(steps) == len(ListKinds()) {
			break
		}
	}
	return steps, kinds
}

func TestScheduleDependsOnlyOnSeed(t *testing.T) {
	first, _ := drawFirstRound(1)
	repeated, _ := drawFirstRound(1)
	other, _ := drawFirstRound(2)
	require.Equal(t, first, repeated)
	require.NotEqual(t, first, other)
}

func TestScheduleDrawsEveryKindBeforeRepeating(t *testing.T) {
	_, kinds := drawFirstRound(1)
	require.ElementsMatch(t, ListKinds(), kinds)
}

func TestInvalidConfigIsRejected(t *testing.T) {
	for expected, config := range map[string]Config{
		`kind "reboot"`:   {Kinds: []Kind{"reboot"}},
		`target "all"`:    {Steps: []Step{{Kind: EmptyDisk, Target: All}}},
		"min_duration_ms": {MinDurationMs: 2, MaxDurationMs: 1},
		"active_ms":       {Steps: []Step{{Kind: Pause, PeriodMs: 100, ActiveMs: 100}}},
		"rank_groups":     {Steps: []Step{{Kind: Pause, Target: Leader, RankGroups: [][]int{{1}}}}},
	} {
		_, err := NewInjector(config, 1, "")
		require.ErrorContains(t, err, expected)
	}
}

func TestFaultsOnRunningCluster(t *testing.T) {
	launcher, err := NewInjector(Config{MeanGapMs: 1, Steps: []Step{{Kind: Shedding}}}, 1, devnettest.BuildHarnessBinary(t))
	require.NoError(t, err)
	sourceDirectory := t.TempDir()
	require.NoError(t, launcher.StartAttestors(sourceDirectory))
	t.Cleanup(launcher.Close)
	cluster := devnettest.Start(t, devnet.Config{SourceDirectory: sourceDirectory, WatcherCount: 1, SourceArgs: []string{"--blocks=100"}, EditCommand: launcher.EditCommand})
	var seed uint64
	runStep := func(t *testing.T, step Step) Record {
		seed++ // Spreads the faults over the replicas.
		injector, err := NewInjector(Config{Steps: []Step{step}}, seed, "")
		require.NoError(t, err)
		injector.attestors = launcher.attestors
		records, err := injector.Run(t.Context(), cluster, time.Minute)
		require.NoError(t, err)
		require.Len(t, records, 1)
		return records[0]
	}

	t.Run("a full partition makes replicas refuse reads", func(t *testing.T) {
		refusals := make(chan error, 1)
		go func() {
			var err error
			for ; err == nil; time.Sleep(10 * time.Millisecond) {
				_, err = cluster.GetReplica(1).Client.GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{})
			}
			refusals <- err
		}()
		require.True(t, runStep(t, Step{Kind: Partition, Target: All, DurationMs: 2500}).QuorumLost)
		require.Len(t, refusals, 1)
		require.Equal(t, apierror.NoQuorum, apierror.ReasonOf(<-refusals))
	})
	t.Run("a replica that starts on a full disk resumes", func(t *testing.T) {
		injector, err := NewInjector(Config{Steps: []Step{{Kind: FullDisk, Target: All, DurationMs: 1500}, {Kind: Kill, AtMs: 300}}}, 1, "")
		require.NoError(t, err)
		_, err = injector.Run(t.Context(), cluster, time.Minute)
		require.NoError(t, err)
	})
	t.Run("a periodic fault of a rank has one record", func(t *testing.T) {
		record := runStep(t, Step{Kind: Pause, RankGroups: [][]int{{1, 2}}, DurationMs: 500, PeriodMs: 200, ActiveMs: 50})
		require.Len(t, record.ReplicaIDs, 2)
		require.GreaterOrEqual(t, record.End.Sub(record.Start), 500*time.Millisecond)
	})
	for _, kind := range append(ListKinds(), optionalKinds...) {
		t.Run("the cluster recovers from "+string(kind), func(t *testing.T) {
			require.Equal(t, kind, runStep(t, Step{Kind: kind, DurationMs: 200}).Kind)
		})
	}
}
