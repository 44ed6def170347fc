package sealing

import (
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
)

// BatchInterval is the usual time between the batches of a Batcher.
const BatchInterval = 4 * time.Millisecond

// Batcher groups the candidates of all requests. It sends one batch in each interval, so a lone candidate does not wait, and a further
// one whenever it has what one pack and one command can hold. It is safe for concurrent use.
type Batcher[Item any] struct {
	// Send runs on a goroutine of its own.
	Send        func([]Item)
	GetInterval func() time.Duration

	mutex        sync.Mutex
	open         []Item
	openBytes    int
	isScheduled  bool
	lastSendTime time.Time
}

// Add queues the item of candidate.
func (b *Batcher[Item]) Add(item Item, candidate *Candidate) {
	members := &candidate.Members
	byteCount := packcodec.EntryHeaderBytes + len(members.Body) + len(members.Positions) + len(candidate.MemberKinds) +
		len(members.LastMatches)*ledger.MaxPackedEventSize + len(candidate.Claim.Filter.Encode())
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.open, b.openBytes = append(b.open, item), b.openBytes+byteCount
	if b.openBytes >= packcodec.TargetBytes || len(b.open) == registry.MaxBatchSealCount {
		b.sendOpenBatch()
	} else if !b.isScheduled {
		b.isScheduled = true
		time.AfterFunc(b.GetInterval()-time.Since(b.lastSendTime), func() {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.isScheduled = false
			b.sendOpenBatch()
		})
	}
}

// sendOpenBatch requires b.mutex.
func (b *Batcher[Item]) sendOpenBatch() {
	if len(b.open) > 0 {
		go b.Send(b.open)
		b.open, b.openBytes, b.lastSendTime = nil, 0, time.Now()
	}
}
