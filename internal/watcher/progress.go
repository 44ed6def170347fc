package watcher

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	watermarkInterval   = 100 * time.Millisecond
	designationInterval = 3 * time.Second
	metricsInterval     = time.Second
	cursorInterval      = 10 * time.Second
)

// publishProgress keeps the gauges and the cursor file current, and saves the cursor once more when ctx ends.
func (w *watcher) publishProgress(ctx context.Context, saved cursor) error {
	saveTime := time.Now()
	for {
		stopErr := wait.Sleep(ctx, metricsInterval)
		current := w.backlog.getProgress()
		w.metrics.lag.Set(float64(current.unresolvedCount))
		w.metrics.remainingWindow.Set(current.remainingMs / 1000)
		if w.CursorPath != "" && current.resolved != saved && (stopErr != nil || time.Since(saveTime) >= cursorInterval) {
			if err := current.resolved.save(w.CursorPath, w.Genesis.RegistryID); err != nil {
				w.warn("the cursor could not be saved", err)
			}
			saved, saveTime = current.resolved, time.Now()
		}
		if stopErr != nil {
			return stopErr
		}
	}
}

// reportWatermarks signs watermarks for as long as the registry names the watcher as designated.
func (w *watcher) reportWatermarks(ctx context.Context) error {
	var undesignatedWarning sync.Once
	for ctx.Err() == nil {
		nextLookupTime := time.Now().Add(designationInterval)
		reported, isDesignated, err := w.readWatermark(ctx)
		if err == nil && !isDesignated {
			undesignatedWarning.Do(func() {
				w.Logger.Warn("the key is not designated, so the watcher signs no watermarks; see bcr cluster set-watchers")
			})
		}
		for isDesignated && err == nil && time.Now().Before(nextLookupTime) {
			if reported, err = w.reportWatermark(ctx, reported); err == nil {
				err = wait.Sleep(ctx, watermarkInterval)
			}
		}
		if err != nil && ctx.Err() == nil {
			w.warn("the watermark could not be reported", err)
			nextLookupTime = time.Now().Add(watermarkInterval)
		}
		_ = wait.Sleep(ctx, time.Until(nextLookupTime)) // The loop condition reads the same error.
	}
	return ctx.Err()
}

func (w *watcher) readWatermark(ctx context.Context) (commitIndex uint64, isDesignated bool, err error) {
	registry, err := w.readRegistry(ctx)
	for _, designated := range registry.GetDesignatedWatchers() {
		if common.HexToAddress(designated.GetWatcher()) == w.Payee {
			return designated.GetCommitIndex(), true, nil
		}
	}
	return 0, false, err
}

// reportWatermark sends the watermark if it can pass a claim that reported does not, so an idle watcher writes
// nothing. It returns the watermark that the registry now has.
func (w *watcher) reportWatermark(ctx context.Context, reported uint64) (uint64, error) {
	current := w.backlog.getProgress()
	if reported >= min(current.watermark, current.sealIndex) {
		return reported, nil
	}
	watermark := claim.Watermark{
		Watcher:       w.Payee,
		RegistryID:    w.Genesis.RegistryID,
		RegistryEpoch: current.received.RegistryEpoch,
		CommitIndex:   current.watermark,
	}
	signature, err := watermark.Sign(w.Key)
	if err != nil {
		return 0, err
	}
	_, err = w.Registry.ReportSweep(ctx, &bcrv1.ReportSweepRequest{Watermark: watermark.ToProto(), Signature: signature.Hex()})
	return current.watermark, err
}
