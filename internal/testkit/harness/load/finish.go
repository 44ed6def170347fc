package load

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	pollInterval = 50 * time.Millisecond
	// settlementTimeout is how long, beyond one window, the number of open claims may fail to fall.
	settlementTimeout      = time.Minute
	auditReadersPerReplica = 64
)

// WaitForSettlement returns once no claim is open, or once their number has stopped falling. The checker then
// reports those that are the run's own.
func (d *Driver) WaitForSettlement(ctx context.Context) {
	lowestCount, lastProgress := uint64(math.MaxUint64), time.Now()
	for time.Since(lastProgress) < d.workload.Window.Duration+settlementTimeout && wait.Sleep(ctx, pollInterval) == nil {
		state, err := d.Registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
		d.RecordFailure("wait for the claims to settle", err)
		if state.GetOpenClaimCount() == 0 {
			return
		}
		if state.GetOpenClaimCount() < lowestCount {
			lowestCount, lastProgress = state.GetOpenClaimCount(), time.Now()
		}
	}
}

// Finish reads the claims, balances and decision feed back from every replica, and returns the complete history.
func (d *Driver) Finish(ctx context.Context) *history.History {
	defer d.client.Close()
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
		err = d.readFeeds(ctx, replicaIndex)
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
	for number := range d.workload.RefuterCount {
		startRead(func() history.Call { return d.readBalance(ctx, target, scheduled, DerivePayee("refuter", number)) })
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
func (d *Driver) readFeeds(ctx context.Context, storedIndex int) error {
	readers := make([]feedReader, len(d.replicas))
	stored := &readers[storedIndex]
	stored.decisions = make([]history.Decision, 0, 2*len(d.plan.Claims)+len(d.plan.Transfers)+2*len(d.plan.Accounts))
	var group errgroup.Group
	for index, target := range d.replicas {
		group.Go(func() error {
			return retryUntilSuccess(ctx, func() error { return readers[index].readFrom(ctx, target, d.history.Setup.FinalCommitIndex) })
		})
	}
	err := group.Wait()
	d.history.Decisions = stored.decisions
	if index := slices.IndexFunc(readers, func(reader feedReader) bool { return reader.digest != stored.digest }); index >= 0 && err == nil {
		return fmt.Errorf("the feed of %s differs from that of %s", d.replicas[index].url, d.replicas[storedIndex].url)
	}
	return err
}
