package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/internal/base/parallel"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	// bookWorkerCount is the most wallets that ClaimBook has in progress.
	bookWorkerCount = 2048
	// minBookSlotCount wallets need about 1 s for a call at the slowest upload rate.
	minBookSlotCount = 32
	// maxBookSourceCalls is below the number of calls that a source admits from one host.
	maxBookSourceCalls = 96
)

// ClaimBook is ClaimHistory for each of wallets, which must be distinct, through the gateways or all replicas. It calls report
// concurrently with each wallet's result, and starts no further wallet once that returns an error.
//
// With the same history.ThroughHeight, a repeated call seals only the claims that are still missing.
func (a *Account) ClaimBook(
	ctx context.Context, source bcrv1connect.SourceServiceClient, history History, wallets []common.Address,
	report func(wallet common.Address, seals []*bcrv1.SubmitClaimResponse, err error) error,
) error {
	source = &SourceSet{sources: a.client.getClaimSources(source).sources, slots: make(chan struct{}, maxBookSourceCalls)}
	var startedCount atomic.Int64
	window := parallel.NewWindow(minBookSlotCount, bookWorkerCount)
	maxPlanDuration := a.client.config.AttemptTimeout / 4 // The window can double before a slow call ends.
	// A failure does not cancel the claims in flight, whose outcome would then be unknown.
	group, untilFailure := errgroup.WithContext(ctx)
	for workerIndex := range min(bookWorkerCount, len(wallets)) {
		ctx, history := ctx, history
		if a.client.gateways == nil { // A claim with a first replica bypasses the gateways.
			ctx = WithFirstReplica(ctx, workerIndex%len(a.client.config.ReplicaURLs))
		}
		group.Go(func() error {
			for history.planDuration = new(time.Duration); window.AcquireSlot(untilFailure); {
				index := int(startedCount.Add(1)) - 1
				if index >= len(wallets) {
					window.ReleaseSlot(false)
					return nil
				}
				history.Wallet = wallets[index]
				seals, err := a.ClaimHistory(ctx, source, history)
				if err := report(history.Wallet, seals, err); err != nil {
					return err
				}
				window.ReleaseSlot(*history.planDuration > maxPlanDuration)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
