package main

import (
	"bytes"
	"cmp"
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
	definitionTexts      []string
	allowsSharedEndpoint bool
}

// bindSharedFlags binds the flags that apply to each of several chains.
func (f *hostChainFlags) bindSharedFlags(command *cobra.Command) {
	flags := command.Flags()
	f.chainFlags.bindFlags(new(cobra.Command))
	f.simulatedFlags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name != imitatedChainFlag { // Each chain has its own id.
			flags.AddFlag(flag)
		}
	})
	flags.BoolVar(&f.isSimulated, "simulated", false, "write each host's files for a simulated chain")
	flags.BoolVar(&f.allowsSharedEndpoint, "allow-shared-endpoint", false, "EVM chain: accept that one endpoint or host decides what a threshold of attestors signs")
}

func (f *hostChainFlags) bindFlags(command *cobra.Command) {
	flags := command.Flags()
	f.bindSharedFlags(command)
	flags.StringArrayVar(&f.definitionTexts, "chain", nil, "one of several chains, as `"+chainSyntax+"`; ethereum, optimism, base and arbitrum need no id (repeatable)")
	flags.StringVar(&f.endpointsPath, "rpc-urls-file", "", "write each host's files for an EVM chain: `file` with one JSON-RPC URL a line, in the order of --hosts")
	flags.Uint64Var(&f.chainID, "chain-id", 0, "EVM chain: its EIP-155 `id`, 1 for Ethereum mainnet")
	flags.AddFlag(f.flags.Lookup("first-height"))
	command.MarkFlagsOneRequired("source", "simulated", "rpc-urls-file", "chain")
	command.MarkFlagsRequiredTogether("rpc-urls-file", "chain-id")
	for _, name := range []string{"rpc-urls-file", "first-height", "allow-shared-endpoint"} {
		command.MarkFlagsMutuallyExclusive(name, "source", "simulated")
	}
	for _, name := range []string{"source", "rpc-urls-file", "first-height"} {
		command.MarkFlagsMutuallyExclusive(name, "chain")
	}
	f.simulatedFlags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name != imitatedChainFlag {
			command.MarkFlagsMutuallyExclusive(flag.Name, "source", "rpc-urls-file")
		}
	})
	for _, name := range []string{"watchers", "watcher-address", "keepers"} {
		command.MarkFlagsMutuallyExclusive(name, "simulated", "rpc-urls-file")
		command.MarkFlagsMutuallyExclusive(name, "chain")
	}
}

// listDefinitions returns the chains of --chain, or else the one of the other flags.
func (f *hostChainFlags) listDefinitions() ([]chainDefinition, error) {
	if len(f.definitionTexts) > 0 {
		return parseChainDefinitions(f.definitionTexts, f.isSimulated)
	}
	return []chainDefinition{{id: f.chainID, firstHeight: f.firstHeight, endpointsPath: f.endpointsPath}}, nil
}

// createSource writes the source of the hosts of replicas, and the definition of its chain or the hosts' endpoints.
func (f *hostChainFlags) createSource(layout provision.Layout, definition chainDefinition, replicas []genesis.Replica) (source.Descriptor, error) {
	descriptor, err := provision.InitializeHostSource(layout, replicas, source.InitOptions{FirstHeight: definition.firstHeight, ChainID: definition.id})
	if err != nil {
		return descriptor, err
	}
	if definition.endpointsPath != "" {
		if name := f.findSimulatedFlag(); name != "" {
			return descriptor, fmt.Errorf("--%s applies only to a simulated chain", name)
		}
		return descriptor, f.writeEndpoints(layout, definition.endpointsPath, replicas)
	}
	config, configErr := f.resolveConfig(layout.SourceDirectory())
	extraEvents, extraErr := readExtraEvents(f.extraEventsPath)
	if err = errors.Join(configErr, extraErr); err == nil {
		config.ChainID = definition.id
		_, err = simulated.Open(layout.SourceDirectory(), config, extraEvents, 0)
	}
	return descriptor, err
}

// writeEndpoints never quotes a URL in an error, because it often holds an API key.
func (f *hostChainFlags) writeEndpoints(layout provision.Layout, endpointsPath string, replicas []genesis.Replica) error {
	hostCount := len(replicas)
	content, err := secret.ReadFile(endpointsPath)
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
		if err := filesystem.ReplaceFile(layout.RPCURLPath(int(replicas[i].ID)), []byte(url+"\n"), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// initializeHosts writes a cluster in which every host runs every role. After an error, it leaves nothing.
func (f *initFlags) initializeHosts(command *cobra.Command, layout provision.Layout) (err error) {
	definitions, err := f.chain.listDefinitions()
	if err != nil {
		return fmt.Errorf("--chain: %w", err)
	}
	if len(f.hosts) == 0 || !f.chain.isSimulated && definitions[0].endpointsPath == "" {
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
	// The output names files that an error deletes again.
	output, pendingOutput := command.OutOrStdout(), new(bytes.Buffer)
	command.SetOut(pendingOutput)
	defer command.SetOut(output)
	if err := f.initializeChains(command, layout, definitions); err != nil {
		return err
	}
	_, err = pendingOutput.WriteTo(output)
	return err
}

func (f *initFlags) initializeChains(command *cobra.Command, root provision.Layout, definitions []chainDefinition) error {
	first := definitions[0]
	document, err := f.initializeHostChain(command, root, first, f.listReplicas())
	if first.name != "" {
		fmt.Fprintf(command.OutOrStdout(), "chain:          %s (%d)\n", first.name, first.id)
		if err = cmp.Or(err, provision.NameFirstChain(root, first.name)); err != nil {
			err = fmt.Errorf("chain %s: %w", first.name, err)
		}
	}
	if err != nil {
		return err
	}
	printCluster(command, root, document)
	for _, definition := range definitions[1:] {
		if err := f.addChain(command, root, definition); err != nil {
			return fmt.Errorf("chain %s: %w", definition.name, err)
		}
	}
	return writeHostFiles(command, root)
}

// initializeHostChain writes the source and the registry of one chain on the hosts of replicas.
func (f *initFlags) initializeHostChain(command *cobra.Command, layout provision.Layout, definition chainDefinition, replicas []genesis.Replica) (*genesis.Genesis, error) {
	descriptor, err := f.chain.createSource(layout, definition, replicas)
	if err != nil {
		return nil, err
	}
	config, err := f.buildConfig(command, descriptor, replicas)
	if err := cmp.Or(err, config.DesignateHosts(layout)); err != nil {
		return nil, err
	}
	if !command.Flags().Changed("sweep-threshold") {
		config.SweepThreshold = provision.CountMajority(len(replicas))
	}
	return provision.InitializeCluster(layout, config)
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
	fmt.Fprintf(table, "\nPrometheus configuration: %s\n", layout.PrometheusConfigPath())
	if layout.HasSeveralChains() {
		fmt.Fprintf(table, "For clients and for administration: BCR_GENESIS=%s\n", layout.ChainsPath())
	} else {
		fmt.Fprintf(table, "For clients: BCR_SOURCE=%s\n", strings.Join(provision.ListURLs(hosts, provision.Source), ","))
	}
	return table.Flush()
}

func newInitHostsCommand(layout *provision.Layout) *cobra.Command {
	var connection connectionFlags
	command := &cobra.Command{
		Use:   "hosts",
		Short: "Write each host's files again, after a replica directory was added or deleted",
		Long: "Write each host's files again, after a replica directory was added or deleted.\n\n" +
			"A new host gets new keys, which you then designate. On an EVM chain, first put its JSON-RPC URL in rpc-ID.url in the cluster directory,\n" +
			"and in chains/NAME/rpc-ID.url for each further chain.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := connection.importRevocations(command, *layout, false); err != nil {
				return err
			}
			return writeHostFiles(command, *layout)
		},
	}
	connection.bindGenesis(command)
	return command
}
