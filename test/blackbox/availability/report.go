package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

type sampleKind string

const (
	cleanGap       sampleKind = "without CLEAN"
	certificateGap sampleKind = "without certificate"
	verdictDelay   sampleKind = "liquidation to verdict"
	followerDelay  sampleKind = "liquidation to follower"
)

var sampleKinds = []sampleKind{cleanGap, certificateGap, verdictDelay, followerDelay}

// sample is a period in which one lender waited for an answer.
type sample struct {
	Kind sampleKind `json:"kind"`
	// Lender is the index of the replica that the lender prefers.
	Lender     int   `json:"lender"`
	StartMs    int64 `json:"start_ms"`
	DurationMs int64 `json:"duration_ms"`
	// Detail is the height of a liquidation, or the last other answer in a gap.
	Detail string `json:"detail,omitempty"`
}

// fault lasts until the next one starts, and has the samples that end meanwhile.
type fault struct {
	name       string
	startMs    int64
	maxSamples map[sampleKind]sample
}

func readJSONLines[Value any](path string) (values []Value, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var value Value
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			return values, nil
		} else if err != nil {
			return nil, fmt.Errorf("read line %d of %s: %w", len(values)+1, path, err)
		}
		values = append(values, value)
	}
}

// readFaults returns the period before the first fault, and the faults of the file at path, which may be empty.
func readFaults(path string) ([]fault, error) {
	faults := []fault{{name: "none", maxSamples: map[sampleKind]sample{}}}
	if path == "" {
		return faults, nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read -faults: %w", err)
	}
	for line := range strings.Lines(string(content)) {
		start, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		startMs, err := strconv.ParseInt(start, 10, 64)
		if err != nil || startMs < faults[len(faults)-1].startMs {
			return nil, fmt.Errorf("line %d of %s does not start with a time in ascending order", len(faults), path)
		}
		faults = append(faults, fault{name, startMs, map[sampleKind]sample{}})
	}
	return faults, nil
}

// printReport prints the longest sample of each kind for each fault, in seconds.
func printReport(output io.Writer, samplesPath, faultsPath string) error {
	faults, err := readFaults(faultsPath)
	if err != nil {
		return err
	}
	samples, err := readJSONLines[sample](samplesPath)
	if err != nil {
		return err
	}
	for _, item := range samples {
		for _, candidate := range slices.Backward(faults) {
			if candidate.startMs <= item.StartMs+item.DurationMs {
				if item.DurationMs >= candidate.maxSamples[item.Kind].DurationMs {
					candidate.maxSamples[item.Kind] = item
				}
				break
			}
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "fault\t")
	for _, kind := range sampleKinds {
		fmt.Fprint(table, kind, "\t")
	}
	fmt.Fprintln(table, "answer instead of CLEAN")
	for _, row := range faults {
		fmt.Fprint(table, row.name, "\t")
		for _, kind := range sampleKinds {
			if longest, ok := row.maxSamples[kind]; ok {
				fmt.Fprintf(table, "%.2f\t", float64(longest.DurationMs)/1000)
			} else {
				fmt.Fprint(table, "-\t")
			}
		}
		fmt.Fprintf(table, "%.60s\n", row.maxSamples[cleanGap].Detail)
	}
	return table.Flush()
}
