package packs

import (
	"fmt"
	"strings"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
)

// defaultStallTimeout covers the restart of a replica, and a new one that is started shortly after bcr cluster add.
const defaultStallTimeout = 45 * time.Second

// replicaProgress is what a stallDetector knows about one replica.
type replicaProgress struct {
	isComplete     bool
	responsiveTime time.Time
	// blockedErr is the latest response if it has packcore.BlockedReason. The times are those of the first and last consecutive such response.
	blockedErr                        error
	firstBlockedTime, lastBlockedTime time.Time
}

// stallDetector ends a wait for requiredCount replicas that cannot succeed. A responsive replica's call may take any time.
type stallDetector struct {
	replicaIDs    []uint64
	requiredCount int
	timeout       time.Duration
	replicas      map[uint64]*replicaProgress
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
	replica := d.replicas[replicaID]
	replica.isComplete = err == nil
	if apierror.ReasonOf(err) != packcore.BlockedReason {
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
	return apierror.New(apierror.OutcomeUnknown, "%d of replicas %v must confirm that they have every pack, but for %v: %s",
		d.requiredCount, d.replicaIDs, d.timeout, strings.Join(causes, "; "))
}
