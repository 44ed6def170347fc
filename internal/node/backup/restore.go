package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/progress"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/node/logarchive"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	maxGenesisBytes = 256 << 20
	// packWriterCount is the number of packs that can share one fsync.
	packWriterCount = 16
)

// RestoreConfig configures Restore.
type RestoreConfig struct {
	// Path is that of the backup file, or "-" for standard input.
	Path string
	// ArchiveURL replaces Path. Published then names the registry, and Point selects the commit position.
	ArchiveURL string
	Point      logarchive.RestorePoint
	// KeepArchive makes the new cluster continue with that archive, and leaves the evicted packs there.
	KeepArchive bool
	// Layout is a cluster directory from bcr init whose replicas have never run.
	Layout provision.Layout
	// Epoch is the new registry epoch. It must be above every epoch that the registry has ever had.
	Epoch uint64
	// Freeze starts the registry frozen, so that an unfreeze can replace its attestors.
	Freeze bool
	// FirstReplicaOnly leaves it to the operator to copy the first replica's data directory to the others.
	FirstReplicaOnly bool
	// OnReplicas writes only a plan for RunPlan, and needs ArchiveURL. The report then has no counts.
	OnReplicas bool
	// Published, unless nil, is a genesis of the backup's registry. It supplies only the attestors of unfreezes that the backup lacks.
	Published *genesis.Genesis
	// ReportProgress is optional.
	ReportProgress progress.Func
}

// Restore makes the cluster in config.Layout the successor of the registry in the backup. The cluster keeps its
// replicas, signers, certificate authority and operator token, so no replica of the old cluster can connect to it.
func Restore(ctx context.Context, config RestoreConfig) (*bcrv1.BackupReport, error) {
	cluster, err := genesis.Load(config.Layout.GenesisPath())
	if err != nil {
		return nil, err
	}
	if config.Layout.HasHostFiles() {
		return nil, fmt.Errorf("%s would install another registry than the backup's: restore into a directory from bcr init --source, "+
			"and run bcr init hosts afterwards", config.Layout.HostsDirectory())
	}
	var directories []string
	for _, replica := range cluster.Replicas {
		directory := provision.GetDataDirectory(config.Layout.ReplicaDirectory(replica.ID))
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			return nil, fmt.Errorf("%s is not empty: restore into a new cluster directory from bcr init", directory)
		}
		directories = append(directories, directory)
	}
	if config.FirstReplicaOnly {
		directories = directories[:1]
	}
	job := restoration{RestoreConfig: config, cluster: cluster, fs: vfs.Default, directory: directories[0]}
	switch {
	case config.OnReplicas:
		err = job.writePlan(ctx)
	case config.ArchiveURL != "":
		err = job.restoreArchive(ctx)
	default:
		err = job.restoreFile(ctx, config.Path)
	}
	if err == nil && !config.OnReplicas {
		err = writeManifest(directories[0])
	}
	if err == nil {
		err = copyDirectory(ctx, directories[0], directories[1:], config.ReportProgress)
	}
	if err == nil {
		// Until this write, a replica refuses to start on the state, which is of another registry than its genesis.
		err = provision.RecordRestore(config.Layout, job.document, config.Epoch)
	}
	if err != nil {
		for _, directory := range directories {
			err = errors.Join(err, os.RemoveAll(directory))
		}
		return nil, err
	}
	return job.report, nil
}

// restoration fills the data directory of one replica.
type restoration struct {
	RestoreConfig
	cluster   *genesis.Genesis
	fs        vfs.FS
	directory string
	// isOnReplica means that cluster is already the genesis of the restored registry.
	isOnReplica bool
	// version is the format version of the stream.
	version uint32
	// archive supplies the later entries and the packs, unless it is nil.
	archive *logarchive.Source

	// The results: the genesis of the restored registry, and a summary of its state.
	document *genesis.Genesis
	report   *bcrv1.BackupReport
}

func (r *restoration) restoreFile(ctx context.Context, path string) error {
	file, err := openInput(path)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	stream, err := zstd.NewReader(r.ReportProgress.WrapReader(file, uint64(info.Size())))
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := r.restoreStream(ctx, stream); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (r *restoration) openArchive(ctx context.Context) error {
	if r.Published == nil {
		return errors.New("a restore from an archive needs --genesis with a genesis file of the registry")
	}
	bucket, err := archive.Open(ctx, r.ArchiveURL, r.Published.RegistryID)
	if err == nil {
		r.archive, err = logarchive.OpenSource(ctx, bucket, r.Point)
	}
	if err != nil {
		return err
	}
	if r.Epoch <= r.archive.NewestEpoch {
		return fmt.Errorf("registry epoch %d is not above the archive's newest epoch %d", r.Epoch, r.archive.NewestEpoch)
	}
	return nil
}

func (r *restoration) restoreArchive(ctx context.Context) error {
	if err := r.openArchive(ctx); err != nil {
		return err
	}
	return r.archive.ReadCheckpoint(ctx, r.ReportProgress, func(checkpoint io.Reader) error {
		if err := os.RemoveAll(filepath.Join(r.directory, provision.StateDirectory)); err != nil { // That of a damaged checkpoint
			return err
		}
		return r.restoreStream(ctx, checkpoint)
	})
}

func openInput(path string) (*os.File, error) {
	if path == "-" {
		return os.Stdin, nil
	}
	return os.Open(path)
}

func (r *restoration) restoreStream(ctx context.Context, stream io.Reader) (err error) {
	if err := r.readStart(stream); err != nil {
		return err
	}
	state, err := registry.Open(registry.Config{FS: r.fs, Directory: filepath.Join(r.directory, provision.StateDirectory), Genesis: r.document})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	if err := state.RestoreSnapshot(stream); err != nil {
		return err
	}
	if err := r.beginEpoch(ctx, state); err != nil {
		return err
	}
	view, err := state.View()
	if err != nil {
		return err
	}
	defer view.Release()
	r.report = BuildReport(view)
	if err := addUnfreezes(r.document, r.Published, view); err != nil {
		return err
	}
	if err := r.restorePacks(ctx, stream, state, view); err != nil {
		return err
	}
	// Reading to the end also verifies the checksum of the compressed file.
	if extra, err := io.ReadAll(io.LimitReader(stream, 1)); err != nil || len(extra) > 0 {
		return errors.Join(errors.New("backup does not end after its last pack"), err)
	}
	return nil
}

// beginEpoch first applies the archived log, if there is one.
func (r *restoration) beginEpoch(ctx context.Context, state *registry.Store) error {
	if r.archive != nil {
		if err := r.archive.ReplayLog(ctx, state, r.ReportProgress); err != nil {
			return err
		}
	}
	if r.archive == nil || !r.KeepArchive {
		return state.BeginEpoch(r.Epoch, r.Freeze)
	}
	view, err := state.View()
	if err != nil {
		return err
	}
	defer view.Release()
	if url := view.GetArchive().URL; url != r.ArchiveURL {
		return fmt.Errorf("--keep-archive needs the URL that the registry had at that commit position, which is %q", url)
	}
	return state.BeginEpochWithArchive(r.Epoch, r.Freeze)
}

// readStart reads the part of stream that precedes the state.
func (r *restoration) readStart(stream io.Reader) error {
	if err := r.readHeader(stream); err != nil {
		return err
	}
	return r.readGenesis(stream)
}

func (r *restoration) readHeader(stream io.Reader) error {
	header := make([]byte, len(streamHeader))
	if _, err := io.ReadFull(stream, header); err != nil || !bytes.HasPrefix(header, []byte(streamMagic)) {
		return errors.Join(errors.New("file is not a backup, or its start is damaged"), err)
	}
	if r.version = binary.BigEndian.Uint32(header[len(streamMagic):]); r.version < packedFormatVersion || r.version > formatVersion {
		return fmt.Errorf("backup has format version %d, expected %d to %d", r.version, packedFormatVersion, formatVersion)
	}
	return nil
}

func (r *restoration) readGenesis(stream io.Reader) error {
	encoded, err := readSection(stream, maxGenesisBytes)
	if err == nil {
		r.document, err = genesis.Parse(encoded)
	}
	if err != nil {
		return fmt.Errorf("read genesis: %w", err)
	}
	if r.document.RegistryID == r.cluster.RegistryID && !r.isOnReplica {
		return errors.New("backup is of this cluster directory, whose replicas could rejoin: create a new one with bcr init")
	}
	// Each restore creates new signers. An epoch that wrote nothing to this archive has left no other trace.
	if r.archive != nil && r.Point.Epoch == 0 && !maps.Equal(r.document.Signers, r.Published.Signers) {
		return fmt.Errorf("the signers of --genesis are not those of the archive's newest epoch, so the registry may have had a later one: "+
			"name the genesis file of epoch %[1]d, or set --from-epoch %[1]d, which omits the writes of any later epoch", r.archive.Epoch)
	}
	r.document.Replicas, r.document.CACertificate, r.document.OperatorTokenHash = r.cluster.Replicas, r.cluster.CACertificate, r.cluster.OperatorTokenHash
	r.document.Signers, r.document.SignerChanges = r.cluster.Signers, nil
	return nil
}

// restorePacks also marks the packs and saves the cursor, which spares the first start a scan of the table.
func (r *restoration) restorePacks(ctx context.Context, stream io.Reader, state *registry.Store, view *registry.View) (err error) {
	store, err := packstore.Open(packstore.Config{FS: r.fs, Directory: filepath.Join(r.directory, provision.BodiesDirectory)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	_, generation, cursorErr := store.GetCursor()
	restored, stateErr := packcore.RegistryState{Store: state, RegistryID: r.document.RegistryID}.GetProgress()
	if err := errors.Join(cursorErr, stateErr); err != nil {
		return err
	}
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(packWriterCount)
	err = visitPacks(view, func(pack registry.Pack) error {
		if pack.IsArchived {
			return nil
		}
		getContent, err := r.preparePack(ctx, stream, pack)
		if err != nil {
			return err
		}
		writers.Go(func() error {
			content, err := getContent()
			if err != nil {
				return describePackFailure(pack, err)
			}
			verified := packcore.AssemblePack(pack, [][]byte{content})
			if verified == nil {
				return describePackFailure(pack, errors.New("it does not match its hash or members_root"))
			}
			_, err = store.MarkSealed(generation, uint64(pack.Number), []common.Hash{pack.Name})
			return errors.Join(err, store.Put(packstore.PriorityClaim, packstore.Record{Name: pack.Name, Content: verified, KeepUntilIndex: uint64(view.CommitIndex())}))
		})
		return ctx.Err()
	})
	if err := errors.Join(writers.Wait(), err); err != nil {
		return err
	}
	return errors.Join(store.SetCursor(generation, packstore.Cursor{LogID: restored.LogID, HeldNumber: uint64(restored.PackCount)}), store.FlushIndex())
}

// preparePack reads the stream at once, and leaves a download from the archive to its result, so that several can overlap.
func (r *restoration) preparePack(ctx context.Context, stream io.Reader, pack registry.Pack) (getContent func() ([]byte, error), _ error) {
	if r.archive != nil {
		r.ReportProgress.Report("packs", uint64(pack.Number), 0)
		return func() ([]byte, error) { return r.archive.GetPack(ctx, pack) }, nil
	}
	content, err := r.readPack(stream)
	return func() ([]byte, error) { return content, nil }, err
}

func (r *restoration) readPack(stream io.Reader) ([]byte, error) {
	if r.version == packedFormatVersion {
		members, err := readSection(stream, bodycodec.MaxMembersSize)
		return bodycodec.CompressMembers(members), err
	}
	return readSection(stream, packcodec.MaxBytes)
}

func readSection(stream io.Reader, maxSize uint32) ([]byte, error) {
	var size uint32
	if err := binary.Read(stream, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > maxSize {
		return nil, fmt.Errorf("section has %d bytes, above the limit of %d", size, maxSize)
	}
	content := make([]byte, size)
	_, err := io.ReadFull(stream, content)
	return content, err
}
