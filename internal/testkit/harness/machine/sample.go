// Package machine records how each machine of a run spends its time, and summarizes the records by role.
package machine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/wuyan-lending/bcr/internal/base/wait"
)

const (
	sampleInterval = time.Second
	sectorBytes    = 512
	ticksPerSecond = 100
	// programPrefix starts the name of every program of this module.
	programPrefix = "bcr"
)

// The names of a machine's counters. The processor's are in seconds, and sum to the elapsed time times the core count.
const (
	cpuUser        = "cpu_user"
	cpuKernel      = "cpu_kernel"
	cpuDiskWait    = "cpu_disk_wait"
	cpuStolen      = "cpu_stolen"
	cpuIdle        = "cpu_idle"
	programUser    = "program_user"
	programKernel  = "program_kernel"
	sentBytes      = "sent_bytes"
	receivedBytes  = "received_bytes"
	diskReadBytes  = "disk_read_bytes"
	diskWriteBytes = "disk_write_bytes"
	diskBusy       = "disk_busy"
)

// Sample is one line of a machine's record.
type Sample struct {
	Machine string `json:"machine"`
	Role    string `json:"role"`
	TimeMs  int64  `json:"time_ms"`
	// Counters has the machine's own counters. A label in braces names the process or the device of one.
	Counters map[string]float64 `json:"counters"`
	// Metrics has the counters and histogram sums of the machine's daemon. It is nil if the daemon did not answer.
	Metrics map[string]float64 `json:"metrics,omitempty"`
}

// Sampler records one machine.
type Sampler struct {
	Machine, Role string
	// DaemonURL is the listener that serves /metrics, or empty.
	DaemonURL  string
	HTTPClient *http.Client
}

// Run writes one Sample a second as a line of JSON, until ctx ends.
func (s *Sampler) Run(ctx context.Context, output io.Writer) error {
	for encoder := json.NewEncoder(output); ; {
		startTime := time.Now()
		counters, err := readCounters()
		if err != nil {
			return err
		}
		sample := Sample{Machine: s.Machine, Role: s.Role, TimeMs: startTime.UnixMilli(), Counters: counters}
		if s.DaemonURL != "" {
			scrapeContext, cancel := context.WithTimeout(ctx, sampleInterval)
			sample.Metrics, _ = s.scrapeMetrics(scrapeContext) // Faults stop daemons, and the summary counts such samples.
			cancel()
		}
		if err := encoder.Encode(sample); err != nil {
			return err
		}
		if wait.Sleep(ctx, time.Until(startTime.Add(sampleInterval))) != nil {
			return nil
		}
	}
}

func readCounters() (map[string]float64, error) {
	counters := map[string]float64{}
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	return counters, errors.Join(addProcessor(counters, system), addPrograms(counters, system), addNetwork(counters, system), addDisks(counters))
}

func addProcessor(counters map[string]float64, system procfs.FS) error {
	stat, err := system.Stat()
	total := stat.CPUTotal
	counters[cpuUser], counters[cpuKernel] = total.User+total.Nice, total.System+total.IRQ+total.SoftIRQ
	counters[cpuDiskWait], counters[cpuStolen], counters[cpuIdle] = total.Iowait, total.Steal, total.Idle
	return err
}

func addPrograms(counters map[string]float64, system procfs.FS) error {
	processes, err := system.AllProcs()
	for _, process := range processes {
		stat, err := process.Stat()
		if err == nil && strings.HasPrefix(stat.Comm, programPrefix) { // It may have exited.
			counters[formatName(programUser, process.PID)] = float64(stat.UTime) / ticksPerSecond
			counters[formatName(programKernel, process.PID)] = float64(stat.STime) / ticksPerSecond
		}
	}
	return err
}

func addNetwork(counters map[string]float64, system procfs.FS) error {
	devices, err := system.NetDev()
	for name, device := range devices {
		if name != "lo" && device.TxBytes > 0 {
			counters[formatName(sentBytes, name)], counters[formatName(receivedBytes, name)] = float64(device.TxBytes), float64(device.RxBytes)
		}
	}
	return err
}

func addDisks(counters map[string]float64) error {
	system, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	disks, err := system.ProcDiskstats()
	for _, disk := range disks {
		if disk.ReadIOs+disk.WriteIOs > 0 {
			counters[formatName(diskReadBytes, disk.DeviceName)] = float64(disk.ReadSectors * sectorBytes)
			counters[formatName(diskWriteBytes, disk.DeviceName)] = float64(disk.WriteSectors * sectorBytes)
			counters[formatName(diskBusy, disk.DeviceName)] = float64(disk.IOsTotalTicks) / 1000
		}
	}
	return err
}

func formatName(name string, label any) string { return fmt.Sprintf("%s{%v}", name, label) }

// scrapeMetrics sums the series that differ only in their watcher, of which a process can have hundreds.
func (s *Sampler) scrapeMetrics(ctx context.Context) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.DaemonURL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := s.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, err
	}
	metrics := map[string]float64{}
	for name, family := range families {
		for _, series := range family.GetMetric() {
			var labels []string
			for _, label := range series.GetLabel() {
				if label.GetName() != "watcher" {
					labels = append(labels, label.GetValue())
				}
			}
			if value := series.GetCounter().GetValue() + series.GetHistogram().GetSampleSum(); value > 0 && strings.HasPrefix(name, programPrefix) {
				metrics[formatName(name, strings.Join(labels, ","))] += value
			}
		}
	}
	return metrics, nil
}
