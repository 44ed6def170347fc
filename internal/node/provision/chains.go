package provision

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
)

const (
	chainFile      = "chain.json"
	chainsFile     = "chains.json"
	chainDirectory = "chains"
	// stagingPrefix starts the name of a chain's directory until it is complete. No chain's name has it.
	stagingPrefix = "."

	chainFormatVersion = 1
	// portStride is the distance between the ports of consecutive chains on one host.
	portStride = 200
)

// Chain is one registry of a cluster directory, and the content of its chain.json.
//
// The first chain's Layout is the cluster directory itself, the root, with the files of a cluster of one chain. Each further
// chain has the Layout ROOT/chains/NAME, which holds only public files and endpoint URLs. Every key is in the root, and
// nothing that it signs for one chain is valid for another:
//   - Attestors sign the source id, and accounts the registry id.
//   - Peer and gateway certificates carry Scope.
//   - The keys that sign verdicts are derived from a replica's signer.key and Scope.
//   - operator.token has an independent token for each registry.
type Chain struct {
	Layout        Layout `json:"-"`
	FormatVersion int    `json:"format_version"`
	Name          string `json:"name"`
	// PortOffset is added to each port of the first chain.
	PortOffset int `json:"port_offset"`
	// Scope is that of package pki. It is empty for the first chain, and each RestoreChain replaces it.
	Scope string `json:"scope,omitempty"`
	// ReplacedSigners identifies the genesis files from before each RestoreChain, whose revocations no longer apply.
	ReplacedSigners []genesis.Signers `json:"replaced_signers,omitempty"`
}

// GetRoot returns the cluster directory that holds the keys of l, which is l itself for the first chain.
func (l Layout) GetRoot() Layout {
	root := Layout(filepath.Join(string(l), "..", ".."))
	if path, _ := filepath.Abs(string(l)); filepath.Base(filepath.Dir(path)) != chainDirectory || !filesystem.MayExist(root.joinPath(chainFile)) {
		return l
	}
	return root
}

func (l Layout) isRoot() bool { return l.GetRoot() == l }

func (l Layout) isStaging() bool {
	return !l.isRoot() && strings.HasPrefix(l.getBaseName(), stagingPrefix)
}

func (l Layout) getBaseName() string {
	path, _ := filepath.Abs(string(l)) // It fails only without a working directory, and then so does every access.
	return filepath.Base(path)
}

func (l Layout) getChainLayout(name string) Layout {
	return Layout(filepath.Join(string(l.GetRoot()), chainDirectory, name))
}

// ChainsPath returns the path of the public file that describes all chains. It exists if HasSeveralChains.
func (l Layout) ChainsPath() string { return l.GetRoot().joinPath(chainsFile) }

// HasSeveralChains reports whether the cluster directory of l has more than one chain.
func (l Layout) HasSeveralChains() bool { return len(l.listChainLayouts()) > 1 }

// listChainLayouts returns the root, and then the further chains by name.
func (l Layout) listChainLayouts() []Layout {
	layouts := []Layout{l.GetRoot()}
	for _, path := range l.GetRoot().listPaths(chainDirectory + "/[a-z]*/" + chainFile) {
		layouts = append(layouts, Layout(filepath.Dir(path)))
	}
	return layouts
}

// ListChains returns the chains of the cluster directory of l, the root's first.
func (l Layout) ListChains() (chains []Chain, _ error) {
	for _, layout := range l.listChainLayouts() {
		chain, err := layout.loadChain()
		if err != nil {
			return nil, err
		}
		chains = append(chains, chain)
	}
	slices.SortStableFunc(chains[1:], func(left, right Chain) int { return cmp.Compare(left.PortOffset, right.PortOffset) })
	return chains, nil
}

// SelectChains returns the chain with that name or decimal chain id, or all chains if nameOrID is empty.
func (l Layout) SelectChains(nameOrID string) ([]Chain, error) {
	chains, err := l.ListChains()
	if err != nil || nameOrID == "" {
		return chains, err
	}
	described, err := new(fileBatch).describeChains(chains)
	if err != nil {
		return nil, err
	}
	found, err := genesis.FindChain(described, nameOrID)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", l, err)
	}
	return slices.DeleteFunc(chains, func(chain Chain) bool { return chain.Name != found.Name }), nil
}

// loadChain names a root without chain.json after the chain id of its genesis.
func (l Layout) loadChain() (Chain, error) {
	chain, path := Chain{Layout: l, FormatVersion: chainFormatVersion}, l.joinPath(chainFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && l.isRoot() {
		document, err := genesis.Load(l.GenesisPath())
		if err == nil {
			chain.Name = genesis.GetDefaultChainName(document.Source.ChainID)
		}
		return chain, err
	}
	if err == nil {
		err = cmp.Or(json.Unmarshal(content, &chain), genesis.CheckChainName(chain.Name))
	}
	if err == nil && chain.FormatVersion != chainFormatVersion {
		err = fmt.Errorf("format_version is %d, expected %d", chain.FormatVersion, chainFormatVersion)
	}
	if err == nil && !l.isRoot() && (chain.Scope == "" || strings.TrimPrefix(l.getBaseName(), stagingPrefix) != chain.Name) {
		err = fmt.Errorf("expected a scope, and the directory %s", l.getChainLayout(chain.Name))
	}
	if err != nil {
		return chain, fmt.Errorf("%s: %w", path, err)
	}
	return chain, nil
}

func (c Chain) encodeFile() (filesystem.File, error) {
	content, err := json.MarshalIndent(c, "", "  ")
	return filesystem.File{Path: c.Layout.joinPath(chainFile), Content: append(content, '\n'), Mode: publicFileMode}, err
}

func (c Chain) saveFile() error {
	file, err := c.encodeFile()
	if err != nil {
		return err
	}
	return filesystem.ReplaceFiles(file)
}

// NameFirstChain sets the name of the root's chain, which has no other chain yet.
func NameFirstChain(root Layout, name string) error {
	if err := genesis.CheckChainName(name); err != nil {
		return err
	}
	return Chain{Layout: root, FormatVersion: chainFormatVersion, Name: name}.saveFile()
}

// GetNextPortOffset returns the PortOffset of a chain that follows chains on the same hosts.
func GetNextPortOffset(chains []Chain) int {
	return slices.MaxFunc(chains, func(left, right Chain) int { return cmp.Compare(left.PortOffset, right.PortOffset) }).PortOffset + portStride
}

// AddChain adds a chain to the cluster directory root. initialize must create its source and call InitializeCluster, in a
// directory that becomes the chain's only if it succeeds. AddChain updates chains.json, but not the hosts' files.
func AddChain(root Layout, name string, portOffset int, initialize func(Layout) error) (Chain, error) {
	added := Chain{Layout: root.getChainLayout(name), FormatVersion: chainFormatVersion, Name: name, PortOffset: portOffset, Scope: pki.NewScope()}
	chains, err := root.ListChains()
	if err := cmp.Or(genesis.CheckChainName(name), err); err != nil {
		return Chain{}, err
	}
	if slices.ContainsFunc(chains, func(chain Chain) bool { return chain.Name == name }) {
		return Chain{}, fmt.Errorf("%s already has chain %s: %w", root, name, fs.ErrExist)
	}
	if err := chains[0].saveFile(); err != nil {
		return Chain{}, err
	}
	err = added.stageDirectory(func(staged Chain) error {
		if err := initialize(staged.Layout); err != nil {
			return err
		}
		described, err := new(fileBatch).describeChains(append(chains, staged))
		if err == nil {
			err = genesis.ValidateChains(described)
		}
		if err == nil {
			err = adoptOperatorToken(chains, staged)
		}
		if err != nil {
			return err
		}
		return renameDirectory(string(staged.Layout), string(added.Layout))
	})
	if err != nil {
		return Chain{}, err
	}
	return added, WriteChainsFile(root)
}

// stageDirectory calls use with a copy of c in a temporary directory that has only chain.json.
func (c Chain) stageDirectory(use func(staged Chain) error) (err error) {
	c.Layout = c.Layout.getChainLayout(stagingPrefix + c.Name)
	if err := cmp.Or(os.RemoveAll(string(c.Layout)), filesystem.CreateDirectory(string(c.Layout), directoryMode)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(string(c.Layout))) }()
	if err := c.saveFile(); err != nil {
		return err
	}
	return use(c)
}

func renameDirectory(origin, destination string) error {
	if err := os.Rename(origin, destination); err != nil {
		return err
	}
	return filesystem.SyncDirectory(os.Open, filepath.Dir(destination))
}

// FindChainLayouts returns the Layout of the registry registryID in each cluster directory that holds one of filePaths.
// A zero registryID matches only the chain of a directory that has no other.
func FindChainLayouts(registryID common.Hash, filePaths ...string) (layouts []Layout) {
	for _, found := range findLayouts(filePaths...) {
		for _, layout := range found.listChainLayouts() {
			document, err := genesis.Load(layout.GenesisPath())
			if (!layout.HasSeveralChains() || err == nil && document.RegistryID == registryID) && !slices.Contains(layouts, layout) {
				layouts = append(layouts, layout)
			}
		}
	}
	return layouts
}
