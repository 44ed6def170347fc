package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReportHasLongestSampleThatEndsInEachFault(t *testing.T) {
	samplesPath, faultsPath := filepath.Join(t.TempDir(), "samples.jsonl"), filepath.Join(t.TempDir(), "faults.txt")
	require.NoError(t, os.WriteFile(faultsPath, []byte("10000 pause\n20000 kill\n"), 0o600))
	require.NoError(t, os.WriteFile(samplesPath, []byte(`
		{"kind": "without CLEAN", "start_ms": 9990, "duration_ms": 1500, "detail": "TAIL_UNSWEPT"}
		{"kind": "without CLEAN", "start_ms": 15000, "duration_ms": 200}
		{"kind": "liquidation to follower", "start_ms": 21000, "duration_ms": 2250}`), 0o600))
	var output strings.Builder
	require.NoError(t, printReport(&output, samplesPath, faultsPath))
	_, rows, _ := strings.Cut(output.String(), "\n")
	require.Equal(t, "none - - - - pause 1.50 - - - TAIL_UNSWEPT kill - - - 2.25", strings.Join(strings.Fields(rows), " "))
}
