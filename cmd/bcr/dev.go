package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func init() { registerCommand(newDevCommand) }

const (
	// devIndexTimeout bounds the wait for a source that may never get a checkpoint, as when its attestors are down.
	devIndexTimeout  = time.Minute
	devSeriesTimeout = 20 * time.Second
)

const devInstructions = `
sources:    %[7]s
replicas:   %[2]s
logs:       %[3]s
funded key: %[4]s (%[5]s)

In another terminal:

  export BCR_GENESIS=%[6]q
  export BCR_SOURCE=%[1]s
  export BCR_KEY=%[4]q%[8]s
  bcr cluster status
  bcr series list
  bcr claim submit --wallet %[5]s --policy never-liquidated --wait
  bcr verdict --wallet %[5]s --policy never-liquidated
  bcr account balance %[5]s

Each replica URL also serves the explorer. The cluster is ready; press Ctrl-C to stop it.
`

const devChainInstructions = `
logs:       %[1]s
funded key: %[2]s (%[3]s)

In another terminal:

  export BCR_GENESIS=%[4]q
  export BCR_KEY=%[2]q
  export BCR_TOKEN_FILE=%[5]q
  bcr cluster status
  bcr claim submit --chain %[6]s --wallet %[3]s --wait
  bcr verdict --chain %[6]s --wallet %[3]s
  bcr series add --first-height 0

Within seconds of that, every wallet has a verdict on all chains: bcr verdict --wallet %[3]s
Each replica URL also serves the explorer. The cluster is ready; press Ctrl-C to stop it.
`

func newDevCommand() *cobra.Command {
	var config devnet.Config
	var extraEventsPath string
	var chainTexts []string
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run five hosts, each with every role, as separate processes on loopback",
		Long: `Run five hosts, each with every role, as separate processes on loopback.

A host has an attestor, a source, a replica, an index server, a keeper and a watcher, and each threshold is a majority.
With --source-dir, a JSON-RPC endpoint or a preset other than small, the chain is stored once: a single source holds every attestor key.
With --chain, the hosts run a registry for each of several simulated chains. A later run can add one.

The data is kept across restarts. The hosts, ports and sweep threshold are fixed by the first run.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if extraEventsPath != "" {
				config.SourceArgs = append(config.SourceArgs, "--extra-events", extraEventsPath)
			}
			config.RequiresBasePort = command.Flags().Changed("base-port") && config.PreferredBasePort != 0
			chains, err := parseChainDefinitions(chainTexts, true)
			if err != nil {
				return fmt.Errorf("--chain: %w", err)
			}
			return runDevClusters(command, config, chains)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Directory, "data-dir", ".bcr", "`directory` for keys, data and logs")
	flags.IntVar(&config.ReplicaCount, "replicas", 0, "number of hosts, each with one replica (default 5)")
	flags.IntVar(&config.WatcherCount, "watchers", 0, "number of watcher processes (default: one for each host, or 3 with a single source)")
	flags.IntVar(&config.KeeperCount, "keepers", 0, "number of keeper processes (default: one for each host, or 2 with a single source)")
	flags.IntVar(&config.GatewayCount, "gateways", 0, "number of gateway processes")
	flags.IntVar(&config.SweepThreshold, "sweep-threshold", 0, "designated watchers that must pass a claim before it is final (default: a majority)")
	flags.IntVar(&config.PreferredBasePort, "base-port", 7400, "first of 200 consecutive `port`s, or 0 for any free range; only the default is replaced if one is taken")
	flags.StringArrayVar(&chainTexts, "chain", nil, "one of several simulated chains: ethereum, optimism, base, arbitrum or `NAME,id=ID` (repeatable)")
	flags.StringVar(&config.Preset, "preset", "", "simulated chain: small (default), medium or full")
	flags.StringVar(&config.SourceDirectory, "source-dir", "", "existing source `directory` to serve, such as one from bcr source import")
	flags.StringVar(&extraEventsPath, "extra-events", "", "JSON Lines `file` of events to add to the simulated chain")
	flags.StringArrayVar(&config.SourceArgs, "source-arg", nil, "`argument` for bcr source serve, such as --block-interval=200ms (repeatable)")
	command.MarkFlagsMutuallyExclusive("chain", "source-dir")
	return command
}

func runDevClusters(command *cobra.Command, config devnet.Config, chains []chainDefinition) (err error) {
	if config.Binary, err = os.Executable(); err != nil {
		return err
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return err
	}
	layout := provision.Layout(config.Directory)
	sourceDirectory := cmp.Or(config.SourceDirectory, layout.SourceDirectory())
	if err := describeEVMSource(command.Context(), sourceDirectory, config.SourceArgs); err != nil {
		return err
	}
	if err := cmp.Or(addChainIDToGenesis(layout, sourceDirectory), addSignersToGenesis(layout)); err != nil {
		return err
	}
	applyDevDefaults(command, &config)
	fmt.Fprintln(command.OutOrStdout(), "Starting a cluster in", config.Directory)
	deployment, err := startDevClusters(command.Context(), config, chains)
	if err != nil {
		return err
	}
	defer deployment.Close()
	for i, cluster := range deployment.Clusters {
		warnings := command.ErrOrStderr()
		if len(deployment.Clusters) > 1 {
			warnings = newChainWriter(warnings, deployment.Names[i])
		}
		waitForDevCluster(command.Context(), cluster, warnings)
	}
	select {
	case <-command.Context().Done():
		return nil
	default:
	}
	if len(deployment.Clusters) > 1 {
		err = printDevChainInstructions(command.OutOrStdout(), deployment)
	} else {
		err = printDevInstructions(command.OutOrStdout(), deployment.Clusters[0])
	}
	if err == nil {
		<-command.Context().Done()
	}
	return err
}

func startDevClusters(ctx context.Context, config devnet.Config, definitions []chainDefinition) (*devnet.Deployment, error) {
	if len(definitions) == 0 && !provision.Layout(config.Directory).HasSeveralChains() {
		cluster, err := devnet.Start(ctx, config)
		return &devnet.Deployment{Clusters: []*devnet.Cluster{cluster}}, err
	}
	var chains []devnet.Chain
	for _, definition := range definitions {
		chains = append(chains, devnet.Chain{Name: definition.name, ID: definition.id})
	}
	return devnet.StartChains(ctx, config, chains...)
}

// waitForDevCluster waits until claims can be prepared and verdicts are current, or reports why they are not.
func waitForDevCluster(ctx context.Context, cluster *devnet.Cluster, warnings io.Writer) {
	indexCtx, cancel := context.WithTimeout(ctx, devIndexTimeout)
	defer cancel()
	if err := cluster.WaitForSourceIndexes(indexCtx); err != nil && ctx.Err() == nil {
		fmt.Fprintln(warnings, "Claims cannot be prepared yet:", err)
	}
	seriesCtx, cancel := context.WithTimeout(ctx, devSeriesTimeout)
	defer cancel()
	err := cluster.WaitForSeries(seriesCtx)
	if err == nil && len(cluster.Keepers) > 0 {
		// Imported blocks are old, and no waiting changes that.
		_, err = cluster.WaitForHealth(seriesCtx, func(health *bcrv1.Health) bool {
			return health.GetBlockingLink() == "" || health.GetBlockingLink() == "chain"
		})
	}
	if err != nil && ctx.Err() == nil {
		fmt.Fprintln(warnings, "Verdicts are not current yet:", err)
	}
}

// applyDevDefaults chooses between hosts and a single source, and sets the counts that the command line leaves open.
func applyDevDefaults(command *cobra.Command, config *devnet.Config) {
	layout := provision.Layout(config.Directory)
	_, sourceErr := os.Stat(layout.SourceDirectory())
	isNewSmallChain := sourceErr != nil && cmp.Or(config.Preset, simulated.DefaultPreset) == simulated.DefaultPreset
	config.HasHosts = layout.HasHosts() || isNewSmallChain && config.SourceDirectory == ""
	watcherCount, keeperCount := provision.DefaultWatcherCount, provision.DefaultKeeperCount
	if config.HasHosts {
		watcherCount = cmp.Or(layout.CountHosts(), config.ReplicaCount, provision.DefaultReplicaCount)
		keeperCount = watcherCount
	}
	setDefault := func(flagName string, field *int, value int) {
		if !command.Flags().Changed(flagName) {
			*field = value
		}
	}
	setDefault("watchers", &config.WatcherCount, watcherCount)
	setDefault("keepers", &config.KeeperCount, keeperCount)
	config.DesignatedCount = min(config.WatcherCount, max(watcherCount, config.SweepThreshold))
	setDefault("sweep-threshold", &config.SweepThreshold, provision.CountMajority(config.DesignatedCount))
}

func printDevInstructions(output io.Writer, cluster *devnet.Cluster) error {
	keyPath := cluster.Layout.FundedKeyPath()
	account, err := provision.EnsureAccountKey(keyPath)
	if err != nil {
		return err
	}
	gatewayExport := ""
	if len(cluster.GatewayURLs) > 0 {
		gatewayExport = "\n  export BCR_GATEWAY=" + strings.Join(cluster.GatewayURLs, ",")
	}
	_, err = fmt.Fprintf(output, devInstructions, cluster.SourceURL, strings.Join(cluster.ListClientURLs(), " "),
		cluster.LogDirectory(), keyPath, account, cluster.Layout.GenesisPath(), strings.Join(cluster.SourceURLs, " "), gatewayExport)
	return err
}

func printDevChainInstructions(output io.Writer, deployment *devnet.Deployment) error {
	root := deployment.Clusters[0].Layout
	account, err := provision.EnsureAccountKey(root.FundedKeyPath())
	if err != nil {
		return err
	}
	var logDirectories []string
	for i, cluster := range deployment.Clusters {
		fmt.Fprintf(output, "\nchain:      %s\nsources:    %s\nreplicas:   %s\n", deployment.Names[i], strings.Join(cluster.SourceURLs, " "), strings.Join(cluster.ListClientURLs(), " "))
		logDirectories = append(logDirectories, cluster.LogDirectory())
	}
	_, err = fmt.Fprintf(output, devChainInstructions, strings.Join(logDirectories, " "), root.FundedKeyPath(), account, deployment.Path, root.OperatorTokenPath(), deployment.Names[1])
	return err
}
