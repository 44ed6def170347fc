package backup

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/base/progress"
)

// copyDirectory makes each of targets a durable copy of the directory source.
func copyDirectory(ctx context.Context, source string, targets []string, reportProgress progress.Func) error {
	var names []string
	err := fs.WalkDir(os.DirFS(source), ".", func(name string, _ fs.DirEntry, err error) error {
		names = append(names, name)
		return err
	})
	for i := 0; err == nil && i < len(names); i++ {
		reportProgress.Report("copied_files", uint64(i), uint64(len(names)))
		err = parallel.ForEach(ctx, len(targets), func(targetIndex int) error {
			return copyEntry(filepath.Join(source, names[i]), filepath.Join(targets[targetIndex], names[i]))
		})
	}
	return err
}

// copyEntry durably copies a file, or a directory without its content.
func copyEntry(source, target string) error {
	info, err := os.Stat(source)
	if err != nil {
		return err
	}
	if info.IsDir() {
		err = os.MkdirAll(target, info.Mode().Perm())
	} else {
		err = vfs.Copy(vfs.Default, source, target)
	}
	if err != nil {
		return err
	}
	return filesystem.SyncDirectory(os.Open, filepath.Dir(target))
}
