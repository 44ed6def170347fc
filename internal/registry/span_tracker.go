package registry

import (
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// MaxTrackedWallets bounds the wallets whose span changes are retained for View.TrackSpans.
	MaxTrackedWallets = 1 << 16
	// maxTrackedChanges bounds the retained changes of all wallets together.
	maxTrackedChanges = 1 << 17
	// changesPerSample is the mean number of span changes for one wallet in Store.SampleChangedWallets.
	changesPerSample = 512
	maxQueuedSamples = 16
)

// SpanChange is the seal or finalization of a claim, or with IsRemoval the end of its coverage.
type SpanChange struct {
	Span
	IsRemoval   bool
	commitIndex CommitIndex
}

// SpanCursor is a position in the span changes of one wallet.
type SpanCursor struct {
	CommitIndex   CommitIndex
	unfreezeEpoch uint64
	history       *spanHistory
}

// spanHistory holds, in log order, every change to a wallet's spans after afterIndex.
type spanHistory struct {
	afterIndex CommitIndex
	changes    []SpanChange
}

// spanTracker retains in memory the recent span changes of the wallets that readers have asked for. It belongs to one
// database, and is safe for concurrent use.
type spanTracker struct {
	// sampledWallets belongs to the writer.
	sampledWallets []common.Address

	mutex     sync.Mutex
	histories *simplelru.LRU[common.Address, *spanHistory]
	// queue has the history of each retained change, from the oldest.
	queue []*spanHistory
	// lastChangeIndex is the commit index of the last change to any wallet, tracked or not.
	lastChangeIndex CommitIndex
}

func newSpanTracker() *spanTracker {
	histories, _ := simplelru.NewLRU[common.Address, *spanHistory](MaxTrackedWallets, nil) // Fails only for a size below 1.
	return &spanTracker{histories: histories}
}

// recordChange is called by the writer before it publishes a view that contains change.
func (t *spanTracker) recordChange(wallet common.Address, change SpanChange) {
	if rand.N(changesPerSample) == 0 {
		t.sampledWallets = append(t.sampledWallets, wallet)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastChangeIndex = change.commitIndex
	history, isTracked := t.histories.Peek(wallet)
	if !isTracked {
		return
	}
	history.changes, t.queue = append(history.changes, change), append(t.queue, history)
	if len(t.queue) > maxTrackedChanges {
		oldest := t.queue[0]
		oldest.afterIndex, oldest.changes, t.queue = oldest.changes[0].commitIndex, oldest.changes[1:], t.queue[1:]
		if count := len(oldest.changes); count < maxTrackedChanges/2 && count&(count-1) == 0 && oldest != history {
			oldest.changes = slices.Clone(oldest.changes) // Frees the dropped prefix each time the history halves.
		}
	}
}

// SampleChangedWallets returns a channel that receives, once a view contains them, the wallets of a random sample of the
// span changes. A wallet with many claims is almost certain to appear. Samples are dropped while the channel is full.
func (s *Store) SampleChangedWallets() <-chan common.Address { return s.changedWallets }

// publishSamples is called by the writer after it publishes a view.
func (s *Store) publishSamples() {
	tracker := s.database.spanTracker
	for _, wallet := range tracker.sampledWallets {
		select {
		case s.changedWallets <- wallet:
		default:
		}
	}
	tracker.sampledWallets = tracker.sampledWallets[:0]
}

// TrackSpans returns the cursor of wallet at v, and the changes to its spans since previous, which is the zero value or
// the cursor of an earlier view. Without isContinuous they are unknown, and the caller must scan the spans again.
// The caller must not modify changes.
func (v *View) TrackSpans(wallet common.Address, previous SpanCursor) (_ SpanCursor, changes []SpanChange, isContinuous bool) {
	tracker := v.database.spanTracker
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	history, isTracked := tracker.histories.Get(wallet)
	if !isTracked {
		history = &spanHistory{afterIndex: tracker.lastChangeIndex}
		tracker.histories.Add(wallet, history)
	}
	current := SpanCursor{CommitIndex: v.CommitIndex(), unfreezeEpoch: v.UnfreezeEpoch(), history: history}
	if previous.history != history || previous.CommitIndex < history.afterIndex || previous.unfreezeEpoch != current.unfreezeEpoch {
		return current, nil, false
	}
	countChangesThrough := func(commitIndex CommitIndex) int {
		return sort.Search(len(history.changes), func(i int) bool { return history.changes[i].commitIndex > commitIndex })
	}
	return current, history.changes[countChangesThrough(previous.CommitIndex):countChangesThrough(current.CommitIndex)], true
}
