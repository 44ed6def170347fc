//go:build unix

package replica_test

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/replica"
)

// BenchmarkOpenLoop offers one 1 KiB command and one linearizable read per operation, at a fixed rate, to five
// replicas with TLS and fsync. Run it with -benchtime 5s.
func BenchmarkOpenLoop(b *testing.B) {
	const replicaCount = 5
	cluster, command := startCluster(b, replicaCount, replicaCount), make([]byte, 1024)
	for _, rate := range []time.Duration{100, 10_000, 30_000} {
		b.Run(fmt.Sprintf("rate=%d", rate), func(b *testing.B) {
			writes, reads := make([]time.Duration, b.N), make([]time.Duration, b.N)
			var requests sync.WaitGroup
			startTime, startCPU := time.Now(), getCPUTime(b)
			for i := range b.N {
				time.Sleep(time.Until(startTime.Add(time.Duration(i) * time.Second / rate)))
				target, sendTime := cluster.replicas[uint64(i%replicaCount+1)], time.Now()
				requests.Go(func() {
					_, err := target.Propose(b.Context(), replica.PriorityNormal, command)
					writes[i] = time.Since(sendTime)
					assert.NoError(b, err)
				})
				requests.Go(func() {
					_, err := target.WaitLinearizable(b.Context())
					reads[i] = time.Since(sendTime)
					assert.NoError(b, err)
				})
			}
			requests.Wait()
			b.ReportMetric((getCPUTime(b)-startCPU).Seconds()/b.Elapsed().Seconds()/replicaCount, "cores/replica")
			reportPercentiles(b, "write", writes)
			reportPercentiles(b, "read", reads)
		})
	}
}

// BenchmarkReadBarrier issues linearizable reads from 200 closed-loop readers on each of five replicas. Each reader
// then works for readWork, as a handler would, so that the reads arrive one by one.
func BenchmarkReadBarrier(b *testing.B) {
	const replicaCount, readerCount, readWork = 5, 1000, 10 * time.Microsecond
	cluster := startCluster(b, replicaCount, replicaCount)
	b.Run("readers=1000", func(b *testing.B) {
		var readers sync.WaitGroup
		startCPU := getCPUTime(b)
		for i := range readerCount {
			readers.Go(func() {
				for range b.N / readerCount {
					_, err := cluster.replicas[uint64(i%replicaCount+1)].WaitLinearizable(b.Context())
					assert.NoError(b, err)
					for startTime := time.Now(); time.Since(startTime) < readWork; {
						continue
					}
				}
			})
		}
		readers.Wait()
		b.ReportMetric(float64((getCPUTime(b)-startCPU)/time.Duration(b.N)-readWork), "cpu-ns/read")
	})
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func reportPercentiles(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for _, percentile := range []int{50, 99} {
		b.ReportMetric(latencies[len(latencies)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percentile))
	}
}
