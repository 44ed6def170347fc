package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/plan"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	bookBatchSize = 8
	// shortMaxLag lets a fault of a few seconds test the tail rule.
	shortMaxLag = time.Second
	// A probe polls at a tenth of the time that it has waited, within these bounds.
	minProbeInterval, maxProbeInterval = 2 * time.Millisecond, 200 * time.Millisecond
	checkpointPollTimeout              = 3 * time.Second
)

// readBook makes one request for default verdicts, without retries. It takes the replicas round-robin, available or not,
// with every combination of consistency, clock, lag and batching.
func (d *Driver) readBook(ctx context.Context, sequenceNumber int, scheduled time.Duration) {
	target, variant := d.replicas[sequenceNumber%len(d.replicas)], sequenceNumber/len(d.replicas)
	drawQuestion := func() history.VerdictRead {
		question := plan.NewDefaultRead(d.plan.Book.DrawWallet(d.headHeight.Load()))
		question.IsStale, question.UsesReplicaClock = variant%2 == 1, variant%7 < 3
		if variant%3 == 2 {
			question.MaxLag = shortMaxLag
		}
		return question
	}
	if variant%5 > 0 {
		appendRecords(d, &d.history.BookReads, d.readVerdict(ctx, target, scheduled, drawQuestion()))
		return
	}
	reads := make([]history.VerdictRead, bookBatchSize)
	for i := range reads {
		reads[i] = drawQuestion()
	}
	answer, attempt := sendOnce(ctx, target, scheduled, d.client.BatchGetVerdicts, d.buildBatchRequest(reads))
	d.recordBatch(&d.history.BookReads, reads, attempt, answer)
}

// followCheckpoints records each checkpoint when the first replica has applied it, and probes every replica for each
// wallet of the book that it liquidates. It also runs the lenders, and returns once stopCtx has ended and the probes have their answers.
func (d *Driver) followCheckpoints(ctx, stopCtx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	probes.Go(func() { d.runLenders(stopCtx) })
	RunConcurrently(len(d.replicas), func(index int) {
		request := &bcrv1.ListSeriesRequest{Consistency: staleConsistency}
		for stopCtx.Err() == nil {
			pollCtx, cancel := context.WithTimeout(stopCtx, checkpointPollTimeout)
			answer, _ := d.replicas[index].streams.ListSeries(pollCtx, request) // A failure gives no checkpoint.
			cancel()
			if answer.GetCheckpoint() == nil {
				_ = wait.Sleep(stopCtx, pollInterval) // The loop checks stopCtx.
				continue
			}
			for _, liquidation := range d.recordCheckpoint(answer.GetCheckpoint().GetHeight()) {
				for _, target := range d.replicas {
					probes.Go(func() { d.pollVerdict(ctx, target, liquidation.Wallet, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND) })
				}
			}
			request.AfterCheckpointHeight = new(d.headHeight.Load())
		}
	})
}

// recordCheckpoint returns the first liquidations that height adds to the previous checkpoint.
func (d *Driver) recordCheckpoint(height uint64) []history.Liquidation {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previousHeight := d.headHeight.Load()
	if height <= previousHeight {
		return nil
	}
	d.headHeight.Store(height)
	if d.history.Checkpoints = append(d.history.Checkpoints, history.Checkpoint{Height: height, Time: d.getElapsed()}); previousHeight == 0 {
		return nil
	}
	return d.plan.Book.FirstLiquidations[d.plan.Book.CountLiquidated(previousHeight):d.plan.Book.CountLiquidated(height)]
}

// pollVerdict reads the default verdict on wallet from target until it has the expected kind.
func (d *Driver) pollVerdict(ctx context.Context, target *replica, wallet common.Address, expected bcrv1.VerdictKind) {
	for start := d.getElapsed(); ; {
		read := d.readVerdict(ctx, target, start, plan.NewDefaultRead(wallet))
		appendRecords(d, &d.history.ProbeReads, read)
		if read.Kind == expected || wait.Sleep(ctx, min(max((read.End-start)/10, minProbeInterval), maxProbeInterval)) != nil {
			return
		}
		if read.End > max(start, d.workload.Duration.Duration)+recoveryTimeout {
			d.RecordFailure("wait for a default verdict", fmt.Errorf("%+v is not %v within %v", read, expected, recoveryTimeout))
			return
		}
	}
}

// confirmCurrentVerdicts requires that, after the last fault, every replica gives a default CLEAN again. It then reads
// wallets before their liquidation, and waits for the checkpoint that starts the probes of the first.
func (d *Driver) confirmCurrentVerdicts(ctx context.Context) error {
	book := &d.plan.Book
	RunConcurrently(len(d.replicas), func(index int) {
		d.pollVerdict(ctx, d.replicas[index], book.CleanWallets[0], bcrv1.VerdictKind_VERDICT_KIND_CLEAN)
	})
	var awaitedHeight uint64
	return retryUntilSuccess(ctx, func() error {
		upcoming := book.FirstLiquidations[book.CountLiquidated(d.headHeight.Load()):]
		if awaitedHeight == 0 && len(upcoming) > 0 {
			read := d.readVerdict(ctx, d.chooseReplica(0), d.getElapsed(), plan.NewDefaultRead(upcoming[0].Wallet))
			if appendRecords(d, &d.history.BookReads, read); read.Kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN {
				awaitedHeight = upcoming[0].Position.Height
			}
		}
		if awaitedHeight == 0 || d.headHeight.Load() < awaitedHeight {
			return errors.New("no checkpoint liquidated a CLEAN wallet of the book")
		}
		return nil
	})
}
