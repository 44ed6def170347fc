package devnet

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

// Chain names one simulated chain of a Deployment.
type Chain struct {
	Name string
	ID   uint64
}

// Deployment is a running cluster for each of several chains, which share one directory and its keys.
type Deployment struct {
	// Path is that of chains.json.
	Path string
	// Clusters[i] serves the chain Names[i].
	Names    []string
	Clusters []*Cluster
}

// StartChains is Start for each chain that config.Directory has, and for each of added that it lacks. In a new directory, the
// first of added is the first chain. ctx bounds only the start.
func StartChains(ctx context.Context, config Config, added ...Chain) (*Deployment, error) {
	if config.SourceDirectory+config.SourceURL != "" {
		return nil, errors.New("each chain creates its own source, so SourceDirectory and SourceURL must be empty")
	}
	deployment := &Deployment{Path: provision.Layout(config.Directory).ChainsPath()}
	err := deployment.prepareClusters(config, added)
	if err == nil {
		var starts errgroup.Group
		for i, cluster := range deployment.Clusters {
			starts.Go(func() error { return describeChainError(deployment.Names[i], cluster.startProcesses(ctx)) })
		}
		err = starts.Wait()
	}
	if err != nil {
		return nil, errors.Join(err, deployment.Close())
	}
	return deployment, nil
}

func describeChainError(name string, err error) error {
	if err != nil {
		return fmt.Errorf("chain %s: %w", name, err)
	}
	return nil
}

// prepareClusters writes every chain's files before a process starts, so that each replica is given chains.json.
func (d *Deployment) prepareClusters(config Config, added []Chain) error {
	root := provision.Layout(config.Directory)
	if !filesystem.MayExist(root.GenesisPath()) && len(added) > 0 {
		first := d.appendCluster(added[0], config)
		if err := first.prepareGenesis(); err != nil {
			return describeChainError(added[0].Name, err)
		}
		if err := provision.NameFirstChain(root, added[0].Name); err != nil {
			return err
		}
	} else if err := d.reopenClusters(root, config); err != nil {
		return err
	}
	for _, chain := range added {
		if index := slices.Index(d.Names, chain.Name); index >= 0 {
			if id := d.Clusters[index].Genesis.Source.ChainID; id != chain.ID {
				return fmt.Errorf("chain %s of %s has the id %d, not %d", chain.Name, root, id, chain.ID)
			}
		} else if err := d.addCluster(root, chain, config); err != nil {
			return describeChainError(chain.Name, err)
		}
	}
	return nil
}

func (d *Deployment) reopenClusters(root provision.Layout, config Config) error {
	chains, err := root.ListChains()
	if err != nil {
		return err
	}
	for _, chain := range chains {
		document, err := genesis.Load(chain.Layout.GenesisPath())
		if err == nil {
			config.Directory = string(chain.Layout)
			err = d.appendCluster(Chain{chain.Name, document.Source.ChainID}, config).prepareGenesis()
		}
		if err != nil {
			return describeChainError(chain.Name, err)
		}
		config.RequiresBasePort = false // It applies to the first chain.
	}
	return nil
}

// addCluster prefers the block of ports after that of the previous chain.
func (d *Deployment) addCluster(root provision.Layout, chain Chain, config Config) (err error) {
	first, previous := d.Clusters[0], d.Clusters[len(d.Clusters)-1]
	config.ReplicaCount, config.HasHosts = len(first.Genesis.Replicas), root.HasHosts()
	if config.PreferredBasePort != 0 {
		config.PreferredBasePort = previous.ports.basePort + portsPerBlock
	}
	cluster := d.appendCluster(chain, config)
	if cluster.ports, err = reserveFreePorts(config.PreferredBasePort, config.RequiresBasePort); err != nil {
		return err
	}
	added, err := provision.AddChain(root, chain.Name, cluster.ports.basePort-first.ports.basePort, func(staged provision.Layout) error {
		cluster.setDirectory(staged)
		return cluster.createGenesis()
	})
	cluster.setDirectory(added.Layout)
	return err
}

func (d *Deployment) appendCluster(chain Chain, config Config) *Cluster {
	if chain.ID != 1 { // A simulated chain of Ethereum mainnet stores no id.
		config.SourceArgs = append(slices.Clone(config.SourceArgs), "--imitated-chain-id="+strconv.FormatUint(chain.ID, 10))
	}
	cluster := &Cluster{config: config, chainID: chain.ID}
	cluster.setDirectory(provision.Layout(filepath.Clean(config.Directory)))
	d.Names, d.Clusters = append(d.Names, chain.Name), append(d.Clusters, cluster)
	return cluster
}

func (c *Cluster) setDirectory(layout provision.Layout) {
	c.Layout, c.config.Directory, c.config.SourceDirectory = layout, string(layout), layout.SourceDirectory()
}

// Close closes every cluster.
func (d *Deployment) Close() error {
	var closes errgroup.Group
	for _, cluster := range d.Clusters {
		closes.Go(cluster.Close)
	}
	return closes.Wait()
}
