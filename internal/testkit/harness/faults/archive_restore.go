package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// restoredCluster is the directory of one replica that a restore has filled.
type restoredCluster struct {
	layout provision.Layout
	report *bcrv1.BackupReport
}

// restoreArchive repeats bcr restore with flags in a new directory, until it succeeds or ctx ends. published has the genesis file.
func (i *Injector) restoreArchive(ctx context.Context, cluster *devnet.Cluster, published provision.Layout, flags ...string) (restored restoredCluster, _ error) {
	addresses, addressErr := devnet.FindFreeAddresses(2)
	directory, directoryErr := os.MkdirTemp(string(cluster.Layout), "restored-")
	if err := errors.Join(addressErr, directoryErr); err != nil {
		return restored, err
	}
	restored = restoredCluster{provision.Layout(directory), new(bcrv1.BackupReport)}
	_, err := provision.InitializeCluster(restored.layout, provision.Config{
		Source: cluster.Genesis.Source, Attestors: cluster.Genesis.Attestors, Limits: cluster.Genesis.Limits,
		Replicas: []genesis.Replica{{ID: 1, PeerAddress: addresses[0], ClientURL: "http://" + addresses[1]}},
	})
	if err != nil {
		return restored, err
	}
	arguments := append([]string{"restore", "--json", "--dir", directory, "--genesis", published.GenesisPath(), i.archive.url}, flags...)
	for lastErr := error(nil); ; {
		var messages bytes.Buffer
		command := exec.CommandContext(ctx, i.archive.binary, arguments...)
		command.Stderr = &messages
		output, err := command.Output()
		if err == nil {
			return restored, protojson.Unmarshal(output, restored.report)
		}
		if lastErr == nil || ctx.Err() == nil { // The attempt that ctx has ended names no cause.
			lastErr = fmt.Errorf("%w: %s", err, &messages)
		}
		if wait.Sleep(ctx, time.Second) != nil {
			return restored, lastErr
		}
	}
}

func (f *fault) runSuccessor(ctx context.Context) error {
	restored, err := f.injector.restoreArchive(ctx, f.cluster, f.cluster.Layout, "--from-epoch=1", "--keep-archive")
	if err != nil {
		return err
	}
	process := devnet.NewProcess("successor", filepath.Join(f.cluster.LogDirectory(), "successor.log"), func() *exec.Cmd {
		return exec.Command(f.injector.archive.binary, "node", "--data-dir", restored.layout.ReplicaDirectory(1), "--source", strings.Join(f.cluster.SourceURLs, ","))
	})
	if err := process.Start(); err != nil {
		return err
	}
	defer process.Kill()
	f.record.Detail = fmt.Sprintf("from commit index %d", restored.report.GetCommitIndex())
	f.holdFault(ctx)
	f.injector.mutex.Lock()
	defer f.injector.mutex.Unlock()
	f.injector.successor = &restored
	return process.CheckRunning()
}

// CheckRestores requires a restore of the cluster to commitIndex to have claimCount claims, and one of the newest epoch to have
// those of the last ArchiveRestore. Each verifies every pack. It checks nothing unless the archive has a proxy.
func (i *Injector) CheckRestores(ctx context.Context, cluster *devnet.Cluster, commitIndex, claimCount uint64) error {
	if i.archive == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	checkRestore := func(published provision.Layout, expectedCount uint64, flags ...string) error {
		restored, err := i.restoreArchive(ctx, cluster, published, flags...)
		if err == nil && restored.report.GetClaimCount() != expectedCount {
			return fmt.Errorf("a restore with the flags %v has %d claims, expected %d", flags, restored.report.GetClaimCount(), expectedCount)
		}
		return err
	}
	if err := checkRestore(cluster.Layout, claimCount, "--from-epoch=1", fmt.Sprint("--commit-index=", commitIndex)); err != nil || i.successor == nil {
		return err
	}
	return checkRestore(i.successor.layout, i.successor.report.GetClaimCount())
}
