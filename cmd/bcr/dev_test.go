package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
)

// startDev runs bcr dev until it is ready, and returns the shell commands that it suggests. The ports of an existing cluster are
// fixed, and another test can have taken them since it stopped, so it waits for them.
func startDev(t *testing.T, directory string, arguments ...string) (dev *exec.Cmd, suggestions []string) {
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		dev = exec.CommandContext(t.Context(), devnettest.BuildBinary(t), "dev", "--data-dir", directory, "--base-port=0",
			"--replicas=3", "--watchers=1")
		if !strings.Contains(strings.Join(arguments, " "), "--blocks=") {
			dev.Args = append(dev.Args, "--source-arg=--blocks=100")
		}
		errorPath := filepath.Join(t.TempDir(), "stderr")
		errorFile, err := os.Create(errorPath)
		require.NoError(t, err)
		dev.Args, dev.Stderr = append(dev.Args, arguments...), errorFile
		output, err := dev.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, cmp.Or(dev.Start(), errorFile.Close()))
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if strings.Contains(lines.Text(), "is ready") {
				return dev, suggestions
			}
			if suggestion, isIndented := strings.CutPrefix(lines.Text(), "  "); isIndented {
				suggestions = append(suggestions, suggestion)
			}
		}
		exitErr := dev.Wait()
		message, err := os.ReadFile(errorPath)
		require.NoError(t, err)
		require.True(t, strings.Contains(string(message), "another cluster uses the ports") && time.Now().Before(deadline), "bcr dev exited with %v: %s", exitErr, message)
	}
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
	t.Parallel()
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

func TestClaimThatEndsBeforeALiquidationIsNotClean(t *testing.T) {
	t.Parallel()
	const liquidatedWallet = "0x5eeb8dcdb81d6e40fce82bceb8b16ab6f44075ec"
	dev, suggestions := startDev(t, t.TempDir(), "--source-arg=--blocks=3000")
	output := runShell(t, append(suggestions,
		"bcr claim submit --through-height 0 --wait --wallet "+liquidatedWallet,
		"! bcr verdict --wallet "+liquidatedWallet+" || exit",
		"bcr claim submit --wallet "+liquidatedWallet,
		"! bcr verdict --wallet "+liquidatedWallet))
	require.Regexp(t, `(?s)Verdict +CLEAN.*Status +FINAL.*Verdict +UNKNOWN.*Verdict +EVENTS_FOUND`, output)
	require.NoError(t, dev.Process.Signal(os.Interrupt))
	require.NoError(t, dev.Wait())
}

func TestDevAddsKeepersSignersAndAChainIDToAnOlderDirectory(t *testing.T) {
	t.Parallel()
	layout := provision.Layout(t.TempDir())
	dev, _ := startDev(t, string(layout), "--keepers=0")
	require.NoError(t, dev.Process.Signal(os.Interrupt))
	require.NoError(t, dev.Wait())
	document, err := genesis.Load(layout.GenesisPath())
	require.NoError(t, err)
	document.Source.ChainID, document.Signers = 0, nil
	require.NoError(t, provision.ReplaceGenesis(layout, document))

	dev, suggestions := startDev(t, string(layout))
	require.Regexp(t, `(?s)never-liquidated +active.*Verdict +CLEAN`, runShell(t, suggestions))
	document, err = genesis.Load(layout.GenesisPath())
	require.NoError(t, err)
	require.Len(t, document.Signers, len(document.Replicas))
	require.NoError(t, dev.Process.Signal(os.Interrupt))
	require.NoError(t, dev.Wait())
}

func TestKilledDevLeavesNoProcess(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux signals a child when its parent dies")
	}
	directory := t.TempDir()
	dev, _ := startDev(t, directory)
	require.Equal(t, 17, countProcesses(directory), "bcr dev, one watcher, and the five other daemons of 3 hosts")
	require.NoError(t, dev.Process.Kill())
	require.Error(t, dev.Wait())
	require.Eventually(t, func() bool { return countProcesses(directory) == 0 }, 20*time.Second, 50*time.Millisecond)
}

// It is not parallel, because its index needs all processors to be built within devIndexTimeout on a busy machine.
func TestDevIsReadyOnlyOnceItsSourceHasAnIndex(t *testing.T) {
	layout, arguments := provision.Layout(t.TempDir()), []string{"--keepers=0", "--source-arg=--blocks=30000"}
	dev, _ := startDev(t, string(layout), arguments...)
	require.NoError(t, dev.Process.Signal(os.Interrupt))
	require.NoError(t, dev.Wait())
	require.NoError(t, os.RemoveAll(filepath.Join(layout.SourceDirectory(), "index")))

	dev, suggestions := startDev(t, string(layout), arguments...)
	exports := slices.DeleteFunc(suggestions, func(command string) bool { return !strings.HasPrefix(command, "export ") })
	runShell(t, append(exports, "bcr index download $BCR_SOURCE --data-dir "+t.TempDir()))
	require.NoError(t, dev.Process.Signal(os.Interrupt))
	require.NoError(t, dev.Wait())
}

func TestDevThatIsInterruptedDuringTheIndexWaitDoesNotReportReadiness(t *testing.T) {
	t.Parallel()
	layout := provision.Layout(t.TempDir())
	first, _ := startDev(t, string(layout), "--keepers=0", "--source-dir="+layout.SourceDirectory()) // It selects one source with the keys.
	require.NoError(t, first.Process.Signal(os.Interrupt))
	require.NoError(t, first.Wait())
	// Without its keys the source publishes no checkpoint, but it indexes the registry's once the replicas run.
	for _, name := range []string{"attestors", "index"} {
		require.DirExists(t, filepath.Join(layout.SourceDirectory(), name))
		require.NoError(t, os.RemoveAll(filepath.Join(layout.SourceDirectory(), name)))
	}

	var output strings.Builder
	dev := exec.CommandContext(t.Context(), first.Path, first.Args[1:]...)
	dev.Stdout, dev.Stderr = &output, os.Stderr
	require.NoError(t, dev.Start())
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(layout.SourceDirectory(), "index", "checkpoint.json"))
		return err == nil
	}, 2*time.Minute, 100*time.Millisecond)
	time.Sleep(2 * time.Second) // On all but a starved machine, the start has ended by then.
	require.NoError(t, dev.Process.Signal(os.Interrupt))
	_ = dev.Wait() // The exit code depends on whether the start had ended.
	require.NotContains(t, output.String(), "is ready")
}

func TestDevRefusesABasePortThatItCannotUse(t *testing.T) {
	t.Parallel()
	runDev := func(directory string, basePort int) string {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		dev := exec.CommandContext(ctx, devnettest.BuildBinary(t), "dev", "--data-dir", directory, fmt.Sprint("--base-port=", basePort), "--source-arg=--blocks=100")
		dev.Cancel = func() error { return dev.Process.Signal(os.Interrupt) }
		output, err := dev.CombinedOutput()
		require.Error(t, err)
		return string(output)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	takenPort := listener.Addr().(*net.TCPAddr).Port
	require.Contains(t, runDev(t.TempDir(), takenPort), "address already in use")
	require.Contains(t, runDev(t.TempDir(), 65400), "expected 1 to 65336")

	directory := t.TempDir()
	dev, _ := startDev(t, directory)
	require.NoError(t, cmp.Or(dev.Process.Signal(os.Interrupt), dev.Wait()))
	require.Contains(t, runDev(directory, takenPort), "holds a cluster with the base port")
}

func TestDevRunsSeveralChainsAndAddsOneToAnExistingCluster(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for _, arguments := range [][]string{nil, {"--chain=base"}, nil} {
		dev, suggestions := startDev(t, directory, append(arguments, "--sweep-threshold=1")...)
		if provision.Layout(directory).HasSeveralChains() {
			require.Regexp(t, `(?s)== ethereum ==.*== base ==.*Verdict +CLEAN.*== base ==\nActive series`, runShell(t, suggestions))
		}
		require.NoError(t, dev.Process.Signal(os.Interrupt))
		require.NoError(t, dev.Wait())
	}
	require.FileExists(t, provision.Layout(directory).ChainsPath())
}
