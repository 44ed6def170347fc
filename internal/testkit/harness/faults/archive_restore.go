package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node/backup"
	"github.com/wuyan-lending/bcr/internal/node/logarchive"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// restoredCluster is the directory of one replica that a restore has filled.
type restoredCluster struct {
	layout provision.Layout
	report *bcrv1.BackupReport
}

// restoreArchive completes config with a new directory, and repeats the restore until it succeeds or ctx ends.
func (i *Injector) restoreArchive(ctx context.Context, cluster *devnet.Cluster, config backup.RestoreConfig) (restored restoredCluster, _ error) {
	addresses, addressErr := devnet.FindFreeAddresses(2)
	directory, directoryErr := os.MkdirTemp(string(cluster.Layout), "restored-")
	if err := errors.Join(addressErr, directoryErr); err != nil {
		return restored, err
	}
	restored.layout = provision.Layout(directory)
	config.Layout, config.ArchiveURL, config.Epoch = restored.layout, i.archive.url, uint64(time.Now().UnixMilli())
	_, err := provision.InitializeCluster(config.Layout, provision.Config{
		Source: cluster.Genesis.Source, Attestors: cluster.Genesis.Attestors, Limits: cluster.Genesis.Limits,
		Replicas: []genesis.Replica{{ID: 1, PeerAddress: addresses[0], ClientURL: "http://" + addresses[1]}},
	})
	for err == nil {
		if restored.report, err = backup.Restore(ctx, config); err == nil || wait.Sleep(ctx, time.Second) != nil {
			break
		}
		err = nil
	}
	return restored, err
}

func (f *fault) runSuccessor(ctx context.Context) error {
	config := backup.RestoreConfig{Published: f.cluster.Genesis, Point: logarchive.RestorePoint{Epoch: 1}, KeepArchive: true}
	restored, err := f.injector.restoreArchive(ctx, f.cluster, config)
	if err != nil {
		return err
	}
	process := devnet.NewProcess("successor", filepath.Join(f.cluster.LogDirectory(), "successor.log"), func() *exec.Cmd {
		return exec.Command(f.injector.harnessBinary, "node", "--data-dir", restored.layout.ReplicaDirectory(1), "--source", strings.Join(f.cluster.SourceURLs, ","))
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
	checkRestore := func(published *genesis.Genesis, point logarchive.RestorePoint, expectedCount uint64) error {
		restored, err := i.restoreArchive(ctx, cluster, backup.RestoreConfig{Published: published, Point: point})
		if err == nil && restored.report.GetClaimCount() != expectedCount {
			return fmt.Errorf("a restore to %+v has %d claims, expected %d", point, restored.report.GetClaimCount(), expectedCount)
		}
		return err
	}
	if err := checkRestore(cluster.Genesis, logarchive.RestorePoint{Epoch: 1, CommitIndex: commitIndex}, claimCount); err != nil || i.successor == nil {
		return err
	}
	published, err := genesis.Load(i.successor.layout.GenesisPath())
	if err != nil {
		return err
	}
	return checkRestore(published, logarchive.RestorePoint{}, i.successor.report.GetClaimCount())
}
