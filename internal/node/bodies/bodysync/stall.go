package bodysync

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/bodies/bodystore"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

const (
	// defaultStallTimeout covers the restart of a replica, and a new one that is started shortly after bcr cluster add.
	defaultStallTimeout = 45 * time.Second
	// blockedReason is that of the response to methodComplete if isCopyBlocked, or if the log is blocked.
	blockedReason = apierror.StorageFailure
)

// isCopyBlocked reports whether repeating the copy that failed with err cannot finish it, until a replica or a disk recovers.
func isCopyBlocked(err error) bool {
	return errors.Is(err, errNoSpace) || errors.Is(err, errWriteFailed) || errors.Is(err, errNoMajority) || errors.Is(err, errLogBlocked) ||
		errors.Is(err, bodystore.ErrIndexClosed) ||
		errors.Is(err, errNoReachableCopy) && !errors.Is(err, bodystore.ErrSearchIncomplete) && !errors.Is(err, errStoreNotOpen)
}

// createLagError returns the response to methodComplete while appliedIndex is below commitIndex. It has blockedReason only
// if CheckLog fails and appliedIndex has not changed since the previous response, so a slow replica does not count as stalled.
func (s *Syncer) createLagError(appliedIndex, commitIndex uint64) error {
	if s.reportedAppliedIndex.Swap(appliedIndex) == appliedIndex && s.config.CheckLog != nil {
		if err := s.config.CheckLog(); err != nil {
			return apierror.New(blockedReason, "applied index %d stays below %d: %v", appliedIndex, commitIndex, err)
		}
	}
	return apierror.New(apierror.Recovering, "applied index %d is below %d", appliedIndex, commitIndex)
}

// checkRecovery fails while the replica is recovering. Its applied index then says nothing about the caller's commit index,
// and a membership change must not count on its vote.
func (s *Syncer) checkRecovery() error {
	if s.config.IsRecovering == nil || !s.config.IsRecovering() {
		return nil
	}
	if err := s.config.CheckLog(); err != nil {
		return apierror.New(blockedReason, "%v", err)
	}
	return apierror.New(apierror.Recovering, "replica %d is recovering its log", s.config.Transport.ID())
}

// runUnlessDiskFails runs work, but fails with errLogBlocked if the log shows that the disk fails or hangs. An operation on
// that disk may never return, and the store's other errors do not say that they last.
func (s *Syncer) runUnlessDiskFails(ctx context.Context, work func(context.Context) error) error {
	checkDisk := func() error {
		if s.config.CheckLog != nil {
			if err := s.config.CheckLog(); apierror.ReasonOf(err) == apierror.StorageFailure {
				return fmt.Errorf("%w: %w", errLogBlocked, err)
			}
		}
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- work(ctx) }()
	for checks := time.Tick(s.config.FetchTimeout); ; {
		select {
		case err := <-result:
			if err != nil {
				return errors.Join(err, checkDisk())
			}
			return nil
		case <-checks:
			if err := checkDisk(); err != nil {
				return err
			}
		}
	}
}

// isConnected accepts any lane, and overdue heartbeats, because a copy that saturates a link delays them and drops connections.
func (s *Syncer) isConnected(replicaID uint64) bool {
	for lane := range lanes.Count {
		if s.config.Transport.IsConnected(replicaID, lane) {
			return true
		}
	}
	return replicaID == s.config.Transport.ID()
}

// replicaProgress is what a stallDetector knows about one replica.
type replicaProgress struct {
	isComplete     bool
	responsiveTime time.Time
	// blockedErr is the latest response if it has blockedReason. The times are those of the first and last consecutive such response.
	blockedErr                        error
	firstBlockedTime, lastBlockedTime time.Time
}

// stallDetector ends a wait for requiredCount replicas that cannot succeed. A responsive replica's call may take any time.
// It is safe for concurrent use.
type stallDetector struct {
	replicaIDs    []uint64
	requiredCount int
	timeout       time.Duration

	mutex    sync.Mutex
	replicas map[uint64]*replicaProgress
}

func newStallDetector(replicaIDs []uint64, requiredCount int, timeout time.Duration, now time.Time) *stallDetector {
	detector := &stallDetector{replicaIDs: replicaIDs, requiredCount: requiredCount, timeout: timeout, replicas: map[uint64]*replicaProgress{}}
	for _, replicaID := range replicaIDs {
		detector.replicas[replicaID] = &replicaProgress{responsiveTime: now}
	}
	return detector
}

// recordResult must follow each call of methodComplete.
func (d *stallDetector) recordResult(replicaID uint64, now time.Time, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	replica := d.replicas[replicaID]
	replica.isComplete = err == nil
	if apierror.ReasonOf(err) != blockedReason {
		replica.blockedErr = nil
		return
	}
	if replica.blockedErr == nil {
		replica.firstBlockedTime = now
	}
	replica.blockedErr, replica.lastBlockedTime = err, now
}

// checkProgress returns an error that names the stalled replicas if fewer than requiredCount others remain.
func (d *stallDetector) checkProgress(now time.Time, isResponsive func(replicaID uint64) bool) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var causes []string
	for _, replicaID := range d.replicaIDs {
		replica := d.replicas[replicaID]
		if isResponsive(replicaID) {
			replica.responsiveTime = now
		}
		switch {
		case replica.isComplete:
		case now.Sub(replica.responsiveTime) >= d.timeout:
			causes = append(causes, fmt.Sprintf("replica %d is unreachable", replicaID))
		case replica.blockedErr != nil && replica.lastBlockedTime.Sub(replica.firstBlockedTime) >= d.timeout && now.Sub(replica.lastBlockedTime) < d.timeout:
			causes = append(causes, fmt.Sprintf("replica %d: %v", replicaID, replica.blockedErr))
		}
	}
	if len(d.replicaIDs)-len(causes) >= d.requiredCount {
		return nil
	}
	return apierror.New(apierror.OutcomeUnknown, "%d of replicas %v must confirm that they have every body, but for %v: %s",
		d.requiredCount, d.replicaIDs, d.timeout, strings.Join(causes, "; "))
}
