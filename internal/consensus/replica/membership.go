package replica

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

const (
	retryInterval   = 100 * time.Millisecond
	handoverTimeout = 5 * time.Second
	resignTimeout   = time.Second
	// transitionTimeout covers an election and the restart of a voter.
	transitionTimeout = 45 * time.Second
	// preconditionInterval is the time between checks of a waiting change's Precondition.
	preconditionInterval = time.Second
	// maxRefusingIntervals is the number of those intervals after which a change ends on a replica that refuses requests.
	maxRefusingIntervals = 5
)

// Precondition returns an error if the applied state no longer permits a call's membership changes.
type Precondition func(context.Context) error

// AddMember adds member as a learner, waits until it has the log and every body, and makes it a voter. It may be
// called on any replica, and repeated after an error. It returns the index of the resulting membership.
func (r *Replica) AddMember(ctx context.Context, member Member, precondition Precondition) (commitIndex statemachine.CommitIndex, err error) {
	if member.ID == 0 || member.ID > core.MaxReplicaID {
		return 0, apierror.New(apierror.InvalidArgument, "replica id %d is outside the range 1 to %d", member.ID, core.MaxReplicaID)
	}
	return r.reconcileMembership(ctx, precondition, func(current Membership) (*core.MembershipChange, error) {
		existing, found := current.FindMember(member.ID)
		initialCount := current.GetInitialMemberCount()
		isAddressUsed := slices.ContainsFunc(current.Members, func(other Member) bool { return other.PeerAddress == member.PeerAddress })
		switch {
		case !found && isAddressUsed:
			return nil, apierror.New(apierror.FailedPrecondition, "another member has peer address %s", member.PeerAddress)
		case !found && len(current.Members) >= core.MaxMemberCount:
			return nil, apierror.New(apierror.LimitExceeded, "the cluster has the maximum of %d members", core.MaxMemberCount)
		case !found && len(current.Members)+1 >= 2*initialCount:
			// If every replica of genesis lost its disk, they would start a new cluster, so they must not be a minority.
			return nil, apierror.New(apierror.LimitExceeded,
				"a cluster that was initialized with %d replicas can have at most %d members", initialCount, 2*initialCount-1)
		case found && existing.PeerAddress != member.PeerAddress:
			return nil, apierror.New(apierror.FailedPrecondition,
				"replica %d is a member with peer address %s; remove it first", member.ID, existing.PeerAddress)
		case found && !existing.Learner && existing.ClientURL == member.ClientURL:
			return nil, nil
		}
		member.Learner = !found
		return &core.MembershipChange{Member: member}, nil
	})
}

// RemoveMember removes a replica once a majority of the remaining voters has read every body. It may be called on any
// replica, and repeated after an error. It returns the index of the resulting membership.
func (r *Replica) RemoveMember(ctx context.Context, id uint64, precondition Precondition) (commitIndex statemachine.CommitIndex, err error) {
	return r.reconcileMembership(ctx, precondition, func(current Membership) (*core.MembershipChange, error) {
		member, found := current.FindMember(id)
		switch {
		case current.IsRemoved(id) || id == 0 || id > core.MaxReplicaID:
			return nil, nil
		case !found: // A removal before rules version 4 was not recorded.
			member.ID = id
		case slices.Equal(current.GetVoters(), []uint64{id}):
			return nil, apierror.New(apierror.FailedPrecondition, "replica %d is the only voter", id)
		}
		return &core.MembershipChange{Member: member, Remove: true}, nil
	})
}

// reconcileMembership makes the changes that plan returns, until it returns nil. It succeeds only after the membership has got a
// new index, so a change whose precondition was checked before the call cannot take effect after it.
func (r *Replica) reconcileMembership(ctx context.Context, precondition Precondition, plan func(Membership) (*core.MembershipChange, error)) (_ statemachine.CommitIndex, err error) {
	startIndex, err := r.WaitLinearizable(ctx)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(r.waitForLastingRefusal(ctx)) }()
	defer func() {
		if cause := context.Cause(ctx); err != nil && apierror.ReasonOf(cause) == apierror.OutcomeUnknown {
			err = cause
		}
	}()
	// The leader ignores a change that it is not ready for, so the same one may be planned again.
	for attempts := rate.NewLimiter(rate.Every(retryInterval), 2); ; {
		if err := attempts.Wait(ctx); err != nil {
			return 0, apierror.New(apierror.OutcomeUnknown, "the membership change is incomplete: %v", err)
		}
		status, err := r.fetchStatus(ctx)
		if err != nil {
			return 0, err
		}
		change, err := plan(status.Membership)
		if err != nil {
			return 0, err
		}
		if change == nil && status.Membership.Index <= uint64(startIndex) {
			if _, err := r.callCore(ctx, func(done func(any, error)) { r.core.FenceMembership(done) }); err != nil {
				return 0, err
			}
			continue
		}
		if change == nil {
			// Claims that were sealed during the change have their bodies on a majority of the previous voters only.
			if err := r.waitForBodies(ctx, status.Membership.GetVoters(), statemachine.CommitIndex(status.Membership.Index)); err != nil {
				return 0, apierror.New(apierror.OutcomeUnknown, "the membership is changed, but bodies are still being copied: %v", err)
			}
			if err := r.waitForTransition(ctx, status.Membership, transitionTimeout); err != nil {
				return 0, apierror.New(apierror.OutcomeUnknown, "the membership is changed, but a restart may still need the previous voters: %v", err)
			}
			return statemachine.CommitIndex(status.Membership.Index), nil
		}
		if err := r.changeMembership(ctx, status, *change, startIndex, precondition); err != nil {
			return 0, err
		}
	}
}

// waitForLastingRefusal returns an error once this member has refused requests for maxRefusingIntervals, or nil when ctx ends.
// Another replica may then be able to finish the change.
func (r *Replica) waitForLastingRefusal(ctx context.Context) error {
	for refusingCount := 0; wait.Sleep(ctx, preconditionInterval) == nil; {
		status := r.GetStatus()
		if _, isMember := status.Membership.FindMember(status.ID); status.Refusal == nil || !isMember {
			refusingCount = 0
		} else if refusingCount++; refusingCount == maxRefusingIntervals {
			return apierror.New(apierror.OutcomeUnknown, "the membership change may be incomplete: %v", status.Refusal)
		}
	}
	return nil
}

// changeMembership proposes one change once the resulting voters are ready for it. A replica has the bodies up to
// an index only after applying that index, so waiting for bodies also proves that it is running and has caught up.
func (r *Replica) changeMembership(ctx context.Context, status Status, change core.MembershipChange, startIndex statemachine.CommitIndex, precondition Precondition) error {
	change.ExpectedIndex = status.Membership.Index
	voters := status.Membership.WithChange(change).GetVoters()
	if slices.Contains(voters, change.Member.ID) {
		if err := waitForBodiesUnlessSuperseded(ctx, precondition, func(ctx context.Context) error {
			return r.waitForBodies(ctx, []uint64{change.Member.ID}, status.AppliedIndex)
		}); err != nil {
			return err
		}
	}
	if err := waitForBodiesUnlessSuperseded(ctx, precondition, func(ctx context.Context) error {
		commitIndex := max(r.GetStatus().AppliedIndex, startIndex)
		if change.Remove { // The removed replica may hold the last intact copy of a body.
			return r.config.Bodies.WaitVerified(ctx, voters, len(voters)/2+1, commitIndex, startIndex)
		}
		return r.waitForBodies(ctx, voters, commitIndex)
	}); err != nil {
		return err
	}
	if change.Remove {
		isReplaced := func(status Status) bool { return status.LeaderID != 0 && status.LeaderID != change.Member.ID }
		if err := r.waitForHandover(ctx, core.AnyVoter, handoverTimeout, isReplaced); err != nil {
			return err
		}
	}
	if err := precondition(ctx); err != nil {
		return err
	}
	_, err := r.callCore(ctx, func(done func(any, error)) {
		r.core.ChangeMembership(change, func(err error) { done(nil, err) })
	})
	return err
}

func (r *Replica) waitForBodies(ctx context.Context, replicaIDs []uint64, commitIndex statemachine.CommitIndex) error {
	return r.config.Bodies.WaitComplete(ctx, replicaIDs, len(replicaIDs)/2+1, commitIndex)
}

// waitForBodiesUnlessSuperseded runs waitForBodies, but ends once precondition returns Superseded. Its other errors, such as
// a read that fails during an election, do not end the wait.
func waitForBodiesUnlessSuperseded(ctx context.Context, precondition Precondition, waitForBodies func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- waitForBodies(ctx) }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(preconditionInterval):
			if err := precondition(ctx); apierror.ReasonOf(err) == apierror.Superseded {
				return err
			}
		}
	}
}

// fetchStatus differs from GetStatus in that it reflects every request that has returned.
func (r *Replica) fetchStatus(ctx context.Context) (Status, error) {
	result, err := r.callCore(ctx, func(done func(any, error)) { done(r.core.GetStatus(), nil) })
	status, _ := result.(Status)
	return status, err
}

// checkReader returns an error if replica id was removed. An unknown id may be that of a replica that is being added.
func (r *Replica) checkReader(id uint64) error {
	if r.GetStatus().Membership.IsRemoved(id) {
		return apierror.New(apierror.Unavailable, "replica %d serves no data to replica %d, which was removed", r.config.ID, id)
	}
	return nil
}

// HandOverLeadership makes voter id the leader. It may be called on any replica.
func (r *Replica) HandOverLeadership(ctx context.Context, id uint64) error {
	if voters := r.GetStatus().Membership.GetVoters(); !slices.Contains(voters, id) {
		return apierror.New(apierror.FailedPrecondition, "replica %d is not among the voters %v", id, voters)
	}
	// The replica may be replaying terms that have ended. After the read it has reached the term in which the call began.
	if _, err := r.WaitLinearizable(ctx); err != nil {
		return err
	}
	start, err := r.fetchStatus(ctx)
	if err != nil {
		return err
	}
	return r.waitForHandover(ctx, id, handoverTimeout, func(status Status) bool { return status.LeaderID == id && status.Term >= start.Term })
}

// ResignLeadership hands leadership to another voter if this replica has it. It returns within a second.
func (r *Replica) ResignLeadership(ctx context.Context) {
	if status := r.GetStatus(); status.LeaderID != status.ID || len(status.Membership.GetVoters()) == 1 {
		return
	}
	isReplaced := func(status Status) bool { return status.LeaderID != 0 && status.LeaderID != status.ID }
	if err := r.waitForHandover(ctx, core.AnyVoter, resignTimeout, isReplaced); err != nil {
		r.config.Logger.Warn("could not hand over leadership", "error", err)
	}
}

func (r *Replica) waitForHandover(ctx context.Context, successor uint64, timeout time.Duration, isDone func(Status) bool) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for !isDone(r.GetStatus()) {
		_, err := r.callCore(ctx, func(done func(any, error)) {
			r.core.RequestHandover(successor)
			done(nil, nil)
		})
		if err != nil || ctx.Err() != nil {
			return apierror.New(apierror.Unavailable, "no reachable and up-to-date successor became the leader within %v", timeout)
		}
		attemptContext, cancelAttempt := context.WithTimeout(ctx, retryInterval)
		_ = r.waitForStatus(attemptContext, isDone) // A timeout leads to the next attempt.
		cancelAttempt()
	}
	return nil
}
