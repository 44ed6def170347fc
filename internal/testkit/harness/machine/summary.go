package machine

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
)

// finishedShare of a machine's work marks its finish, because keepers and probes add a little work for as long as it runs.
const finishedShare = 0.999

// workMetrics has, for each role, the prefix of the metrics that count its work. For any other role, it is the programs' processor time.
var workMetrics = map[string]string{
	"replica": "bcr_claims_sealed_total",
	"gateway": "bcr_requests_total{SubmitClaim,OK}",
	"watcher": "bcr_watcher_checked_claims_total",
}

// Period has the times of a run, in Unix milliseconds. Usage is measured until MeasuredEndMs, and finish times until EndMs.
type Period struct{ StartMs, MeasuredEndMs, EndMs int64 }

// Shares divides the time of all cores of a machine. They sum to 1.
type Shares struct {
	// Computing and Kernel are the user and the system time of this module's programs. The latter is mostly sending and receiving.
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"`
	// Other is interrupts, kernel threads and other programs, such as a network tunnel.
	Other float64 `json:"other"`
	// DiskWait is idle time during which a thread waited for the disk, and Stolen is time that the hypervisor withheld.
	DiskWait float64 `json:"disk_wait"`
	Stolen   float64 `json:"stolen"`
	Idle     float64 `json:"idle"`
}

// Usage describes one machine. The network's and the disk's figures are those of the busiest device, because devices can be stacked.
type Usage struct {
	Machine string `json:"machine"`
	Shares  Shares `json:"shares"`
	// ProgramCores is the mean number of cores that this module's programs used.
	ProgramCores         float64 `json:"program_cores"`
	SentMBPerSecond      float64 `json:"sent_mb_per_second"`
	ReceivedMBPerSecond  float64 `json:"received_mb_per_second"`
	DiskReadMBPerSecond  float64 `json:"disk_read_mb_per_second"`
	DiskWriteMBPerSecond float64 `json:"disk_write_mb_per_second"`
	DiskBusyShare        float64 `json:"disk_busy_share"`
	// FinishSeconds is the time from the start until the machine had done finishedShare of its work.
	FinishSeconds float64 `json:"finish_seconds"`
	// UnansweredCount is the number of measured samples without metrics.
	UnansweredCount int `json:"unanswered_count"`
	// MetricRates has each metric's increase a second. That of a duration is the mean number of operations in progress.
	MetricRates map[string]float64 `json:"metric_rates,omitempty"`
}

// Role has the machines of one role.
type Role struct {
	Name     string  `json:"name"`
	Machines []Usage `json:"machines"`
	// The times from the start at which half, 90% and all of the machines had finished.
	HalfFinishedSeconds float64 `json:"half_finished_seconds"`
	MostFinishedSeconds float64 `json:"most_finished_seconds"`
	AllFinishedSeconds  float64 `json:"all_finished_seconds"`
}

// ReadSamples reads the output of a Sampler. It ignores a truncated last line, which a kill can leave.
func ReadSamples(input io.Reader) (samples []Sample, _ error) {
	for decoder := json.NewDecoder(input); ; {
		var sample Sample
		if err := decoder.Decode(&sample); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return samples, nil
		} else if err != nil {
			return nil, fmt.Errorf("sample %d: %w", len(samples)+1, err)
		}
		samples = append(samples, sample)
	}
}

// Summarize returns the roles of samples, which can be of any machines and in any order, by name.
func Summarize(samples []Sample, period Period) (roles []Role, _ error) {
	records := map[string][]Sample{}
	for _, sample := range samples {
		records[sample.Machine] = append(records[sample.Machine], sample)
	}
	machines := map[string][]Usage{}
	for _, name := range slices.Sorted(maps.Keys(records)) {
		usage, err := summarizeMachine(records[name], period)
		if err != nil {
			return nil, err
		}
		machines[records[name][0].Role] = append(machines[records[name][0].Role], usage)
	}
	for _, name := range slices.Sorted(maps.Keys(machines)) {
		var finishes []float64
		for _, usage := range machines[name] {
			finishes = append(finishes, usage.FinishSeconds)
		}
		slices.Sort(finishes)
		getFinish := func(share float64) float64 { return finishes[int(math.Ceil(share*float64(len(finishes))))-1] }
		roles = append(roles, Role{name, machines[name], getFinish(0.5), getFinish(0.9), getFinish(1)})
	}
	return roles, nil
}

func summarizeMachine(record []Sample, period Period) (Usage, error) {
	slices.SortFunc(record, func(left, right Sample) int { return cmp.Compare(left.TimeMs, right.TimeMs) })
	usage := Usage{Machine: record[0].Machine, MetricRates: map[string]float64{}}
	measured := selectSamples(record, period.StartMs, period.MeasuredEndMs)
	if len(measured) < 2 {
		return usage, fmt.Errorf("machine %s has %d samples from %d to %d, and needs 2", usage.Machine, len(measured), period.StartMs, period.MeasuredEndMs)
	}
	seconds := float64(measured[len(measured)-1].TimeMs-measured[0].TimeMs) / 1000
	var counters, metrics increases
	for _, sample := range measured {
		counters.addValues(sample.Counters)
		if metrics.addValues(sample.Metrics); sample.Metrics == nil {
			usage.UnansweredCount++
		}
	}
	for name, increase := range metrics.totals {
		usage.MetricRates[name] = increase / seconds
	}
	user, kernel := counters.sumMatching(programUser), counters.sumMatching(programKernel)
	total, busy := counters.sumMatching("cpu_"), counters.totals[cpuUser]+counters.totals[cpuKernel]
	usage.Shares = Shares{
		Computing: user / total, Kernel: kernel / total, Other: (busy - user - kernel) / total,
		DiskWait: counters.totals[cpuDiskWait] / total, Stolen: counters.totals[cpuStolen] / total, Idle: counters.totals[cpuIdle] / total,
	}
	getMBRate := func(name string) float64 { return counters.findLargest(name) / 1e6 / seconds }
	usage.SentMBPerSecond, usage.ReceivedMBPerSecond = getMBRate(sentBytes), getMBRate(receivedBytes)
	usage.DiskReadMBPerSecond, usage.DiskWriteMBPerSecond = getMBRate(diskReadBytes), getMBRate(diskWriteBytes)
	usage.ProgramCores, usage.DiskBusyShare = (user+kernel)/seconds, counters.findLargest(diskBusy)/seconds
	usage.FinishSeconds = float64(findFinishMs(selectSamples(record, period.StartMs, period.EndMs))-period.StartMs) / 1000
	return usage, nil
}

func selectSamples(record []Sample, startMs, endMs int64) []Sample {
	return slices.DeleteFunc(slices.Clone(record), func(sample Sample) bool { return sample.TimeMs < startMs || sample.TimeMs > endMs })
}

// findFinishMs returns the time of the first sample by which the machine had done finishedShare of the work in record.
func findFinishMs(record []Sample) int64 {
	prefix, hasMetric := workMetrics[record[0].Role]
	var work increases
	totals := make([]float64, len(record))
	for i, sample := range record {
		if hasMetric {
			work.addValues(sample.Metrics)
		} else {
			work.addValues(sample.Counters)
		}
		totals[i] = work.sumMatching(cmp.Or(prefix, programUser))
	}
	index, _ := slices.BinarySearch(totals, finishedShare*totals[len(totals)-1])
	return record[index].TimeMs
}

// increases sums the increases of counters. One that falls or first appears has started from 0, as in a restarted process.
type increases struct{ previous, totals map[string]float64 }

func (i *increases) addValues(values map[string]float64) {
	if values == nil {
		return
	}
	if i.previous == nil {
		i.previous, i.totals = values, map[string]float64{}
	}
	for name, value := range values {
		if i.totals[name] += value; value >= i.previous[name] {
			i.totals[name] -= i.previous[name]
		}
	}
	i.previous = values
}

func (i *increases) listMatching(prefix string) (matching []float64) {
	for name, total := range i.totals {
		if strings.HasPrefix(name, prefix) {
			matching = append(matching, total)
		}
	}
	return matching
}

func (i *increases) sumMatching(prefix string) (sum float64) {
	for _, total := range i.listMatching(prefix) {
		sum += total
	}
	return sum
}

func (i *increases) findLargest(prefix string) float64 {
	return slices.Max(append(i.listMatching(prefix), 0))
}
