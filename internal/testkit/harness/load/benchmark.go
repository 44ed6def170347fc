package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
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
	return &VerdictBenchmark{ReadsPerSecond: d.measureSingleReads(ctx), AllWalletsSeconds: d.measureBatchReads(ctx).Seconds()}
}

func (d *Driver) measureSingleReads(ctx context.Context) (readsPerSecond float64) {
	// Each reader has its own context and list, so that the readers share no lock.
	readsByReader := make([][]history.VerdictRead, BenchmarkReaderCount)
	start := d.getElapsed()
	RunConcurrently(BenchmarkReaderCount, func(readerIndex int) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var reads []history.VerdictRead
		for now := start; now < start+d.workload.VerdictBenchmark.Duration && ctx.Err() == nil; now = d.getElapsed() {
			question := d.plan.BuildWalletRead(rand.IntN(d.workload.WalletCount))
			answer, attempt := sendOnce(ctx, d.chooseReplica(readerIndex), now, d.client.GetVerdict, d.buildVerdictRequest(&question))
			reads = append(reads, completeVerdictRead(question, attempt, answer.GetVerdict()))
		}
		readsByReader[readerIndex] = reads
	})
	elapsed := d.getElapsed() - start
	reads := slices.Concat(readsByReader...)
	record(d, &d.history.VerdictReads, reads...)
	answered := slices.DeleteFunc(reads, func(read history.VerdictRead) bool { return !read.IsSuccess() })
	return float64(len(answered)) / elapsed.Seconds()
}

func (d *Driver) measureBatchReads(ctx context.Context) time.Duration {
	var startedBatchCount atomic.Int64
	start := d.getElapsed()
	RunConcurrently(batchReadersPerReplica*len(d.replicas), func(readerIndex int) {
		for ctx.Err() == nil {
			firstRank := int(startedBatchCount.Add(1)-1) * verdictBatchSize
			if firstRank >= d.workload.WalletCount {
				return
			}
			d.readVerdictBatch(ctx, readerIndex, firstRank)
		}
	})
	return d.getElapsed() - start
}

func (d *Driver) readVerdictBatch(ctx context.Context, replicaIndex, firstRank int) {
	reads := make([]history.VerdictRead, min(verdictBatchSize, d.workload.WalletCount-firstRank))
	request := new(bcrv1.BatchGetVerdictsRequest)
	for i := range reads {
		reads[i] = d.plan.BuildWalletRead(firstRank + i)
		request.Wallets = append(request.Wallets, ledger.FormatAddress(reads[i].Policy.Subject))
	}
	request.Policy = d.plan.BuildPolicy(&reads[0])
	answer, result := sendWithRetries(ctx, d, replicaIndex, d.getElapsed(), d.client.BatchGetVerdicts, request, func(*bcrv1.BatchGetVerdictsResponse, history.Call) {})
	if len(answer.GetVerdicts()) != len(reads) {
		d.RecordFailure("read a batch of verdicts", fmt.Errorf("%+v returned %d of %d verdicts", result, len(answer.GetVerdicts()), len(reads)))
		return
	}
	for i, verdict := range answer.GetVerdicts() {
		reads[i] = completeVerdictRead(reads[i], result, verdict)
	}
	record(d, &d.history.VerdictReads, reads...)
}
