package harness

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	defaultDesignatedCount = 3
	watcherStartTimeout    = 2 * time.Minute
	watcherPollInterval    = 20 * time.Millisecond
)

type watcherFault uint8

const (
	noWatcherFault watcherFault = iota
	slowWatcher
	crashingWatcher
	restartingWatcher
	stalledWatcher
	lossyIndexWatcher
)

// watcherGroup spreads the workload's watchers over devnet's watcher processes. Each process hosts the watcher of
// its own key and its share of the others. The faulty processes come first, so they include the designated ones.
type watcherGroup struct {
	processes  []watcherProcess
	lossyIndex *httptest.Server
	// processorCount is the GOMAXPROCS of each process: its share of the cores on which no replica is pinned.
	processorCount int
}

type watcherProcess struct {
	endpoint
	args  []string
	fault watcherFault
}

func countDesignatedWatchers(config *workload.Workload) int {
	return max(defaultDesignatedCount, config.SweepThreshold)
}

func (g *watcherGroup) configureProcesses(config *workload.Workload) error {
	processCount := min(config.WatcherCount, max(cmp.Or(config.WatcherProcessCount, config.WatcherCount), countDesignatedWatchers(config)))
	healthyCount := processCount - config.WatcherFaults.CountWatchers()
	if healthyCount < 0 {
		return fmt.Errorf("watcher_faults names %d processes, but only %d host watchers", config.WatcherFaults.CountWatchers(), processCount)
	}
	if config.WatcherFaults.LossyIndex > 0 {
		g.lossyIndex = httptest.NewUnstartedServer(nil)
	}
	coreCount := runtime.NumCPU() - config.ReplicaCount*config.CoresPerReplica
	if sharesProcessors(config) {
		coreCount = getProcessorShare()
	}
	g.processorCount = max(1, min(coreCount, config.WatcherCount)/max(1, processCount))
	addresses, err := devnet.FindFreeAddresses(processCount)
	if err != nil {
		return err
	}
	for index, fault := range slices.Concat(
		slices.Repeat([]watcherFault{slowWatcher}, config.WatcherFaults.Slow),
		slices.Repeat([]watcherFault{crashingWatcher}, config.WatcherFaults.Crashing),
		slices.Repeat([]watcherFault{restartingWatcher}, config.WatcherFaults.Restarting),
		slices.Repeat([]watcherFault{stalledWatcher}, config.WatcherFaults.Stalled),
		slices.Repeat([]watcherFault{lossyIndexWatcher}, config.WatcherFaults.LossyIndex),
		slices.Repeat([]watcherFault{noWatcherFault}, healthyCount),
	) {
		g.processes = append(g.processes, watcherProcess{
			endpoint: endpoint{name: fmt.Sprintf("watcher-%d", index+1), url: "http://" + addresses[index]},
			args:     []string{"--listen", addresses[index]},
			fault:    fault,
		})
	}
	for number := processCount; number < config.WatcherCount; number++ {
		host := &g.processes[number%processCount]
		host.args = append(host.args, "--payee", hexfield.FormatAddress(load.DerivePayee("watcher", number)))
	}
	return nil
}

func (g *watcherGroup) editCommand(processName string, command *exec.Cmd) {
	for _, process := range g.processes {
		if process.name == processName {
			if process.fault == lossyIndexWatcher { // A second index would hide the fault.
				command.Args[slices.Index(command.Args, "--index")+1] = "http://" + g.lossyIndex.Listener.Addr().String()
			}
			command.Args = append(command.Args, process.args...)
			command.Env = append(command.Environ(), fmt.Sprintf("GOMAXPROCS=%d", g.processorCount))
		}
	}
}

// waitForWatchers returns once every watcher process serves its metrics.
func (c *cluster) waitForWatchers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, watcherStartTimeout)
	defer cancel()
	for index, process := range c.watchers.processes {
		for c.ScrapeMetrics(ctx, process.url) == nil {
			if err := cmp.Or(c.local.Watchers[index].CheckRunning(), wait.Sleep(ctx, watcherPollInterval)); err != nil {
				return fmt.Errorf("wait for %s: %w", process.name, err)
			}
		}
	}
	return nil
}

func (g *watcherGroup) serveLossyIndex(sourceURL string) {
	if g.lossyIndex != nil {
		correct := bcrv1connect.NewIndexServiceClient(http.DefaultClient, sourceURL, client.WithDefaults())
		_, g.lossyIndex.Config.Handler = bcrv1connect.NewIndexServiceHandler(lossyIndex{correct: correct})
		g.lossyIndex.Start()
	}
}

func (g *watcherGroup) close() {
	if g.lossyIndex != nil {
		g.lossyIndex.Close()
	}
}

// lossyIndex silently lacks one event of every scope, so each false claim of the harness looks complete in it.
type lossyIndex struct {
	bcrv1connect.UnimplementedIndexServiceHandler
	correct bcrv1connect.IndexServiceClient
}

func (l lossyIndex) CountEvents(ctx context.Context, request *bcrv1.CountEventsRequest) (*bcrv1.CountEventsResponse, error) {
	response, err := l.correct.CountEvents(ctx, request)
	for i, count := range response.GetCounts() {
		response.Counts[i] = max(count, 1) - 1
	}
	return response, err
}
