package sealing

import (
	"github.com/wuyan-lending/bcr/internal/base/trial"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
)

// Each batch costs every replica calls and fsyncs, whatever its size. So the interval between batches is 1/targetBatchCount of
// their latency, within these bounds, and a loaded cluster gets fewer and larger ones. See journal/path-pacing.md.
const (
	minBatchInterval, maxBatchInterval = 4 * time.Millisecond, 32 * time.Millisecond
	targetBatchCount                   = 3
	// latencySampleCount is about the number of batches over which their latency is averaged.
	latencySampleCount = 8
)

// Batcher groups the candidates of all requests. It sends one batch in each interval, so a lone candidate does not wait, and a further
// one whenever it has what one pack and one command can hold. It is safe for concurrent use.
type Batcher[Item any] struct {
	// Send runs on a goroutine of its own, and returns once the batch has its outcomes.
	Send func([]Item)
	// GetMinInterval, unless it is nil, can lengthen the next interval.
	GetMinInterval func() time.Duration

	mutex        sync.Mutex
	open         []Item
	openBytes    int
	isScheduled  bool
	lastSendTime time.Time
	meanLatency  time.Duration
}

// Add queues the item of candidate.
func (b *Batcher[Item]) Add(item Item, candidate *Candidate) {
	members := &candidate.Members
	byteCount := packcodec.EntryHeaderBytes + len(members.Body) + len(members.Positions) +
		len(members.LastMatches)*ledger.MaxPackedEventSize + len(candidate.Claim.Filter.Encode())
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.open, b.openBytes = append(b.open, item), b.openBytes+byteCount
	if b.openBytes >= packcodec.TargetBytes || len(b.open) == registry.MaxBatchSealCount {
		b.sendOpenBatch()
	} else if !b.isScheduled {
		b.isScheduled = true
		time.AfterFunc(b.getInterval()-time.Since(b.lastSendTime), func() {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.isScheduled = false
			b.sendOpenBatch()
		})
	}
}

// getInterval requires b.mutex.
func (b *Batcher[Item]) getInterval() time.Duration {
	interval := min(max(b.meanLatency/targetBatchCount, minBatchInterval), maxBatchInterval)
	interval = trial.Select(trial.Select(interval, 9, 14*time.Millisecond), 10, time.Millisecond)
	if b.GetMinInterval != nil {
		return max(interval, b.GetMinInterval())
	}
	return interval
}

// sendOpenBatch requires b.mutex.
func (b *Batcher[Item]) sendOpenBatch() {
	if len(b.open) > 0 {
		go b.sendBatch(b.open)
		b.open, b.openBytes, b.lastSendTime = make([]Item, 0, len(b.open)), 0, time.Now()
	}
}

func (b *Batcher[Item]) sendBatch(items []Item) {
	startTime := time.Now()
	b.Send(items)
	// The bound keeps one batch that outlasted an election from slowing the next ones.
	latency := min(time.Since(startTime), targetBatchCount*maxBatchInterval)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.meanLatency += (latency - b.meanLatency) / latencySampleCount
}
