package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

// loadChains returns the chain that --chain names, or else every chain of --genesis. BCR_CHAIN has no effect, so that a
// forgotten variable removes no chain from a verdict or a backup.
func (f *connectionFlags) loadChains() ([]genesis.Chain, error) {
	if f.genesisPath == "" {
		return nil, errors.New("set --genesis or BCR_GENESIS to the registry's genesis file")
	}
	chains, err := f.loadedChains, error(nil)
	if chains == nil {
		chains, err = genesis.LoadChains(f.genesisPath)
	}
	if err != nil {
		return nil, fmt.Errorf("--genesis (BCR_GENESIS) must name the registry's genesis.json or chains.json: %w", err)
	}
	if f.chainName == "" {
		return chains, nil
	}
	chain, err := genesis.FindChain(chains, f.chainName)
	if err != nil {
		return nil, fmt.Errorf("--chain: %s: %w", f.genesisPath, err)
	}
	return []genesis.Chain{chain}, nil
}

// loadChain returns the chain of a command that acts on exactly one.
func (f *connectionFlags) loadChain() (genesis.Chain, error) {
	chains, err := f.loadChains()
	if err != nil {
		return genesis.Chain{}, err
	}
	if len(chains) == 1 {
		return chains[0], nil
	}
	name := os.Getenv("BCR_CHAIN")
	if name == "" {
		return genesis.Chain{}, fmt.Errorf("this command acts on one chain of %s: set --chain or BCR_CHAIN to one of: %s", f.genesisPath, genesis.JoinChainNames(chains))
	}
	chain, err := genesis.FindChain(chains, name)
	if err != nil {
		return chain, fmt.Errorf("BCR_CHAIN: %s: %w", f.genesisPath, err)
	}
	return chain, nil
}

func (f *connectionFlags) loadGenesis() (*genesis.Genesis, error) {
	chain, err := f.loadChain()
	return chain.Genesis, err
}

// splitByChain returns a copy of f for each chain of loadChains, or f itself if there is no genesis file.
func (f *connectionFlags) splitByChain() (split []connectionFlags, _ error) {
	if f.genesisPath == "" && f.chainName == "" {
		return []connectionFlags{*f}, nil
	}
	chains, err := f.loadChains()
	if err != nil {
		return nil, err
	}
	if len(chains) > 1 && len(f.registryURLs) > 0 {
		return nil, fmt.Errorf("--registry (BCR_REGISTRY) names the replicas of one chain: unset it, or set --chain to one of: %s", genesis.JoinChainNames(chains))
	}
	for _, chain := range chains {
		selected := *f
		selected.chainName = chain.Name
		split = append(split, selected)
	}
	return split, nil
}

// selectLayout returns the flags for a chain of a cluster directory. --registry applies to the first chain.
func (f *connectionFlags) selectLayout(chain provision.Chain) *connectionFlags {
	selected := &connectionFlags{genesisPath: chain.Layout.GenesisPath()}
	if chain.Layout == chain.Layout.GetRoot() {
		selected.registryURLs = f.registryURLs
	}
	// Unlike the genesis, the replica directories include the replicas that were added later.
	if replicas, err := chain.Layout.ListReplicas(); err == nil && len(selected.registryURLs) == 0 && chain.Layout.HasSeveralChains() {
		selected.registryURLs = (&genesis.Genesis{Replicas: replicas}).ListClientURLs()
	}
	return selected
}
