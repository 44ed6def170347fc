package main

import (
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/source"
)

func init() { registerCommand(newInitCommand) }

type initFlags struct {
	config                        provision.Config
	chain                         hostChainFlags
	descriptorPath                string
	hosts                         []string
	replicaCount                  int
	clientPort, peerPort          uint16
	minWindow, maxWindow          time.Duration
	balances                      map[string]string
	watcherAddresses              []string
	keeperCount                   int
	seriesBond, seriesFirstHeight uint64
	seriesWindow                  time.Duration
}

func newInitCommand() *cobra.Command {
	var layout provision.Layout
	var options initFlags
	command := &cobra.Command{
		Use:   "init",
		Short: "Write a new registry's genesis, keys and certificates, and each host's files",
		Long: `Write a new registry's genesis, keys and certificates, and each host's files.

With --simulated or --rpc-urls-file, every host runs every role, each threshold is a majority, and DIRECTORY/hosts/NAME gets
that host's systemd units, configuration and keys. With --source, you run that source yourself, and get only the replica directories.
With --chain, the hosts run a registry for each chain, with the same keys, and DIRECTORY/chains.json describes all of them.`,
		Example: `  bcr init --dir cluster --hosts bcr1,bcr2,bcr3,bcr4,bcr5 --rpc-urls-file endpoints.txt --chain-id 1
  bcr init --dir cluster --hosts bcr1,bcr2,bcr3,bcr4,bcr5 --simulated
  bcr init --dir cluster --hosts bcr1,bcr2,bcr3,bcr4,bcr5 --chain ethereum,rpc-urls-file=ethereum.txt --chain base,rpc-urls-file=base.txt
  bcr init --dir cluster --source source/source.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkHosts(options.hosts); err != nil {
				return fmt.Errorf("--hosts: %w", err)
			}
			if options.descriptorPath == "" {
				return options.initializeHosts(command, layout)
			}
			descriptor, err := source.LoadDescriptor(options.descriptorPath)
			if err != nil {
				return fmt.Errorf("--source must name the source.json that bcr source init wrote: %w", err)
			}
			lock, err := layout.CreateAndLock(command.Context(), newWaitReporter(command))
			if err != nil {
				return err
			}
			defer lock.Close()
			return options.initializeCluster(command, layout, descriptor)
		},
	}
	command.PersistentFlags().StringVar((*string)(&layout), "dir", "", "cluster `directory` (required)")
	cobra.CheckErr(command.MarkPersistentFlagRequired("dir"))
	options.bindFlags(command)
	command.AddCommand(newInitHostsCommand(&layout), newInitChainCommand(&layout), newInitReplicaCommand(&layout), newInitCertificateCommand(&layout), newInitGatewayCommand(&layout))
	serializeCommands(&layout, command.Commands()...)
	return command
}

func (f *initFlags) initializeCluster(command *cobra.Command, layout provision.Layout, descriptor source.Descriptor) error {
	config, err := f.buildConfig(command, descriptor, f.listReplicas())
	if err != nil {
		return err
	}
	if config.Designated, err = provision.EnsureDesignatedKeys(layout, f.keeperCount); err != nil {
		return err
	}
	document, err := provision.InitializeCluster(layout, config)
	if err == nil {
		printCluster(command, layout, document)
	}
	return err
}

func printCluster(command *cobra.Command, layout provision.Layout, document *genesis.Genesis) {
	output, isFirstChain := command.OutOrStdout(), layout == layout.GetRoot()
	fmt.Fprintf(output, "registry id:    %s\ngenesis:        %s\n", document.RegistryID, layout.GenesisPath())
	if isFirstChain {
		fmt.Fprintf(output, "operator token: %s\nfunded key:     %s\n", layout.OperatorTokenPath(), layout.FundedKeyPath())
	}
	printInitialSeries(command, document.Series)
	for i := 0; i < len(document.DesignatedAccounts.Keepers) && isFirstChain; i++ {
		fmt.Fprintf(output, "keeper %d:       %s (%s)\n", i+1, layout.KeeperKeyPath(i+1), document.DesignatedAccounts.Keepers[i])
	}
	for _, replica := range document.Replicas {
		printReplicaDirectory(command, layout, replica)
	}
}

func (f *initFlags) bindFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.descriptorPath, "source", "", "the source.json `file` of a source that you run yourself")
	flags.IntVar(&f.replicaCount, "replicas", provision.DefaultReplicaCount, "number of replicas on loopback, with consecutive ports")
	flags.StringSliceVar(&f.hosts, "hosts", nil, "DNS `names` or IP addresses, one for each replica")
	flags.Uint16Var(&f.clientPort, "client-port", 7401, "`port` of the API")
	flags.Uint16Var(&f.peerPort, "peer-port", 7501, "`port` for connections between replicas")
	flags.IntVar(&f.config.WatcherCount, "watchers", provision.DefaultWatcherCount, "number of designated watchers whose keys are generated")
	flags.StringSliceVar(&f.watcherAddresses, "watcher-address", nil, "`addresses` of designated watchers that have their own keys")
	flags.IntVar(&f.keeperCount, "keepers", provision.DefaultKeeperCount, "number of designated keepers whose keys are generated")
	f.bindRegistryFlags(command)
	f.chain.bindFlags(command)
	command.MarkFlagsMutuallyExclusive("replicas", "hosts")
	command.MarkFlagsMutuallyExclusive("watchers", "watcher-address")
}

// bindRegistryFlags binds the flags for the initial state, which apply to each chain.
func (f *initFlags) bindRegistryFlags(command *cobra.Command) {
	flags, limits := command.Flags(), claim.DefaultLimits()
	flags.Uint64Var(&f.config.FundedBalance, "funded-balance", provision.DefaultFundedBalance, "`amount` for the account of funded.key")
	flags.StringToStringVar(&f.balances, "balance", nil, "another funded account, as `ADDRESS=AMOUNT` (repeatable)")
	flags.Uint64Var(&f.config.Limits.MinBond, "min-bond", limits.MinBond, "smallest bond `amount`")
	flags.DurationVar(&f.minWindow, "min-window", time.Duration(limits.MinWindowMs)*time.Millisecond, "shortest challenge window")
	flags.DurationVar(&f.maxWindow, "max-window", time.Duration(limits.MaxWindowMs)*time.Millisecond, "longest challenge window")
	flags.IntVar(&f.config.SweepThreshold, "sweep-threshold", provision.DefaultSweepThreshold, "designated watchers that must pass a claim before it is final; a majority where every host runs every role")
	flags.Uint64Var(&f.config.KeeperBalance, "keeper-balance", 0, "`amount` for each keeper (default: a million bonds of the series)")
	flags.Uint64Var(&f.seriesBond, "series-bond", provision.DefaultSeriesBond, "bond `amount` of each claim of the never-liquidated series")
	flags.DurationVar(&f.seriesWindow, "series-window", 0, "challenge window of each claim of the series (default: --min-window)")
	flags.Uint64Var(&f.seriesFirstHeight, "series-first-height", 0, "`height` at which the series starts; 0 gives every wallet a verdict without a claim of its own (default: the first checkpoint's)")
}

func (f *initFlags) buildConfig(command *cobra.Command, descriptor source.Descriptor, replicas []genesis.Replica) (config provision.Config, err error) {
	config = f.config
	if f.minWindow <= 0 || f.maxWindow <= 0 {
		return config, fmt.Errorf("--min-window %s and --max-window %s must be positive", f.minWindow, f.maxWindow)
	}
	config.Source, config.Attestors, config.Replicas = descriptor.Source, descriptor.Attestors, replicas
	config.Limits.MinWindowMs, config.Limits.MaxWindowMs = uint64(f.minWindow.Milliseconds()), uint64(f.maxWindow.Milliseconds())
	for _, text := range f.watcherAddresses {
		address, err := hexfield.ParseAddress("--watcher-address", text)
		if err != nil {
			return config, err
		}
		config.ExternalWatchers, config.WatcherCount = append(config.ExternalWatchers, address), 0
	}
	config.Series = f.listSeries(command, config)
	config.Balances, err = parseBalances(f.balances)
	return config, err
}

func (f *initFlags) listSeries(command *cobra.Command, config provision.Config) []claim.SeriesDefinition {
	series := provision.ListDefaultSeries(config.Source, config.Limits)
	for i := range series {
		overrideIfSet(command, "series-bond", &series[i].Bond, f.seriesBond)
		overrideIfSet(command, "series-window", &series[i].WindowMs, uint64(f.seriesWindow.Milliseconds()))
		overrideIfSet(command, "series-first-height", &series[i].FirstHeight, &f.seriesFirstHeight)
	}
	return series
}

func printInitialSeries(command *cobra.Command, series []claim.SeriesDefinition) {
	if len(series) == 0 {
		fmt.Fprintln(command.OutOrStdout(), "series:         none, because the chain has no built-in policy; CLEAN needs one from bcr series add")
	}
	for _, definition := range series {
		fmt.Fprintln(command.OutOrStdout(), "series:        ", display.FormatSeriesDefinition(definition.ToProto()))
		if definition.FirstHeight == nil {
			fmt.Fprintln(command.OutOrStdout(), "                A wallet without a claim of its own is UNKNOWN until you run bcr series add --first-height 0.")
		}
	}
}

func checkHosts(hosts []string) error {
	for _, host := range hosts {
		if err := provision.CheckHostName(host); err != nil {
			return err
		}
	}
	return nil
}

func parseBalances(texts map[string]string) (map[common.Address]uint64, error) {
	balances := make(map[common.Address]uint64)
	for addressText, amountText := range texts {
		address, err := hexfield.ParseAddress("--balance", addressText)
		if err != nil {
			return nil, err
		}
		if balances[address], err = strconv.ParseUint(amountText, 10, 64); err != nil {
			return nil, fmt.Errorf("--balance: amount %q is not an unsigned 64-bit integer", amountText)
		}
	}
	return balances, nil
}

func (f *initFlags) listReplicas() (replicas []genesis.Replica) {
	addReplica := func(scheme, host string, portOffset int) {
		replicas = append(replicas, genesis.Replica{
			ID:          uint64(len(replicas) + 1),
			PeerAddress: net.JoinHostPort(host, strconv.Itoa(int(f.peerPort)+portOffset)),
			ClientURL:   scheme + "://" + net.JoinHostPort(host, strconv.Itoa(int(f.clientPort)+portOffset)),
		})
	}
	for _, host := range f.hosts {
		addReplica("https", host, 0)
	}
	if len(f.hosts) == 0 {
		for i := range f.replicaCount {
			addReplica("http", "127.0.0.1", i)
		}
	}
	return replicas
}

func printReplicaDirectory(command *cobra.Command, layout provision.Layout, replica genesis.Replica) {
	fmt.Fprintf(command.OutOrStdout(), "replica %d:      %s (%s)\n", replica.ID, layout.ReplicaDirectory(replica.ID), replica.ClientURL)
}

func newInitReplicaCommand(layout *provision.Layout) *cobra.Command {
	var replica genesis.Replica
	command := &cobra.Command{
		Use:     "replica",
		Short:   "Write the directory of a replica to add with bcr cluster add; with several chains, give the first one's ports",
		Example: "  bcr init replica --dir cluster --id 6 --peer-address bcr6:7501 --client-url https://bcr6:7401",
		Args:    cobra.NoArgs,
		PreRunE: requireNamedChain(layout),
		RunE: func(command *cobra.Command, _ []string) error {
			chains, err := layout.ListChains()
			if err != nil {
				return err
			}
			added, err := provision.AddReplicaToChains(*layout, replica)
			for i := range added {
				printReplicaDirectory(command, chains[i].Layout, added[i])
			}
			return err
		},
	}
	command.Flags().Uint64Var(&replica.ID, "id", 0, "replica `id` that the cluster has never used (required)")
	command.Flags().StringVar(&replica.PeerAddress, "peer-address", "", "`host:port` for connections between replicas (required)")
	command.Flags().StringVar(&replica.ClientURL, "client-url", "", "`URL` of the API (required)")
	requireFlags(command, "id", "peer-address", "client-url")
	return command
}

func newInitCertificateCommand(layout *provision.Layout) *cobra.Command {
	var pathPrefix string
	command := &cobra.Command{
		Use:     "certificate HOST...",
		Short:   "Issue a TLS certificate for a source, index, attestor or watcher",
		Example: "  bcr init certificate --dir cluster --output cluster/source source.example.com",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, hosts []string) error {
			if err := checkHosts(hosts); err != nil {
				return err
			}
			return provision.IssueServerCertificate(*layout, pathPrefix, hosts...)
		},
	}
	command.Flags().StringVar(&pathPrefix, "output", "", "write `PATH`.crt and PATH.key (required)")
	requireFlags(command, "output")
	return command
}
