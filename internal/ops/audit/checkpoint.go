package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// An interrupted audit repeats the work of at most checkpointInterval.
const checkpointInterval, maxBatchBytes = 10 * time.Second, 16 << 20

var errChangedFeed = errors.New("the feed lacks the decision at which an earlier audit ended; remove that audit's data directory to start again")

// summary is the part of a checkpoint that does not grow with the history.
type summary struct {
	// Last is zero until the first decision.
	Last decisionID
	// Total is the sum of all balances, and GenesisSupply that of the genesis balances.
	Total                 balance
	Burned, GenesisSupply uint64

	DecisionCount, ClaimCount, SettlementCount, AccountCount, BodyCount, UnsignedCount uint64
	HasSeenSignature                                                                   bool
	// FeedViolations are those of the decisions themselves, which no repair ends.
	FeedViolations violationList
}

// decisionID distinguishes a decision from any that could replace it.
type decisionID struct {
	CommitIndex uint64
	Ordinal     uint32
	ClockMs     uint64
	Subject     string
}

func identifyDecision(decision *bcrv1.Decision) decisionID {
	subject := decision.GetGenesisBalance().GetAccount() + decision.GetTransfer().GetTransferId() + decision.GetSeal().GetClaimId() +
		decision.GetSettlement().GetClaimId() + decision.GetEvidence().GetClaimId()
	return decisionID{decision.GetCursor().GetCommitIndex(), decision.GetCursor().GetOrdinal(), decision.GetClockMs(), subject}
}

func getFailedKey(decision *bcrv1.Decision) string {
	return formatKey(failedPrefix, decision.GetCursor().GetCommitIndex(), decision.GetCursor().GetOrdinal())
}

// resumeFromCheckpoint returns errChangedFeed unless the feed still has the checkpoint's last decision. It repeats the claim checks
// that have failed, because a body can return.
func (a *auditor) resumeFromCheckpoint(ctx context.Context) error {
	last := a.replay.Last
	if a.replay.DecisionCount == 0 {
		return nil
	}
	slog.Info("continuing an earlier audit", "commit_index", last.CommitIndex, "claim_count", a.replay.ClaimCount)
	if last.CommitIndex > a.initialState.GetCommitIndex() {
		return errChangedFeed
	}
	a.next.CommitIndex, a.next.Ordinal = last.CommitIndex, last.Ordinal
	isFound := false
	request := &bcrv1.StreamDecisionsRequest{From: proto.CloneOf(a.next), ThroughCommitIndex: max(last.CommitIndex, 1)}
	err := a.registry.FollowDecisions(ctx, request, func(page *bcrv1.StreamDecisionsResponse) error {
		isFound = isFound || len(page.GetDecisions()) > 0 && identifyDecision(page.GetDecisions()[0]) == last
		return nil
	})
	if err != nil {
		return fmt.Errorf("read decision feed: %w", err)
	}
	if a.next.Ordinal++; !isFound {
		return errChangedFeed
	}
	for _, content := range a.replay.scanPrefix(a.replay.database, failedPrefix) {
		decision := new(bcrv1.Decision)
		if err := proto.Unmarshal(content, decision); err != nil {
			return err
		}
		a.replay.deleteKey(getFailedKey(decision))
		a.startClaimCheck(ctx, decision)
		if err := a.saveCheckpointIfDue(ctx); err != nil {
			return err
		}
	}
	return a.replay.err
}

func (a *auditor) saveCheckpointIfDue(ctx context.Context) error {
	if time.Since(a.checkpointTime) < checkpointInterval && a.replay.batch.Len() < maxBatchBytes {
		return a.replay.err
	}
	return a.saveCheckpoint(ctx)
}

// saveCheckpoint waits for the checks of the replayed decisions, and saves nothing unless all have finished.
func (a *auditor) saveCheckpoint(ctx context.Context) error {
	if a.runningChecks.Wait(); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	for _, decision := range a.failedDecisions {
		content, err := proto.Marshal(decision)
		a.replay.recordError(err)
		a.replay.setBytes(getFailedKey(decision), content)
	}
	a.failedDecisions, a.checkpointTime = nil, time.Now()
	return a.replay.saveCheckpoint(&a.replay.summary)
}
