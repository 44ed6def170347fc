package logarchive

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	"github.com/wuyan-lending/bcr/internal/registry"
)

// maxSampleCount covers 17 minutes at one sample in each uploadInterval.
const maxSampleCount = 1024

// sample is a commit position at which the head's log can end.
type sample struct {
	last      raftlog.EntryID
	packCount registry.PackNumber
	// last includes every entry that was committed by startMs, and was itself committed by unixMs.
	startMs, unixMs int64
}

// takeSample returns the newest position and its view, which the caller releases.
func (s *shared) takeSample(ctx context.Context) (sample, *registry.View, error) {
	startMs := time.Now().UnixMilli()
	if _, err := s.config.Replica.WaitLinearizable(ctx); err != nil {
		return sample{}, nil, err
	}
	view, err := s.config.GetView()
	if err != nil {
		return sample{}, nil, err
	}
	last, err := core.IdentifyApplied(view.GetApplied())
	if err != nil {
		view.Release()
		return sample{}, nil, err
	}
	return sample{last, view.GetPackCount(), startMs, time.Now().UnixMilli()}, view, nil
}

// sampleHistory has a replica's recent samples, oldest first. A log object must follow its packs, and a view shows only the newest
// pack count. Without the history, a writer with a backlog could archive no entry until it had uploaded all of the backlog's packs.
// Every replica keeps one, because it may become that writer. It is safe for concurrent use.
type sampleHistory struct {
	mutex   sync.Mutex
	samples []sample
}

func (h *sampleHistory) addSample(added sample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples = append(h.samples[max(len(h.samples)+1-maxSampleCount, 0):], added)
}

func (h *sampleHistory) clearSamples() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples = nil
}

// listBacklog returns the samples after afterIndex that precede newest by over uploadInterval. A writer without a backlog gets none.
func (h *sampleHistory) listBacklog(afterIndex uint64, newest sample) []sample {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(h.samples), func(earlier sample) bool {
		return earlier.last.Index <= afterIndex || earlier.last.Index >= newest.last.Index || newest.startMs-earlier.startMs <= uploadInterval.Milliseconds()
	})
}
