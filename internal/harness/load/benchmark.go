package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/internal/harness/history"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// BenchmarkReaderCount is the number of concurrent readers in a closed-loop read benchmark.
	BenchmarkReaderCount   = 512
	verdictBatchSize       = 10_000
	batchReadersPerReplica = 4
)

// VerdictBenchmark is the result of the closed-loop verdict reads.
type VerdictBenchmark struct {
	// ReadsPerSecond counts linearizable reads of one uniformly chosen wallet each.
	ReadsPerSecond float64 `json:"reads_per_second"`
	// AllWalletsSeconds is the time to read every wallet's verdict by batch.
	AllWalletsSeconds float64 `json:"all_wallets_seconds"`
}

// BenchmarkVerdicts measures the throughput of verdict reads, and records each verdict for the checker.
func (d *Driver) BenchmarkVerdicts(ctx context.Context) *VerdictBenchmark {
	var answeredCount, startedBatchCount atomic.Int64
	start := d.getElapsed()
	RunConcurrently(BenchmarkReaderCount, func(readerIndex int) {
		for now := start; now < start+d.workload.VerdictBenchmark.Duration && ctx.Err() == nil; now = d.getElapsed() {
			question := d.plan.BuildWalletRead(rand.IntN(d.workload.WalletCount))
			if attempt := d.readVerdict(ctx, d.chooseReplica(readerIndex), now, question); attempt.IsSuccess() {
				answeredCount.Add(1)
			}
		}
	})
	batchStart := d.getElapsed()
	RunConcurrently(batchReadersPerReplica*len(d.replicas), func(readerIndex int) {
		for ctx.Err() == nil {
			firstRank := int(startedBatchCount.Add(1)-1) * verdictBatchSize
			if firstRank >= d.workload.WalletCount {
				return
			}
			d.readVerdictBatch(ctx, readerIndex, firstRank)
		}
	})
	return &VerdictBenchmark{
		ReadsPerSecond:    float64(answeredCount.Load()) / (batchStart - start).Seconds(),
		AllWalletsSeconds: (d.getElapsed() - batchStart).Seconds(),
	}
}

func (d *Driver) readVerdictBatch(ctx context.Context, replicaIndex, firstRank int) {
	reads := make([]history.VerdictRead, min(verdictBatchSize, d.workload.WalletCount-firstRank))
	request := new(bcrv1.BatchGetVerdictsRequest)
	for i := range reads {
		reads[i] = d.plan.BuildWalletRead(firstRank + i)
		request.Wallets = append(request.Wallets, ledger.FormatAddress(reads[i].Policy.Subject))
	}
	request.Policy = d.plan.BuildPolicy(&reads[0])
	var answer *bcrv1.BatchGetVerdictsResponse
	scheduled := d.getElapsed()
	result := d.sendWithRetries(ctx, replicaIndex, scheduled, func(target *replica) (attempt history.Call) {
		answer, attempt = call(ctx, d, target, scheduled, (*replica).BatchGetVerdicts, request)
		return attempt
	})
	if len(answer.GetVerdicts()) != len(reads) {
		d.RecordFailure("read a batch of verdicts", fmt.Errorf("%+v returned %d of %d verdicts", result, len(answer.GetVerdicts()), len(reads)))
		return
	}
	for i, verdict := range answer.GetVerdicts() {
		reads[i] = completeVerdictRead(reads[i], result, verdict)
	}
	record(d, &d.history.VerdictReads, reads...)
}
