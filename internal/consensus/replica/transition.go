package replica

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

// transitionMethod takes the index of a membership.
const transitionMethod = "membership.transition"

// waitForTransition returns once the voters of membership can restart without the previous voters. It asks the leader, because
// a replica that has removed itself receives no further entries. After timeout, it fails if a voter is unreachable, since that
// may be the leader. It also fails once no voter has known a leader for timeout.
func (r *Replica) waitForTransition(ctx context.Context, membership Membership, timeout time.Duration) error {
	voters, request := membership.GetVoters(), binary.BigEndian.AppendUint64(nil, membership.Index)
	callVoter := func(ctx context.Context, i int) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
		defer cancel()
		if voters[i] == r.config.ID {
			return r.confirmTransition(ctx, r.config.ID, request)
		}
		return r.config.Transport.Call(ctx, voters[i], lanes.Raft, transitionMethod, request)
	}
	isReachable := func(id uint64) bool { return id == r.config.ID || r.config.Transport.IsResponsive(id, lanes.Raft) }
	leaderDeadline := time.Now().Add(timeout)
	for deadline := leaderDeadline; ; {
		var hasLeader atomic.Bool
		_, err := parallel.CallHedged(ctx, len(voters), retryInterval, func(ctx context.Context, i int) ([]byte, error) {
			response, err := callVoter(ctx, i)
			if apierror.ReasonOf(err) != apierror.NoQuorum {
				hasLeader.Store(true)
			}
			return response, err
		})
		if err == nil || wait.Sleep(ctx, retryInterval) != nil {
			return err
		}
		if unreachable := slices.DeleteFunc(slices.Clone(voters), isReachable); len(unreachable) > 0 && time.Now().After(deadline) {
			return fmt.Errorf("no leader has confirmed the change within %v, and replicas %v are unreachable", timeout, unreachable)
		}
		if hasLeader.Load() {
			leaderDeadline = time.Now().Add(timeout)
		} else if time.Now().After(leaderDeadline) {
			return fmt.Errorf("replicas %v have had no leader for %v", voters, timeout)
		}
	}
}

// confirmTransition answers transitionMethod. It succeeds only on the leader.
func (r *Replica) confirmTransition(ctx context.Context, _ uint64, request []byte) ([]byte, error) {
	var membershipIndex uint64
	if _, err := binary.Decode(request, binary.BigEndian, &membershipIndex); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	result, err := r.callCore(ctx, func(done func(any, error)) { done(r.core.FindTransitionEnd(membershipIndex), nil) })
	if err != nil {
		return nil, err
	}
	endIndex := statemachine.CommitIndex(result.(uint64))
	if endIndex == 0 && r.GetStatus().LeaderID == 0 {
		return nil, apierror.New(apierror.NoQuorum, "replica %d has no leader", r.config.ID)
	}
	if endIndex == 0 {
		return nil, apierror.New(apierror.Unavailable, "replica %d does not lead with the membership of index %d", r.config.ID, membershipIndex)
	}
	return nil, r.WaitApplied(ctx, endIndex)
}
