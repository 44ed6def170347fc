package machine

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildRecord returns 11 samples of a replica with 4 cores, which seals 100 claims a second until finishSecond, and restarts at second 3.
func buildRecord(name string, finishSecond int) (record []Sample) {
	for second := range 11 {
		elapsed, processID, processStart := float64(second), 1, 0.0
		if second > 3 {
			processID, processStart = 2, 3
		}
		sample := Sample{Machine: name, Role: "replica", TimeMs: int64(1000 * second), Counters: map[string]float64{
			cpuUser: 500 + 1.2*elapsed, cpuKernel: 0.8 * elapsed, cpuDiskWait: 0.4 * elapsed, cpuIdle: 1.6 * elapsed,
			formatName(programUser, processID): elapsed - processStart, formatName(programKernel, processID): (elapsed - processStart) / 2,
			formatName(sentBytes, "tunnel"): 5e6 * elapsed, formatName(sentBytes, "link"): 6e6 * elapsed,
		}}
		sample.Metrics = map[string]float64{"bcr_claims_sealed_total{}": 100 * (float64(min(second, finishSecond)) - processStart)}
		record = append(record, sample)
	}
	return record
}

func TestSummaryDividesTimeAcrossARestart(t *testing.T) {
	roles, err := Summarize(buildRecord("a", 10), Period{0, 8000, 10_000})
	require.NoError(t, err)
	usage := roles[0].Machines[0]
	shares := usage.Shares
	require.InDeltaSlice(t, []float64{0.25, 0.125, 0.125, 0.1, 0.4}, []float64{shares.Computing, shares.Kernel, shares.Other, shares.DiskWait, shares.Idle}, 1e-9)
	require.InDeltaSlice(t, []float64{1.5, 6, 100}, []float64{usage.ProgramCores, usage.SentMBPerSecond, usage.MetricRates["bcr_claims_sealed_total{}"]}, 1e-9)
}

func TestSummaryOrdersFinishTimes(t *testing.T) {
	var samples []Sample
	for i, finishSecond := range []int{10, 5, 5, 5, 5, 5, 6, 6, 6, 7} {
		samples = append(samples, buildRecord(fmt.Sprint(i), finishSecond)...)
	}
	roles, err := Summarize(samples, Period{0, 5000, 10_000})
	require.NoError(t, err)
	require.Equal(t, []float64{5, 7, 10}, []float64{roles[0].HalfFinishedSeconds, roles[0].MostFinishedSeconds, roles[0].AllFinishedSeconds})
}

func TestSummaryRefusesAMachineWithoutSamplesInThePeriod(t *testing.T) {
	_, err := Summarize(buildRecord("a", 10), Period{20_000, 30_000, 30_000})
	require.ErrorContains(t, err, "machine a has 0 samples")
}

type cancelingWriter struct {
	io.Writer
	cancel context.CancelFunc
}

func (w cancelingWriter) Write(line []byte) (int, error) {
	defer w.cancel()
	return w.Writer.Write(line)
}

func TestSamplerWritesWhatReadSamplesReads(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var output bytes.Buffer
	require.NoError(t, (&Sampler{Machine: "a", Role: "generator"}).Run(ctx, cancelingWriter{&output, cancel}))
	samples, err := ReadSamples(io.MultiReader(&output, strings.NewReader(`{"machine": "a", "ti`)))
	require.NoError(t, err)
	require.Len(t, samples, 1)
	require.Positive(t, samples[0].Counters[cpuUser])
}

func TestScrapeSumsTheWatchersOfAProcess(t *testing.T) {
	daemon := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(response, "# TYPE bcr_checks_total counter\nbcr_checks_total{result=\"ok\",watcher=\"1\"} 2\nbcr_checks_total{result=\"ok\",watcher=\"2\"} 3\n",
			"# TYPE bcr_job_seconds histogram\nbcr_job_seconds_sum 1.5\nbcr_job_seconds_count 7\n# TYPE bcr_ready gauge\nbcr_ready 1\n")
	}))
	defer daemon.Close()
	metrics, err := (&Sampler{DaemonURL: daemon.URL, HTTPClient: daemon.Client()}).scrapeMetrics(t.Context())
	require.NoError(t, err)
	require.Equal(t, map[string]float64{"bcr_checks_total{ok}": 5, "bcr_job_seconds{}": 1.5}, metrics)
}
