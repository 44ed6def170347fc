package api

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// minStableTime exceeds the interval between the commits of a busy registry, and is far below that between ticks.
const minStableTime = 10 * time.Millisecond

// readSpeculatively is readConsistent for a read that may run twice. While the state rarely changes, it runs a
// linearizable read before the read barrier, and keeps the result if the barrier reveals no later entry. The
// replica thus works while the barrier is in flight, and not in a burst after it that delays the next one.
func readSpeculatively[T interface{ GetCommitIndex() uint64 }](
	ctx context.Context, s *Server, consistency *bcrv1.Consistency, read func(*registry.View) (T, error),
) (result T, err error) {
	if consistency.GetLevel() != nil || !s.stability.isStable(s.config.Replica.GetStatus().AppliedIndex) {
		return readConsistent(ctx, s, consistency, read)
	}
	speculated, speculationErr := readLocal(s, read)
	requiredIndex, err := s.config.Replica.WaitLinearizable(ctx)
	if err != nil {
		return result, err
	}
	if speculationErr == nil && speculated.GetCommitIndex() >= requiredIndex {
		return speculated, nil
	}
	return readLocal(s, read)
}

// stabilityTracker predicts whether the state will outlast a read barrier. It is safe for concurrent use.
type stabilityTracker struct {
	latest atomic.Pointer[indexObservation]
}

type indexObservation struct {
	appliedIndex uint64
	firstSeenAt  time.Time
}

// isStable reports whether appliedIndex has not risen for minStableTime.
func (t *stabilityTracker) isStable(appliedIndex uint64) bool {
	latest := t.latest.Load()
	if latest == nil || appliedIndex > latest.appliedIndex {
		t.latest.CompareAndSwap(latest, &indexObservation{appliedIndex: appliedIndex, firstSeenAt: time.Now()})
		return false
	}
	return time.Since(latest.firstSeenAt) >= minStableTime
}
