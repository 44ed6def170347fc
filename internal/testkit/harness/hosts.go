package harness

import (
	"errors"

	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

// configureHosts gives each replica a host with every role, if a fault needs that. Such a cluster has a chain of its own.
func (h *Harness) configureHosts(target *cluster, config *workload.Workload, clusterConfig *devnet.Config) error {
	if !selectFaults(config).NeedsHosts() {
		return nil
	}
	if config.KeeperCount != config.ReplicaCount || len(target.watchers.processes) < config.ReplicaCount {
		return errors.New("a workload with faults of hosts needs one keeper and one watcher process for each replica")
	}
	if h.options.SourceDirectory != "" || config.RetainedClaimCount > 0 || config.WatcherFaults.CountWatchers() > 0 {
		return errors.New("a workload with faults of hosts cannot have a source directory, retained_claims or watcher_faults")
	}
	clusterConfig.HasHosts, clusterConfig.SourceDirectory, clusterConfig.DesignatedCount = true, "", config.ReplicaCount
	h.corpus, target.sourceDirectory = nil, provision.Layout(clusterConfig.Directory).SourceDirectory()
	return nil
}
