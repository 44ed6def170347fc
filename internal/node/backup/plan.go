package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/progress"
	"github.com/wuyan-lending/bcr/internal/base/statefile"
	"github.com/wuyan-lending/bcr/internal/node/logarchive"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// stagingDirectory receives the stores in a data directory that has a plan. It is complete once it has manifestFile.
const stagingDirectory = "restoring"

// restorePlan lets each replica download its own data, so that no single link carries a copy for all of them. It has every input that
// affects the state, and an exact commit index, so all replicas reach the same one.
type restorePlan struct {
	ArchiveURL  string                  `json:"archive_url"`
	Point       logarchive.RestorePoint `json:"point"`
	Epoch       uint64                  `json:"epoch"`
	Freeze      bool                    `json:"freeze"`
	KeepArchive bool                    `json:"keep_archive"`
}

// writePlan reads only the genesis of a checkpoint and the names of the log's objects.
func (r *restoration) writePlan(ctx context.Context) error {
	if err := r.openArchive(ctx); err != nil {
		return err
	}
	if err := r.archive.ReadCheckpoint(ctx, nil, r.readStart); err != nil {
		return err
	}
	point, err := r.archive.FindExactPoint(ctx)
	if err != nil {
		return err
	}
	for _, unfreeze := range r.Published.Unfreezes { // Each replica verifies them against its state.
		r.document.MergeUnfreeze(unfreeze)
	}
	r.report = &bcrv1.BackupReport{RegistryId: r.document.RegistryID.Hex(), RegistryEpoch: r.Epoch, CommitIndex: point.CommitIndex}
	if err := filesystem.CreateDirectory(r.directory, 0o700); err != nil {
		return err
	}
	return statefile.Save(filepath.Join(r.directory, provision.RestorePlanFile), restorePlan{r.ArchiveURL, point, r.Epoch, r.Freeze, r.KeepArchive})
}

// RunPlan fills the data directory of replica from the archive if Restore has left a plan there. It must precede AcceptRestoredFiles.
// After a crash it downloads again, or only finishes moving the complete stores.
func RunPlan(ctx context.Context, replica *provision.Replica, reportProgress progress.Func) error {
	planPath, staging := filepath.Join(replica.DataDirectory, provision.RestorePlanFile), filepath.Join(replica.DataDirectory, stagingDirectory)
	var plan restorePlan
	if err := statefile.Load(planPath, &plan); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if plan.Epoch != replica.RestoredEpoch {
		return fmt.Errorf("%s is for registry epoch %d, but the replica's other files are for epoch %d: copy all of them from one restore", planPath, plan.Epoch, replica.RestoredEpoch)
	}
	if !filesystem.MayExist(filepath.Join(staging, manifestFile)) && !filesystem.MayExist(filepath.Join(replica.DataDirectory, manifestFile)) {
		if err := plan.downloadStores(ctx, replica, staging, reportProgress); err != nil {
			return fmt.Errorf("restore %s: %w", replica.DataDirectory, err)
		}
	}
	for _, name := range []string{provision.StateDirectory, provision.BodiesDirectory, manifestFile} {
		if err := os.Rename(filepath.Join(staging, name), filepath.Join(replica.DataDirectory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := filesystem.SyncDirectory(os.Open, replica.DataDirectory); err != nil {
			return err
		}
	}
	if err := cmp.Or(os.RemoveAll(staging), os.Remove(planPath)); err != nil {
		return err
	}
	return filesystem.SyncDirectory(os.Open, replica.DataDirectory)
}

func (p restorePlan) downloadStores(ctx context.Context, replica *provision.Replica, staging string, reportProgress progress.Func) error {
	for _, store := range storeDirectories {
		if filesystem.MayExist(filepath.Join(replica.DataDirectory, store)) {
			return fmt.Errorf("it has %s beside %s: move the old data away, or remove that file if this replica has already been restored", store, provision.RestorePlanFile)
		}
	}
	if err := os.RemoveAll(staging); err != nil {
		return err
	}
	job := restoration{cluster: replica.Genesis, fs: vfs.Default, directory: staging, isOnReplica: true, RestoreConfig: RestoreConfig{
		ArchiveURL: p.ArchiveURL, Point: p.Point, KeepArchive: p.KeepArchive,
		Epoch: p.Epoch, Freeze: p.Freeze, Published: replica.Genesis, ReportProgress: reportProgress,
	}}
	if err := job.restoreArchive(ctx); err != nil {
		return err
	}
	if !bytes.Equal(encodeUnfreezes(job.document), encodeUnfreezes(replica.Genesis)) {
		return fmt.Errorf("the unfreezes of the genesis file are not those at commit index %d: repeat the restore without --on-replicas", p.Point.CommitIndex)
	}
	return writeManifest(staging)
}

func encodeUnfreezes(document *genesis.Genesis) []byte {
	encoded, _ := json.Marshal(slices.SortedFunc(slices.Values(document.Unfreezes), func(left, right genesis.Unfreeze) int { // They were parsed from JSON.
		return cmp.Compare(left.Attestors.Epoch, right.Attestors.Epoch)
	}))
	return encoded
}
