package harness

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/fullbook"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// The faults of a book's workload count from the seal of 1/faultStartDivisor of its claims, so they fall into the load at any speed.
	faultStartDivisor = 3
	// bookProfileDuration is the duration of the load, for the purpose of CPU profiles.
	bookProfileDuration = 30 * time.Second
)

// FullBookReport is the report of a book on a cluster that the harness started.
type FullBookReport struct {
	*fullbook.Report
	// StartSeconds is the untimed start of the cluster, in which its genesis funds the accounts and the source builds a new chain.
	StartSeconds float64 `json:"start_seconds"`
	Processes    []Usage `json:"processes"`
}

// RunBook starts a cluster and sends book to it from one generator. Violations are in the report; an error means that the run could
// not be performed.
func (h *Harness) RunBook(ctx context.Context, config *workload.Workload, book *fullbook.Book) (*FullBookReport, error) {
	runDirectory, err := os.MkdirTemp(h.directory, "run-")
	if err != nil {
		return nil, err
	}
	startTime, local := time.Now(), &cluster{sourceDirectory: h.options.SourceDirectory, book: book}
	if err := h.openCluster(ctx, local, config, runDirectory, book.Seed); err != nil {
		return nil, err
	}
	defer local.close()
	report := &FullBookReport{StartSeconds: time.Since(startTime).Seconds()}
	target := fullbook.Target{Genesis: local.genesis, ReplicaURLs: local.replicaURLs, GatewayURLs: local.gatewayURLs, SourceURLs: local.local.SourceURLs}
	for _, process := range local.watchers.processes {
		target.WatcherURLs = append(target.WatcherURLs, process.url)
	}
	restoreAffinity, err := local.cores.PinCurrentProcess()
	if err != nil {
		return nil, err
	}
	var faultErr error
	observeLoad := func(sendLoad func()) {
		loadEnded := make(chan struct{})
		load.RunConcurrently(2, func(taskIndex int) {
			if taskIndex == 0 {
				report.Processes = h.observeProcesses(ctx, local, "", bookProfileDuration, sendLoad)
				close(loadEnded)
			} else if local.waitForClaims(ctx, uint64(len(book.Claims)/faultStartDivisor), loadEnded) {
				_, faultErr = local.injectFaults(ctx, config)
			}
		})
	}
	result, err := fullbook.Generate(ctx, book, config, target, fullbook.Options{Chunks: new(fullbook.Dispatcher), ObserveLoad: observeLoad, Logger: h.options.Logger})
	if err = errors.Join(err, restoreAffinity()); err != nil {
		return nil, err
	}
	h.options.Logger.Info("checking every claim")
	report.Report, err = fullbook.BuildReport(ctx, book, config, target, []*fullbook.Result{result}, fullbook.CountCrashes(config))
	if err = errors.Join(err, faultErr); err != nil || report.ViolationCount > 0 {
		h.keepsDirectory = ctx.Err() == nil
	}
	if report.Report == nil {
		return nil, err
	}
	return report, err
}

// waitForClaims reports whether the registry has claimCount claims before loadEnded is closed.
func (c *cluster) waitForClaims(ctx context.Context, claimCount uint64, loadEnded <-chan struct{}) bool {
	for wait.Sleep(ctx, watcherPollInterval) == nil {
		select {
		case <-loadEnded:
			return false
		default:
		}
		if state, _ := c.Registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{}); state.GetClaimCount() >= claimCount { // A failure gives 0.
			return true
		}
	}
	return false
}
