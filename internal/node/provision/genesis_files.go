package provision

import (
	"fmt"
	"path"
	"slices"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// buildGenesisFiles returns the edited genesis file of layout, and a copy for every replica and gateway directory.
// Each has the revocations of every genesis file in layout, because a command records one only in the copy that it is given.
func buildGenesisFiles(layout Layout, edit func(*genesis.Genesis)) (files []filesystem.File, _ error) {
	document, err := genesis.Load(layout.GenesisPath())
	if err != nil {
		return nil, err
	}
	if filesystem.MayExist(layout.joinPath(replicaFile)) {
		return nil, fmt.Errorf("%s is one replica's directory; expected the cluster directory that bcr init wrote", layout)
	}
	nodePaths := layout.listNodePaths(genesisFile)
	for _, copyPath := range slices.Concat(nodePaths, layout.listHostPaths(installedPaths.Genesis), layout.listHostPaths(path.Join(installedPaths.ReplicaDirectory, genesisFile))) {
		other, err := genesis.Load(copyPath)
		if err != nil {
			return nil, err
		}
		document.MergeRevocations(other)
	}
	edit(document)
	content, err := document.Encode()
	for _, filePath := range append(nodePaths, layout.GenesisPath()) {
		files = append(files, filesystem.File{Path: filePath, Content: content, Mode: publicFileMode})
	}
	return files, err
}

// MergeRevocations gives the genesis files of layout, its replicas and its gateways each other's revocations, and those of
// copies. It returns the result.
func MergeRevocations(layout Layout, copies ...*genesis.Genesis) (merged *genesis.Genesis, _ error) {
	files, err := buildGenesisFiles(layout, func(document *genesis.Genesis) {
		for _, other := range copies {
			document.MergeRevocations(other)
		}
		merged = document
	})
	if err != nil {
		return nil, err
	}
	return merged, filesystem.ReplaceFiles(files...)
}
