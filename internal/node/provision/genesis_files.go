package provision

import (
	"cmp"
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
	chain, chainErr := layout.loadChain()
	copies, copiesErr := layout.loadChainsFileCopies()
	if err := cmp.Or(chainErr, copiesErr); err != nil {
		return nil, err
	}
	nodePaths, installed := layout.listNodePaths(genesisFile), layout.getInstalledPaths()
	for _, copyPath := range slices.Concat(nodePaths, layout.listHostPaths(installed.Genesis), layout.listHostPaths(path.Join(installed.ReplicaDirectory, genesisFile))) {
		other, err := genesis.Load(copyPath)
		if err != nil {
			return nil, err
		}
		copies = append(copies, other)
	}
	chain.mergeRevocations(document, copies...)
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
	chain, err := layout.loadChain()
	if err != nil {
		return nil, err
	}
	files, err := buildGenesisFiles(layout, func(document *genesis.Genesis) {
		chain.mergeRevocations(document, copies...)
		merged = document
	})
	if err != nil {
		return nil, err
	}
	return merged, filesystem.ReplaceFiles(files...)
}

// buildAllGenesisFiles is buildGenesisFiles for every chain. The root's genesis file is last.
func buildAllGenesisFiles(root Layout, edit func(Chain, *genesis.Genesis)) (files []filesystem.File, _ error) {
	chains, err := root.ListChains()
	if err != nil {
		return nil, err
	}
	for _, chain := range slices.Backward(chains) {
		edited, err := buildGenesisFiles(chain.Layout, func(document *genesis.Genesis) { edit(chain, document) })
		if err != nil {
			return nil, err
		}
		files = append(files, edited...)
	}
	return files, nil
}
