package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/statefile"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/affinity"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/faults"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/fullbook"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const maxErrorOutputBytes = 2000

// cluster is the cluster of one run.
type cluster struct {
	*load.Cluster
	genesis                        *genesis.Genesis
	replicaURLs, gatewayURLs       []string
	sourceURL                      string
	fundedKeyPath, sourceDirectory string
	funder                         *client.Account

	// The remaining fields are zero for a cluster that the harness did not start.
	local    *devnet.Cluster
	injector *faults.Injector
	watchers watcherGroup
	cores    affinity.Assignment
	// agedCursor follows the decisions of the retained claims, if the workload has any.
	agedCursor *bcrv1.Cursor
	// book, unless it is nil, supplies the chain's length and the accounts that genesis funds. Its cluster uses TLS.
	book *fullbook.Book
	// lacksSweepQuorum is set if fewer watchers run than the sweep threshold.
	lacksSweepQuorum bool
}

// openCluster completes target, or closes it after an error.
func (h *Harness) openCluster(ctx context.Context, target *cluster, config *workload.Workload, runDirectory string, seed uint64) (err error) {
	if h.options.Running.GenesisPath != "" {
		if err = target.attachRunningCluster(h.options.Running, config); err == nil && h.options.AgedDirectory != "" {
			target.agedCursor = new(bcrv1.Cursor)
			err = statefile.Load(filepath.Join(h.options.AgedDirectory, templateCursor), target.agedCursor)
		}
	} else {
		h.options.Logger.Info("starting the cluster", "replicas", config.ReplicaCount, "watchers", config.WatcherCount, "chain", config.Chain)
		err = h.startCluster(ctx, target, config, runDirectory, seed)
	}
	if err == nil {
		err = target.connectClients()
	}
	if err == nil && h.options.ArchiveURL != "" {
		url := h.options.ArchiveURL
		if config.Faults != nil && target.book == nil {
			url = target.injector.ProxyArchive(url, h.options.Binary)
		}
		err = target.setArchive(ctx, url)
	}
	if err == nil {
		err = target.waitForWatchers(ctx)
	}
	if err != nil {
		target.close()
	}
	return err
}

func (c *cluster) connectClients() error {
	key, err := client.LoadKey(c.fundedKeyPath)
	if err != nil {
		return err
	}
	if c.Cluster, err = load.Connect(c.replicaURLs, c.sourceURL, c.genesis); err == nil {
		c.funder, err = client.NewAccount(c.Registry, key), c.UseGateways(c.gatewayURLs)
	}
	return err
}

func (c *cluster) setArchive(ctx context.Context, url string) error {
	if c.local == nil {
		return errors.New("the harness cannot set the archive of a running cluster: use bcr cluster set-archive")
	}
	token, err := provision.ReadOperatorToken(c.local.Layout.OperatorTokenPath())
	if err == nil {
		_, err = c.Registry.NewAdmin(token).SetArchive(ctx, &bcrv1.SetArchiveRequest{Url: url, AllowsEviction: true})
	}
	return err
}

func (c *cluster) attachRunningCluster(running RunningCluster, config *workload.Workload) (err error) {
	if config.Faults != nil || config.WatcherFaults.CountWatchers() > 0 || config.CoresPerReplica > 0 {
		return errors.New("a workload for a running cluster cannot have faults, watcher_faults or cores_per_replica")
	}
	if config.Hostile != (workload.HostileClients{}) || config.MemoryLimitBytes > 0 || config.DiskLimitBytes > 0 {
		return errors.New("a workload for a running cluster cannot have hostile, memory_limit_bytes or disk_limit_bytes")
	}
	if config.RefuterCount > 0 && running.SourceURL == "" {
		return errors.New("a workload with refuters needs the URL of the source")
	}
	if c.genesis, err = genesis.Load(running.GenesisPath); err != nil {
		return err
	}
	c.replicaURLs, c.sourceURL, c.fundedKeyPath = running.ReplicaURLs, running.SourceURL, running.KeyPath
	c.gatewayURLs = running.GatewayURLs
	if len(c.replicaURLs) == 0 {
		c.replicaURLs = c.genesis.ListClientURLs()
	}
	return nil
}

func (h *Harness) startCluster(ctx context.Context, target *cluster, config *workload.Workload, runDirectory string, seed uint64) (err error) {
	target.sourceDirectory = cmp.Or(target.sourceDirectory, filepath.Join(h.directory, "source"))
	target.lacksSweepQuorum = config.WatcherCount < config.SweepThreshold
	if config.KeeperCount == 0 && (config.BookReadRate > 0 || config.DefaultVerdicts) {
		return errors.New("book_read_rate and default_verdicts need keepers")
	}
	if target.cores, err = affinity.AssignCores(config.ReplicaCount, config.CoresPerReplica); err != nil {
		return err
	}
	if err := target.watchers.configureProcesses(config); err != nil {
		return err
	}
	if err := h.findBinaries(ctx); err != nil {
		return err
	}
	if target.injector, err = faults.NewInjector(selectFaults(config), seed, h.options.HarnessBinary); err != nil {
		return err
	}
	clusterConfig := devnet.Config{
		Binary:          h.options.Binary,
		Directory:       runDirectory,
		ReplicaCount:    config.ReplicaCount,
		DesignatedCount: countDesignatedWatchers(config),
		SweepThreshold:  config.SweepThreshold,
		WatcherCount:    len(target.watchers.processes),
		KeeperCount:     config.KeeperCount,
		Preset:          config.Chain,
		SourceDirectory: target.sourceDirectory,
		NodeArgs:        h.options.NodeArgs,
		EditCommand: func(name string, command *exec.Cmd) {
			if sharesProcessors(config) {
				limitSourceProcessors(name, command)
			}
			target.watchers.editCommand(name, command)
			target.injector.EditCommand(name, command)
			target.cores.EditCommand(name, command)
			limitMemory(command, config.MemoryLimitBytes)
		},
	}
	if config.DiskLimitBytes > 0 {
		if h.options.ArchiveURL == "" {
			return errors.New("disk_limit_bytes needs --archive")
		}
		clusterConfig.NodeArgs = append([]string{fmt.Sprint("--pack-cache-bytes=", config.DiskLimitBytes/8)}, clusterConfig.NodeArgs...)
	}
	if err := h.configureHosts(target, config, &clusterConfig); err != nil {
		return err
	}
	if target.book != nil {
		clusterConfig.UsesTLS = true
		clusterConfig.Balances, clusterConfig.SourceArgs = target.book.ListBalances(), []string{"--blocks", fmt.Sprint(target.book.Chain.BlockCount)}
	}
	if target.book != nil || sharesProcessors(config) {
		// A source that serves builds its tables for proofs in the background, which would fall into the timed part, and have only its share of the cores.
		build := exec.CommandContext(ctx, h.options.Binary, append([]string{"source", "build", "--data-dir", target.sourceDirectory, "--preset", config.Chain}, clusterConfig.SourceArgs...)...)
		if output, err := build.CombinedOutput(); err != nil {
			return fmt.Errorf("build the source: %w: %s", err, output[max(len(output)-maxErrorOutputBytes, 0):])
		}
	}
	if config.RetainedClaimCount > 0 {
		if target.agedCursor, err = h.installAgedCluster(ctx, config, clusterConfig, seed); err != nil {
			return err
		}
	}
	if config.BookReadRate > 0 {
		eventsPath := filepath.Join(runDirectory, "extra-events.jsonl")
		clusterConfig.SourceArgs = append(clusterConfig.SourceArgs, "--extra-events", eventsPath)
		if err := writeLiveLiquidations(ctx, eventsPath, target.sourceDirectory, config); err != nil {
			return err
		}
	}
	clusterConfig.GatewayCount, clusterConfig.RelaysSweep = config.GatewayCount, config.RelaysSweep
	if err := target.injector.StartAttestors(target.sourceDirectory); err != nil {
		return err
	}
	if target.local, err = devnet.StartWhenPortsAreFree(ctx, clusterConfig); err != nil {
		return err
	}
	target.genesis, target.fundedKeyPath = target.local.Genesis, target.local.Layout.FundedKeyPath()
	target.replicaURLs, target.sourceURL = target.local.ListClientURLs(), target.local.SourceURL
	target.gatewayURLs = target.local.GatewayURLs
	target.watchers.serveLossyIndex(target.sourceURL)
	return nil
}

// limitMemory makes command crash once its writable memory exceeds limitBytes, unless that is 0.
func limitMemory(command *exec.Cmd, limitBytes int) {
	if limitBytes > 0 {
		limited := exec.Command("prlimit", append([]string{fmt.Sprint("--data=", limitBytes), command.Path}, command.Args[1:]...)...)
		command.Path, command.Args, command.Err = limited.Path, limited.Args, limited.Err
		command.Env = append(command.Environ(), fmt.Sprint("GOMEMLIMIT=", limitBytes/4*3))
	}
}

func (h *Harness) findBinaries(ctx context.Context) (err error) {
	if h.options.HarnessBinary == "" {
		if h.options.HarnessBinary, err = os.Executable(); err != nil {
			return err
		}
	}
	if h.options.Binary != "" {
		return nil
	}
	if h.options.Binary, err = exec.LookPath(filepath.Join(filepath.Dir(h.options.HarnessBinary), "bcr")); err != nil {
		h.options.Binary, err = devnet.BuildBinary(ctx, "bcr", h.directory)
	}
	return err
}

// readTerm returns the Raft term of a replica that has just served a linearizable read, or 0.
func (c *cluster) readTerm(ctx context.Context) uint64 {
	if _, err := c.Registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{}); err != nil {
		return 0
	}
	status, _ := c.Registry.GetReplicaStatus(ctx, &bcrv1.GetReplicaStatusRequest{}) // A failure gives the term 0.
	return status.GetTerm()
}

func (c *cluster) close() {
	if c.Cluster != nil {
		c.Close()
	}
	if c.local != nil {
		c.local.Close()
	}
	if c.injector != nil {
		c.injector.Close()
	}
	c.watchers.close()
}
