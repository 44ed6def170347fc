package fullbook

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	// registryInterval is the resolution of the times of sweeps, refutations and settlements.
	registryInterval = 20 * time.Millisecond
	replicaInterval  = 200 * time.Millisecond
	watcherInterval  = time.Second
	statusTimeout    = 2 * time.Second
)

// monitor samples the registry, each replica and each watcher process, on connections that carry no load.
type monitor struct {
	cluster   *load.Cluster
	startTime time.Time
	// mutex guards the samples of result until runMonitor has returned.
	mutex  sync.Mutex
	result *Result
}

// runMonitor samples until ctx ends.
func (m *monitor) runMonitor(ctx context.Context, replicaURLs, watcherURLs []string) {
	var loops sync.WaitGroup
	startLoop := func(interval time.Duration, takeSample func()) {
		loops.Go(func() {
			for takeSample(); wait.Sleep(ctx, interval) == nil; {
				takeSample()
			}
		})
	}
	startLoop(registryInterval, func() { m.sampleRegistry(ctx) })
	for _, url := range replicaURLs {
		replica := bcrv1connect.NewRegistryServiceClient(m.cluster.HTTPClient, url, client.WithDefaults())
		startLoop(replicaInterval, func() { addSample(ctx, m, m.result.ReplicaSamples, url, m.sampleReplica(ctx, replica)) })
	}
	for _, url := range watcherURLs {
		startLoop(watcherInterval, func() { addSample(ctx, m, m.result.WatcherSamples, url, m.sampleWatchers(ctx, url)) })
	}
	loops.Wait()
}

// addSample drops a sample that the end of ctx may have interrupted.
func addSample[Sample any](ctx context.Context, m *monitor, samples map[string][]Sample, url string, sample Sample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if ctx.Err() == nil {
		samples[url] = append(samples[url], sample)
	}
}

func (m *monitor) sampleRegistry(ctx context.Context) {
	state, err := m.cluster.Registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	if err != nil {
		return
	}
	sample := RegistrySample{
		Time: time.Since(m.startTime), CommitIndex: state.GetCommitIndex(), SweptIndex: state.GetCommitIndex(),
		ClaimCount: state.GetClaimCount(), OpenClaimCount: state.GetOpenClaimCount(),
	}
	var watermarks []uint64
	for _, watcher := range state.GetDesignatedWatchers() {
		watermarks = append(watermarks, watcher.GetCommitIndex())
	}
	if slices.Sort(watermarks); state.GetSweepThreshold() > 0 {
		sample.SweptIndex = watermarks[len(watermarks)-int(state.GetSweepThreshold())]
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.result.RegistrySamples = append(m.result.RegistrySamples, sample)
}

func (m *monitor) sampleReplica(ctx context.Context, replica bcrv1connect.RegistryServiceClient) ReplicaSample {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, _ := replica.GetReplicaStatus(ctx, &bcrv1.GetReplicaStatusRequest{}) // A failure leaves every field 0.
	return ReplicaSample{
		Time: time.Since(m.startTime), ID: status.GetReplicaId(), Term: status.GetTerm(), AppliedIndex: status.GetCommitIndex(),
		MissingBodies: status.GetMissingBodyCount(), IsReady: status.GetReady(), IsLeader: status.GetRole() == bcrv1.ReplicaRole_REPLICA_ROLE_LEADER,
		Refusal: status.GetDetail(),
	}
}

func (m *monitor) sampleWatchers(ctx context.Context, url string) WatcherSample {
	// The time precedes the scrape, so that a slow answer does not count as lag.
	sample := WatcherSample{Time: time.Since(m.startTime)}
	if counts := m.cluster.ScrapeMetrics(ctx, url)["bcr_watcher_checked_claims_total"]; len(counts) > 0 {
		sample.WatcherCount, sample.MinCheckedCount = len(counts), uint64(slices.Min(counts))
	}
	return sample
}

// getLatestSample returns the zero value before the first sample.
func (m *monitor) getLatestSample() (latest RegistrySample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if samples := m.result.RegistrySamples; len(samples) > 0 {
		latest = samples[len(samples)-1]
	}
	return latest
}

// hasDrained reports whether every replica and watcher has been sampled since target, and has reached it.
func (m *monitor) hasDrained(target RegistrySample) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, samples := range m.result.ReplicaSamples {
		if last := samples[len(samples)-1]; last.Time < target.Time || !last.IsReady || last.AppliedIndex < target.CommitIndex || last.MissingBodies > 0 {
			return false
		}
	}
	for _, samples := range m.result.WatcherSamples {
		uncheckedCount := countEarlierClaims(m.result.RegistrySamples[0], samples[0])
		if last := samples[len(samples)-1]; last.Time < target.Time || last.MinCheckedCount+uncheckedCount < target.ClaimCount {
			return false
		}
	}
	return true
}

// countEarlierClaims returns the number of claims that had settled before the watchers started, from two samples before the load.
func countEarlierClaims(registry RegistrySample, watchers WatcherSample) uint64 {
	return registry.ClaimCount - min(watchers.MinCheckedCount, registry.ClaimCount)
}
