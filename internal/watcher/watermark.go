package watcher

import (
	"context"
	"github.com/wuyan-lending/bcr/internal/base/exp"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// The least time between two watermarks. Default verdicts wait for that of series claims.
	watermarkInterval       = 100 * time.Millisecond
	seriesWatermarkInterval = 10 * time.Millisecond
	designationInterval     = 3 * time.Second
)

// pendingWatermark is a watermark that a sweeper can sign.
type pendingWatermark struct{ registryEpoch, commitIndex uint64 }

// reportWatermarks signs watermarks for as long as the registry names the watcher as designated.
func (s *sweeper) reportWatermarks(ctx context.Context) error {
	backoff := wait.Backoff{Min: minRetryDelay, Max: watermarkInterval}
	for ctx.Err() == nil {
		reported, designated, err := s.readWatermark(ctx)
		if err == nil {
			s.designation.Store(designated)
		}
		if designated != nil {
			err = s.reportUntil(ctx, reported, time.After(designationInterval))
		} else if err == nil {
			s.undesignatedWarning.Do(func() {
				s.Logger.Warn("the key is not designated, so the watcher signs no watermarks; see bcr cluster set-watchers")
			})
			err = wait.Sleep(ctx, designationInterval)
		}
		if err == nil {
			backoff.Reset()
		} else if backoff.Sleep(ctx) == nil {
			s.logWarning("the watermark could not be reported", err)
		}
	}
	return ctx.Err()
}

func (s *sweeper) readWatermark(ctx context.Context) (commitIndex uint64, _ *designation, _ error) {
	registry, err := s.readRegistry(ctx)
	watchers := registry.GetDesignatedWatchers()
	for index, progress := range watchers {
		switch designated := (&designation{uint64(index), uint64(len(watchers))}); {
		case common.HexToAddress(progress.GetWatcher()) != s.Payee:
		case s.isSeries:
			return progress.GetSeriesCommitIndex(), designated, nil
		default:
			return progress.GetCommitIndex(), designated, nil
		}
	}
	return 0, nil, err
}

// reportUntil sends each watermark that passes more claims than reported, until timeout fires.
func (s *sweeper) reportUntil(ctx context.Context, reported uint64, timeout <-chan time.Time) error {
	interval := watermarkInterval
	if s.isSeries {
		interval = seriesWatermarkInterval
	}
	for {
		if pending := s.watermark.Load(); pending.commitIndex > reported {
			if err := s.reportWatermark(ctx, pending); err != nil {
				return err
			}
			reported = pending.commitIndex
			_ = wait.Sleep(ctx, interval) // The select reads the same error.
		}
		select {
		case <-s.watermarkChanges:
		case <-timeout:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *sweeper) reportWatermark(ctx context.Context, pending *pendingWatermark) error {
	watermark := claim.Watermark{
		Watcher:       s.Payee,
		RegistryID:    s.Genesis.RegistryID,
		RegistryEpoch: pending.registryEpoch,
		CommitIndex:   pending.commitIndex,
		SeriesOnly:    s.isSeries,
	}
	signature, err := watermark.Sign(s.Key)
	if err != nil {
		return err
	}
	if t := time.Now(); !s.isSeries {
		defer func() { exp.Trace("W", s.name(), time.Since(t).Milliseconds()) }()
	}
	_, err = s.Registry.ReportSweep(ctx, &bcrv1.ReportSweepRequest{Watermark: watermark.ToProto(), Signature: signature.Hex()})
	return err
}
