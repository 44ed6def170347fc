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
	// methodCheckSpace has no request and no response. It fails with StorageFailure if the peer's disk is nearly full.
	methodCheckSpace                    = "disk.check"
	spacePollInterval, spacePollTimeout = 250 * time.Millisecond, 500 * time.Millisecond
)

func (s *Server) handleCheckSpace(context.Context, uint64, []byte) ([]byte, error) {
	return nil, s.config.CheckDiskSpace()
}

// checkDiskSpace returns the refusal for new claims and transfers unless this replica and a majority of the voters have
// more than their reserve. Every replica stores what any of them accepts, and a refutation needs a majority.
func (s *Server) checkDiskSpace() error {
	if refusal := s.voterSpaceRefusal.Load(); refusal != nil {
		return refusal
	}
	return s.config.CheckDiskSpace()
}

// monitorVoterSpace keeps voterSpaceRefusal current until ctx ends.
func (s *Server) monitorVoterSpace(ctx context.Context) {
	for wait.Sleep(ctx, spacePollInterval) == nil {
		s.voterSpaceRefusal.Store(s.pollVoterSpace(ctx))
	}
}

func (s *Server) pollVoterSpace(ctx context.Context) *apierror.Error {
	ctx, cancel := context.WithTimeout(ctx, spacePollTimeout)
	defer cancel()
	voters := s.config.Replica.GetStatus().Membership.GetVoters()
	results := make([]error, len(voters))
	var calls sync.WaitGroup
	for i, voter := range voters {
		if voter == s.config.Transport.ID() {
			results[i] = s.config.CheckDiskSpace()
		} else {
			calls.Go(func() { _, results[i] = s.config.Transport.Call(ctx, voter, lanes.Raft, methodCheckSpace, nil) })
		}
	}
	calls.Wait()
	var nearlyFull []uint64
	spaceCount := 0
	for i, err := range results {
		if err == nil {
			spaceCount++
		} else if apierror.ReasonOf(err) == apierror.StorageFailure {
			nearlyFull = append(nearlyFull, voters[i])
		}
	}
	if len(nearlyFull) == 0 || 2*spaceCount > len(voters) {
		return nil
	}
	return apierror.New(apierror.StorageFailure,
		"the disks of voters %v are nearly full, and new claims and transfers need space on a reachable majority of %v", nearlyFull, voters)
}
