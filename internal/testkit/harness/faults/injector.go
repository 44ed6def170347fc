package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"math/rand/v2"
	"os/exec"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/faults/faultnode"
)

// recoveryTimeout bounds the waits for the cluster around one fault. Exceeding it fails the run.
const recoveryTimeout = time.Minute

// Injector runs the faults of one Config, once.
type Injector struct {
	config         Config
	seed           uint64
	harnessBinary  string
	needsFaultNode bool
	// sourceProxy is nil unless a fault needs it.
	sourceProxy *sourceProxy
	// archive is nil unless ProxyArchive has started it.
	archive *archiveProxy
	// attestors is empty unless StartAttestors has started any.
	attestors []*faultyAttestor
	// rankedReplicas is indexed by the ranks of Step.RankGroups. It is empty unless a step has any.
	rankedReplicas []*devnet.Replica

	mutex      sync.Mutex
	conditions map[uint64]faultnode.Conditions // by replica id
	records    []Record
	// successor is that of the last ArchiveRestore, or nil.
	successor *restoredCluster
}

// NewInjector validates config. harnessBinary is the path of bcr-harness.
func NewInjector(config Config, seed uint64, harnessBinary string) (*Injector, error) {
	if err := config.validateFields(); err != nil {
		return nil, fmt.Errorf("faults: %w", err)
	}
	injector := &Injector{
		config:         config,
		seed:           seed,
		harnessBinary:  harnessBinary,
		needsFaultNode: slices.ContainsFunc(config.listUsedKinds(), func(kind Kind) bool { return definitions[kind].needsFaultNode }),
		conditions:     make(map[uint64]faultnode.Conditions),
	}
	if slices.Contains(config.listUsedKinds(), LyingSource) {
		injector.sourceProxy = new(sourceProxy)
	}
	return injector, nil
}

// Close stops the attestors, the archive's proxy, and the server that the keepers use as their source. Call it after the cluster has stopped.
func (i *Injector) Close() {
	for _, running := range i.attestors {
		running.stop()
	}
	if i.archive != nil {
		i.archive.close()
	}
	if i.sourceProxy != nil && i.sourceProxy.server != nil {
		i.sourceProxy.server.Close()
	}
}

// EditCommand is a devnet.Config.EditCommand. It runs the replicas as bcr-harness node, and gives the keepers a source that
// can lie, if a fault needs that.
func (i *Injector) EditCommand(_ string, command *exec.Cmd) {
	if i.needsFaultNode && command.Args[1] == "node" {
		command.Path, command.Args[0] = i.harnessBinary, i.harnessBinary
		command.Args = append(command.Args, fmt.Sprint("--can-shed=", slices.Contains(i.config.listUsedKinds(), Shedding)))
	}
	for _, running := range i.attestors {
		if command.Args[1] == "source" {
			command.Args = append(command.Args, "--attestor", running.url)
		}
	}
	if i.sourceProxy != nil && command.Args[1] == "keeper" {
		sourceURL := &command.Args[slices.Index(command.Args, "--source")+1]
		*sourceURL = i.sourceProxy.startServer(*sourceURL)
	}
}

// Run injects faults for duration, undoes them, and waits until the cluster is ready. It fails if a process exits
// by itself or the cluster does not recover. It returns the records in order of their start, also with an error.
func (i *Injector) Run(ctx context.Context, cluster *devnet.Cluster, duration time.Duration) ([]Record, error) {
	err := i.runSchedule(ctx, cluster, time.Now().Add(duration))
	slices.SortFunc(i.records, func(first, second Record) int { return first.Start.Compare(second.Start) })
	if err != nil {
		return i.records, errors.Join(err, healCluster(cluster))
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	err = cluster.WaitUntilReady(ctx)
	for _, keeper := range cluster.Keepers {
		err = errors.Join(err, keeper.CheckRunning())
	}
	return i.records, err
}

// healCluster ends the faults that an error interrupted, so that the caller can still read and check the state.
func healCluster(cluster *devnet.Cluster) (err error) {
	servers := cluster.ListDaemons()
	for _, replica := range cluster.ListReplicas() {
		err = errors.Join(err, faultnode.WriteConditions(replica.Directory, faultnode.Conditions{}))
		servers = append(servers, replica.Process)
	}
	for _, server := range servers {
		err = errors.Join(err, server.Start(), server.Resume())
	}
	return err
}

func (i *Injector) runSchedule(ctx context.Context, cluster *devnet.Cluster, endTime time.Time) error {
	if err := i.rankReplicas(ctx, cluster); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	scheduleCtx, cancel := context.WithDeadline(ctx, endTime)
	defer cancel()
	runSteps := func(steps iter.Seq[Step], stream uint64) error {
		seeds := rand.New(rand.NewPCG(i.seed, stream))
		for step := range steps {
			if wait.Sleep(scheduleCtx, convertMilliseconds(step.AtMs)) != nil {
				return nil
			}
			next := &fault{injector: i, cluster: cluster, step: step, endTime: endTime, random: rand.New(rand.NewPCG(seeds.Uint64(), 0))}
			if err := i.runFault(ctx, next); err != nil {
				return fmt.Errorf("fault %s on replicas %v: %w", step.Kind, next.record.ReplicaIDs, err)
			}
		}
		return nil
	}
	group.Go(func() error { return runSteps(i.config.drawSteps(i.seed), 1) })
	group.Go(func() error { return runSteps(i.config.getKeeperSchedule().drawSteps(^i.seed), math.MaxUint64) })
	group.Go(func() error { return i.runGatewayFaults(scheduleCtx, cluster.Gateways) })
	for index, step := range i.config.Steps {
		group.Go(func() error { return runSteps(slices.Values([]Step{step}), uint64(2+index)) })
	}
	return group.Wait()
}

// drawSteps yields random steps, whose AtMs counts from the end of the previous one. It draws every kind once
// before it repeats any.
func (c Config) drawSteps(seed uint64) iter.Seq[Step] {
	return func(yield func(Step) bool) {
		random, kinds := rand.New(rand.NewPCG(seed, 0)), c.listRandomKinds()
		for c.MeanGapMs > 0 {
			for _, index := range random.Perm(len(kinds)) {
				targets := definitions[kinds[index]].targets
				if !yield(Step{
					Kind:       kinds[index],
					Target:     targets[random.IntN(len(targets))],
					AtMs:       c.MeanGapMs/2 + random.IntN(c.MeanGapMs),
					DurationMs: c.MinDurationMs + random.IntN(c.MaxDurationMs-c.MinDurationMs+1),
				}) {
					return
				}
			}
		}
	}
}

func (i *Injector) runFault(ctx context.Context, next *fault) error {
	ctx, cancel := context.WithTimeout(ctx, next.getHoldDuration()+recoveryTimeout)
	defer cancel()
	kind := definitions[next.step.Kind]
	checkCluster := func() error {
		if kind.targetsKeepers {
			return nil
		}
		if kind.needsReadyCluster {
			return next.cluster.WaitUntilReady(ctx)
		}
		if len(i.config.Steps) == 0 { // Otherwise another step may have killed a process.
			return next.cluster.CheckServersRunning()
		}
		return nil
	}
	if kind.targetsArchive && i.archive == nil {
		return errors.New("it needs --archive with an s3:// URL that has an endpoint")
	}
	if err := checkCluster(); err != nil {
		return fmt.Errorf("before the fault: %w", err)
	}
	if target := cmp.Or(next.step.Target, kind.targets[0]); kind.targetsKeepers {
		next.selectKeepers(target)
	} else if kind.targetsArchive {
		next.targets = nil
	} else if len(next.step.RankGroups) > 0 {
		next.selectGroups()
	} else if err := next.selectTargets(ctx, target); err != nil {
		return err
	}
	next.record = Record{Kind: next.step.Kind, ReplicaIDs: listIDs(next.targets)}
	err := next.injectPeriodically(ctx, kind.inject)
	if !next.record.End.IsZero() {
		i.addRecord(next.record)
	}
	if err != nil {
		return err
	}
	slog.Info("fault ended", "kind", next.step.Kind)
	return checkCluster()
}

func (i *Injector) addRecord(record Record) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.records = append(i.records, record)
}

func convertMilliseconds(count int) time.Duration { return time.Duration(count) * time.Millisecond }
