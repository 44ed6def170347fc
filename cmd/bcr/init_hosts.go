package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/secret"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
)

// hostChainFlags are the flags of bcr init that choose the chain of a cluster in which every host runs every role.
type hostChainFlags struct {
	chainFlags
	isSimulated          bool
	endpointsPath        string
	allowsSharedEndpoint bool
}

func (f *hostChainFlags) bindFlags(command *cobra.Command) {
	flags := command.Flags()
	f.chainFlags.bindFlags(new(cobra.Command))
	flags.AddFlagSet(f.simulatedFlags)
	flags.BoolVar(&f.isSimulated, "simulated", false, "write each host's files for a simulated chain")
	flags.StringVar(&f.endpointsPath, "rpc-urls-file", "", "write each host's files for an EVM chain: `file` with one JSON-RPC URL a line, in the order of --hosts")
	flags.Uint64Var(&f.chainID, "chain-id", 0, "EVM chain: its EIP-155 `id`, 1 for Ethereum mainnet")
	flags.AddFlag(f.flags.Lookup("first-height"))
	flags.BoolVar(&f.allowsSharedEndpoint, "allow-shared-endpoint", false, "EVM chain: accept that one endpoint or host decides what a threshold of attestors signs")
	command.MarkFlagsOneRequired("source", "simulated", "rpc-urls-file")
	command.MarkFlagsRequiredTogether("rpc-urls-file", "chain-id")
	for _, name := range []string{"rpc-urls-file", "first-height", "allow-shared-endpoint"} {
		command.MarkFlagsMutuallyExclusive(name, "source", "simulated")
	}
	f.simulatedFlags.VisitAll(func(flag *pflag.Flag) { command.MarkFlagsMutuallyExclusive(flag.Name, "source", "rpc-urls-file") })
	for _, name := range []string{"watchers", "watcher-address", "keepers"} {
		command.MarkFlagsMutuallyExclusive(name, "simulated", "rpc-urls-file")
	}
}

// createSource writes the source of hostCount hosts, and the definition of its chain or the hosts' endpoints.
func (f *hostChainFlags) createSource(layout provision.Layout, hostCount int) (source.Descriptor, error) {
	descriptor, err := provision.InitializeHostSource(layout, hostCount, source.InitOptions{FirstHeight: f.firstHeight, ChainID: f.chainID})
	if err != nil {
		return descriptor, err
	}
	if f.endpointsPath != "" {
		return descriptor, f.writeEndpoints(layout, hostCount)
	}
	config, configErr := f.resolveConfig(layout.SourceDirectory())
	extraEvents, extraErr := readExtraEvents(f.extraEventsPath)
	if err = errors.Join(configErr, extraErr); err == nil {
		_, err = simulated.Open(layout.SourceDirectory(), config, extraEvents, 0)
	}
	return descriptor, err
}

// writeEndpoints never quotes a URL in an error, because it often holds an API key.
func (f *hostChainFlags) writeEndpoints(layout provision.Layout, hostCount int) error {
	content, err := secret.ReadFile(f.endpointsPath)
	if err != nil {
		return fmt.Errorf("--rpc-urls-file: %w", err)
	}
	urls := strings.Fields(string(content))
	if len(urls) != hostCount {
		return fmt.Errorf("--rpc-urls-file has %d URLs; expected %d, one for each host", len(urls), hostCount)
	}
	attestorCounts := map[string]int{}
	for i, url := range urls {
		parsed, err := genesis.ParseURL(url)
		if err != nil {
			return fmt.Errorf("--rpc-urls-file: URL %d is not of the form http://HOST or https://HOST", i+1)
		}
		server := strings.ToLower(parsed.Hostname())
		if server == "localhost" || net.ParseIP(server).IsLoopback() {
			server = fmt.Sprint("loopback of host ", i+1)
		}
		if attestorCounts[server]++; attestorCounts[server] >= provision.CountMajority(hostCount) && !f.allowsSharedEndpoint {
			return fmt.Errorf("--rpc-urls-file: the server of URL %d would decide what %d of %d attestors sign, which is their threshold; "+
				"use independent endpoints on at least 3 hosts, or pass --allow-shared-endpoint", i+1, attestorCounts[server], hostCount)
		}
		if err := filesystem.ReplaceFile(layout.RPCURLPath(i+1), []byte(url+"\n"), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// initializeHosts writes a cluster in which every host runs every role. After an error, it leaves nothing.
func (f *initFlags) initializeHosts(command *cobra.Command, layout provision.Layout) (err error) {
	if len(f.hosts) == 0 || !f.chain.isSimulated && f.chain.endpointsPath == "" {
		return errors.New("without --source, set --hosts and either --simulated or --rpc-urls-file; for one machine, use bcr dev")
	}
	if _, err := provision.DescribeHosts(layout, f.listReplicas()); err != nil {
		return fmt.Errorf("--hosts: %w", err)
	}
	lock, err := layout.CreateAndLock(command.Context(), newWaitReporter(command))
	if err != nil {
		return fmt.Errorf("--dir %s must be a new or empty directory: %w", layout, err)
	}
	defer lock.Close()
	if entries, err := os.ReadDir(string(layout)); len(entries) > 0 || err != nil {
		return fmt.Errorf("--dir %s must be a new or empty directory", layout)
	}
	defer func() {
		if err != nil {
			entries, readErr := os.ReadDir(string(layout))
			err = errors.Join(err, readErr)
			for _, entry := range entries {
				err = errors.Join(err, os.RemoveAll(filepath.Join(string(layout), entry.Name())))
			}
		}
	}()
	descriptor, err := f.chain.createSource(layout, len(f.hosts))
	if err != nil {
		return err
	}
	f.config.WatcherCount, f.keeperCount = len(f.hosts), len(f.hosts)
	if !command.Flags().Changed("sweep-threshold") {
		f.config.SweepThreshold = provision.CountMajority(len(f.hosts))
	}
	if err := f.initializeCluster(command, layout, descriptor); err != nil {
		return err
	}
	return writeHostFiles(command, layout)
}

func writeHostFiles(command *cobra.Command, layout provision.Layout) error {
	hosts, err := provision.WriteHostFiles(layout)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	for _, host := range hosts {
		fmt.Fprintf(table, "\nCopy %s/ to / on %s:\n  attestor\t%s\n  relay\t%s\n  watcher\t%s\n  keeper\t%s\n",
			host.Directory, host.Name, hexutil.Encode(host.Attestor), host.Relay, host.Watcher, host.Keeper)
	}
	fmt.Fprintf(table, "\nPrometheus configuration: %s\nFor clients: BCR_SOURCE=%s\n",
		layout.PrometheusConfigPath(), strings.Join(provision.ListURLs(hosts, provision.Source), ","))
	return table.Flush()
}

func newInitHostsCommand(layout *provision.Layout) *cobra.Command {
	var connection connectionFlags
	command := &cobra.Command{
		Use:   "hosts",
		Short: "Write each host's files again, after a replica directory was added or deleted",
		Long: "Write each host's files again, after a replica directory was added or deleted.\n\n" +
			"A new host gets new keys, which you then designate. On an EVM chain, first put its JSON-RPC URL in rpc-ID.url in the cluster directory.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := connection.importRevocations(command, *layout, false); err != nil {
				return err
			}
			return writeHostFiles(command, *layout)
		},
	}
	connection.bindFlags(command)
	return command
}
