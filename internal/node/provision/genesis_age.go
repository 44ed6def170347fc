package provision

import (
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// isGenesisOriginal reports whether the file at genesisPath, which holds document, is known to be that of the replica's first
// start: it is older than dataDirectory and each subdirectory, which that start created, and its replicas are those that bcr init gave signers.
func isGenesisOriginal(document *genesis.Genesis, genesisPath, dataDirectory string) bool {
	file, err := os.Stat(genesisPath)
	if err != nil || !filesystem.MayExist(dataDirectory) {
		return false
	}
	for _, name := range []string{".", LogDirectory, StateDirectory, BodiesDirectory, HeadersDirectory} {
		directory, err := os.Stat(filepath.Join(dataDirectory, name))
		if !os.IsNotExist(err) && (err != nil || file.ModTime().After(directory.ModTime())) {
			return false
		}
	}
	var ids []uint64
	for _, replica := range document.Replicas {
		ids = append(ids, replica.ID)
	}
	slices.Sort(ids)
	return document.Signers == nil || slices.Equal(ids, slices.Sorted(maps.Keys(document.Signers)))
}
