package verdict

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxHeadObservations bounds headTracker. A max_lag that reaches further back gets the oldest remaining head.
const maxHeadObservations = 4096

// headObservation says that the registry had attested nothing above height at confirmedAt.
type headObservation struct {
	height      uint64
	confirmedAt time.Time
}

// headTracker holds the heads that this replica's linearizable reads saw. It is safe for concurrent use.
type headTracker struct {
	mutex sync.RWMutex
	// unfreezeEpoch is that of the observations. An unfreeze revokes heads, so it discards them.
	unfreezeEpoch uint64
	// observations ascends in each field.
	observations []headObservation
	// confirmations is nil unless RequireConfirmations was called.
	confirmations Confirmations
}

// Confirmations holds the finalized heads that attestors have recently confirmed to this replica.
type Confirmations interface {
	// FindConfirmedHeight returns the lowest height through which a tail in view is confirmed at now.
	FindConfirmedHeight(view *registry.View, now time.Time) (height uint64, isConfirmed bool)
}

// RequireConfirmations makes every tail reach a head in confirmations. Call it before the first evaluation.
func (e *Evaluator) RequireConfirmations(confirmations Confirmations) {
	e.heads.confirmations = confirmations
}

// requiredHead is the height that the tail of a verdict must reach, or the reason why no verdict can be clean.
// Both are unset for a policy without a tail.
type requiredHead struct {
	height  *uint64
	refusal bcrv1.VerdictReason
	// confirmedHeight is the lowest end of a tail that the attestors have confirmed. It is valid if height is set.
	confirmedHeight uint64
}

func (h requiredHead) isRefused() bool {
	return h.refusal != bcrv1.VerdictReason_VERDICT_REASON_UNSPECIFIED
}

func (h requiredHead) isReachedBy(end frontier) bool {
	return h.height == nil || end.nextHeight > *h.height
}

func (h requiredHead) isConfirmed(swept frontier) bool {
	return h.height == nil || swept.nextHeight > h.confirmedHeight
}

// isInFuture reports whether the block at end is dated too far after the lender's clock to count as recent.
func (p *Policy) isInFuture(end frontier) bool {
	return p.MaxLag != 0 && p.maxHeadTimestamp != 0 && end.lastTimestamp > p.maxHeadTimestamp
}

// RecordHead records the head of view, which reflects a linearizable read that began at beganAt.
func (e *Evaluator) RecordHead(view *registry.View, beganAt time.Time) {
	if view.IsFrozen() || !view.HasCurrentCheckpoint() {
		return
	}
	checkpoint, _ := view.LatestCheckpoint()
	t := &e.heads
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch epoch := view.UnfreezeEpoch(); {
	case epoch < t.unfreezeEpoch:
		return
	case epoch > t.unfreezeEpoch:
		t.unfreezeEpoch, t.observations = epoch, nil
	}
	index, isKnown := slices.BinarySearchFunc(t.observations, checkpoint.Height, func(observed headObservation, height uint64) int {
		return cmp.Compare(observed.height, height)
	})
	if !isKnown {
		t.observations = slices.Insert(t.observations, index, headObservation{height: checkpoint.Height})
		if index > 0 {
			t.observations[index].confirmedAt = t.observations[index-1].confirmedAt
		}
	}
	// Reads finish in any order. What holds for one height holds for every higher one.
	for ; index < len(t.observations) && t.observations[index].confirmedAt.Before(beganAt); index++ {
		t.observations[index].confirmedAt = beganAt
	}
	t.observations = t.observations[max(len(t.observations)-maxHeadObservations, 0):]
}

// findRequiredHead returns the lowest head that meets the lag of required at now.
func (t *headTracker) findRequiredHead(view *registry.View, required *Policy, now time.Time) requiredHead {
	checkpoint, _ := view.LatestCheckpoint()
	switch {
	case view.IsFrozen():
		return requiredHead{refusal: bcrv1.VerdictReason_VERDICT_REASON_FROZEN}
	case required.MaxLag == 0:
		return requiredHead{}
	case !view.HasCurrentCheckpoint():
		return requiredHead{refusal: bcrv1.VerdictReason_VERDICT_REASON_AWAITING_CHECKPOINT}
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	recent := t.observations[sort.Search(len(t.observations), func(i int) bool { return now.Sub(t.observations[i].confirmedAt) <= required.MaxLag }):]
	if view.UnfreezeEpoch() != t.unfreezeEpoch || len(recent) == 0 || recent[0].height > checkpoint.Height {
		return requiredHead{refusal: bcrv1.VerdictReason_VERDICT_REASON_HEAD_UNCONFIRMED}
	}
	head, isConfirmed := requiredHead{height: new(recent[0].height)}, true
	if t.confirmations != nil {
		head.confirmedHeight, isConfirmed = t.confirmations.FindConfirmedHeight(view, now)
	}
	if !isConfirmed {
		return requiredHead{refusal: bcrv1.VerdictReason_VERDICT_REASON_SOURCE_UNCONFIRMED}
	}
	return head
}
