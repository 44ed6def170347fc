package load

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	pollInterval = 50 * time.Millisecond
	// settlementTimeout is how long, beyond one window, one claim may remain the oldest open one.
	settlementTimeout      = time.Minute
	auditReadersPerReplica = 64
)

// WaitForSettlement returns once every claim that is sealed by now has settled, or once they have stopped settling. The
// checker then reports the open ones. Keepers' later claims do not count.
func (d *Driver) WaitForSettlement(ctx context.Context) {
	const step = "wait for the claims to settle"
	initial, err := d.Registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	d.RecordFailure(step, err)
	d.history.Setup.SettledCommitIndex = initial.GetCommitIndex()
	request, lastProgress := &bcrv1.ListClaimsRequest{Status: bcrv1.ClaimStatus_CLAIM_STATUS_OPEN, PageSize: 1}, time.Now()
	for time.Since(lastProgress) < d.workload.Window.Duration+settlementTimeout && wait.Sleep(ctx, pollInterval) == nil {
		page, err := d.Registry.ListClaims(ctx, request)
		d.RecordFailure(step, err)
		oldestSequence := page.GetNextSequence()
		if len(page.GetClaims()) > 0 {
			oldestSequence = page.GetClaims()[0].GetSequence()
		}
		if oldestSequence == 0 || oldestSequence > initial.GetClaimCount() {
			return
		}
		if oldestSequence > request.GetFromSequence() {
			request.FromSequence, lastProgress = oldestSequence, time.Now()
		}
	}
}

// FinishRun reads the claims, balances and decision feed back from every replica, and returns the complete history.
// Unless agedCursor is nil, it skips the decisions between genesis and that cursor, which leave every balance unchanged.
func (d *Driver) FinishRun(ctx context.Context, agedCursor *bcrv1.Cursor) *history.History {
	defer d.closeClients()
	d.RecordFailure("refute the flood of false claims", d.checkEvidenceFlood(ctx))
	if d.history.Setup.HasBook {
		d.RecordFailure("confirm that verdicts are current", d.confirmCurrentVerdicts(ctx))
		d.stopProbes()
	}
	RunConcurrently(len(d.replicas), func(index int) {
		d.RecordFailure("audit "+d.replicas[index].url, d.auditReplica(ctx, d.replicas[index]))
	})
	d.stopClockReads()
	// This read follows all others, so the feed reaches the commit index of every response.
	replicaIndex := 0
	err := retryUntilAnswered(ctx, func() history.Call {
		replicaIndex = d.chooseReplica(replicaIndex + 1).index
		attempt := d.readClock(ctx, d.replicas[replicaIndex], d.getElapsed())
		d.history.Setup.FinalCommitIndex = attempt.CommitIndex
		return attempt
	})
	if err == nil {
		err = d.readFeeds(ctx, replicaIndex, agedCursor)
	}
	d.RecordFailure("read the decision feed", err)
	return d.history
}

// auditReplica reads the supply, each account and an evenly spaced sample of the claims from target.
func (d *Driver) auditReplica(ctx context.Context, target *replica) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(auditReadersPerReplica)
	startRead := func(read func() history.Call) {
		group.Go(func() error { return retryUntilAnswered(ctx, read) })
	}
	scheduled := d.getElapsed()
	startRead(func() history.Call { return d.readSupply(ctx, target, scheduled) })
	for _, account := range d.plan.Accounts {
		startRead(func() history.Call { return d.readBalance(ctx, target, scheduled, account.Address) })
	}
	for _, sender := range d.refuters {
		startRead(func() history.Call { return d.readBalance(ctx, target, scheduled, sender.payee) })
	}
	for _, index := range d.plan.ListAuditedClaims() {
		if index >= len(d.history.Claims) {
			break
		}
		startRead(func() history.Call { return d.readClaim(ctx, target, scheduled, index) })
		if d.plan.Claims[index].MemberCount > 0 {
			startRead(func() history.Call { return d.readMembers(ctx, target, scheduled, index) })
		}
	}
	return group.Wait()
}

func retryUntilAnswered(ctx context.Context, read func() history.Call) error {
	return retryUntilSuccess(ctx, func() error {
		if attempt := read(); attempt.IsRetryable() {
			return fmt.Errorf("a read failed with %v", attempt.Reason)
		}
		return nil
	})
}

func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	for deadline := time.Now().Add(recoveryTimeout); ; {
		err := attempt()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || wait.Sleep(ctx, maxBackoff) != nil {
			return fmt.Errorf("no success within %v: %w", recoveryTimeout, err)
		}
	}
}

// readFeeds stores the decision feed of the replica at storedIndex, and requires every other one to have the same digest.
func (d *Driver) readFeeds(ctx context.Context, storedIndex int, agedCursor *bcrv1.Cursor) error {
	readers := slices.Repeat([]feedReader{{liquidationFilterHash: d.plan.GetLiquidationFilter().Hash()}}, len(d.replicas))
	stored := &readers[storedIndex]
	// The margin is for keepers' claims. Growing a slice of gigabytes takes seconds, and a replica disconnects a stalled reader.
	plannedCount := 2*len(d.plan.Claims) + len(d.plan.Transfers) + 2*len(d.plan.Accounts)
	stored.decisions = make([]history.Decision, 0, plannedCount+plannedCount/16)
	var group errgroup.Group
	for index, target := range d.replicas {
		group.Go(func() error {
			readThrough := func(commitIndex uint64) error {
				return retryUntilSuccess(ctx, func() error { return readers[index].readFrom(ctx, target, commitIndex) })
			}
			if agedCursor != nil {
				if err := readThrough(1); err != nil {
					return err
				}
				readers[index].next = agedCursor
			}
			return readThrough(d.history.Setup.FinalCommitIndex)
		})
	}
	err := group.Wait()
	d.history.Decisions = stored.decisions
	if index := slices.IndexFunc(readers, func(reader feedReader) bool { return reader.digest != stored.digest }); index >= 0 && err == nil {
		return fmt.Errorf("the feed of %s differs from that of %s", d.replicas[index].url, d.replicas[storedIndex].url)
	}
	return err
}
