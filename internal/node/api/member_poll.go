package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

const memberPollInterval, memberPollTimeout = 100 * time.Millisecond, 2 * time.Second

// pollMembers calls method on every other member, and returns the responses that satisfy isValid within memberPollTimeout.
// hasMajority means that the replica has recovered, and that it and the responders include a majority of the voters.
func (s *adminService) pollMembers(ctx context.Context, method string, request []byte, isValid func(response []byte) bool) (responses [][]byte, hasMajority bool) {
	ctx, cancel := context.WithTimeout(ctx, memberPollTimeout)
	defer cancel()
	status, ownID := s.config.Replica.GetStatus(), s.config.Transport.ID()
	responderIDs := []uint64{ownID}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, member := range status.Membership.Members {
		if member.ID == ownID {
			continue
		}
		calls.Go(func() {
			if response, err := s.config.Transport.Call(ctx, member.ID, lanes.Raft, method, request); err == nil && isValid(response) {
				mutex.Lock()
				defer mutex.Unlock()
				responses, responderIDs = append(responses, response), append(responderIDs, member.ID)
			}
		})
	}
	calls.Wait()
	voters := status.Membership.GetVoters()
	respondingVoters := slices.DeleteFunc(responderIDs, func(id uint64) bool { return !slices.Contains(voters, id) })
	// Until the replica has recovered, the membership may be that of an old disk.
	return responses, status.Recovered && 2*len(respondingVoters) > len(voters)
}
