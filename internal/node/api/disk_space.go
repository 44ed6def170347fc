package api

import (
	"context"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

const (
	// methodCheckSpace has no request. It fails with StorageFailure if the peer's disk is nearly full. Its response has a byte if
	// the peer is ready, has the packs from before its start, and lacks over maxBacklogBytes of packs.
	methodCheckSpace                    = "disk.check"
	spacePollInterval, spacePollTimeout = 250 * time.Millisecond, 500 * time.Millisecond
	// maxBacklogBytes is about 8 s of packs at 30,000 claims a second.
	maxBacklogBytes = 1 << 30
)

func (s *writeService) handleCheckSpace(context.Context, uint64, []byte) ([]byte, error) {
	if status := s.config.Packs.GetStatus(); s.config.Replica.GetStatus().Recovered && !status.IsRebuilding && status.BacklogBytes > maxBacklogBytes {
		return []byte{1}, s.config.CheckDiskSpace()
	}
	return nil, s.config.CheckDiskSpace()
}

// checkDiskSpace returns the refusal for new claims and transfers unless this replica and a majority of the voters have
// more than their reserve. Every replica stores what any of them accepts, and a refutation needs a majority.
func (s *writeService) checkDiskSpace() error {
	if refusal := s.voterSpaceRefusal.Load(); refusal != nil {
		return refusal
	}
	return s.config.CheckDiskSpace()
}

// monitorVoterSpace keeps voterSpaceRefusal and backlogRefusal current until ctx ends.
func (s *writeService) monitorVoterSpace(ctx context.Context) {
	for wait.Sleep(ctx, spacePollInterval) == nil {
		reports := s.pollVoterSpace(ctx)
		s.voterSpaceRefusal.Store(findSpaceRefusal(reports))
		s.backlogRefusal.Store(findBacklogRefusal(reports))
	}
}

// spaceReport is a voter's answer to methodCheckSpace.
type spaceReport struct {
	voterID  uint64
	response []byte
	err      error
}

func (s *writeService) pollVoterSpace(ctx context.Context) []spaceReport {
	ctx, cancel := context.WithTimeout(ctx, spacePollTimeout)
	defer cancel()
	voters := s.config.Replica.GetStatus().Membership.GetVoters()
	reports := make([]spaceReport, len(voters))
	var calls sync.WaitGroup
	for i, voter := range voters {
		report := &reports[i]
		if report.voterID = voter; voter == s.config.Transport.ID() {
			report.response, report.err = s.handleCheckSpace(ctx, voter, nil)
		} else {
			calls.Go(func() {
				report.response, report.err = s.config.Transport.Call(ctx, voter, lanes.Raft, methodCheckSpace, nil)
			})
		}
	}
	calls.Wait()
	return reports
}

func findSpaceRefusal(reports []spaceReport) *apierror.Error {
	var voters, nearlyFull []uint64
	spaceCount := 0
	for _, report := range reports {
		if voters = append(voters, report.voterID); report.err == nil {
			spaceCount++
		} else if apierror.ReasonOf(report.err) == apierror.StorageFailure {
			nearlyFull = append(nearlyFull, report.voterID)
		}
	}
	if len(nearlyFull) == 0 || 2*spaceCount > len(voters) {
		return nil
	}
	return apierror.New(apierror.StorageFailure,
		"the disks of voters %v are nearly full, and new claims and transfers need space on a reachable majority of %v", nearlyFull, voters)
}

// findBacklogRefusal admits no more packs than all healthy voters can follow. One slow voter does not set the pace.
func findBacklogRefusal(reports []spaceReport) *apierror.Error {
	var lagging []uint64
	for _, report := range reports {
		if report.err == nil && len(report.response) > 0 {
			lagging = append(lagging, report.voterID)
		}
	}
	if len(lagging) < 2 {
		return nil
	}
	return apierror.New(apierror.Overloaded, "voters %v each lack over %d MiB of packs, so claims with members must wait", lagging, maxBacklogBytes>>20)
}
