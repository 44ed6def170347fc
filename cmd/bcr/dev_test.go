package main

import (
	"bufio"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
)

// startDev runs bcr dev until it is ready, and returns the shell commands that it suggests.
func startDev(t *testing.T, directory string) (dev *exec.Cmd, suggestions []string) {
	dev = exec.CommandContext(t.Context(), devnettest.BuildBinary(t), "dev", "--data-dir", directory, "--base-port=0",
		"--replicas=3", "--watchers=1", "--source-arg=--blocks=100")
	dev.Stderr = os.Stderr
	output, err := dev.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, dev.Start())
	for lines := bufio.NewScanner(output); !strings.Contains(lines.Text(), "is ready"); {
		require.True(t, lines.Scan(), "bcr dev exited")
		if suggestion, isIndented := strings.CutPrefix(lines.Text(), "  "); isIndented {
			suggestions = append(suggestions, suggestion)
		}
	}
	return dev, suggestions
}

func runShell(t *testing.T, commands []string) string {
	shell := exec.CommandContext(t.Context(), "sh", "-ec", strings.Join(commands, "\n"))
	shell.Env = []string{"PATH=" + filepath.Dir(devnettest.BuildBinary(t))}
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// countProcesses returns the number of processes whose command line contains text, on Linux.
func countProcesses(text string) (count int) {
	paths, _ := filepath.Glob("/proc/*/cmdline")
	for _, path := range paths {
		if commandLine, _ := os.ReadFile(path); bytes.Contains(commandLine, []byte(text)) {
			count++
		}
	}
	return count
}

func TestDevSuggestsWorkingCommandsAndKeepsItsData(t *testing.T) {
	directory := t.TempDir()
	dev, suggestions := startDev(t, directory)
	require.Contains(t, runShell(t, suggestions), "CLEAN")
	require.NoError(t, dev.Process.Signal(os.Interrupt))
	require.NoError(t, dev.Wait())
	require.Zero(t, countProcesses(directory))

	dev, suggestions = startDev(t, directory)
	readCommands := slices.DeleteFunc(suggestions, func(command string) bool { return strings.Contains(command, "claim submit") })
	require.Contains(t, runShell(t, readCommands), "CLEAN")
	require.NoError(t, dev.Process.Signal(os.Interrupt))
	require.NoError(t, dev.Wait())
}

func TestKilledDevLeavesNoProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux signals a child when its parent dies")
	}
	directory := t.TempDir()
	dev, _ := startDev(t, directory)
	require.Equal(t, 8, countProcesses(directory))
	require.NoError(t, dev.Process.Kill())
	require.Error(t, dev.Wait())
	require.Eventually(t, func() bool { return countProcesses(directory) == 0 }, 20*time.Second, 50*time.Millisecond)
}
