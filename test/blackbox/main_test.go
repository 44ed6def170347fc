package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// startDevCluster runs bcr dev in directory until the test ends, and returns its process id and source URL.
func startDevCluster(t *testing.T, directory string) (processID int, sourceURL string) {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "bcr")
	output, err := exec.Command("go", "build", "-o", binary, "../../cmd/bcr").CombinedOutput()
	require.NoError(t, err, "%s", output)
	command := exec.CommandContext(t.Context(), binary, "dev", "--data-dir", directory,
		"--base-port", "0", "--source-arg=--blocks=200", "--source-arg=--block-interval=250ms")
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.Stderr = os.Stderr
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if _, url, ok := strings.Cut(lines.Text(), "export BCR_SOURCE="); ok {
			return command.Process.Pid, url
		}
	}
	require.FailNow(t, "bcr dev exited without printing BCR_SOURCE")
	return 0, ""
}

// findChildProcess returns the id of the child of parentID that has argument in its command line.
func findChildProcess(parentID int, argument string) (int, error) {
	directories, _ := filepath.Glob("/proc/[0-9]*")
	for _, directory := range directories {
		// A process that has exited meanwhile has no files, and does not match.
		status, _ := os.ReadFile(directory + "/status")
		if !strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", parentID)) {
			continue
		}
		commandLine, _ := os.ReadFile(directory + "/cmdline")
		if slices.Contains(strings.Split(string(commandLine), "\x00"), argument) {
			return strconv.Atoi(filepath.Base(directory))
		}
	}
	return 0, fmt.Errorf("process %d has no child with argument %s", parentID, argument)
}

// waitForLeaderUnderLoad returns the leader's replica id once the load has sealed claims, or 0 if ctx ends.
func waitForLeaderUnderLoad(ctx context.Context, to endpoint) (leaderID uint64) {
	retryUntil(ctx, func() bool {
		open := sendWithRetry(ctx, to, registry.ListClaims, &bcrv1.ListClaimsRequest{Status: statusOpen}).GetClaims()
		if slices.ContainsFunc(open, func(claim *bcrv1.SealedClaim) bool { return claim.GetSeriesId() == 0 }) {
			leaderID = sendWithRetry(ctx, to, registry.GetReplicaStatus, &bcrv1.GetReplicaStatusRequest{}).GetLeaderId()
		}
		return leaderID != 0
	})
	return leaderID
}

func TestPromisesHoldWhenLeaderIsKilled(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	devProcessID, sourceURL := startDevCluster(t, directory)
	cfg := config{
		genesisPath: filepath.Join(directory, "genesis.json"), keyPath: filepath.Join(directory, "funded.key"),
		sourceURLs: sourceURL, builtinName: "never-liquidated", historyPath: filepath.Join(directory, "history.jsonl.gz"),
		duration: 3 * time.Second, drainTimeout: time.Minute, seed: 1, rate: 20, blockCount: 100, walletCount: 1000,
	}
	observer, err := connectCluster(cfg)
	require.NoError(t, err)

	group, ctx := errgroup.WithContext(t.Context())
	var output strings.Builder
	group.Go(func() error { return runChecker(ctx, cfg, &output) })
	leaderID := waitForLeaderUnderLoad(ctx, endpoint{cluster: observer})
	require.NoError(t, context.Cause(ctx))
	leaderDirectory := filepath.Join(directory, fmt.Sprintf("replica-%d", leaderID))
	leaderProcessID, err := findChildProcess(devProcessID, leaderDirectory)
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(leaderProcessID, syscall.SIGKILL))
	retryUntil(ctx, func() bool { return syscall.Kill(leaderProcessID, 0) != nil })

	restarted := exec.CommandContext(t.Context(), fmt.Sprintf("/proc/%d/exe", devProcessID),
		"node", "--data-dir", leaderDirectory, "--source", sourceURL)
	require.NoError(t, restarted.Start())
	t.Cleanup(func() { _ = restarted.Wait() })
	require.NoError(t, group.Wait(), "%s", &output)
}
