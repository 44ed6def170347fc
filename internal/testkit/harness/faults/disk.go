package faults

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/faults/faultnode"
)

const (
	maxCorruptFileCount = 4
	maxCorruptBytes     = 4096
)

func (f *fault) holdDiskFault(ctx context.Context, diskFault faultnode.DiskFault) error {
	return f.holdConditions(ctx, f.targets,
		func(_ *devnet.Replica, conditions *faultnode.Conditions) { conditions.Disk = diskFault },
		func(_ *devnet.Replica, conditions *faultnode.Conditions) { conditions.Disk = "" })
}

func (f *fault) stallDisks(ctx context.Context) error {
	return f.holdDiskFault(ctx, faultnode.DiskStalled)
}

func (f *fault) fillDisks(ctx context.Context) error { return f.holdDiskFault(ctx, faultnode.DiskFull) }

// failSyncs ends half of the time with a power loss, which exposes the writes whose fsync failed. The replicas
// first run on healthy disks, so that they have time to rely on those writes.
func (f *fault) failSyncs(ctx context.Context) error {
	if f.random.IntN(2) == 0 {
		return f.holdDiskFault(ctx, faultnode.DiskFailingSync)
	}
	f.record.Detail = "followed by a power loss"
	if err := errors.Join(f.holdDiskFault(ctx, faultnode.DiskFailingSync), wait.Sleep(ctx, time.Second), f.cutPower(ctx)); err != nil {
		return err
	}
	return f.runOnTargets((*devnet.Replica).Start)
}

func (f *fault) interruptPower(ctx context.Context) error {
	if err := f.cutPower(ctx); err != nil {
		return err
	}
	f.record.QuorumLost = f.isMajorityTargeted()
	f.holdFault(ctx)
	return f.runOnTargets((*devnet.Replica).Start)
}

// cutPower returns once the targets have dropped their unsynced writes and exited.
func (f *fault) cutPower(ctx context.Context) error {
	return errors.Join(
		f.runOnTargets((*devnet.Replica).CheckRunning),
		f.editConditions(ctx, f.targets, func(_ *devnet.Replica, conditions *faultnode.Conditions) {
			conditions.PowerLossSeed = 1 + f.random.Uint64N(math.MaxUint32)
		}),
		f.editConditions(ctx, f.targets, func(_ *devnet.Replica, conditions *faultnode.Conditions) { conditions.PowerLossSeed = 0 }),
	)
}

// restoreOldDisk copies the target's disk, lets it run for the step's duration, and restarts it on the copy.
func (f *fault) restoreOldDisk(ctx context.Context) error {
	replica := f.targets[0]
	dataDirectory := provision.GetDataDirectory(replica.Directory)
	copyDirectory := dataDirectory + ".old"
	if err := errors.Join(pauseReplica(replica), os.CopyFS(copyDirectory, os.DirFS(dataDirectory)), replica.Resume()); err != nil {
		return err
	}
	f.holdFault(ctx)
	if err := errors.Join(eraseDisk(replica), os.Rename(copyDirectory, dataDirectory)); err != nil {
		return err
	}
	return replica.Start()
}

func (f *fault) eraseDisks(ctx context.Context) error {
	return f.holdOutage(ctx, eraseDisk, (*devnet.Replica).Start)
}

func eraseDisk(replica *devnet.Replica) error {
	if err := killReplica(replica); err != nil {
		return err
	}
	return os.RemoveAll(provision.GetDataDirectory(replica.Directory))
}

// corruptFiles damages files of the running target. It restarts the target after the step's duration, because
// some files are read only at the start.
func (f *fault) corruptFiles(ctx context.Context) error {
	dataDirectory := provision.GetDataDirectory(f.targets[0].Directory)
	names := listNonEmptyFiles(dataDirectory)
	f.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = names[:min(len(names), 1+f.random.IntN(maxCorruptFileCount))]
	for _, name := range names {
		if err := f.corruptFile(filepath.Join(dataDirectory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	f.record.Detail = strings.Join(names, " ")
	f.holdFault(ctx)
	return restartReplica(f.targets[0])
}

// listNonEmptyFiles skips what the replica removes during the walk.
func listNonEmptyFiles(directory string) (names []string) {
	_ = fs.WalkDir(os.DirFS(directory), ".", func(name string, _ fs.DirEntry, _ error) error {
		if info, err := os.Stat(filepath.Join(directory, name)); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			names = append(names, name)
		}
		return nil
	})
	return names
}

// corruptFile inverts one byte or one run of bytes.
func (f *fault) corruptFile(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	offset := f.random.Int64N(info.Size())
	content := make([]byte, min(info.Size()-offset, 1+f.random.Int64N(2)*f.random.Int64N(maxCorruptBytes)))
	if _, err := file.ReadAt(content, offset); err != nil {
		return err
	}
	for i := range content {
		content[i] ^= 0xff
	}
	_, err = file.WriteAt(content, offset)
	return err
}
