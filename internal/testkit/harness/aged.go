package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/statefile"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/registry/appendlog"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/aging"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// An aged template holds a cluster directory without data, one state, and, once both are complete, the cursor of the
// first decision after the aging.
const (
	templateCluster = "cluster"
	templateState   = "state"
	templateCursor  = "cursor.json"
)

// installAgedCluster fills clusterConfig.Directory from the workload's template, which it builds if necessary. It returns
// the template's cursor.
func (h *Harness) installAgedCluster(ctx context.Context, config *workload.Workload, clusterConfig devnet.Config, seed uint64) (*bcrv1.Cursor, error) {
	template := filepath.Join(cmp.Or(h.options.AgedDirectory, h.directory), fmt.Sprintf("claims-%d-replicas-%d-threshold-%d-keepers-%d",
		config.RetainedClaimCount, config.ReplicaCount, config.SweepThreshold, config.KeeperCount))
	if config.EvictsRetained {
		template += "-evicted"
	}
	cursor := new(bcrv1.Cursor)
	err := statefile.Load(filepath.Join(template, templateCursor), cursor)
	if errors.Is(err, fs.ErrNotExist) {
		cursor, err = h.buildTemplate(ctx, template, config, clusterConfig, seed)
	}
	if err == nil {
		err = linkDirectory(filepath.Join(template, templateCluster), clusterConfig.Directory)
	}
	for id := uint64(1); err == nil && id <= uint64(config.ReplicaCount); id++ {
		dataDirectory := provision.GetDataDirectory(provision.Layout(clusterConfig.Directory).ReplicaDirectory(id))
		err = linkDirectory(filepath.Join(template, templateState), filepath.Join(dataDirectory, provision.StateDirectory))
	}
	return cursor, err
}

func (h *Harness) buildTemplate(ctx context.Context, template string, config *workload.Workload, clusterConfig devnet.Config, seed uint64) (*bcrv1.Cursor, error) {
	if err := os.RemoveAll(template); err != nil {
		return nil, err
	}
	clusterConfig.Directory, clusterConfig.WatcherCount = filepath.Join(template, templateCluster), 0
	var aged aging.Config
	if err := provisionTemplate(ctx, clusterConfig, &aged); err != nil {
		return nil, err
	}
	return h.buildAgedState(ctx, template, clusterConfig.SourceDirectory, config, aged, seed)
}

// AgeRegistry writes the workload's retained claims to AgedDirectory, for the registry of Options.Running, of which only the
// source must run. Each replica then starts from a copy of that state.
func (h *Harness) AgeRegistry(ctx context.Context, config *workload.Workload, seed uint64) (err error) {
	var aged aging.Config
	if aged.Genesis, err = genesis.Load(h.options.Running.GenesisPath); err == nil {
		err = DescribeRegistry(ctx, h.options.Running.SourceURL, h.options.Running.KeyPath, &aged)
	}
	if err == nil {
		_, err = h.buildAgedState(ctx, h.options.AgedDirectory, h.options.SourceDirectory, config, aged, seed)
	}
	return err
}

// DescribeRegistry sets the checkpoint and the funded account in aged.
func DescribeRegistry(ctx context.Context, sourceURL, fundedKeyPath string, aged *aging.Config) error {
	httpClient, err := client.NewHTTPClient(aged.Genesis.CACertificate)
	if err != nil {
		return err
	}
	source, err := bcrv1connect.NewSourceServiceClient(httpClient, sourceURL, client.WithDefaults()).GetSource(ctx, &bcrv1.GetSourceRequest{})
	if err == nil {
		aged.Checkpoint, err = ledger.SignedCheckpointFromProto(source.GetCheckpoint())
	}
	if err == nil {
		aged.Account, err = provision.EnsureAccountKey(fundedKeyPath)
	}
	return err
}

func (h *Harness) buildAgedState(ctx context.Context, template, sourceDirectory string, config *workload.Workload, aged aging.Config, seed uint64) (*bcrv1.Cursor, error) {
	aged.Directory, aged.ClaimCount, aged.EvictsPositions = filepath.Join(template, templateState), config.RetainedClaimCount, config.EvictsRetained
	err := h.scanChain(ctx, sourceDirectory, config, aged.Checkpoint.Height, seed)
	if err == nil {
		aged.DrawClaim, err = h.corpus.NewRetainedClaimDrawer(config)
	}
	if err != nil {
		return nil, err
	}
	h.options.Logger.Info("aging the registry", "claim_count", aged.ClaimCount, "directory", template)
	cursor, err := aging.BuildState(ctx, aged)
	if err != nil {
		return nil, fmt.Errorf("age the registry: %w", err)
	}
	return cursor, statefile.Save(filepath.Join(template, templateCursor), cursor)
}

// provisionTemplate starts a cluster for its genesis, funded account and checkpoint, which it sets in aged. It then stops
// the cluster and deletes the replicas' data.
func provisionTemplate(ctx context.Context, clusterConfig devnet.Config, aged *aging.Config) error {
	started, err := devnet.Start(ctx, clusterConfig)
	if err != nil {
		return err
	}
	aged.Genesis = started.Genesis
	err = errors.Join(DescribeRegistry(ctx, started.SourceURL, started.Layout.FundedKeyPath(), aged), started.Close())
	for _, replica := range started.ListReplicas() {
		err = errors.Join(err, os.RemoveAll(provision.GetDataDirectory(replica.Directory)))
	}
	return err
}

// isImmutable reports whether entry is a table of Pebble, a run of the claim index or a full segment of a claim log.
func isImmutable(entry fs.DirEntry) bool {
	info, err := entry.Info()
	extension := filepath.Ext(entry.Name())
	return extension == ".sst" || extension == ".run" || err == nil && info.Size() == appendlog.SegmentBytes
}

// linkDirectory copies source to target, except that it hard-links immutable files.
func linkDirectory(source, target string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		sourcePath, targetPath := filepath.Join(source, name), filepath.Join(target, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(targetPath, 0o700)
		case isImmutable(entry):
			return vfs.LinkOrCopy(vfs.Default, sourcePath, targetPath)
		default:
			return errors.Join(vfs.Copy(vfs.Default, sourcePath, targetPath), os.Chmod(targetPath, 0o600))
		}
	})
}
