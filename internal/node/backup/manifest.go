package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

// manifestFile lists the files of a restored data directory with their checksums, until its replica first starts.
const manifestFile = "RESTORED"

var storeDirectories = []string{provision.LogDirectory, provision.StateDirectory, provision.BodiesDirectory, provision.HeadersDirectory}

// computeChecksums returns the checksum of each file in the stores of dataDirectory, by its relative path.
func computeChecksums(dataDirectory string) (map[string]uint64, error) {
	var names []string
	for _, store := range storeDirectories {
		err := fs.WalkDir(os.DirFS(dataDirectory), store, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				names = append(names, name)
			}
			return err
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	hashes := make([]uint64, len(names))
	err := parallel.ForEach(context.Background(), len(names), func(index int) (err error) {
		hashes[index], err = hashFile(filepath.Join(dataDirectory, names[index]))
		return err
	})
	checksums := make(map[string]uint64, len(names))
	for index, name := range names {
		checksums[name] = hashes[index]
	}
	return checksums, err
}

func hashFile(path string) (uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	digest := xxhash.New()
	_, err = io.Copy(digest, file)
	return digest.Sum64(), err
}

func writeManifest(dataDirectory string) error {
	checksums, err := computeChecksums(dataDirectory)
	if err != nil {
		return err
	}
	content, err := json.Marshal(checksums)
	if err != nil {
		return err
	}
	return filesystem.ReplaceFile(filepath.Join(dataDirectory, manifestFile), content, 0o600)
}

// AcceptRestoredFiles must precede the opening of a replica's stores. At the first start after a restore, it fails unless
// the data directory has exactly the restored files: the stores cannot tell them from those of an earlier cluster. It then makes
// the operator's copy of replicaDirectory durable, because every replica is about to acknowledge writes on top of such a copy.
func AcceptRestoredFiles(fileSystem vfs.FS, replicaDirectory string) error {
	dataDirectory := provision.GetDataDirectory(replicaDirectory)
	path := filepath.Join(dataDirectory, manifestFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var expected map[string]uint64
	if err == nil {
		err = json.Unmarshal(content, &expected)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	actual, err := computeChecksums(dataDirectory)
	if err != nil {
		return err
	}
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected))) {
		actualChecksum, isPresent := actual[name]
		if expectedChecksum, isExpected := expected[name]; isPresent != isExpected || actualChecksum != expectedChecksum {
			return fmt.Errorf("%s differs from what bcr restore wrote, for example in %s: move that directory away, and copy the restored one again", dataDirectory, name)
		}
	}
	roots := []string{replicaDirectory, dataDirectory} // Each may be a link.
	for _, store := range storeDirectories {
		if path := filepath.Join(dataDirectory, store); filesystem.MayExist(path) {
			roots = append(roots, path)
		}
	}
	for _, root := range roots {
		if err := filesystem.SyncTree(fileSystem.OpenDir, root); err != nil {
			return fmt.Errorf("sync the restored files: %w", err)
		}
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return filesystem.SyncDirectory(os.Open, dataDirectory)
}
