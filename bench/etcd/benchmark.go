package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/affinity"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
)

const (
	bulkWriterCount = 16
	// Each small put stands for a refutation, and each read value for a verdict.
	smallPutRate   = 100
	smallValueSize = 256
	keyCount       = 2_000_000
	// putsPerTransaction is below etcd's limit of 128 operations, and divides keyCount.
	putsPerTransaction = 125
	errorBackoff       = 10 * time.Millisecond
)

type report struct {
	// Submissions stores the requests of the standard mix, and Bodies only their compressed members.
	Submissions throughput `json:"submissions"`
	Bodies      throughput `json:"compressed_bodies,omitzero"`
	// The bulk figures are the same for claims of 10,000 members.
	BulkSubmissions bulkResult `json:"bulk_submissions,omitzero"`
	BulkBodies      bulkResult `json:"bulk_compressed_bodies,omitzero"`
	Gets            throughput `json:"linearizable_gets,omitzero"`
}

// throughput is the result of a closed loop, with no latency limit and no failure: an upper bound on capacity.
type throughput struct {
	RequestsPerSecond float64 `json:"requests_per_second"`
	ErrorCount        int64   `json:"error_count"`
}

type bulkResult struct {
	throughput
	SmallPutLatency latency.Summary `json:"small_put_latency_ms"`
}

type benchmark struct {
	workloadDirectory, dataDirectory string
	endpoints                        string
	writerCount                      int
	duration                         time.Duration
	coresPerNode                     int
	report                           report
}

func (b *benchmark) runBenchmark(ctx context.Context) error {
	mixed, err := prepareValues(ctx, filepath.Join(b.workloadDirectory, "peak.json"), mixedClaimCount)
	if err != nil {
		return err
	}
	if b.endpoints != "" {
		return b.measureRunningCluster(ctx, mixed.submissions)
	}
	cores, err := affinity.AssignCores(nodeCount, b.coresPerNode)
	if err != nil {
		return err
	}
	bulk, err := prepareValues(ctx, filepath.Join(b.workloadDirectory, "bulk.json"), bulkClaimCount)
	if err != nil {
		return err
	}
	if _, err := cores.PinCurrentProcess(); err != nil {
		return err
	}
	for _, measure := range []func(*cluster){
		func(nodes *cluster) {
			b.report.Submissions = b.measurePuts(ctx, nodes, b.writerCount, mixed.submissions)
		},
		func(nodes *cluster) { b.report.Bodies = b.measurePuts(ctx, nodes, b.writerCount, mixed.bodies) },
		func(nodes *cluster) { b.report.BulkSubmissions = b.measureBulk(ctx, nodes, bulk.submissions) },
		func(nodes *cluster) { b.report.BulkBodies = b.measureBulk(ctx, nodes, bulk.bodies) },
		func(nodes *cluster) { b.report.Gets, err = b.measureGets(ctx, nodes) },
	} {
		if err := b.runOnNewCluster(ctx, cores, measure); err != nil {
			return err
		}
	}
	return errors.Join(err, ctx.Err())
}

func (b *benchmark) measureRunningCluster(ctx context.Context, submissions []string) error {
	var nodes cluster
	defer nodes.stopNodes()
	for clientURL := range strings.SplitSeq(b.endpoints, ",") {
		if err := nodes.addClient(clientURL); err != nil {
			return err
		}
	}
	if err := nodes.waitUntilReady(ctx); err != nil {
		return err
	}
	b.report.Submissions = b.measurePuts(ctx, &nodes, b.writerCount, submissions)
	return ctx.Err()
}

func (b *benchmark) runOnNewCluster(ctx context.Context, cores affinity.Assignment, measure func(*cluster)) error {
	directory, err := os.MkdirTemp(b.dataDirectory, "etcd-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	var nodes cluster
	defer nodes.stopNodes()
	if err := nodes.startNodes(ctx, directory, cores); err != nil {
		return err
	}
	measure(&nodes)
	return nil
}

func (b *benchmark) runClosedLoop(ctx context.Context, workerCount int, send func(index int) error) throughput {
	var startedCount, errorCount atomic.Int64
	start := time.Now()
	load.RunConcurrently(workerCount, func(int) {
		for time.Since(start) < b.duration && ctx.Err() == nil {
			if send(int(startedCount.Add(1))) != nil {
				errorCount.Add(1)
				_ = wait.Sleep(ctx, errorBackoff) // The loop's condition checks ctx.
			}
		}
	})
	return throughput{float64(startedCount.Load()-errorCount.Load()) / time.Since(start).Seconds(), errorCount.Load()}
}

// measurePuts uses ascending keys, which are the best case for etcd's index.
func (b *benchmark) measurePuts(ctx context.Context, nodes *cluster, writerCount int, values []string) throughput {
	return b.runClosedLoop(ctx, writerCount, func(index int) error {
		_, err := nodes.getClient(index).Put(ctx, fmt.Sprintf("claim/%016x", index), values[index%len(values)])
		return err
	})
}

// measureBulk sends open-loop small puts during bulk puts. A put that fails counts with the time until it failed.
func (b *benchmark) measureBulk(ctx context.Context, nodes *cluster, values []string) bulkResult {
	bulkThroughput := make(chan throughput)
	go func() { bulkThroughput <- b.measurePuts(ctx, nodes, bulkWriterCount, values) }()
	schedule := load.Schedule{Start: time.Now(), Rate: smallPutRate, RequestCount: int(smallPutRate * b.duration.Seconds())}
	latencies := make([]time.Duration, schedule.RequestCount)
	schedule.Run(ctx, func(index int, scheduled time.Duration) {
		_, _ = nodes.getClient(index).Do(ctx, newSmallPut(index))
		latencies[index] = time.Since(schedule.Start) - scheduled
	})
	return bulkResult{<-bulkThroughput, latency.Summarize(latencies)}
}

func newSmallPut(keyIndex int) clientv3.Op {
	return clientv3.OpPut(strconv.Itoa(keyIndex), string(slices.Repeat([]byte{1}, smallValueSize)))
}

func (b *benchmark) measureGets(ctx context.Context, nodes *cluster) (throughput, error) {
	err := parallel.ForEach(ctx, keyCount/putsPerTransaction, func(index int) error {
		puts := make([]clientv3.Op, putsPerTransaction)
		for i := range puts {
			puts[i] = newSmallPut(index*putsPerTransaction + i)
		}
		_, err := nodes.getClient(index).Txn(ctx).Then(puts...).Commit()
		return err
	})
	if err != nil {
		return throughput{}, fmt.Errorf("store %d keys: %w", keyCount, err)
	}
	return b.runClosedLoop(ctx, load.BenchmarkReaderCount, func(index int) error {
		_, err := nodes.getClient(index).Get(ctx, strconv.Itoa(rand.IntN(keyCount)))
		return err
	}), nil
}
