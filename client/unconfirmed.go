package client

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func isUnconfirmed(verdict *bcrv1.Verdict) bool {
	reason := verdict.GetReason()
	return reason == bcrv1.VerdictReason_VERDICT_REASON_SOURCE_UNCONFIRMED || reason == bcrv1.VerdictReason_VERDICT_REASON_HEAD_UNCONFIRMED
}

// hasUnconfirmedVerdict reports whether response has a verdict that its replica could not confirm with the attestors or a quorum.
func hasUnconfirmedVerdict(response connect.AnyResponse) bool {
	switch message := response.Any().(type) {
	case interface{ GetVerdict() *bcrv1.Verdict }:
		return isUnconfirmed(message.GetVerdict())
	case interface{ GetVerdicts() []*bcrv1.Verdict }:
		return slices.ContainsFunc(message.GetVerdicts(), isUnconfirmed)
	default:
		return false
	}
}

// findConfirmedResponse repeats a call once on each other working replica, because only the one that sent unconfirmed
// may be cut off. It returns unconfirmed if none has a better response.
func (f *failover) findConfirmedResponse(
	ctx context.Context, unconfirmed connect.AnyResponse, next connect.UnaryFunc, request connect.AnyRequest, timeout time.Duration,
) connect.AnyResponse {
	f.lackedQuorum = false // A skipped replica could start another round.
	for (f.failureCount+1)%len(f.replicas.urls) != 0 && f.selectNextReplica(ctx) && !f.isAvoided {
		if response, _, err := f.sendAttempt(ctx, next, request, timeout); err == nil && !hasUnconfirmedVerdict(response) {
			return response
		}
	}
	return unconfirmed
}

// unconfirmedStreamLifetime is how long a follower stays with a replica whose verdicts are unconfirmed.
const unconfirmedStreamLifetime = 5 * time.Second

// avoidUnconfirmed wraps the handler of a verdict stream. It tries the other replicas before it passes on an unconfirmed
// verdict, and keeps trying them for as long as that lasts.
func avoidUnconfirmed(replicaCount int, handle func(*bcrv1.StreamVerdictsResponse) error) func(*bcrv1.StreamVerdictsResponse) error {
	skippedCount, isReported, switchTime := 0, false, time.Time{}
	return func(response *bcrv1.StreamVerdictsResponse) error {
		hasUnconfirmed, hasConfirmed := false, false
		for _, change := range response.GetChanges() {
			hasUnconfirmed = hasUnconfirmed || change.GetReason() == bcrv1.VerdictReason_VERDICT_REASON_SOURCE_UNCONFIRMED
			hasConfirmed = hasConfirmed || change.GetKind() == bcrv1.VerdictKind_VERDICT_KIND_CLEAN
		}
		if hasUnconfirmed && skippedCount < replicaCount-1 {
			skippedCount, switchTime = skippedCount+1, time.Now()
			return errSwitchReplica
		}
		isReported = hasUnconfirmed || isReported && !hasConfirmed
		if err := handle(response); err != nil || !confirmsCleanVerdicts(response) {
			return err
		}
		if !isReported {
			skippedCount = 0
		} else if replicaCount > 1 && time.Since(switchTime) >= unconfirmedStreamLifetime {
			switchTime = time.Now()
			return errSwitchReplica
		}
		return nil
	}
}
