package provision

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// WriteChainsFile updates chains.json from the chains' genesis files and replica directories, if there are several chains.
func WriteChainsFile(layout Layout) error {
	var files fileBatch
	if err := files.addChainsFile(layout); err != nil {
		return err
	}
	return filesystem.ReplaceFiles(files...)
}

// addChainsFile keeps the revocations that a command has recorded only in the present chains.json.
func (b *fileBatch) addChainsFile(layout Layout) error {
	if !layout.HasSeveralChains() {
		return nil
	}
	chains, err := layout.ListChains()
	if err != nil {
		return err
	}
	described, describeErr := b.describeChains(chains)
	copies, copiesErr := layout.loadChainsFileCopies()
	if err := cmp.Or(describeErr, copiesErr); err != nil {
		return err
	}
	for i, chain := range chains {
		file, err := b.readFile(chain.Layout.joinPath(chainFile)) // RestoreChain replaces it in the same batch.
		if err := cmp.Or(err, json.Unmarshal(file.Content, &chain)); err != nil {
			return err
		}
		chain.mergeRevocations(described[i].Genesis, copies...)
	}
	content, err := genesis.EncodeChains(described)
	*b = append(*b, filesystem.File{Path: layout.ChainsPath(), Content: content, Mode: publicFileMode})
	return err
}

// describeChains returns the public form of chains.
func (b *fileBatch) describeChains(chains []Chain) (described []genesis.Chain, _ error) {
	for _, chain := range chains {
		file, fileErr := b.readFile(chain.Layout.GenesisPath())
		document, parseErr := genesis.Parse(file.Content)
		replicas, replicasErr := chain.Layout.ListReplicas()
		if err := cmp.Or(fileErr, parseErr, replicasErr); err != nil {
			return nil, fmt.Errorf("chain %s: %w", chain.Name, err)
		}
		entry := genesis.Chain{Name: chain.Name, PortOffset: chain.PortOffset, Genesis: document}
		if !slices.Equal(replicas, document.Replicas) {
			entry.RegistryURLs = (&genesis.Genesis{Replicas: replicas}).ListClientURLs()
		}
		described = append(described, entry)
	}
	return described, nil
}

// loadChainsFileCopies returns each genesis in the cluster directory's chains.json, and in the hosts' copies of that file.
func (l Layout) loadChainsFileCopies() (copies []*genesis.Genesis, _ error) {
	for _, path := range append(l.GetRoot().listPaths(chainsFile), l.listHostPaths(installedChainsPath)...) {
		chains, err := genesis.LoadChains(path)
		if err != nil {
			return nil, err
		}
		for _, chain := range chains {
			copies = append(copies, chain.Genesis)
		}
	}
	return copies, nil
}

// mergeRevocations gives document, a genesis of c, the revocations of those copies that are of the same cluster.
func (c Chain) mergeRevocations(document *genesis.Genesis, copies ...*genesis.Genesis) {
	for _, other := range copies {
		if !c.isReplaced(other.Signers) {
			document.MergeRevocations(other)
		}
	}
}
